package gavel.protocol.tally;

import gavel.protocol.lane.Rank;
import gavel.wire.Wire;
import java.nio.ByteBuffer;

/**
 * What rows share with others of their key or batch, in flat arrays. Each row looks both up at random, and the objects
 * that they come from lie all over the heap. Immutable.
 */
final class RowParts {
    /** A {@link Rank}'s encoding, but for the index at its end. */
    private static final int RANK_BYTES = Long.BYTES + 4 * Integer.BYTES;

    private final byte[] names;
    private final int[] nameStarts;
    private final byte[] ranks;
    private final short[] lanes;
    private final int[] firstPlaces;

    RowParts(Standings standings) {
        Object[] byKey = new Object[standings.register().keys().size()];
        this.nameStarts = new int[byKey.length + 1];
        for (int key = 0; key < byKey.length; key++) {
            String name = standings.name(key);
            byKey[key] = name;
            // Names are ASCII.
            nameStarts[key + 1] = nameStarts[key] + Integer.BYTES + name.length();
        }
        this.names = Wire.concat(byKey);
        FiledBatch[] batches = standings.batches();
        this.ranks = new byte[batches.length * RANK_BYTES];
        this.lanes = new short[batches.length];
        this.firstPlaces = new int[batches.length];
        ByteBuffer out = ByteBuffer.wrap(ranks);
        for (int batch = 0; batch < batches.length; batch++) {
            write(batches[batch].first(), out);
            lanes[batch] = (short) batches[batch].lane();
            firstPlaces[batch] = batches[batch].firstPlace();
        }
    }

    void writeName(int key, ByteBuffer out) {
        out.put(names, nameStarts[key], nameStarts[key + 1] - nameStarts[key]);
    }

    void writeRank(int batch, int index, ByteBuffer out) {
        out.put(ranks, batch * RANK_BYTES, RANK_BYTES).putInt(index);
    }

    short lane(int batch) {
        return lanes[batch];
    }

    int firstPlace(int batch) {
        return firstPlaces[batch];
    }

    private static void write(Rank rank, ByteBuffer out) {
        out.putLong(rank.stampNs())
                .putInt(rank.shard())
                .putInt(rank.lane().owner())
                .putInt(rank.lane().boot())
                .putInt(rank.batch());
    }
}
