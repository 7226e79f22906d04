package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.group.Curve.Addend;
import gavel.crypto.group.Curve.Point;
import java.util.ArrayList;
import java.util.List;

/**
 * At each position, a sum of a few points times public scalars that all positions share. Every lane takes the same
 * steps, so the scalars can be in non-adjacent form, whose digits are mostly zero and need no table scan.
 */
final class SparseSum<E> {
    private record Term<E>(double[] points, int[] digits, List<Addend<E>> oddMultiples) {}

    private final Curve<E> curve;
    private final Point<E> point;
    private final Addend<E> step;

    SparseSum(Field<E> field) {
        curve = new Curve<>(field);
        point = curve.point();
        step = curve.addend();
    }

    double[] of(List<double[]> batches, List<Scalar> coefficients) {
        List<Term<E>> terms = new ArrayList<>();
        int length = 0;
        for (int j = 0; j < batches.size(); j++) {
            terms.add(term(batches.get(j), coefficients.get(j)));
            length = Math.max(length, terms.getLast().digits.length);
        }
        double[] sums = new double[batches.getFirst().length];
        for (int first = 0; first < sums.length / Curve.POINT; first += curve.lanes) {
            for (Term<E> term : terms) {
                fill(term, first);
            }
            curve.setIdentity(point);
            int owedDoublings = 0;
            for (int bit = length - 1; bit >= 0; bit--) {
                owedDoublings = addDigits(terms, bit, owedDoublings) + (bit > 0 ? 1 : 0);
            }
            pay(owedDoublings);
            curve.store(point, sums, first);
        }
        return sums;
    }

    /** Returns the doublings still owed. They wait for the next addition, because a run of them is cheaper. */
    private int addDigits(List<Term<E>> terms, int bit, int owedDoublings) {
        for (Term<E> term : terms) {
            int digit = bit < term.digits.length ? term.digits[bit] : 0;
            if (digit != 0) {
                pay(owedDoublings);
                owedDoublings = 0;
                Addend<E> multiple = term.oddMultiples.get(Math.abs(digit) / 2);
                if (digit > 0) {
                    curve.add(point, multiple);
                } else {
                    curve.subtract(point, multiple);
                }
            }
        }
        return owedDoublings;
    }

    private void pay(int doublings) {
        if (doublings > 0) {
            curve.twice(point, doublings);
        }
    }

    private Term<E> term(double[] points, Scalar coefficient) {
        Digits scalar = new Digits(List.of(coefficient));
        int bits = scalar.bits();
        // A wider digit saves additions in proportion to the length, and doubles the table.
        int width = bits > 120 ? 5 : bits > 40 ? 4 : bits > 16 ? 3 : 2;
        int[] digits = new int[bits];
        int bit = 0;
        while (bit < bits) {
            // Booth digits of any widths add up to the scalar, and one is odd where its first bit's own is not zero.
            boolean odd = scalar.digit(0, bit, 1) != 0;
            digits[bit] = odd ? scalar.digit(0, bit, width) : 0;
            bit += odd ? width : 1;
        }
        List<Addend<E>> oddMultiples = new ArrayList<>();
        for (int multiple = 1; multiple < 1 << (width - 1); multiple += 2) {
            oddMultiples.add(curve.addend());
        }
        return new Term<>(points, digits, oddMultiples);
    }

    private void fill(Term<E> term, int first) {
        curve.load(point, term.points, first);
        curve.prepare(term.oddMultiples.getFirst(), point);
        if (term.oddMultiples.size() > 1) {
            curve.twice(point, 1);
            curve.prepare(step, point);
            curve.load(point, term.points, first);
            for (int i = 1; i < term.oddMultiples.size(); i++) {
                curve.add(point, step);
                curve.prepare(term.oddMultiples.get(i), point);
            }
        }
    }
}
