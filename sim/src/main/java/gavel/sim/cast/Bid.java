package gavel.sim.cast;

import gavel.protocol.Edition;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.wire.Digest;
import java.nio.ByteBuffer;

/**
 * One lane entry, a bid or a withdrawal, with the truth about it.
 *
 * @param shard the one it was made for
 * @param signed whether its signature verifies under the key in it
 * @param proved whether its ciphertext was sealed for this very slot
 * @param cents what it opens to, or {@link Amounts#UNOPENABLE}
 * @param megawatts 0 if it has no quantity
 * @param revision 0 in a plain bid
 */
public record Bid(
        Digest auction,
        int shard,
        Entries entry,
        boolean signed,
        boolean proved,
        long cents,
        int megawatts,
        Line line,
        long revision) {

    /** Whether an auction under these rules must take no entry of its form. */
    public boolean isRetired(Edition rules) {
        return entry.isOld()
                || (rules.has(Edition.V6)
                        && (entry.revision(0) < Revision.FIRST_DATE || entry.scope(0) instanceof Scope.Conditional));
    }

    public Digest slot() {
        return entry.slot(auction, shard, 0);
    }

    public Digest leaf() {
        return entry.leaf(0);
    }

    /** The same slot under a signature that does not verify. */
    public Bid withBrokenSignature() {
        byte[] bytes = entry.bytes().clone();
        bytes[bytes.length - 24]++;
        return new Bid(auction, shard, new Entries(bytes), false, proved, cents, megawatts, line, revision);
    }

    /** The same bid with another link. */
    public Bid as(Entries relinked) {
        return new Bid(auction, shard, relinked, signed, proved, cents, megawatts, line, revision);
    }

    /** The bytes with a link to that position, which hides no bid's key. The signature is the old one. */
    public byte[] withFalseLink(long position) {
        return ByteBuffer.wrap(entry.bytes().clone())
                .putLong(Entries.LINK_AT, position)
                .array();
    }

    /** With a false link that somebody put in on its way, under the signature that it had without one. */
    public Bid tamperedWith(long position) {
        return new Bid(
                auction, shard, new Entries(withFalseLink(position)), false, proved, cents, megawatts, line, revision);
    }

    public boolean hasFalseLink() {
        return entry.hasLink(0) && entry.link(0).high() == 0;
    }

    /** What it comes to if no true link reaches it. */
    public Bid unopened() {
        return new Bid(auction, shard, entry, signed, proved, Amounts.UNOPENABLE, 0, line, revision);
    }

    @Override
    public String toString() {
        return (entry.isWithdrawal(0) ? "withdrawal " : "bid ")
                + slot().toString().substring(0, 6);
    }
}
