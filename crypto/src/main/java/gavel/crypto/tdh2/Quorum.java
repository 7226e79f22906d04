package gavel.crypto.tdh2;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Exactly as many distinct validators as a key needs, and the Lagrange coefficients that combine their shares.
 *
 * <p>With m running over the validators left out, the coefficient of j is (-1)^(j-1) C(n, j) times the product of all
 * m - j, over the product of all m. The denominator is common, and for 14 of 21 a numerator has about 40 bits.
 */
public final class Quorum {
    private final List<Scalar> numerators;
    private final Scalar scale;

    public Quorum(ThresholdKey key, List<Integer> validators) {
        if (!isQuorum(key, validators)) {
            throw new IllegalArgumentException("opening takes %d different validators from 1 to %d, not %s"
                    .formatted(key.threshold(), key.validators(), validators));
        }
        List<Integer> absent = IntStream.rangeClosed(1, key.validators())
                .filter(m -> !validators.contains(m))
                .boxed()
                .toList();
        Scalar[] binomials = binomials(key.validators());
        numerators = validators.stream()
                .map(j -> product(absent, j).multiply(j % 2 == 1 ? binomials[j] : binomials[j].negate()))
                .toList();
        scale = product(absent, 0).invert();
    }

    public static boolean isQuorum(ThresholdKey key, List<Integer> validators) {
        return validators.size() == key.threshold()
                && Set.copyOf(validators).size() == validators.size()
                && validators.stream().allMatch(key::hasValidator);
    }

    /** Combines each validator's shares, given in this quorum's order. It does not check that they are right. */
    public Points combine(List<Points> shares) {
        return Group.standard().combine(shares, numerators).multiply(scale);
    }

    /** The same for one valid element from each validator. */
    public Element combineElements(List<Element> elements) {
        return Group.standard().decode(elements).weightedSum(coefficients()).element();
    }

    /** The same for one scalar from each validator. */
    public Scalar combineScalars(List<Scalar> scalars) {
        return IntStream.range(0, numerators.size())
                .mapToObj(i -> numerators.get(i).multiply(scalars.get(i)))
                .reduce(Scalar.ZERO, Scalar::add)
                .multiply(scale);
    }

    /** The Lagrange coefficients at zero, in this quorum's order. */
    List<Scalar> coefficients() {
        return numerators.stream().map(scale::multiply).toList();
    }

    private static Scalar product(List<Integer> numbers, int less) {
        return numbers.stream().map(number -> Scalar.of((long) number - less)).reduce(Scalar.ONE, Scalar::multiply);
    }

    /** Row n of Pascal's triangle. */
    private static Scalar[] binomials(int n) {
        Scalar[] row = new Scalar[n + 1];
        Arrays.fill(row, Scalar.ONE);
        for (int top = 2; top <= n; top++) {
            for (int j = top - 1; j > 0; j--) {
                row[j] = row[j].add(row[j - 1]);
            }
        }
        return row;
    }
}
