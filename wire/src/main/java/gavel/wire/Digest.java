package gavel.wire;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/** A SHA-256 value, as four big-endian words. Digests sort as their bytes do. */
public record Digest(long w0, long w1, long w2, long w3) implements Fixed, Comparable<Digest> {
    public static final int SIZE = 32;
    public static final Digest ZERO = new Digest(0, 0, 0, 0);

    public static Digest fromBytes(byte[] bytes) {
        if (bytes.length != SIZE) {
            throw new MalformedException("a digest is 32 bytes, not " + bytes.length);
        }
        return read(bytes, 0);
    }

    public static Digest fromHex(String hex) {
        return fromBytes(HexFormat.of().parseHex(hex));
    }

    public static Digest read(byte[] from, int offset) {
        ByteBuffer in = ByteBuffer.wrap(from);
        return new Digest(in.getLong(offset), in.getLong(offset + 8), in.getLong(offset + 16), in.getLong(offset + 24));
    }

    public void write(byte[] to, int offset) {
        ByteBuffer.wrap(to)
                .putLong(offset, w0)
                .putLong(offset + 8, w1)
                .putLong(offset + 16, w2)
                .putLong(offset + 24, w3);
    }

    @Override
    public byte[] bytes() {
        byte[] bytes = new byte[SIZE];
        write(bytes, 0);
        return bytes;
    }

    @Override
    public int compareTo(Digest other) {
        if (w0 != other.w0) {
            return Long.compareUnsigned(w0, other.w0);
        }
        if (w1 != other.w1) {
            return Long.compareUnsigned(w1, other.w1);
        }
        return w2 != other.w2 ? Long.compareUnsigned(w2, other.w2) : Long.compareUnsigned(w3, other.w3);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes());
    }
}
