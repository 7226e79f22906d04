package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.field.Field.Parity;
import gavel.crypto.group.Curve.Addend;
import gavel.crypto.group.Curve.Point;

/** Points times scalars, by signed 4-bit windows. What it does never depends on the digits. */
final class WindowedProduct<E> {
    private final Curve<E> curve;
    private final Field<E> field;
    private final Point<E> point;
    private final Addend<E> addend;
    private final long[] digits;

    // The multiples 0 to 8 of a point, by coordinate. Negating one flips just x and t2d.
    private final E[] x;
    private final E[] y;
    private final E[] z;
    private final E[] t2d;

    WindowedProduct(Field<E> field) {
        this.field = field;
        curve = new Curve<>(field);
        point = curve.point();
        addend = curve.addend();
        digits = new long[curve.lanes];
        x = field.registers(Field.TABLE_ENTRIES);
        y = field.registers(Field.TABLE_ENTRIES);
        z = field.registers(Field.TABLE_ENTRIES);
        t2d = field.registers(Field.TABLE_ENTRIES);
        curve.setIdentity(point);
        enter(0);
    }

    /** Stored points, times a scalar for each or one for all. */
    long[] of(long[] points, Digits scalars) {
        long[] products = new long[points.length];
        for (int first = 0; first < points.length / Curve.POINT; first += curve.lanes) {
            curve.load(point, points, first);
            enterMultiples();
            curve.setIdentity(point);
            for (int window = Digits.WINDOWS - 1; window >= 0; window--) {
                scalars.window(first, window, digits);
                selectMultiple();
                curve.add(point, addend, false, window > 0 ? 4 : 0);
            }
            curve.store(point, products, first);
        }
        return products;
    }

    private void selectMultiple() {
        field.lookUp(addend.minus(), x, digits, Parity.ODD);
        field.lookUp(addend.plus(), y, digits, Parity.EVEN);
        field.lookUp(addend.z(), z, digits, Parity.EVEN);
        field.lookUp(addend.t2d(), t2d, digits, Parity.ODD);
        curve.prepareInPlace(addend);
    }

    private void enterMultiples() {
        curve.prepare(addend, point);
        enter(1);
        for (int entry = 2; entry < Field.TABLE_ENTRIES; entry++) {
            curve.add(point, addend);
            enter(entry);
        }
    }

    private void enter(int entry) {
        curve.copy(x[entry], point.x());
        curve.copy(y[entry], point.y());
        curve.copy(z[entry], point.z());
        curve.timesTwiceD(t2d[entry], point.t());
    }
}
