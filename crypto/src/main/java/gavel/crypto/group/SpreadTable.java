package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.field.Field.Parity;
import gavel.crypto.group.Curve.Addend;
import gavel.crypto.group.Curve.Point;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link BaseTable} with a window in each lane, so that one scalar alone can fill a vector. A trader seals and signs most bids one at a
 * time. Safe for any thread.
 */
final class SpreadTable<E> {
    /** The lanes' sums are added one by one, so more lanes would save nothing. */
    static final int LANES = 8;

    /** Consecutive windows: for each coordinate, a register for each entry. */
    private record Windows<E>(E[] x, E[] y, E[] t2d) {}

    private final List<Windows<E>> all = new ArrayList<>();

    SpreadTable(Field<E> field, BaseTable table) {
        for (int first = 0; first < Digits.WINDOWS; first += field.lanes()) {
            Windows<E> windows = new Windows<>(
                    field.registers(Field.TABLE_ENTRIES),
                    field.registers(Field.TABLE_ENTRIES),
                    field.registers(Field.TABLE_ENTRIES));
            for (int entry = 0; entry < Field.TABLE_ENTRIES; entry++) {
                Addend<E> to = new Addend<>(windows.y[entry], windows.x[entry], field.register(), windows.t2d[entry]);
                for (int lane = 0; lane < field.lanes(); lane++) {
                    table.loadEntry(field, to, lane, first + lane, entry);
                }
            }
            all.add(windows);
        }
    }

    /**
     * The point times each scalar, as stored points. Constant time.
     *
     * @param field of the kind and the lanes that this was made with
     */
    long[] multiply(Field<E> field, Field<?> oneLane, Digits secrets, int count) {
        Curve<E> curve = new Curve<>(field);
        Curve<?> joining = new Curve<>(oneLane);
        Point<E> sum = curve.point();
        Addend<E> addend = curve.addend();
        long[] digits = new long[curve.lanes];
        long[] parts = new long[curve.lanes * Curve.POINT];
        long[] products = new long[count * Curve.POINT];
        for (int scalar = 0; scalar < count; scalar++) {
            curve.setIdentity(sum);
            int window = 0;
            for (Windows<E> windows : all) {
                for (int lane = 0; lane < curve.lanes; lane++) {
                    digits[lane] = secrets.digit(scalar, 4 * window++, 4);
                }
                field.lookUp(addend.minus(), windows.x, digits, Parity.ODD);
                field.lookUp(addend.plus(), windows.y, digits, Parity.EVEN);
                field.lookUp(addend.t2d(), windows.t2d, digits, Parity.ODD);
                curve.prepareInPlace(addend);
                curve.addAffine(sum, addend);
            }
            curve.store(sum, parts, 0);
            System.arraycopy(joining.join(parts, 0), 0, products, scalar * Curve.POINT, Curve.POINT);
        }
        return products;
    }
}
