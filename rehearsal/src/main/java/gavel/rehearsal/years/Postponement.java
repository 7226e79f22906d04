package gavel.rehearsal.years;

import static gavel.rehearsal.years.Years.requireSame;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Fate;
import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Balance;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.tally.Offer;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A day on which an account's key is changed, the old key is revoked, and the auction is cancelled and listed again. Every
 * bid puts down all the funds, so each is taken only if the revocation or the cancellation freed them.
 */
final class Postponement {
    static final int ROWS = 1;

    private static final String NAME = "postponed";
    private static final String REASON = "Grid fault";
    private static final Money FUNDS = new Money(1000);
    private static final Money PRICE = new Money(300);
    private static final Duration BIDDING = Duration.ofSeconds(8);

    private final SecureRandom random = new SecureRandom();
    private final SigningKey oldKey = SigningKey.generate(random);
    private final SigningKey newKey = SigningKey.generate(random);
    private final Client client;
    private final SigningKey exchangeKey;
    private final Exchange exchange;

    Postponement(Client client, SigningKey exchangeKey) {
        this.client = client;
        this.exchangeKey = exchangeKey;
        this.exchange = client.exchange(exchangeKey);
    }

    /** Returns the second auction, once it has settled. */
    Digest hold() {
        order(new Instruction.Enrol(List.of(new Instruction.Enrolment(NAME, oldKey.verifyingKey(), Optional.empty()))));
        order(new Instruction.Credit(NAME, List.of(new Instruction.Transfer(NAME, FUNDS))));
        changeKeyAndCancel(list(Duration.ofHours(1)));

        Listing again = list(BIDDING);
        requireSame(new Fate.Unknown(Reason.UNKNOWN_ACCOUNT), bid(again, oldKey), "the old key in a later auction");
        requireSame(true, bid(again, newKey).rank().isPresent(), "a receipt for the new key in a later auction");
        Digest auction = again.id(client.cluster());
        client.reader().end(auction).join();
        requireSame(
                Optional.of(PRICE),
                client.reader().lot(auction, 0).join().result().winner().map(Offer::amount),
                "the price after the postponement");
        requireSame(FUNDS.minus(PRICE), freeAfter(auction), "the funds after the postponement");
        return auction;
    }

    private void changeKeyAndCancel(Listing listing) {
        Digest auction = listing.id(client.cluster());
        order(new Instruction.ChangeKey(NAME, newKey.verifyingKey()));
        requireSame(new Fate.Unknown(Reason.UNKNOWN_ACCOUNT), bid(listing, newKey), "the new key in a listed auction");
        requireSame(true, bid(listing, oldKey).rank().isPresent(), "a receipt for the old key in a listed auction");
        order(new Instruction.Revoke(NAME, newKey.verifyingKey()));
        requireSame(true, bid(listing, newKey).rank().isPresent(), "a receipt for the new key after the revocation");
        order(new Instruction.Cancel(auction, REASON));
        requireSame(Optional.of(REASON), client.reader().end(auction).join().reason(), "the public reason");
        requireSame(FUNDS, freeAfter(auction), "the funds after the cancellation");
    }

    private Listing list(Duration bidding) {
        Listing listing = new Listing(NAME, Times.nowNs() + bidding.toNanos(), List.of(Listing.Lot.named("lot")));
        Trading.accept(exchange.list(listing, List.of(Money.ZERO)));
        return listing;
    }

    private Fate bid(Listing listing, SigningKey key) {
        int shard = client.cluster().shardOf(NAME);
        Bidding bidding = client.bidding(listing.id(client.cluster()), listing.closeNs(), shard);
        Sealer.Value value = Sealer.Value.bid(
                new Sealer.Bidder(key, shard),
                0,
                Line.FIRST,
                Revision.at(Times.nowNs()),
                Entries.NO_MARK,
                PRICE,
                FUNDS);
        return bidding.send(bidding.sealer().seal(List.of(value), random))
                .getFirst()
                .join();
    }

    private Money freeAfter(Digest auction) {
        return client.reader().balances(exchangeKey, Optional.of(auction)).join().stream()
                .filter(balance -> balance.account().equals(NAME))
                .map(Balance::free)
                .findFirst()
                .orElseThrow();
    }

    private void order(Instruction instruction) {
        Trading.accept(exchange.order(instruction));
    }
}
