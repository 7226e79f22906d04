package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.group.Curve.Addend;
import gavel.crypto.group.Curve.Point;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * At each position, a sum of a few points times public scalars that all positions share. Every lane takes the same
 * steps, so the scalars can be in non-adjacent form, whose digits are mostly zero and need no table scan.
 */
final class SparseSum<E> {
    private record Term<E>(long[] points, List<Addend<E>> oddMultiples, List<Step<E>> steps) {}

    /** The multiple to add or subtract for a digit at this bit. */
    private record Step<E>(int bit, Addend<E> multiple, boolean subtract) {}

    private final Curve<E> curve;
    private final Point<E> point;
    private final Addend<E> doubled;

    SparseSum(Field<E> field) {
        curve = new Curve<>(field);
        point = curve.point();
        doubled = curve.addend();
    }

    long[] of(List<long[]> batches, List<Scalar> coefficients) {
        List<Term<E>> terms = new ArrayList<>();
        List<Step<E>> steps = new ArrayList<>();
        for (int j = 0; j < batches.size(); j++) {
            terms.add(term(batches.get(j), coefficients.get(j)));
            steps.addAll(terms.getLast().steps);
        }
        steps.sort(Comparator.comparingInt(step -> -step.bit));
        long[] sums = new long[batches.getFirst().length];
        for (int first = 0; first < sums.length / Curve.POINT; first += curve.lanes) {
            for (Term<E> term : terms) {
                fill(term, first);
            }
            take(steps);
            curve.store(point, sums, first);
        }
        return sums;
    }

    private void take(List<Step<E>> steps) {
        curve.setIdentity(point);
        for (int i = 0; i < steps.size(); i++) {
            Step<E> step = steps.get(i);
            int nextBit = i + 1 < steps.size() ? steps.get(i + 1).bit : 0;
            curve.add(point, step.multiple, step.subtract, step.bit - nextBit);
        }
    }

    private Term<E> term(long[] points, Scalar coefficient) {
        Digits scalar = new Digits(List.of(coefficient));
        int bits = scalar.bits();
        // A wider digit saves additions in proportion to the length, and doubles the table.
        int width = bits > 120 ? 5 : bits > 40 ? 4 : bits > 24 ? 3 : 2;
        List<Addend<E>> oddMultiples = new ArrayList<>();
        for (int multiple = 1; multiple < 1 << (width - 1); multiple += 2) {
            oddMultiples.add(curve.addend());
        }
        List<Step<E>> steps = new ArrayList<>();
        int bit = 0;
        while (bit < bits) {
            // Booth digits of any widths add up to the scalar, and one is odd where its first bit's own is not zero.
            if (scalar.digit(0, bit, 1) == 0) {
                bit++;
            } else {
                int digit = scalar.digit(0, bit, width);
                steps.add(new Step<>(bit, oddMultiples.get(Math.abs(digit) / 2), digit < 0));
                bit += width;
            }
        }
        return new Term<>(points, oddMultiples, steps);
    }

    private void fill(Term<E> term, int first) {
        curve.load(point, term.points, first);
        curve.prepare(term.oddMultiples.getFirst(), point);
        if (term.oddMultiples.size() > 1) {
            curve.twice(point, 1);
            curve.prepare(doubled, point);
            curve.load(point, term.points, first);
            for (int i = 1; i < term.oddMultiples.size(); i++) {
                curve.add(point, doubled);
                curve.prepare(term.oddMultiples.get(i), point);
            }
        }
    }
}
