package gavel.core.lane;

import gavel.protocol.bid.Cells;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.SlotTable;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds an entry by its very bytes among all the batches that this process holds, so that a client's second copy costs
 * a lookup. It goes by the leaf and never by the slot, or a twin with a broken signature could keep a bid out. It keeps
 * 96 bits of each leaf, so it never reads an entry, and nobody can make one that passes for another's.
 */
public final class LeafIndex {

    /** An entry, and when its batch arrived. */
    public record Location(Held batch, int index, long arrivedNs) {}

    /** A batch whose entries have the serial numbers from {@code first} on. */
    private static final class Run {
        final int first;
        final long arrivedNs;
        final Held batch;
        boolean isRemoved;

        Run(int first, long arrivedNs, Held batch) {
            this.first = first;
            this.arrivedNs = arrivedNs;
            this.batch = batch;
        }
    }

    private final long salt;
    /** By serial number: the first word of the leaf. */
    private final PagedRows words;

    private final List<Run> runs = new ArrayList<>();

    /** The entries' serial numbers. */
    private final Cells cells;

    /** The runs whose entries have no cells yet. */
    private final Deque<Run> unindexed = new ArrayDeque<>();

    private int nextSerial = 1;
    private boolean hasRemoved;

    /** @param salt secret from bidders, who could otherwise grind leaves that collide */
    LeafIndex(long salt, PagedRows.Overflow overflow) {
        this.words = new PagedRows(1, overflow);
        this.cells = new Cells(overflow);
        this.salt = salt;
    }

    /**
     * Adds a batch, whose tree this is.
     *
     * @param stays whether an entry that is in both should still be found in that earlier batch
     */
    void add(Held batch, MerkleTree tree, long nowNs, Predicate<Held> stays) {
        if (tree.count() > 0) {
            index(append(batch, nowNs), tree, stays);
        }
    }

    /** Adds a batch whose entries are not found until {@link #catchUp} has come to it. That takes no time. */
    void addForLater(Held batch, long nowNs) {
        if (batch.header().count() > 0) {
            unindexed.add(append(batch, nowNs));
        }
    }

    /** Whether an entry that is not found is in no batch. */
    public boolean isWhole() {
        return unindexed.isEmpty();
    }

    /** The next of the batches that were left for later, with about so many entries. */
    List<Held> nextUnindexed(int entries) {
        List<Held> next = new ArrayList<>();
        int taken = 0;
        for (Iterator<Run> left = unindexed.descendingIterator(); taken < entries && left.hasNext(); ) {
            next.add(left.next().batch);
            taken += next.getLast().header().count();
        }
        return next;
    }

    /** Indexes the first of those, whose tree this is. */
    void catchUp(MerkleTree tree, Predicate<Held> stays) {
        Run run = unindexed.removeLast();
        if (!run.isRemoved) {
            index(run, tree, stays);
        }
    }

    private Run append(Held batch, long nowNs) {
        Run run = new Run(nextSerial, nowNs, batch);
        runs.add(run);
        nextSerial += batch.header().count();
        words.growTo(nextSerial);
        return run;
    }

    private void index(Run run, MerkleTree tree, Predicate<Held> stays) {
        int[] hashes = SlotTable.hashes(0, tree.count(), tree::leaf, salt);
        cells.prefetch(hashes);
        for (int i = 0; i < tree.count(); i++) {
            Digest leaf = tree.leaf(i);
            words.set(run.first + i, 0, leaf.w0());
            int serial = serial(hashes[i], leaf);
            Location earlier = locate(serial);
            if (earlier == null || !stays.test(earlier.batch())) {
                cells.replace(hashes[i], serial, run.first + i);
            }
        }
    }

    /** Whether a batch has been let go. It may have taken the cell of an entry that an earlier batch has too. */
    public boolean hasRemoved() {
        return hasRemoved;
    }

    /** Lets a batch go that will never be certified. Those are a liar's, and few. */
    void remove(Held batch) {
        hasRemoved = true;
        runs.reversed().stream()
                .filter(run -> run.batch.id().equals(batch.id()))
                .findFirst()
                .ifPresent(run -> run.isRemoved = true);
    }

    /** The batches that came with entries, in that order, less the first {@code skipped}. */
    public List<Held> batches(int skipped) {
        return runs.subList(skipped, runs.size()).stream().map(run -> run.batch).toList();
    }

    public Optional<Location> find(Digest leaf) {
        return Optional.ofNullable(locate(serial(SlotTable.hash(leaf, salt), leaf)));
    }

    private int serial(int hash, Digest leaf) {
        return cells.find(hash, serial -> words.get(serial, 0) == leaf.w0());
    }

    private @Nullable Location locate(int serial) {
        if (serial == Cells.ABSENT) {
            return null;
        }
        int low = 0;
        for (int high = runs.size() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (runs.get(middle).first <= serial) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        Run run = runs.get(low);
        return run.isRemoved ? null : new Location(run.batch, serial - run.first, run.arrivedNs);
    }
}
