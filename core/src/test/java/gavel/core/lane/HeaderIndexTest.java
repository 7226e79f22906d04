package gavel.core.lane;

import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.bidOn;
import static gavel.core.bidding.Batches.withdrawal;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.protocol.bid.Entries;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HeaderIndexTest {
    private final Bench bench = new Bench();
    private final List<Entries> sent = Stream.concat(
                    Stream.of(bidOn(1, 1, 50), withdrawal(1, 2)),
                    Stream.generate(() -> bid(1)).limit(98))
            .toList();

    @BeforeEach
    void bidOneByOne() {
        for (Entries entry : sent) {
            bench.send(1, entry);
            bench.runWithPeers(60);
        }
        bench.runWithPeers(300);
    }

    @Test
    void aStartReadsOnlyTheLastBatchesAndStillKnowsThemAll() {
        Replica replica = new Replica(bench.self, Batches.AUCTION, bench.heap);
        List<Held> held = replica.leaves().batches(0);

        assertThat(held).isEqualTo(bench.lanes.heldBatches(0));
        assertThat(replica.taken(1)).isEqualTo(bench.lanes.taken(1));
        assertThat(held.stream().filter(batch -> batch.body().bringBack().isPresent()))
                .hasSizeGreaterThan(50);
        assertThat(held).map(Held::entries).isEqualTo(sent);
    }

    @Test
    @ExpectedToFail(
            value = "a start files every stored entry again, so results take longer the fuller the shard",
            withExceptions = AssertionError.class)
    void aStartNeverNeedsTheOlderEntries() {
        Bench again = bench.restarted();
        again.runWithPeers(1_000);
        assertThat(again.lanes.heldBatches(0).stream()
                        .filter(batch -> batch.body().bringBack().isPresent()))
                .hasSizeGreaterThan(50);
    }

    @Test
    void theBookAndTheSearchForCopiesCatchUpAfterwards() {
        Bench again = bench.restarted();
        again.runWithPeers(1_000);

        assertThat(again.heldCents(0)).isEqualTo(98);
        assertThat(sent).allMatch(again.lanes.deposits()::holdsCopy);
        assertThat(again.lanes.deposits().holdsCopy(bid(1))).isFalse();
    }
}
