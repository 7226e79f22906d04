package gavel.core.lane;

import static gavel.core.lane.Bench.AUCTION;
import static gavel.core.lane.Bench.LANE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.NetworkedHost;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.CheckedBatch;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** With 3 of 4, one validator may lie and the word of two counts. A forged entry shows whether a batch was checked. */
class VouchersTest {
    private final Bench bench = new Bench(new ManualHost());
    private Optional<CertifiedHeader> tip = Optional.empty();

    @Test
    void aLiarsWordIsNotEnoughHoweverOftenItIsGiven() {
        append(forged());
        vouch(2, 1);
        vouch(2, 1);
        assertThat(firstBatch().allWellSigned()).isFalse();
    }

    @Test
    void theWordOfTwoStandsInForTheCheckAsFarAsBothGo() {
        append(forged());
        vouch(2, 9);
        vouch(3, 1);
        append(forged());
        assertThat(firstBatch().allWellSigned()).isTrue();
        assertThat(bench.lanes.firm().firm(LANE).get(1).allWellSigned()).isFalse();
    }

    @Test
    void itsOwnWordStopsBelowTheFirstBadSignature() {
        append(Bench.bid(1));
        append(forged());
        append(Bench.bid(1));
        firstBatch();
        bench.lanes.onVouch(3, new LaneMessage.Vouch(AUCTION, List.of(), true));
        assertThat(bench.host.take(LaneMessage.Vouch.class))
                .containsExactly(new LaneMessage.Vouch(AUCTION, List.of(new LaneMessage.Height(LANE, 1)), false));
    }

    @Test
    void inARushItLeavesALaneToItsCheckersUntilTheyHaveKeptItWaiting() {
        Entries many = Entries.concat(Collections.nCopies(1024, Bench.bid(1)));
        for (int batch = 0; batch < 6; batch++) {
            List.of(2, 3, 4).forEach(peer -> NetworkedHost.heartbeat(bench.self, peer));
            append(many);
            bench.host.runMs(100);
        }
        assertThat(bench.lanes.firm().firm(LANE)).hasSize(2);
        bench.host.runMs(500);
        assertThat(bench.lanes.firm().firm(LANE)).hasSize(4);
    }

    private static Entries forged() {
        byte[] bytes = Bench.bid(1).bytes();
        bytes[Entries.SIGNATURE_AT + 40] ^= 1;
        return new Entries(bytes);
    }

    private void append(Entries entries) {
        Batch batch = Bench.batch(LANE, tip, entries);
        assertThat(bench.propose(batch)).isPresent();
        tip = Optional.of(Bench.certify(batch, bench.host.wallNs()));
    }

    private void vouch(int sender, int number) {
        bench.lanes.onVouch(
                sender, new LaneMessage.Vouch(AUCTION, List.of(new LaneMessage.Height(LANE, number)), false));
    }

    /** Makes all that was appended firm, and waits for its check. */
    private CheckedBatch firstBatch() {
        append(Bench.bid(1));
        append(Entries.NONE);
        bench.host.runMs(200);
        return bench.lanes.firm().firm(LANE).getFirst();
    }
}
