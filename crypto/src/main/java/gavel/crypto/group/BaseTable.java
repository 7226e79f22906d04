package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.field.Field.Parity;
import gavel.crypto.field.Limbs;
import gavel.crypto.group.Curve.Addend;
import gavel.crypto.group.Curve.Point;
import java.util.List;

/** A point's multiples j * 16^i, for j from 0 to 8. With them a multiplication is 64 additions and no doubling. */
final class BaseTable {
    private static final int WINDOWS = Digits.WINDOWS;

    // A window is three columns, each with one coordinate of every entry.
    private static final int X = 0;
    private static final int Y = Field.TABLE_ENTRIES * Limbs.COUNT;
    private static final int T2D = 2 * Y;
    private static final int WINDOW = 3 * Y;

    private final long[] table = new long[WINDOWS * WINDOW];
    private final PointBatch halves;

    BaseTable(PointBatch point) {
        long[] powers = powers(new Curve<>(point.fields().forCount(1)), point);
        fill(point.fields().forCount(WINDOWS), powers);
        halves = PointBatch.ofAffine(point.fields(), powers).select(0, WINDOWS / 2);
    }

    /** The point and 2^128 times it, to go with {@link Scalar#halves}. */
    PointBatch halves() {
        return halves;
    }

    /** The point times each scalar, as stored points. Constant time. */
    <E> long[] multiply(Field<E> field, Digits secrets, int count) {
        Curve<E> curve = new Curve<>(field);
        Point<E> sum = curve.point();
        Addend<E> addend = curve.addend();
        long[] digits = new long[curve.lanes];
        long[] products = new long[count * Curve.POINT];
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

    /** At each position, that position's table times its scalar, which must be public. */
    static <E> long[] multiplyEach(Field<E> field, List<BaseTable> tables, Digits scalars) {
        Curve<E> curve = new Curve<>(field);
        Point<E> sum = curve.point();
        Addend<E> addend = curve.addend();
        long[] products = new long[tables.size() * Curve.POINT];
        for (int first = 0; first < tables.size(); first += curve.lanes) {
            for (int at = first; at < Math.min(first + curve.lanes, tables.size()); at++) {
                tables.get(at).fetchEntries(scalars, at, products);
            }
            curve.setIdentity(sum);
            for (int window = 0; window < WINDOWS; window++) {
                for (int lane = 0; lane < curve.lanes; lane++) {
                    // Lanes past the end repeat the last position.
                    int at = Math.min(first + lane, tables.size() - 1);
                    tables.get(at).loadEntry(field, addend, lane, window, scalars.digit(at, 4 * window, 4));
                }
                curve.prepareInPlace(addend);
                curve.addAffine(sum, addend);
            }
            curve.store(sum, products, first);
        }
        return products;
    }

    /**
     * Brings a scalar's entries into the cache. The validators' tables do not stay there from one tick to the next, and
     * this loop waits for many entries at once, where the additions would wait for each in turn. It writes to the
     * product's place only so that the compiler keeps the reads.
     */
    private void fetchEntries(Digits scalars, int position, long[] products) {
        long bits = 0;
        for (int window = 0; window < WINDOWS; window++) {
            int at = window * WINDOW + Math.abs(scalars.digit(position, 4 * window, 4)) * Limbs.COUNT;
            for (int column = X; column < WINDOW; column += Y) {
                bits ^= table[at + column] ^ table[at + column + Limbs.COUNT - 1];
            }
        }
        products[position * Curve.POINT] = bits;
    }

    /** Puts x in the addend's minus, and y in its plus. */
    <E> void loadEntry(Field<E> field, Addend<E> to, int lane, int window, int digit) {
        int at = window * WINDOW + Math.abs(digit) * Limbs.COUNT;
        long sign = digit >> 31 | 1;
        field.load(to.minus(), lane, table, at + X, sign);
        field.load(to.plus(), lane, table, at + Y, 1);
        field.load(to.t2d(), lane, table, at + T2D, sign);
    }

    /** The point times each power of 16. */
    private static <E> long[] powers(Curve<E> curve, PointBatch point) {
        long[] powers = new long[WINDOWS * Curve.POINT];
        Point<E> power = curve.point();
        curve.load(power, point.stored(), 0);
        for (int window = 0; window < WINDOWS; window++) {
            curve.storeLane(power, 0, powers, window * Curve.POINT);
            curve.twice(power, 4);
        }
        return powers;
    }

    /** It leaves the powers with z = 1. */
    private <E> void fill(Field<E> field, long[] powers) {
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
                if (entry == 1) {
                    curve.store(new Point<>(x, y, f.one, t2d), powers, first);
                }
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
