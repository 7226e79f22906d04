package gavel.crypto.tdh2;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Exactly as many distinct validators as a key needs, and the Lagrange coefficients that combine their shares.
 *
 * <p>With m running over the validators left out, the coefficient of j is (-1)^(j-1) C(n, j) times the product of all
 * m - j, over the product of all m. The denominator is common. In lowest terms, for 14 of 21, a numerator has
 * about 19 bits, and for consecutive validators the denominator is 1.
 */
public final class Quorum {
    private static final BigInteger ORDER =
            BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));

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
        List<BigInteger> binomials = signedBinomials(key.validators());
        List<BigInteger> products = validators.stream()
                .map(j -> binomials.get(j).multiply(product(absent, j)))
                .toList();
        BigInteger denominator = product(absent, 0);
        BigInteger common = products.stream().reduce(denominator, BigInteger::gcd);
        numerators =
                products.stream().map(product -> scalar(product.divide(common))).toList();
        scale = scalar(denominator.divide(common).modInverse(ORDER));
    }

    public static boolean isQuorum(ThresholdKey key, List<Integer> validators) {
        return validators.size() == key.threshold()
                && Set.copyOf(validators).size() == validators.size()
                && validators.stream().allMatch(key::hasValidator);
    }

    /** Combines each validator's shares, given in this quorum's order. It does not check that they are right. */
    public Points combine(List<Points> shares) {
        return Group.standard().combine(shares, numerators).multiplyPublic(scale);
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

    private static BigInteger product(List<Integer> numbers, int less) {
        return numbers.stream()
                .map(number -> BigInteger.valueOf((long) number - less))
                .reduce(BigInteger.ONE, BigInteger::multiply);
    }

    /** (-1)^(j-1) C(n, j), for each j up to n. */
    private static List<BigInteger> signedBinomials(int n) {
        List<BigInteger> row = new ArrayList<>(List.of(BigInteger.ONE.negate()));
        for (int j = 1; j <= n; j++) {
            row.add(row.getLast().multiply(BigInteger.valueOf(j - 1L - n)).divide(BigInteger.valueOf(j)));
        }
        return row;
    }

    private static Scalar scalar(BigInteger number) {
        Scalar magnitude = Scalar.ZERO;
        for (byte digit : number.abs().toByteArray()) {
            magnitude = magnitude.multiply(Scalar.of(256)).add(Scalar.of(digit & 0xff));
        }
        return number.signum() < 0 ? magnitude.negate() : magnitude;
    }
}
