package gavel.core.admission;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.bid;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.core.receipt.ClientRequest;
import gavel.protocol.bid.Entries;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryQueueTest {
    @ParameterizedTest
    @CsvSource({"950, 200, true", "1050, 0, false", "950, 1100, false"})
    void anEntryThatWasCheckedInTimeHasAnotherSecondForItsBatch(long beforeCheckMs, long afterMs, boolean isProposed) {
        Bench bench = new Bench();
        EntryQueue queue = new EntryQueue(bench.self, AUCTION, new Suspects(bench.host), () -> {});
        Reply reply = new Reply();
        Entries entry = bid(1);
        queue.add(new EntryQueue.Arrival(
                entry,
                entry.leaf(0),
                Batches.slot(entry),
                new Suspects.Source(1, 0),
                new ClientRequest(1, 1, reply.answers::add).seat(0),
                bench.host.monotonicNs(),
                false));

        bench.run(beforeCheckMs);
        queue.checkForTick();
        bench.run(afterMs);

        assertThat(queue.poll().isPresent()).isEqualTo(isProposed);
        assertThat(reply.words().contains("busy")).isNotEqualTo(isProposed);
    }
}
