package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * One account's keys in one auction.
 *
 * @param key the only one whose entries can count
 * @param revoked those that the auction took before, oldest first
 * @param suspended whether the account was suspended when the auction was listed, or a suspension reached it since
 */
public record AuctionKeys(VerifyingKey key, List<VerifyingKey> revoked, boolean suspended) {
    public AuctionKeys {
        revoked = List.copyOf(revoked);
    }

    /** The terms under which the auction was listed, as the account's bars have changed them. */
    static AuctionKeys of(Account.Terms listed, List<Bar> bars, Digest auction) {
        List<VerifyingKey> keys = new ArrayList<>(List.of(listed.key()));
        boolean suspended = listed.suspended();
        for (Bar bar : bars) {
            if (bar.auctions().contains(auction)) {
                bar.replacement().ifPresent(keys::add);
                suspended |= bar.replacement().isEmpty();
            }
        }
        return new AuctionKeys(keys.removeLast(), keys, suspended);
    }

    /** Every key that can have entries in the auction, oldest first. */
    public List<VerifyingKey> all() {
        return Stream.concat(revoked.stream(), Stream.of(key)).toList();
    }

    /** Those whose entries do not count. */
    public List<VerifyingKey> voided() {
        return suspended ? all() : revoked;
    }

    public KeyStatus status(VerifyingKey candidate) {
        if (key.equals(candidate)) {
            return suspended ? KeyStatus.SUSPENDED : KeyStatus.ADMITTED;
        }
        return revoked.contains(candidate) ? KeyStatus.REVOKED : KeyStatus.UNKNOWN;
    }
}
