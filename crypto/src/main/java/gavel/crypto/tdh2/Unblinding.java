package gavel.crypto.tdh2;

import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.group.Weights;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Verified elements W = (x + z)u, made ready for the moment when z is known. Sums of the u and the W under secret
 * weights are taken now, so that checking someone else's K = W - zu then costs one short term for each ciphertext.
 */
public final class Unblinding {
    private final int count;
    private final byte[] seed = new byte[32];
    private final Elements sums;

    /** {@code random} must be fit for secrets: whoever knows the weights can pass off wrong keys. */
    public Unblinding(Elements u, Elements blinded, RandomGenerator random) {
        count = blinded.size();
        random.nextBytes(seed);
        List<Scalar> weights = Weights.derive(seed, count);
        sums = Elements.of(Group.standard()
                .concat(List.of(points(u).weightedSum(weights), points(blinded).weightedSum(weights))));
    }

    /** Computes the keys from a released blind, at the cost of one multiplication each. */
    public static Elements keys(Elements u, Elements blinded, Scalar blind) {
        return Elements.of(points(blinded).subtract(points(u).multiplyPublic(blind)));
    }

    /** Whether {@link #keys} would give these. */
    public boolean gives(Elements keys, Scalar blind) {
        Points expected = Group.standard().decode(sums.packed()).weightedSum(List.of(blind.negate(), Scalar.ONE));
        return keys.decode(count)
                .filter(points -> points.weightedSum(Weights.derive(seed, points.size()))
                        .subtract(expected)
                        .identities()
                        .get(0))
                .isPresent();
    }

    private static Points points(Elements valid) {
        return Group.standard().decode(valid.packed());
    }
}
