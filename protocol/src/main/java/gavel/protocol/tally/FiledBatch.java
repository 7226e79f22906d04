package gavel.protocol.tally;

import gavel.protocol.bid.Entries;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.Rank;
import java.util.BitSet;

/**
 * A batch in the {@link Register}, with what the rules need of each entry packed together. Batches compare by rank.
 *
 * @param lane its number in the register
 * @param firstPlace its first entry's place in the lane
 * @param words for each entry, its slot's number over its key's, and then its deposit
 */
record FiledBatch(Rank first, int lane, int firstPlace, Entries entries, BitSet verified, long[] words)
        implements Comparable<FiledBatch> {
    /** Each entry has yet to be {@link #set}. */
    FiledBatch(CheckedBatch checked, int lane) {
        this(
                checked.batch().rank(0),
                lane,
                checked.batch().header().first(),
                checked.batch().entries(),
                checked.wellSigned(),
                new long[2 * checked.batch().entries().count()]);
    }

    void set(int index, int slot, int key) {
        words[2 * index] = (long) slot << Integer.SIZE | key;
        words[2 * index + 1] = entries.depositCents(index);
    }

    FiledBatch restamped(Rank newFirst) {
        return new FiledBatch(newFirst, lane, firstPlace, entries, verified, words);
    }

    int count() {
        return words.length / 2;
    }

    int slot(int index) {
        return (int) (words[2 * index] >>> Integer.SIZE);
    }

    int key(int index) {
        return (int) words[2 * index];
    }

    long depositCents(int index) {
        return words[2 * index + 1];
    }

    @Override
    public int compareTo(FiledBatch other) {
        int byStamp = Long.compare(first.stampNs(), other.first.stampNs());
        return byStamp != 0 ? byStamp : first.compareTo(other.first);
    }
}
