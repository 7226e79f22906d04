package gavel.protocol.tally;

import gavel.protocol.bid.Commit;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Link;
import gavel.protocol.bid.Revision;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.tally.MadeUpDay.Entry;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** One account's entries of any kind, in one lane and on one lot. Each method that adds an entry may be followed by ones that alter it. */
final class Flood {
    static final LaneId LANE = new LaneId(1, 1);

    private static final int BATCH = 50;

    // As docs/wire-format.md has them.
    private static final byte COMMIT = 3;
    private static final int SWEEP = 16;
    private static final int CONDITIONAL = 32;
    private static final int SUCCESSOR = 64;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Entry> entries = new ArrayList<>();
    private final List<Consumer<ByteBuffer>> edits = new ArrayList<>();

    Flood plain() {
        return add(new Entry(0, 0, 1, 1, Optional.empty(), 0, false, true, MadeUpDay.slot(random)), _ -> {});
    }

    Flood bid(int line, int ms) {
        return onLine(line, ms, false);
    }

    Flood withdrawal(int line, int ms) {
        return onLine(line, ms, true);
    }

    /** What a commit says of the latest entries. */
    Commit ofLast(int members) {
        return Commit.of(entries.subList(size() - members, size()).stream()
                .map(Entry::slot)
                .toList());
    }

    Flood commit(int ms, Commit commit) {
        return bid(0, ms)
                .inSet(commit.count())
                .edit(bytes -> bytes.put(Entries.KIND_AT, COMMIT)
                        .putLong(Entries.DEPOSIT_AT, 0)
                        .put(Entries.LINE_AT, commit.slots().bytes()));
    }

    Flood copy(int place, boolean wellSigned) {
        return add(entries.get(place).copy(wellSigned), edits.get(place));
    }

    /** Sets differ by their revisions alone. */
    Flood inSet(int index) {
        return edit(bytes -> bytes.putLong(Entries.TAG_AT, 1).putInt(Entries.INDEX_AT, index));
    }

    Flood sweeping() {
        return flagged(SWEEP);
    }

    Flood havingSeen(int ms) {
        return flagged(CONDITIONAL).edit(bytes -> bytes.putLong(Entries.TAG_AT, Revision.LEAST + ms));
    }

    Flood succeeding(int ms) {
        return havingSeen(ms).flagged(SUCCESSOR);
    }

    Flood marked(long mark) {
        return edit(bytes -> bytes.putLong(Entries.MARK_AT, mark));
    }

    Flood linkedTo(int place) {
        return edit(bytes -> bytes.putLong(Entries.LINK_AT, Link.position(LANE, place)));
    }

    int size() {
        return entries.size();
    }

    List<Digest> slots() {
        return entries.stream().map(Entry::slot).toList();
    }

    List<CheckedBatch> batches(Digest auction) {
        List<CheckedBatch> batches = new ArrayList<>();
        for (int from = 0; from < size(); from += BATCH) {
            int count = Math.min(BATCH, size() - from);
            int number = batches.size() + 1;
            BatchHeader header = new BatchHeader(
                    auction, 0, LANE, number, from, count, Digest.ZERO, Digest.ZERO, BatchHeader.NO_AIM, List.of());
            CheckedBatch plain = MadeUpDay.batch(header, number, entries.subList(from, from + count), false);
            ByteBuffer bytes = ByteBuffer.wrap(plain.batch().entries().bytes().clone());
            for (int i = 0; i < count; i++) {
                edits.get(from + i).accept(bytes.slice(i * Entries.SIZE, Entries.SIZE));
            }
            batches.add(new CheckedBatch(
                    new StampedBatch(header, number, new Entries(bytes.array())), plain.slots(), plain.wellSigned()));
        }
        return batches;
    }

    private Flood onLine(int line, int ms, boolean withdrawal) {
        Optional<Digest> names = Optional.of(new Digest(0, line + 1L, 0, 0));
        return add(
                new Entry(
                        0,
                        0,
                        withdrawal ? 0 : 1,
                        1,
                        names,
                        Revision.LEAST + ms,
                        withdrawal,
                        true,
                        MadeUpDay.slot(random)),
                _ -> {});
    }

    private Flood add(Entry entry, Consumer<ByteBuffer> edit) {
        entries.add(entry);
        edits.add(edit);
        return this;
    }

    private Flood flagged(int flag) {
        return edit(bytes -> bytes.put(Entries.KIND_AT, (byte) (bytes.get(Entries.KIND_AT) | flag)));
    }

    private Flood edit(Consumer<ByteBuffer> edit) {
        edits.add(edits.removeLast().andThen(edit));
        return this;
    }
}
