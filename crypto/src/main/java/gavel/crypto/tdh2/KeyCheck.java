package gavel.crypto.tdh2;

import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.group.Weights;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Checks someone else's K = W - zu for a run of ciphertexts. Sums of the u and the W under secret weights are taken
 * before z is known, so that the check costs one short term for each ciphertext.
 *
 * <p>Wrong keys pass with a chance of 2^-63. That is enough only because nobody else knows the weights, so that each
 * try takes a message: the caller must stop listening to a sender whose keys have failed.
 */
public final class KeyCheck {
    private final int count;
    private final byte[] seed = new byte[32];
    private final Elements sums;

    /** {@code random} must be fit for secrets: whoever knows the weights can pass off wrong keys. */
    KeyCheck(Points u, Points blinded, RandomGenerator random) {
        count = blinded.size();
        random.nextBytes(seed);
        List<Scalar> weights = Weights.deriveShort(seed, count);
        sums = Elements.of(
                Group.standard().concat(Unblinding.terms(u.weightedSum(weights), blinded.weightedSum(weights))));
    }

    /** The whole check at once, which is less work in all. */
    public static boolean passes(Elements u, Elements blinded, Elements keys, Scalar blind, RandomGenerator random) {
        byte[] seed = new byte[32];
        random.nextBytes(seed);
        List<Scalar> weights = Weights.deriveShort(seed, u.size());
        return keys.decode(u.size())
                .map(points -> Unblinding.points(blinded).subtract(points).weightedSum(weights))
                .map(sum ->
                        sum.subtract(Unblinding.points(u).weightedSum(weights).multiplyPublic(blind)))
                .filter(rest -> rest.identities().get(0))
                .isPresent();
    }

    /** Whether {@link Unblinding#keys} would give these. */
    public boolean passes(Elements keys, Scalar blind) {
        if (keys.size() != count) {
            return false;
        }
        List<Scalar> weights = Weights.deriveShort(seed, count);
        Unblinding.coefficients(blind).forEach(coefficient -> weights.add(coefficient.negate()));
        Points points = Group.standard().decode(keys.followedBy(sums).packed());
        return points.allValid() && points.weightedSum(weights).identities().get(0);
    }
}
