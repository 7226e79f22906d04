package gavel.client;

import gavel.client.exchange.ReserveSealing;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.ledger.Outcome;
import java.util.Collections;

/** What an exchange can order with a program of its own. */
public final class Unchecked {
    private Unchecked() {}

    public static Outcome list(Client client, SigningKey key, Listing listing) {
        return Futures.await(client.exchange(key)
                .order(ReserveSealing.terms(
                        client.cluster(),
                        key,
                        ReserveSealing.UNKEPT_SALT,
                        listing,
                        Collections.nCopies(listing.lots().size(), Money.ZERO))));
    }
}
