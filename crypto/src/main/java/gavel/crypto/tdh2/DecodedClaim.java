package gavel.crypto.tdh2;

import gavel.crypto.group.Points;
import java.util.random.RandomGenerator;

/**
 * A claim and its ciphertexts as points, so that both sums over them need one decoding. It takes 320 bytes a
 * ciphertext, and is not for keeping.
 */
public final class DecodedClaim {
    private final CheckedCiphertexts checked;
    private final Claim claim;
    private final Points u;
    private final Points claimed;

    DecodedClaim(CheckedCiphertexts checked, Claim claim, Points claimed) {
        this.checked = checked;
        this.claim = claim;
        this.u = checked.points();
        this.claimed = claimed;
    }

    public Fold fold() {
        return new Fold(checked, claim, claimed);
    }

    /** Of use only if the claim turns out to be a true combination. {@code random} must be fit for secrets. */
    public KeyCheck keyCheck(RandomGenerator random) {
        return new KeyCheck(u, claimed, random);
    }
}
