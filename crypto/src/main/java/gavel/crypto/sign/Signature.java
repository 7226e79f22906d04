package gavel.crypto.sign;

import gavel.wire.Fixed;
import gavel.wire.MalformedException;
import java.util.Arrays;
import java.util.HexFormat;

/** 64 bytes that claim to be an Ed25519 signature: a point R, then a scalar s. Any bytes are allowed. */
public final class Signature implements Fixed {
    public static final int SIZE = 64;

    private final byte[] bytes = new byte[SIZE];

    private Signature(byte[] from, int offset) {
        System.arraycopy(from, offset, bytes, 0, SIZE);
    }

    public static Signature fromBytes(byte[] bytes) {
        if (bytes.length != SIZE) {
            throw new MalformedException("a signature is 64 bytes, not " + bytes.length);
        }
        return read(bytes, 0);
    }

    public static Signature read(byte[] from, int offset) {
        return new Signature(from, offset);
    }

    public void write(byte[] to, int offset) {
        System.arraycopy(bytes, 0, to, offset, SIZE);
    }

    @Override
    public byte[] bytes() {
        return bytes.clone();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Signature that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes);
    }
}
