package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.field.Field.Parity;
import gavel.crypto.field.Limbs;
import gavel.crypto.group.Curve.Addend;
import gavel.crypto.group.Curve.Point;
import java.util.List;

/** A point's multiples j * 16^i, for j from 0 to 8. With them a multiplication is 64 additions and no doubling. */
final class BaseTable {
    /** At each position, that position's table times its scalar. */
    record Term(List<BaseTable> tables, Digits scalars) {}

    private static final int WINDOWS = Math.ceilDiv(Digits.FULL_BITS, 4);

    // A window is three columns, each with one coordinate of every entry.
    private static final int X = 0;
    private static final int Y = Field.TABLE_ENTRIES * Limbs.COUNT;
    private static final int T2D = 2 * Y;
    private static final int WINDOW = 3 * Y;

    private final double[] table = new double[WINDOWS * WINDOW];

    BaseTable(PointBatch point) {
        fill(point.fields().forCount(WINDOWS), powers(new Curve<>(point.fields().forCount(1)), point));
    }

    /** The point times each scalar, as stored points. Constant time. */
    <E> double[] multiply(Field<E> field, Digits secrets, int count) {
        Curve<E> curve = new Curve<>(field);
        Point<E> sum = curve.point();
        Addend<E> addend = curve.addend();
        double[] digits = new double[curve.lanes];
        double[] products = new double[count * Curve.POINT];
        for (int first = 0; first < count; first += curve.lanes) {
            curve.setIdentity(sum);
            for (int window = 0; window < WINDOWS; window++) {
                secrets.window(first, window, digits);
                int at = window * WINDOW;
                field.lookUpStored(addend.minus(), table, at + X, digits, Parity.ODD);
                field.lookUpStored(addend.plus(), table, at + Y, digits, Parity.EVEN);
                field.lookUpStored(addend.t2d(), table, at + T2D, digits, Parity.ODD);
                curve.prepareInPlace(addend);
                curve.addAffine(sum, addend);
            }
            curve.store(sum, products, first);
        }
        return products;
    }

    /** Adds the terms to each of the points. The scalars must be public. */
    static <E> double[] addTerms(Field<E> field, PointBatch points, List<Term> terms) {
        Curve<E> curve = new Curve<>(field);
        Point<E> sum = curve.point();
        Addend<E> addend = curve.addend();
        double[] sums = new double[points.stored().length];
        for (int first = 0; first < points.size(); first += curve.lanes) {
            curve.load(sum, points.stored(), first);
            int inUse = Math.min(curve.lanes, points.size() - first);
            for (Term term : terms) {
                for (int window = 0; window < WINDOWS; window++) {
                    loadEntries(field, addend, term, first, inUse, window);
                    curve.prepareInPlace(addend);
                    curve.addAffine(sum, addend);
                }
            }
            curve.store(sum, sums, first);
        }
        return sums;
    }

    /** Lanes past those in use repeat the last. */
    private static <E> void loadEntries(Field<E> field, Addend<E> to, Term term, int first, int inUse, int window) {
        for (int lane = 0; lane < field.lanes(); lane++) {
            int position = first + Math.min(lane, inUse - 1);
            double[] table = term.tables.get(position).table;
            int digit = term.scalars.digit(position, 4 * window, 4);
            int at = window * WINDOW + Math.abs(digit) * Limbs.COUNT;
            double sign = digit >> 31 | 1;
            field.load(to.minus(), lane, table, at + X, sign);
            field.load(to.plus(), lane, table, at + Y, 1);
            field.load(to.t2d(), lane, table, at + T2D, sign);
        }
    }

    /** The point times each power of 16. */
    private static <E> double[] powers(Curve<E> curve, PointBatch point) {
        double[] powers = new double[WINDOWS * Curve.POINT];
        Point<E> power = curve.point();
        curve.load(power, point.stored(), 0);
        for (int window = 0; window < WINDOWS; window++) {
            curve.storeLane(power, 0, powers, window * Curve.POINT);
            curve.twice(power, 4);
        }
        return powers;
    }

    private <E> void fill(Field<E> field, double[] powers) {
        Curve<E> curve = new Curve<>(field);
        Algebra<E> f = new Algebra<>(field);
        Point<E> multiple = curve.point();
        Addend<E> power = curve.addend();
        for (int first = 0; first < WINDOWS; first += curve.lanes) {
            curve.load(multiple, powers, first);
            curve.prepare(power, multiple);
            curve.setIdentity(multiple);
            for (int entry = 0; entry < Field.TABLE_ENTRIES; entry++) {
                f.recycle();
                E zInv = f.invert(multiple.z());
                E x = f.times(multiple.x(), zInv);
                E y = f.times(multiple.y(), zInv);
                E t2d = f.times(x, y);
                curve.timesTwiceD(t2d, t2d);
                for (int lane = 0; lane < Math.min(curve.lanes, WINDOWS - first); lane++) {
                    int at = (first + lane) * WINDOW + entry * Limbs.COUNT;
                    field.store(x, lane, table, at + X);
                    field.store(y, lane, table, at + Y);
                    field.store(t2d, lane, table, at + T2D);
                }
                curve.add(multiple, power);
            }
        }
    }
}
