package gavel.crypto.sign;

import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Signatures to be checked together. A signature's verdict never depends on the others. For one thread. */
public final class SignatureBatch {
    private final List<Ed25519.Claim> claims = new ArrayList<>();
    private final boolean frequentKeys;

    public SignatureBatch() {
        this(false);
    }

    private SignatureBatch(boolean frequentKeys) {
        this.frequentKeys = frequentKeys;
    }

    /**
     * A batch whose keys come from a small, fixed set, such as the validators'. The process keeps a table for each,
     * which halves the cost of a small batch. Never use it for keys that a stranger can choose.
     */
    public static SignatureBatch ofFrequentKeys() {
        return new SignatureBatch(true);
    }

    /** Returns the signature's position in the batch. */
    public int add(VerifyingKey key, Digest message, Signature signature) {
        claims.add(new Ed25519.Claim(key, message.bytes(), signature));
        return claims.size() - 1;
    }

    public int size() {
        return claims.size();
    }

    /** The positions of the valid signatures. */
    public BitSet verify() {
        return claims.isEmpty() ? new BitSet() : Ed25519.STANDARD.verify(claims, frequentKeys);
    }
}
