package gavel.protocol.bid;

import gavel.crypto.group.Element;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** The 128 bits that open one bid's body and its link. They are as secret as its amount. */
public record BidKey(long high, long low) {
    public static final int SIZE = 16;

    private static final Domain KEY = new Domain("bid-key");
    static final Domain BODY = new Domain("body-mask");
    static final Domain LINK = new Domain("link-mask");

    /**
     * The key of the entry that starts at {@code at}, given K = rY. It covers the header and u, so that an r which is
     * drawn twice does not give two bids one mask.
     */
    static BidKey derive(Digest auction, byte[] entry, int at, Element k) {
        MessageDigest sha = KEY.start();
        sha.update(auction.bytes());
        sha.update(entry, at, Entries.BODY_AT);
        ByteBuffer hash = ByteBuffer.wrap(sha.digest(k.bytes()));
        return new BidKey(hash.getLong(), hash.getLong());
    }

    /**
     * Turns a plaintext into a body, or back.
     *
     * @param startOfU its first four bytes, so that a guessed key can be tried on only one bid at a time
     */
    public byte[] mask(int startOfU, byte[] bytes) {
        byte[] mask =
                BODY.start().digest(followedBy(Integer.BYTES).putInt(startOfU).array());
        for (int i = 0; i < mask.length; i++) {
            mask[i] ^= bytes[i];
        }
        return mask;
    }

    /** This bid's link to the bid at that position, which has that key. */
    Link linkTo(long position, BidKey target) {
        ByteBuffer mask = linkMask(position);
        return new Link(position, target.high ^ mask.getLong(), target.low ^ mask.getLong());
    }

    /** The key in this bid's link. */
    public BidKey follow(Link link) {
        ByteBuffer mask = linkMask(link.position());
        return new BidKey(link.high() ^ mask.getLong(), link.low() ^ mask.getLong());
    }

    @Override
    public String toString() {
        return "a bid's key";
    }

    private ByteBuffer linkMask(long position) {
        return ByteBuffer.wrap(
                LINK.start().digest(followedBy(Long.BYTES).putLong(position).array()));
    }

    private ByteBuffer followedBy(int bytes) {
        return ByteBuffer.allocate(SIZE + bytes).putLong(high).putLong(low);
    }
}
