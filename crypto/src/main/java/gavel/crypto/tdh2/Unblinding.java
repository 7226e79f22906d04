package gavel.crypto.tdh2;

import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Verified elements W = (x + z)u, made ready for the moment when z is known. It keeps W decoded, and u times 1, 2^64,
 * 2^128 and 2^192. That takes three quarters of the doublings out of K = W - zu, for 800 bytes a ciphertext.
 */
public final class Unblinding {
    private static final int WORDS = 4;
    private static final Scalar WORD = Scalar.of128(0, 1);

    private final List<Points> terms;

    public Unblinding(Elements u, Elements blinded) {
        terms = terms(points(u), points(blinded));
    }

    /** The keys, from a released blind. */
    public Elements keys(Scalar blind) {
        return Elements.of(Group.standard().combine(terms, coefficients(blind)));
    }

    /** The same with nothing made ready, which is less work in all. */
    public static Elements keys(Elements u, Elements blinded, Scalar blind) {
        return Elements.of(points(blinded).subtract(points(u).multiplyPublic(blind)));
    }

    /** What {@link #coefficients} combine into W - zu. */
    private static List<Points> terms(Points u, Points blinded) {
        return Stream.concat(
                        Stream.of(blinded),
                        Stream.iterate(u, lower -> lower.multiplyPublic(WORD)).limit(WORDS))
                .toList();
    }

    private static List<Scalar> coefficients(Scalar blind) {
        return Stream.concat(
                        Stream.of(Scalar.ONE),
                        IntStream.range(0, WORDS)
                                .mapToObj(i -> Scalar.of128(blind.word(i), 0).negate()))
                .toList();
    }

    static Points points(Elements valid) {
        return Group.standard().decode(valid.packed());
    }
}
