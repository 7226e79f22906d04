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
    private static final Domain BODY = new Domain("body-mask");
    private static final Domain LINK = new Domain("link-mask");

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
        return mask(startOfU, Digest.read(bytes, 0)).bytes();
    }

    /** The same for 32 bytes that are held as four words. */
    public Digest mask(int startOfU, Digest words) {
        Digest mask = BODY.hashWords(high, low, (long) startOfU << Integer.SIZE, SIZE + Integer.BYTES);
        return new Digest(
                words.w0() ^ mask.w0(), words.w1() ^ mask.w1(), words.w2() ^ mask.w2(), words.w3() ^ mask.w3());
    }

    /** This bid's link to the bid at that position, which has that key. */
    Link linkTo(long position, BidKey target) {
        BidKey masked = follow(new Link(position, target.high, target.low));
        return new Link(position, masked.high, masked.low);
    }

    /** The key in this bid's link. */
    public BidKey follow(Link link) {
        Digest mask = LINK.hashWords(high, low, link.position(), SIZE + Long.BYTES);
        return new BidKey(link.high() ^ mask.w0(), link.low() ^ mask.w1());
    }

    @Override
    public String toString() {
        return "a bid's key";
    }
}
