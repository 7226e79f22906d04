package gavel.protocol.roll;

import gavel.protocol.bid.Entries;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.security.MessageDigest;

/**
 * The first entries that name one key in one lane, be they well signed or not. A place in a lane has only one certified batch, so
 * a chain only ever grows.
 *
 * @param key its position among the account's {@link gavel.protocol.ledger.AuctionKeys#all keys in the auction}
 * @param head the hash that binds all of them, in their order
 */
public record EntryChain(int key, LaneId lane, int count, Digest head) {
    private static final Domain LINK = new Domain("chain");

    public EntryChain {
        if (key < 0 || count < 0) {
            throw new IllegalArgumentException("no chain has key " + key + " and " + count + " entries");
        }
    }

    /** The head after one more entry. That of an empty chain is zero. */
    public static Digest link(Digest head, Entries entries, int index) {
        MessageDigest sha = LINK.start();
        sha.update(head.bytes());
        sha.update(entries.bytes(), index * entries.entrySize(), entries.entrySize());
        return Digest.read(sha.digest(), 0);
    }
}
