package gavel.crypto.group;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A point that gets a {@link BaseTable} once it has been used enough to pay for one. */
final class TabledBase implements FixedBase {
    /** About what a table costs, so a command that seals one bid or checks one receipt does without. */
    private static final int USES_BEFORE_TABLE = 64;

    private final PointBatch point;
    private final AtomicLong uses = new AtomicLong();

    // Threads that race may each build the table; they build the same one.
    private volatile @Nullable BaseTable table;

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
        return built == null
                ? point.select(new int[count]).multiplySecretly(secrets)
                : point.derive(built.multiply(point.fields().forCount(count), new Digits(secrets), count));
    }

    /** Counts some uses, and returns the table if there have been enough. */
    @Nullable
    BaseTable use(int count) {
        if (table == null && uses.addAndGet(count) > USES_BEFORE_TABLE) {
            table = new BaseTable(point);
        }
        return table;
    }
}
