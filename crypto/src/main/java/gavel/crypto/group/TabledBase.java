package gavel.crypto.group;

import gavel.crypto.field.Field;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A point that gets a {@link BaseTable} once it has been used enough to pay for one. */
final class TabledBase implements FixedBase {
    /** About what a table costs, so a command that seals one bid or checks one receipt does without. */
    private static final int USES_BEFORE_TABLE = 64;

    /** More scalars than this fill the lanes well enough by themselves. */
    private static final int MOST_SPREAD = 3;

    private final PointBatch point;
    private final AtomicLong uses = new AtomicLong();

    // Threads that race may each build the table; they build the same one.
    private volatile @Nullable BaseTable table;
    private volatile @Nullable SpreadTable<?> spread;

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
        BaseTable built = use(count);
        if (built == null) {
            return point.select(new int[count]).multiplySecretly(secrets);
        }
        boolean isFew = count <= MOST_SPREAD;
        Field<?> field = point.fields().forCount(isFew ? SpreadTable.LANES : count);
        return point.derive(
                isFew && field.lanes() > 1
                        ? multiplySpread(field, built, secrets)
                        : built.multiply(field, new Digits(secrets), count));
    }

    /** Counts some uses, and returns the table if there have been enough. */
    @Nullable
    BaseTable use(int count) {
        if (table == null && uses.addAndGet(count) > USES_BEFORE_TABLE) {
            table = new BaseTable(point);
        }
        return table;
    }

    @SuppressWarnings("unchecked") // Fields has only one kind of vector.
    private <E> long[] multiplySpread(Field<E> field, BaseTable built, List<Scalar> secrets) {
        SpreadTable<E> known = (SpreadTable<E>) spread;
        if (known == null) {
            known = new SpreadTable<>(field, built);
            spread = known;
        }
        return known.multiply(field, point.fields().forCount(1), new Digits(secrets), secrets.size());
    }
}
