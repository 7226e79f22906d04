import gavel.core.book.Book;
import gavel.protocol.Edition;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Link;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Revision;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.table.EntryTable;
import gavel.protocol.tally.Register;
import gavel.wire.Digest;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Gives one thread's processor time for filing an entry in the table, the book and the register, and their size.
 *
 * <p>java --add-modules jdk.incubator.vector -Xmx6g -cp 'target/gavel/lib/*' benchmarks/FilingSpeed.java ENTRIES PERCENT_CHANGES
 */
public class FilingSpeed {
    static final int LANES = 21;
    static final int BATCH = 48;

    public static void main(String[] args) {
        int entries = Integer.parseInt(args[0]);
        for (String round : List.of("cold", "warm", "warm")) {
            long emptyBytes = usedBytes();
            Day day = new Day(entries, Integer.parseInt(args[1]));
            EntryTable table = new EntryTable(7, PagedRows.Overflow.NONE);
            Book book = new Book(table, true, PagedRows.Overflow.NONE);
            Register register = new Register(table, day.lots, Edition.NEWEST, PagedRows.Overflow.NONE);
            long[] ns = new long[3];
            while (day.sent < entries) {
                List<CheckedBatch> tick = day.nextTick();
                ns[0] += timed(() -> tick.forEach(table::file));
                ns[1] += timed(() -> tick.forEach(batch -> book.count(batch, 0, BATCH)));
                ns[2] += timed(() -> register.add(tick));
                tick.forEach(batch -> batch.batch().body().leaveOn(() -> Entries.NONE));
            }
            System.out.printf(
                    "%s, ns an entry: table %d, book %d, register %d, in all %d; %d bytes an entry%n",
                    round,
                    ns[0] / day.sent,
                    ns[1] / day.sent,
                    ns[2] / day.sent,
                    (ns[0] + ns[1] + ns[2]) / day.sent,
                    (usedBytes() - emptyBytes) / day.sent);
            Reference.reachabilityFence(List.of(table, book, register));
        }
    }

    /** A twentieth of the entries are one account's, and a tenth are on one lot. Nothing is sealed or signed. */
    static final class Day {
        static final int ACCOUNTS = 40_000;
        final SplittableRandom random = new SplittableRandom();
        final int lots;
        final int percentChanges;
        final long[] lastPositions = new long[ACCOUNTS];
        final int[] lastLines = new int[ACCOUNTS];
        final int[] lastLots = new int[ACCOUNTS];
        int ticks;
        int sent;

        Day(int entries, int percentChanges) {
            this.lots = Math.max(1, entries / 750);
            this.percentChanges = percentChanges;
        }

        List<CheckedBatch> nextTick() {
            List<CheckedBatch> tick = new ArrayList<>();
            for (int owner = 1; owner <= LANES; owner++) {
                LaneId lane = new LaneId(owner, 1);
                byte[] bytes = new byte[BATCH * Entries.SIZE];
                byte[] slots = new byte[BATCH * Digest.SIZE];
                random.nextBytes(slots);
                for (int i = 0; i < BATCH; i++) {
                    write(ByteBuffer.wrap(bytes).slice(i * Entries.SIZE, Entries.SIZE), Link.position(lane, ticks * BATCH + i));
                }
                BatchHeader header = new BatchHeader(
                        Digest.ZERO, 0, lane, ticks + 1, ticks * BATCH, BATCH, Digest.ZERO, Digest.ZERO, 0, List.of());
                BitSet wellSigned = new BitSet();
                wellSigned.set(0, BATCH);
                tick.add(new CheckedBatch(new StampedBatch(header, sent, new Entries(bytes)), slots, wellSigned));
            }
            ticks++;
            return tick;
        }

        void write(ByteBuffer entry, long position) {
            int account = random.nextInt(20) == 0 ? 0 : random.nextInt(ACCOUNTS);
            sent++;
            if (lastLines[account] == 0 || random.nextInt(100) >= percentChanges) {
                lastLines[account] = sent;
                lastLots[account] = random.nextInt(10) == 0 ? 0 : random.nextInt(lots);
            }
            entry.put(0, (byte) 3)
                    .put(Entries.KIND_AT, (byte) 1)
                    .putChar(Entries.LOT_AT, (char) lastLots[account])
                    .putLong(Entries.REVISION_AT, Revision.FIRST_DATE + sent)
                    .putLong(Entries.KEY_AT, account)
                    .putLong(Entries.DEPOSIT_AT, 1_000 + random.nextInt(100_000))
                    .putLong(Entries.LINE_AT + Long.BYTES, lastLines[account])
                    .putLong(Entries.MARK_AT, lastLines[account])
                    .putLong(Entries.LINK_AT, lastPositions[account]);
            lastPositions[account] = position;
        }
    }

    static long timed(Runnable work) {
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
    }

    static long usedBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
