package gavel.crypto.group;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks equations by folding them into one with secret weights. If that one is false it tries runs of them, and
 * evaluates each equation of a false run. Once most runs have proved false it stops folding, so a flood of forgeries
 * costs one fold more than evaluating everything.
 *
 * <p>An equation holds if 8 times its sum is the identity. That is ZIP-215's rule, and for the points that stand for
 * ristretto elements it is also ristretto's.
 */
final class FoldedEquations implements Equations {
    /** Folding fewer than this costs more than evaluating them. */
    private static final int LEAST_FOLD = 3;

    private static final int RUN = 128;

    private sealed interface Term {}

    private record Plain(PointBatch points) implements Term {}

    /** Equation i has coefficients[i] times points[positions[i]]. */
    private record Scaled(PointBatch points, int[] positions, List<Scalar> coefficients) implements Term {}

    private record Subtracted(FixedBase base, List<Scalar> coefficients) implements Term {}

    private final CurveGroup group;
    private final int count;
    private final List<Term> terms;

    FoldedEquations(CurveGroup group, int count) {
        this(group, count, List.of());
    }

    private FoldedEquations(CurveGroup group, int count, List<Term> terms) {
        this.group = group;
        this.count = count;
        this.terms = terms;
    }

    @Override
    public FoldedEquations plus(Points points) {
        return with(new Plain(PointBatch.sized(count, points)));
    }

    @Override
    public FoldedEquations plus(Points points, List<Scalar> coefficients) {
        return plusShared(
                PointBatch.sized(count, points), IntStream.range(0, count).toArray(), coefficients);
    }

    /** A term whose points repeat. Each distinct point costs a fold only once. */
    FoldedEquations plusShared(PointBatch points, int[] positions, List<Scalar> coefficients) {
        PointBatch.requireSize(count, positions.length);
        PointBatch.requireSize(count, coefficients.size());
        return with(new Scaled(points, positions, List.copyOf(coefficients)));
    }

    @Override
    public FoldedEquations minus(FixedBase base, List<Scalar> coefficients) {
        PointBatch.requireSize(count, coefficients.size());
        return with(new Subtracted(base, List.copyOf(coefficients)));
    }

    @Override
    public BitSet holding() {
        BitSet holding = new BitSet(count);
        if (terms.isEmpty() || count == 0 || (count >= LEAST_FOLD && foldHolds(0, count))) {
            holding.set(0, count);
            return holding;
        }
        int trueLessFalseRuns = 0;
        for (int from = 0; from < count; from += RUN) {
            int first = from;
            int to = Math.min(count, from + RUN);
            if (count > RUN && trueLessFalseRuns > -2 && foldHolds(from, to)) {
                holding.set(from, to);
            } else {
                evaluate(from, to).ofSmallOrder().stream().forEach(i -> holding.set(first + i));
            }
            trueLessFalseRuns += holding.nextClearBit(from) >= to ? 1 : -1;
        }
        return holding;
    }

    private FoldedEquations with(Term term) {
        return new FoldedEquations(
                group, count, Stream.concat(terms.stream(), Stream.of(term)).toList());
    }

    private boolean foldHolds(int from, int to) {
        List<Scalar> weights = Weights.secret(to - from);
        List<Points> points = new ArrayList<>();
        List<Scalar> scalars = new ArrayList<>();
        for (Term term : terms) {
            switch (term) {
                case Plain plain -> {
                    points.add(plain.points.slice(from, to));
                    scalars.addAll(weights);
                }
                case Scaled scaled -> points.add(fold(scaled, from, weights, scalars));
                case Subtracted subtracted -> {
                    Scalar sum = Scalar.ZERO;
                    for (int i = from; i < to; i++) {
                        sum = sum.add(weights.get(i - from).multiply(subtracted.coefficients.get(i)));
                    }
                    points.add(subtracted.base.point());
                    scalars.add(sum.negate());
                }
            }
        }
        return group.concat(points).weightedSum(scalars).ofSmallOrder().get(0);
    }

    /** The distinct points that the weighted equations use. It appends the total coefficient of each. */
    private static Points fold(Scaled term, int from, List<Scalar> weights, List<Scalar> scalars) {
        Scalar[] totals = new Scalar[term.points.size()];
        BitSet used = new BitSet(totals.length);
        for (int i = 0; i < weights.size(); i++) {
            int position = term.positions[from + i];
            Scalar weighted = weights.get(i).multiply(term.coefficients.get(from + i));
            totals[position] = used.get(position) ? totals[position].add(weighted) : weighted;
            used.set(position);
        }
        used.stream().forEach(position -> scalars.add(totals[position]));
        return term.points.select(used);
    }

    private PointBatch evaluate(int from, int to) {
        List<Points> batches = new ArrayList<>();
        List<List<Scalar>> coefficients = new ArrayList<>();
        List<Scalar> ones = Collections.nCopies(to - from, Scalar.ONE);
        for (Term term : terms) {
            switch (term) {
                case Plain plain -> {
                    batches.add(plain.points.slice(from, to));
                    coefficients.add(ones);
                }
                case Scaled scaled -> {
                    batches.add(scaled.points.select(Arrays.copyOfRange(scaled.positions, from, to)));
                    coefficients.add(scaled.coefficients.subList(from, to));
                }
                case Subtracted subtracted -> {
                    batches.add(subtracted.base.multiply(subtracted.coefficients.subList(from, to)));
                    coefficients.add(Collections.nCopies(to - from, Scalar.ONE.negate()));
                }
            }
        }
        return group.combineEach(batches, coefficients);
    }
}
