package gavel.protocol.lane;

import gavel.wire.Digest;
import java.util.List;

/**
 * All of a batch but its entries.
 *
 * @param number from 1
 * @param first how many entries the lane has before this batch
 * @param root the Merkle root of this batch's entries
 * @param parent the digest of the batch below, or zero
 * @param aimNs the stamp that the owner expects the batch's certificate to meet, or {@link #NO_AIM}
 * @param records stamps of batches below, each from a certificate that the owner holds
 */
public record BatchHeader(
        Digest auction,
        int shard,
        LaneId lane,
        int number,
        int first,
        int count,
        Digest root,
        Digest parent,
        long aimNs,
        List<Stamp> records) {
    public static final int MAX_ENTRIES = 2048;
    public static final int MAX_RECORDS = 16;
    public static final long NO_AIM = 0;

    /** About one tick, which is how much later a batch is certified if it just misses one. */
    private static final long BETWEEN_AIMS_NS = 16_000_000;

    public BatchHeader {
        requirePlace(number, first, count);
        records = List.copyOf(records);
        if (records.size() > MAX_RECORDS) {
            throw new IllegalArgumentException("a header has at most " + MAX_RECORDS + " records");
        }
        for (Stamp record : records) {
            if (record.number() < 1 || record.number() >= number) {
                throw new IllegalArgumentException("batch " + number + " cannot record batch " + record.number());
            }
        }
    }

    /** The first aim that this stamp meets, or {@link #NO_AIM}. Later aims follow the header's at equal steps. */
    public long aimFor(long stampNs) {
        return aimNs <= NO_AIM
                ? NO_AIM
                : aimNs + Math.ceilDiv(Math.max(stampNs, aimNs) - aimNs, BETWEEN_AIMS_NS) * BETWEEN_AIMS_NS;
    }

    /** How many entries the lane has up to the end of this batch. */
    public int end() {
        return first + count;
    }

    static void requirePlace(int number, int first, int count) {
        if (number < 1 || first < 0 || count < 0 || count > MAX_ENTRIES || first + count < 0) {
            throw new IllegalArgumentException("no batch " + number + " has " + count + " entries after " + first);
        }
    }
}
