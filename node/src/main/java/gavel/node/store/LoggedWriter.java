package gavel.node.store;

import gavel.node.store.WriteLog.Position;
import gavel.wire.Wire;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Writes to RocksDB through the {@link WriteLog} and the {@link Segments},
 * in place of RocksDB's own log. Each batch also stores the position of
 * the next, so the tables always say where a replay begins. Whatever a crash or damage takes from the end of the tables
 * or from the log, what remains is therefore a prefix of the writes.
 */
final class LoggedWriter {
    /** Every table's keys start with a zero byte, so this is none of theirs. */
    private static final byte[] POSITION_KEY = "position".getBytes(StandardCharsets.US_ASCII);

    private static final byte[] END_KEY = "segments".getBytes(StandardCharsets.US_ASCII);
    private static final Position START = new Position(0, 0, 0, 0);

    interface Filling {
        void fill(WriteBatch batch, List<byte[]> pointers) throws RocksDBException;
    }

    /** What a batch grows by when it takes a position, which has one size whatever its value. */
    private final int positionBytes;

    private final RocksDB rocks;
    private final WriteLog log;
    private final Segments segments;
    private final boolean lostWrites;
    private final SecureRandom random = new SecureRandom();
    private final Object applying = new Object();

    /** A record that is synced and that RocksDB lacks. If RocksDB refuses it, it stays, and reads fail too. */
    private volatile byte @Nullable [] unapplied;

    private Position next;
    private volatile Segments.End end;

    /** No later than where a replay would begin. */
    private Position flushed;

    /** Replays the log, and leaves all of it in the tables. */
    LoggedWriter(RocksDB rocks, WriteLog log, Segments segments) throws RocksDBException, IOException {
        this.rocks = rocks;
        this.log = log;
        this.flushed = position(ReadTier.READ_ALL_TIER);
        this.next = flushed;
        this.segments = segments;
        this.end = storedEnd();
        for (Optional<byte[]> record = nextRecord(); record.isPresent(); record = nextRecord()) {
            apply(record.get());
            next = position(ReadTier.READ_ALL_TIER);
            end = storedEnd();
        }
        segments.requireWhole(end);
        this.lostWrites = log.hasLostRecords(next);
        try (WriteBatch batch = new WriteBatch()) {
            long emptyBytes = batch.getDataSize();
            batch.put(POSITION_KEY, Wire.encode(START));
            this.positionBytes = (int) (batch.getDataSize() - emptyBytes);
            batch.clear();
            write(batch, () -> {}, random.nextLong());
        }
        flush();
        segments.deleteUnused(end);
    }

    /** Gives a batch to RocksDB, which keeps it in memory until its next flush. */
    static void apply(RocksDB rocks, WriteBatch batch) throws RocksDBException {
        try (WriteOptions how = new WriteOptions().setDisableWAL(true)) {
            rocks.write(how, batch);
        }
    }

    /** Whether the replay ended before a write that had been synced, which no crash can cause. */
    boolean lostWrites() {
        return lostWrites;
    }

    /** @param onDurable null if no sync is wanted. It runs before RocksDB has the batch */
    synchronized void write(WriteBatch batch, @Nullable Runnable onDurable) throws RocksDBException, IOException {
        write(batch, onDurable, next.salt());
    }

    /** The same with these values beside the batch, in a segment. It syncs in any case. */
    synchronized void append(List<byte[]> values, Filling filling, @Nullable Runnable onDurable)
            throws RocksDBException, IOException {
        try (WriteBatch batch = new WriteBatch()) {
            filling.fill(batch, Segments.pointers(end, values));
            Position after = next.skipped();
            batch.put(POSITION_KEY, Wire.encode(after));
            // The new end depends on the batch's size, which any end gives it.
            batch.setSavePoint();
            batch.put(END_KEY, Wire.encode(end));
            Segments.End later = segments.after(end, values, Math.toIntExact(batch.getDataSize()));
            batch.rollbackToSavePoint();
            batch.put(END_KEY, Wire.encode(later));
            byte[] record = batch.data();
            // A replay gets here only through the ring's earlier records.
            log.sync();
            segments.append(end, next, values, record);
            end = later;
            next = after;
            onSynced(record, onDurable == null ? () -> {} : onDurable, after);
        }
        if (end.offset() == 0) {
            // So that a start replays no more than a segment or two.
            flush(false);
        }
    }

