package gavel.protocol.lane;

import gavel.wire.Digest;
import java.util.Comparator;

/** Names a batch. The digest vouches for its header, its entries and the whole lane below it. */
public record BatchId(LaneId lane, int number, Digest digest) implements Comparable<BatchId> {
    /** A liar chooses the ids in its votes, and so their hash codes. Among equal ones a map can still search by this. */
    private static final Comparator<BatchId> ORDER = Comparator.comparing(BatchId::lane)
            .thenComparingInt(BatchId::number)
            .thenComparing(BatchId::digest);

    public BatchId {
        if (number < 1) {
            throw new IllegalArgumentException("no batch has the number " + number);
        }
    }

    @Override
    public int compareTo(BatchId other) {
        return ORDER.compare(this, other);
    }
}
