package gavel.node.port;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Says how long a thread must rest so that bids go first. The slower receipts are, the more it rests, until it has an
 * eighth of a core. A higher niceness would leave it next to nothing on full cores, and a trader's next bid waits for
 * this thread's work. For that thread alone.
 */
public final class Rests {
    /** For each such time that a receipt takes, the thread rests as long as it has worked. */
    private static final long RECEIPT_NS_PER_REST = Duration.ofMillis(100).toNanos();

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int MOST_RESTS = 7;

    /** It saves up no more than this, and owes no more, so that one long task does not stop the others for longer still. */
    private static final long LONGEST_NS = Duration.ofMillis(100).toNanos();

    private final LongSupplier receiptsTakeNs;
    private final LongSupplier clockNs;
    private final LongSupplier workedNs;
    private long countedNs;
    private long restedAtNs;

    public Rests(LongSupplier receiptsTakeNs) {
        this(receiptsTakeNs, System::nanoTime, Rests::threadTimeNs);
    }

    /** @param workedNs the thread's processor time so far */
    Rests(LongSupplier receiptsTakeNs, LongSupplier clockNs, LongSupplier workedNs) {
        this.receiptsTakeNs = receiptsTakeNs;
        this.clockNs = clockNs;
        this.workedNs = workedNs;
        this.restedAtNs = clockNs.getAsLong();
    }

    static long threadTimeNs() {
        return THREADS.getCurrentThreadCpuTime();
    }

    /** The rest that is due for the work so far. */
    public long dueNs() {
        long nowNs = clockNs.getAsLong();
        long workNs = workedNs.getAsLong() - countedNs;
        countedNs += workNs;
        long rests = Math.min(receiptsTakeNs.getAsLong() / RECEIPT_NS_PER_REST, MOST_RESTS);
        long owedNs = Math.max(restedAtNs - nowNs + workNs, -LONGEST_NS) + rests * workNs;
        restedAtNs = nowNs + Math.min(owedNs, LONGEST_NS);
        return Math.max(0, restedAtNs - nowNs);
    }
}
