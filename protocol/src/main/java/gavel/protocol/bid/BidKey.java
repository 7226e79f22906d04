package gavel.protocol.bid;

import gavel.crypto.group.Element;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** The 128 bits that open one bid's body. They are as secret as its amount. */
public record BidKey(long high, long low) {
    public static final int SIZE = 16;

    private static final Domain KEY = new Domain("bid-key");
    private static final Domain BODY = new Domain("body-mask");

    /**
     * The key of the entry that starts at {@code at}, given K = rY. It covers the header and u, so that an r which is
     * drawn twice does not give two bids one mask.
     */
    public static BidKey derive(Digest auction, byte[] entry, int at, Element k) {
        MessageDigest sha = KEY.start();
        sha.update(auction.bytes());
        sha.update(entry, at, Entries.BODY_AT);
        return read(sha.digest(k.bytes()), 0);
    }

    public static BidKey read(byte[] from, int at) {
        ByteBuffer in = ByteBuffer.wrap(from);
        return new BidKey(in.getLong(at), in.getLong(at + Long.BYTES));
    }

    public byte[] bytes() {
        return ByteBuffer.allocate(SIZE).putLong(high).putLong(low).array();
    }

    /** The body that hides a plaintext in the entry that starts at {@code at}, whose u is written. */
    public byte[] seal(byte[] entry, int at, byte[] plaintext) {
        return xor(bodyMask(entry, at), plaintext, 0);
    }

    /** {@link Content#NONE} unless this is the key of the entry that starts at {@code at}. */
    public Content open(byte[] entry, int at) {
        return Content.decode(xor(bodyMask(entry, at), entry, at + Entries.BODY_AT));
    }

    @Override
    public String toString() {
        return "a bid's key";
    }

    /** With u in it, a guessed key can be tried on only one bid at a time. */
    private byte[] bodyMask(byte[] entry, int at) {
        MessageDigest sha = BODY.start();
        sha.update(bytes());
        sha.update(entry, at + Entries.U_AT, Element.SIZE);
        return sha.digest();
    }

    private static byte[] xor(byte[] mask, byte[] bytes, int at) {
        for (int i = 0; i < mask.length; i++) {
            mask[i] ^= bytes[at + i];
        }
        return mask;
    }
}
