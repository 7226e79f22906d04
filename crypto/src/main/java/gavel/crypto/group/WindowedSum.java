package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.field.Field.Parity;
import gavel.crypto.group.Curve.Addend;
import gavel.crypto.group.Curve.Point;
import java.util.ArrayList;
import java.util.List;

/**
 * At each position, a sum of a few points times that position's own scalars: Straus's method with signed 4-bit
 * windows. What it does depends only on each term's stated length, never on the digits.
 */
final class WindowedSum<E> {
    /** Stored points, a scalar for each or one for all, and a bound on the scalars' bits. */
    record Term(double[] points, Digits scalars, int bits) {}

    /** The multiples 0 to 8 of a point, by coordinate. Negating one flips just x and t2d. */
    private record Multiples<E>(E[] x, E[] y, E[] z, E[] t2d) {}

    private final Curve<E> curve;
    private final Field<E> field;
    private final Point<E> point;
    private final Addend<E> addend;
    private final double[] digits;

    WindowedSum(Field<E> field) {
        this.field = field;
        curve = new Curve<>(field);
        point = curve.point();
        addend = curve.addend();
        digits = new double[curve.lanes];
    }

    double[] of(List<Term> terms) {
        double[] sums = new double[terms.getFirst().points.length];
        List<Multiples<E>> tables = new ArrayList<>();
        int windows = 0;
        for (Term term : terms) {
            tables.add(new Multiples<>(column(), column(), column(), column()));
            windows = Math.max(windows, Math.ceilDiv(term.bits, 4));
        }
        for (int first = 0; first < sums.length / Curve.POINT; first += curve.lanes) {
            for (int j = 0; j < terms.size(); j++) {
                fill(tables.get(j), terms.get(j).points, first);
            }
            sum(terms, tables, first, windows);
            curve.store(point, sums, first);
        }
        return sums;
    }

    private void sum(List<Term> terms, List<Multiples<E>> tables, int first, int windows) {
        curve.setIdentity(point);
        for (int window = windows - 1; window >= 0; window--) {
            for (int j = 0; j < terms.size(); j++) {
                if (4 * window < terms.get(j).bits) {
                    terms.get(j).scalars.window(first, window, digits);
                    addSelected(tables.get(j));
                }
            }
            if (window > 0) {
                curve.twice(point, 4);
            }
        }
    }

    private void addSelected(Multiples<E> table) {
        field.lookUp(addend.minus(), table.x, digits, Parity.ODD);
        field.lookUp(addend.plus(), table.y, digits, Parity.EVEN);
        field.lookUp(addend.z(), table.z, digits, Parity.EVEN);
        field.lookUp(addend.t2d(), table.t2d, digits, Parity.ODD);
        curve.prepareInPlace(addend);
        curve.add(point, addend);
    }

    private void fill(Multiples<E> table, double[] points, int first) {
        curve.setIdentity(point);
        enter(table, 0);
        curve.load(point, points, first);
        curve.prepare(addend, point);
        enter(table, 1);
        for (int entry = 2; entry < Field.TABLE_ENTRIES; entry++) {
            curve.add(point, addend);
            enter(table, entry);
        }
    }

    private void enter(Multiples<E> table, int entry) {
        curve.copy(table.x[entry], point.x());
        curve.copy(table.y[entry], point.y());
        curve.copy(table.z[entry], point.z());
        curve.timesTwiceD(table.t2d[entry], point.t());
    }

    private E[] column() {
        return field.registers(Field.TABLE_ENTRIES);
    }
}
