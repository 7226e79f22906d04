package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.lane.LaneStore;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.store.Database;
import gavel.node.store.DiskStore;
import gavel.protocol.api.Omission;
import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EndedIndexesTest {
    private static final int ACCOUNTS = 2_000;

    /** A key and an entry take a row each. */
    private static final int LEAST_BYTES_OF_A_DAY = ACCOUNTS * 64;

    private static final long HEAP_BYTES = 16 << 20;

    private final Random random = new Random(1);
    private final List<Digest> days =
            IntStream.range(0, 60).mapToObj(day -> new Digest(day, 0, 0, 0)).toList();

    @Test
    void itKeepsTheLatestDaysThatFitASixteenthOfTheHeapAndAlwaysOne(@TempDir Path folder) throws Exception {
        Entries entries = new Sealer(LocalRoster.create(folder, 4, 3, 1).holdCeremony(), Digest.ZERO)
                .seal(Stream.generate(this::ofANewAccount).limit(ACCOUNTS).toList(), random);
        try (var store = new DiskStore(
                new Database(folder.resolve("store")), Runnable::run, Throwable::printStackTrace, _ -> {})) {
            days.forEach(day -> put(new LaneStore(store, day), entries));
            CountDownLatch synced = new CountDownLatch(1);
            store.afterSync(synced::countDown);
            synced.await();

            EndedIndexes indexes = new EndedIndexes(store, 0, HEAP_BYTES, () -> 0);
            List<EntryIndex> read =
                    days.stream().map(day -> indexes.of(day, false, 0)).toList();
            long kept = days.reversed().stream()
                    .takeWhile(day -> read.contains(indexes.of(day, false, 0)))
                    .count();
            assertThat(kept).isBetween(2L, HEAP_BYTES / 16 / LEAST_BYTES_OF_A_DAY);

            EndedIndexes tooSmall = new EndedIndexes(store, 0, 1, () -> 0);
            EntryIndex only = tooSmall.of(days.getFirst(), false, 0);
            assertThat(tooSmall.of(days.getFirst(), false, 0)).isSameAs(only);
            assertThat(only.sums(List.of(entries.key(7)), Omission.NONE, 1))
                    .isEqualTo(SlotPrefixes.of(List.of(entries.slot(days.getFirst(), 0, 7)))
                            .sums(1));
        }
    }

    private Sealer.Value ofANewAccount() {
        Sealer.Bidder bidder = new Sealer.Bidder(SigningKey.generate(random), 0);
        return Sealer.Value.withdrawal(bidder, 0, Line.FIRST, Revision.EARLIEST, Entries.NO_MARK);
    }

    private void put(LaneStore disk, Entries entries) {
        BatchHeader header = new BatchHeader(
                disk.auction(),
                0,
                new LaneId(1, 1),
                1,
                0,
                ACCOUNTS,
                entries.tree().root(),
                Digest.ZERO,
                BatchHeader.NO_AIM,
                List.of());
        Batch batch = Batch.sign(header, entries, SigningKey.generate(random));
        disk.put(batch, batch.id());
    }
}
