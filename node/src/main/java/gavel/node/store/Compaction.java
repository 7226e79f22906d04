package gavel.node.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Rewrites a database's files, blobs and segments included, without what was deleted. Others may read and write meanwhile. */
record Compaction(Database database, RocksDB rocks, LoggedWriter writer, BooleanSupplier mustStop) {
    private static final long POLL_MS = 100;

    /** The keys from {@code from} until before {@code to} pointed into this segment or into none. */
    private record Run(int segment, byte[] from, byte[] to) {}

    /** Returns false if it had to stop. */
    boolean run() throws RocksDBException, IOException {
        // The segments go last, and no compaction then rewrites what they held.
        return rewriteTables() && emptySegments();
    }

    private boolean rewriteTables() throws RocksDBException {
        collectBlobs(true);
        boolean finished = true;
        try (CompactRangeOptions how = new CompactRangeOptions()
                        .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
                ScheduledExecutorService watch = Executors.newSingleThreadScheduledExecutor()) {
            how.setCanceled(false);
            var _ = watch.scheduleWithFixedDelay(
                    () -> how.setCanceled(how.canceled() || mustStop.getAsBoolean()),
                    0,
                    POLL_MS,
                    TimeUnit.MILLISECONDS);
            rocks.compactRange(rocks.getDefaultColumnFamily(), null, null, how);
        } catch (RocksDBException e) {
            if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
                throw e;
            }
            finished = false;
        }
        collectBlobs(false);
        return finished;
    }

    private void collectBlobs(boolean all) throws RocksDBException {
        rocks.setOptions(MutableColumnFamilyOptions.builder()
                .setEnableBlobGarbageCollection(all)
                .setBlobGarbageCollectionAgeCutoff(1)
                .build());
    }

    /**
     * Gives RocksDB the values that are still wanted. Each segment is deleted before the next is copied, or the copies could
     * fill the disk with files that no start can drop. A crash on the way leaves each value in one place or the other.
     */
    private boolean emptySegments() throws RocksDBException, IOException {
        Segments.End seen = writer.end();
        List<Run> runs = seen.isEmpty() ? List.of() : runsOfPointers();
        for (int segment = seen.first(); segment <= seen.last(); segment++) {
            if (mustStop.getAsBoolean()) {
                return false;
            }
            for (Run run : runs) {
                if (run.segment() == segment) {
                    database.scanStored(run.from(), run.to(), (key, stored) -> {
                        if (writer.isPointer(stored)) {
                            database.write(List.of(new Database.Put(key, writer.valueOf(stored))), false);
                        }
                    });
                }
            }
            writer.dropOldestSegment(seen);
        }
        return true;
    }

    /** A lane's batches are neighbours, so there are far fewer of these than pointers. */
    private List<Run> runsOfPointers() {
        List<Run> runs = new ArrayList<>();
        database.scanStored(new byte[0], Database.end(new byte[0]), (key, stored) -> {
            if (writer.isPointer(stored)) {
                int segment = Segments.segmentOf(stored);
                boolean goesOn = !runs.isEmpty() && runs.getLast().segment() == segment;
                byte[] first = goesOn ? runs.removeLast().from() : key;
                runs.add(new Run(segment, first, Database.after(key)));
            }
        });
        return runs;
    }
}
