package gavel.protocol.table;

import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.LaneId;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The {@link EntryTable}'s batches, in the order of their filing and by their places. One thread may add while others read. */
final class FiledBatches {
    /** @param rows of its entries, by index */
    record Filed(int serial, BatchHeader header, int[] rows) {}

    private static final class Numbered {
        private volatile @Nullable Filed[] all = {};

        @Nullable
        Filed get(int number) {
            @Nullable Filed[] known = all;
            return number < known.length ? known[number] : null;
        }

        void set(int number, Filed batch) {
            @Nullable Filed[] roomy = number < all.length ? all : Arrays.copyOf(all, 2 * number + 1);
            roomy[number] = batch;
            all = roomy;
        }
    }

    private final Numbered bySerial = new Numbered();
    private final Map<LaneId, Numbered> byLane = new ConcurrentHashMap<>();
    private int count;

    Filed add(BatchHeader header) {
        Filed batch = new Filed(count++, header, new int[header.count()]);
        bySerial.set(batch.serial, batch);
        byLane.computeIfAbsent(header.lane(), _ -> new Numbered()).set(header.number(), batch);
        return batch;
    }

    boolean has(BatchHeader header) {
        Numbered lane = byLane.get(header.lane());
        return lane != null && lane.get(header.number()) != null;
    }

    Filed get(BatchHeader header) {
        Numbered lane = Objects.requireNonNull(byLane.get(header.lane()), "no batch of its lane is filed");
        return Objects.requireNonNull(lane.get(header.number()), "the batch is not filed");
    }

    Filed get(int serial) {
        return Objects.requireNonNull(bySerial.get(serial));
    }
}
