package gavel.crypto.sign;

import gavel.crypto.group.Element;
import gavel.wire.Digest;
import gavel.wire.Fixed;
import gavel.wire.MalformedException;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * An Ed25519 public key, as four little-endian words. Any bytes are allowed: under a key that is not a point, no
 * signature is valid. Keys sort as their bytes do.
 */
public record VerifyingKey(long w0, long w1, long w2, long w3) implements Fixed, Comparable<VerifyingKey> {
    public static final int SIZE = 32;

    public static VerifyingKey fromBytes(byte[] bytes) {
        if (bytes.length != SIZE) {
            throw new MalformedException("a public key is 32 bytes, not " + bytes.length);
        }
        return read(bytes, 0);
    }

    public static VerifyingKey fromHex(String hex) {
        return fromBytes(HexFormat.of().parseHex(hex));
    }

    public static VerifyingKey read(byte[] from, int offset) {
        Element words = Element.read(from, offset);
        return new VerifyingKey(words.w0(), words.w1(), words.w2(), words.w3());
    }

    /** For more than one signature, a {@link SignatureBatch} is much cheaper and gives the same answers. */
    public boolean verify(Digest message, Signature signature) {
        SignatureBatch batch = new SignatureBatch();
        int position = batch.add(this, message, signature);
        return batch.verify().get(position);
    }

    public void write(byte[] to, int offset) {
        new Element(w0, w1, w2, w3).write(to, offset);
    }

    @Override
    public byte[] bytes() {
        return new Element(w0, w1, w2, w3).bytes();
    }

    @Override
    public int compareTo(VerifyingKey other) {
        return Arrays.compareUnsigned(bytes(), other.bytes());
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes());
    }
}