    /** Safe from any thread, as are the next two. */
    boolean isPointer(byte[] stored) {
        return Segments.isPointer(end.mark(), stored);
    }

    /** The value that was given for what RocksDB has. */
    byte[] valueOf(byte[] stored) throws IOException {
        return isPointer(stored) ? segments.resolve(stored) : stored;
    }

    /** RocksDB has every pointer to what is before it. */
    synchronized Segments.End end() {
        return end;
    }

    /** Only once nothing points to what it had by {@code seen}. It stays if it has more by now. */
    synchronized void dropOldestSegment(Segments.End seen) throws RocksDBException, IOException {
        boolean hasGrown = end.last() != seen.last() || end.offset() != seen.offset();
        if (end.isEmpty() || (end.first() == seen.last() && hasGrown)) {
            return;
        }
        Segments.End rest = end.withoutFirst();
        try (WriteBatch batch = new WriteBatch()) {
            batch.put(END_KEY, Wire.encode(rest));
            write(batch, () -> {});
        }
        end = rest;
        flush();
        segments.deleteUnused(rest);
    }

    /** Sees that RocksDB has every synced write. Whichever thread first needs the last one gives it to RocksDB. */
    void applySynced() throws RocksDBException {
        if (unapplied == null) {
            return;
        }
        synchronized (applying) {
            byte[] record = unapplied;
            if (record != null) {
                apply(record);
                unapplied = null;
            }
        }
    }

    /** See {@link WriteLog#grow}. */
    synchronized boolean growLog() throws IOException {
        return log.grow();
    }

    /** Waits until every write is in the tables. */
    synchronized void flush() throws RocksDBException {
        flush(true);
        flushed = next;
    }

    private void write(WriteBatch batch, @Nullable Runnable onDurable, long nextSalt)
            throws RocksDBException, IOException {
        int bytes = Math.toIntExact(batch.getDataSize() + positionBytes);
        if (log.wouldOverwrite(next, bytes, flushed)) {
            flushed = position(ReadTier.PERSISTED_TIER);
        }
        if (log.wouldOverwrite(next, bytes, flushed)) {
            flush();
        }
        Position at = next;
        Position after = log.after(at, bytes).withSalt(nextSalt);
        batch.put(POSITION_KEY, Wire.encode(after));
        byte[] record = batch.data();
        log.write(at, record);
        if (onDurable == null) {
            apply(rocks, batch);
        } else {
            log.sync();
            onSynced(record, onDurable, after);
        }
        next = after;
        if (log.passesQuarter(at, after)) {
            // Small writes fill the log, in whole blocks, sooner than they fill RocksDB's memory.
            flush(false);
        }
    }

    private void onSynced(byte[] record, Runnable onDurable, Position after) throws RocksDBException {
        unapplied = record;
        onDurable.run();
        applySynced();
        log.noteSynced(after);
    }

    /** The ring goes first: a start writes there under the number of a record that it could not read. */
    private Optional<byte[]> nextRecord() throws IOException {
        Optional<byte[]> inTheRing = log.read(next);
        return inTheRing.isPresent() ? inTheRing : segments.read(end, next);
    }

    /** A store has none until its first segment. */
    private Segments.End storedEnd() throws RocksDBException {
        byte[] stored = rocks.get(END_KEY);
        return stored == null
                ? new Segments.End(new Segments.Mark(random.nextLong(), random.nextLong()), 1, 1, 0)
                : Wire.decode(Segments.End.class, stored);
    }

    private void apply(byte[] record) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch(record)) {
            apply(rocks, batch);
        }
    }

    private void flush(boolean wait) throws RocksDBException {
        try (FlushOptions how = new FlushOptions().setWaitForFlush(wait).setAllowWriteStall(true)) {
            rocks.flush(how);
        }
    }

    private Position position(ReadTier tier) throws RocksDBException {
        try (ReadOptions how = new ReadOptions().setReadTier(tier)) {
            byte[] stored = rocks.get(how, POSITION_KEY);
            return stored == null ? START : Wire.decode(Position.class, stored);
        }
    }
}
