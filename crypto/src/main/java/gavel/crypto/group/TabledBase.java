package gavel.crypto.group;

import gavel.crypto.field.Field;
import gavel.crypto.field.Field.Parity;
import gavel.crypto.field.Limbs;
import gavel.crypto.group.Curve.Addend;
import gavel.crypto.group.Curve.Point;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A point with a table of 0 to 8 times each 16^i times itself, so that a multiplication is 64 additions. */
final class TabledBase implements FixedBase {
    private static final int WINDOWS = Math.ceilDiv(Digits.FULL_BITS, 4);

    // A window is three columns, x, y and 2dxy, each with that coordinate of every entry.
    private static final int COLUMN = Field.TABLE_ENTRIES * Limbs.COUNT;
    private static final int WINDOW = 3 * COLUMN;

    /** The table costs about this many plain multiplications, so a command that seals one bid does without. */
    private static final int USES_BEFORE_TABLE = 32;

    private final PointBatch point;
    private final AtomicLong uses = new AtomicLong();

    // Threads that race may each build the table; they build the same one.
    private volatile double @Nullable [] table;

    TabledBase(PointBatch point) {
        this.point = point;
    }

    @Override
    public PointBatch point() {
        return point;
    }

    @Override
    public PointBatch multiply(List<Scalar> secrets) {
        int count = secrets.size();
        double[] built = table;
        if (built == null) {
            if (uses.addAndGet(count) <= USES_BEFORE_TABLE) {
                return point.select(new int[count]).multiplySecretly(secrets);
            }
            built = tabulate(
                    point.fields().forCount(WINDOWS),
                    powers(new Curve<>(point.fields().forCount(1))));
            table = built;
        }
        return point.derive(multiply(point.fields().forCount(count), built, new Digits(secrets), count));
    }

    private static <E> double[] multiply(Field<E> field, double[] table, Digits secrets, int count) {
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
                field.lookUpStored(addend.minus(), table, at, digits, Parity.ODD);
                field.lookUpStored(addend.plus(), table, at + COLUMN, digits, Parity.EVEN);
                field.lookUpStored(addend.t2d(), table, at + 2 * COLUMN, digits, Parity.ODD);
                field.sumAndDifference(addend.plus(), addend.minus(), 1, addend.plus(), addend.minus());
                curve.addAffine(sum, addend);
            }
            curve.store(sum, products, first);
        }
        return products;
    }

    /** The point times each power of 16. */
    private <E> double[] powers(Curve<E> curve) {
        double[] powers = new double[WINDOWS * Curve.POINT];
        Point<E> power = curve.point();
        curve.load(power, point.stored(), 0);
        for (int window = 0; window < WINDOWS; window++) {
            curve.storeLane(power, 0, powers, window * Curve.POINT);
            curve.twice(power, 4);
        }
        return powers;
    }

    private static <E> double[] tabulate(Field<E> field, double[] powers) {
        Curve<E> curve = new Curve<>(field);
        Algebra<E> f = new Algebra<>(field);
        Point<E> multiple = curve.point();
        Addend<E> power = curve.addend();
        double[] table = new double[WINDOWS * WINDOW];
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
                    field.store(x, lane, table, at);
                    field.store(y, lane, table, at + COLUMN);
                    field.store(t2d, lane, table, at + 2 * COLUMN);
                }
                curve.add(multiple, power);
            }
        }
        return table;
    }
}
