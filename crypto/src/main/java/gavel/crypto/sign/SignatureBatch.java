package gavel.crypto.sign;

import gavel.crypto.sodium.SodiumZip215;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Signatures to be checked together. A signature's verdict never depends on the others. For one thread. */
public final class SignatureBatch {
    private record Claim(VerifyingKey key, Digest message, Signature signature) {}

    private final List<Claim> claims = new ArrayList<>();

    /** Returns the signature's position in the batch. */
    public int add(VerifyingKey key, Digest message, Signature signature) {
        claims.add(new Claim(key, message, signature));
        return claims.size() - 1;
    }

    public int size() {
        return claims.size();
    }

    /** The positions of the valid signatures. */
    public BitSet verify() {
        BitSet valid = new BitSet();
        for (int i = 0; i < claims.size(); i++) {
            Claim claim = claims.get(i);
            valid.set(i, SodiumZip215.verify(claim.key.bytes(), claim.message.bytes(), claim.signature.bytes()));
        }
        return valid;
    }
}
