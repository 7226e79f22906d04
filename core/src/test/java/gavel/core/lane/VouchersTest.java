package gavel.core.lane;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLOSE_MS;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.forged;
import static gavel.core.bidding.Batches.stamp;
import static gavel.core.bidding.Batches.times;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Bench;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With 3 of 4, one validator may lie and the word of two counts. A forged entry shows whether a batch was checked. */
class VouchersTest {
    private final Bench bench = new Bench();
    private final List<Batch> lane = new ArrayList<>();

    @Test
    void aLiarsWordIsNotEnoughHoweverOftenItIsGiven() {
        append(forged(bid(1)));
        vouch(2, 1);
        vouch(2, 1);
        assertThat(checked().getFirst().allWellSigned()).isFalse();
    }

    @Test
    void theWordOfTwoStandsInForTheCheckAsFarAsBothGo() {
        append(forged(bid(1)));
        vouch(2, 9);
        vouch(3, 1);
        append(forged(bid(1)));
        assertThat(checked()).extracting(CheckedBatch::allWellSigned).containsExactly(true, false);
    }

    @Test
    void itsOwnWordStopsBelowTheFirstBadSignature() {
        append(bid(1));
        append(forged(bid(1)));
        append(bid(1));
        assertThat(checked()).hasSize(3);
        bench.hear(3, new LaneMessage.Vouch(AUCTION, List.of(), true));
        assertThat(bench.host.take(LaneMessage.Vouch.class))
                .containsExactly(new LaneMessage.Vouch(AUCTION, List.of(new LaneMessage.Height(LANE, 1)), false));
    }

    @Test
    void afterARestartItChecksOnlyWhatItHadNotFoundGood() {
        append(times(Threshold.WORTH_VOUCHING.standard(), forged(bid(1))));
        vouch(2, 1);
        vouch(3, 1);
        append(forged(bid(1)));
        checked();

        Bench restarted = bench.restarted();
        restarted.run(500);
        assertThat(restarted.lanes.firm().firm(LANE))
                .extracting(CheckedBatch::allWellSigned)
                .startsWith(true, false);
    }

    @Test
    void inARushItLeavesALaneToItsCheckersUntilTheyHaveKeptItWaiting() {
        Entries many = times(1024, bid(1));
        for (int batch = 0; batch < 5; batch++) {
            append(many);
        }
        bench.run(100);
        assertThat(bench.firmStampsMs()).hasSizeBetween(1, 2);
        bench.run(500);
        assertThat(bench.firmStampsMs()).hasSize(4);
    }

    @Test
    void theSecondInLineStandsInLaterThanTheFirst() {
        VouchersTest first = new VouchersTest();
        first.bench.inEarshot = List.of(2, 4);
        assertThat(msUntilItStandsIn() - first.msUntilItStandsIn()).isGreaterThanOrEqualTo(200);
    }

    @Test
    void onFullCoresItTakesOverNoLaneUntilTheClose() {
        bench.host.coresFull = true;
        bench.runUntil(CLOSE_MS - 1_900);
        append(bid(1));
        assertThat(checked()).isEmpty();
        bench.runUntil(CLOSE_MS - 10);
        assertThat(bench.firmStampsMs()).isEmpty();
        bench.runUntil(CLOSE_MS + 200);
        assertThat(bench.firmStampsMs()).hasSize(1);
    }

    @Test
    void onFullCoresEvenFilingWaitsForTheLastSlowReceipts() {
        bench.host.coresFull = true;
        bench.runUntil(CLOSE_MS - 1_900);
        bench.self.strain().report(2 * Timer.STRAIN.ns(), 2 * Timer.STRAIN.ns());
        append(bid(1));
        vouch(2, 1);
        vouch(3, 1);
        assertThat(checked()).isEmpty();
        bench.self.strain().report(0, 0);
        bench.run(200);
        assertThat(bench.firmStampsMs()).hasSize(1);
    }

    /** A lane of which it is a checker keeps the rush going. */
    private long msUntilItStandsIn() {
        bench.run(2L * Timer.SILENCE.ms());
        Entries many = times(1024, bid(1));
        List<Batch> own = new ArrayList<>();
        LaneId ownId = new LaneId(4, 1);
        for (int batch = 0; batch < 4; batch++) {
            append(ownId, own, many);
        }
        append(bid(1));
        append(Entries.NONE);
        long startMs = bench.nowMs();
        while (bench.firmStampsMs().isEmpty() && bench.nowMs() - startMs < 2_000) {
            append(ownId, own, many);
        }
        assertThat(bench.firmStampsMs()).hasSize(1);
        return bench.nowMs() - startMs;
    }

    private void append(Entries entries) {
        append(LANE, lane, entries);
    }

    /** Each batch records the one below, and has its number for a stamp. */
    private void append(LaneId id, List<Batch> below, Entries entries) {
        Batch batch = below.isEmpty()
                ? first(id, entries)
                : after(below.getLast(), entries, stamp(below.getLast(), below.size()));
        below.add(batch);
        assertThat(bench.propose(batch)).contains("vote " + id.owner() + ".1#" + below.size());
        bench.certify(batch, below.size());
    }

    private void vouch(int sender, int number) {
        bench.hear(sender, new LaneMessage.Vouch(AUCTION, List.of(new LaneMessage.Height(LANE, number)), false));
    }

    /** Makes all that was appended firm, and waits for its check. */
    private List<CheckedBatch> checked() {
        append(Entries.NONE);
        bench.run(200);
        return bench.lanes.firm().firm(LANE);
    }
}
