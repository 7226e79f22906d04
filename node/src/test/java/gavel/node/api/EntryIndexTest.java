package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.lane.Held;
import gavel.core.lane.LaneStore;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.node.LocalRoster;
import gavel.node.store.Database;
import gavel.node.store.DiskStore;
import gavel.protocol.Cluster;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Omission;
import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntryIndexTest {
    private static final SigningKey KEY = SigningKey.generate(new Random(1));
    private static final List<VerifyingKey> KEYS = List.of(KEY.verifyingKey());
    private static final Digest AUCTION = new Digest(1, 2, 3, 4);
    private static final long SALT = 7;

    @Test
    void anUncertifiedEntryIsGivenAndForgeriesUnderItsKeyAreLeftOutOnRequest(@TempDir Path folder) throws Exception {
        Cluster cluster = LocalRoster.create(folder, 4, 3, 1).holdCeremony();
        Entries real = new Sealer(cluster, AUCTION)
                .seal(
                        List.of(Sealer.Value.withdrawal(
                                new Sealer.Bidder(KEY, 0),
                                0,
                                Line.FIRST,
                                Revision.at(1_800_000_000_000_000_000L),
                                Entries.NO_MARK)),
                        new Random(2));
        byte[] spoiled = real.bytes().clone();
        spoiled[Entries.SIGNATURE_AT + 40]++;
        byte[] invented = real.bytes().clone();
        invented[Entries.LOT_AT + 1]++;
        Entries all = Entries.concat(List.of(new Entries(spoiled), new Entries(invented), real));
        LaneId lane = new LaneId(1, 1);
        Batch batch = Batch.sign(
                new BatchHeader(
                        AUCTION,
                        0,
                        lane,
                        1,
                        0,
                        all.count(),
                        all.tree().root(),
                        Digest.ZERO,
                        BatchHeader.NO_AIM,
                        List.of()),
                all,
                KEY);
        try (var store = new DiskStore(
                new Database(folder.resolve("store")), Runnable::run, Throwable::printStackTrace, _ -> {})) {
            new LaneStore(store, AUCTION).put(batch, batch.id());
            CountDownLatch synced = new CountDownLatch(1);
            store.afterSync(synced::countDown);
            synced.await();
            EntryIndex index = new EntryIndex(new LaneStore(store, AUCTION), 0, PagedRows.Overflow.NONE);
            index.add(new Held(batch, batch.id()));

            SlotPrefixes known = new SlotPrefixes(LongStream.of(SlotPrefixes.prefix(real.slot(AUCTION, 0, 0))));
            assertThat(index.sums(KEYS, Omission.NONE, SALT)).isNotEqualTo(known.sums(SALT));
            assertThat(firstPage(index, false).entries())
                    .as("the first and the last share a slot")
                    .isEqualTo(all);
            assertThat(firstPage(index, true).entries()).isEqualTo(real);
            assertThat(index.sums(KEYS, Omission.NONE, SALT)).isEqualTo(known.sums(SALT));
        }
    }

    private static EntryIndex.Page firstPage(EntryIndex index, boolean checked) {
        BitSet groups = new BitSet();
        groups.set(0, SlotPrefixes.GROUPS);
        return index.page(
                KEYS,
                Omission.NONE,
                new EntryQuestion.Body(1, false, checked, SALT, groups.toByteArray(), new byte[0]),
                0);
    }
}
