package gavel.crypto.tdh2;

import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Exactly as many distinct validators as a key needs, and the Lagrange coefficients that combine their shares. */
public final class Quorum {
    /** The inverse of each difference that two validators' numbers can have. */
    private static final List<Scalar> INVERSES = IntStream.range(0, ThresholdKey.MAX_VALIDATORS)
            .mapToObj(i -> Scalar.of(i).invert())
            .toList();

    private final List<Scalar> coefficients;

    public Quorum(ThresholdKey key, List<Integer> validators) {
        if (!isQuorum(key, validators)) {
            throw new IllegalArgumentException("opening takes %d different validators from 1 to %d, not %s"
                    .formatted(key.threshold(), key.validators(), validators));
        }
        coefficients = validators.stream().map(j -> coefficient(j, validators)).toList();
    }

    public static boolean isQuorum(ThresholdKey key, List<Integer> validators) {
        return validators.size() == key.threshold()
                && Set.copyOf(validators).size() == validators.size()
                && validators.stream().allMatch(key::hasValidator);
    }

    /** Combines each validator's shares, given in this quorum's order. It does not check that they are right. */
    public Points combine(List<Points> shares) {
        return Group.standard().combine(shares, coefficients);
    }

    /** The Lagrange coefficients at zero, in this quorum's order. */
    public List<Scalar> coefficients() {
        return coefficients;
    }

    private static Scalar coefficient(int validator, List<Integer> validators) {
        Scalar product = Scalar.ONE;
        for (int other : validators) {
            if (other != validator) {
                Scalar factor = Scalar.of(other > validator ? other : -other);
                product = product.multiply(factor).multiply(INVERSES.get(Math.abs(other - validator)));
            }
        }
        return product;
    }
}
