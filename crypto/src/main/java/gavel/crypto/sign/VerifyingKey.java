package gavel.crypto.sign;

import gavel.crypto.group.Element;
import gavel.wire.Digest;
import gavel.wire.Fixed;
import gavel.wire.MalformedException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * An Ed25519 public key, as four little-endian words. Any bytes are allowed: under a key that is not a point, no
 * signature is valid. Keys sort as their bytes do.
 */
public record VerifyingKey(long w0, long w1, long w2, long w3) implements Fixed, Comparable<VerifyingKey> {
    public static final int SIZE = 32;

    /** Each y of a point of small order, canonical or not. */
    private static final List<VerifyingKey> SMALL_ORDER = Stream.of(
                    "00".repeat(SIZE),
                    "01" + "00".repeat(SIZE - 1),
                    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
                    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
                    "ec" + "ff".repeat(SIZE - 2) + "7f",
                    "ed" + "ff".repeat(SIZE - 2) + "7f",
                    "ee" + "ff".repeat(SIZE - 2) + "7f")
            .map(VerifyingKey::fromHex)
            .toList();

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

    /** Anyone can sign under such a key. */
    public boolean hasSmallOrder() {
        return SMALL_ORDER.contains(new VerifyingKey(w0, w1, w2, w3 & Long.MAX_VALUE));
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
