package gavel.crypto.tdh2;

import gavel.crypto.group.Scalar;
import gavel.wire.Fixed;
import gavel.wire.MalformedException;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * 128 bytes that claim to prove that a ciphertext's maker knew r and chose its label: u-bar, w, w-bar and f. Any bytes
 * are allowed here; {@link Tdh2#check} judges them.
 */
public final class Proof implements Fixed {
    public static final int SIZE = 128;
    static final int U_BAR = 0;
    static final int W = 32;
    static final int W_BAR = 64;
    static final int F = 96;

    private final byte[] bytes;

    private Proof(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Takes over a proof whose three elements are written, and adds its last part. */
    static Proof complete(byte[] bytes, Scalar f) {
        f.write(bytes, F);
        return new Proof(bytes);
    }

    public static Proof fromBytes(byte[] bytes) {
        if (bytes.length != SIZE) {
            throw new MalformedException("a ciphertext's proof is " + SIZE + " bytes, not " + bytes.length);
        }
        return read(bytes, 0);
    }

    public static Proof read(byte[] from, int offset) {
        byte[] bytes = new byte[SIZE];
        System.arraycopy(from, offset, bytes, 0, SIZE);
        return new Proof(bytes);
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
        return other instanceof Proof proof && Arrays.equals(bytes, proof.bytes);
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
