package gavel.core.lane;

import static gavel.core.lane.Bench.bid;
import static gavel.core.lane.Bench.certify;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.message.LaneMessage;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.LaneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LagTest {
    private final Bench bench = new Bench(new ManualHost());
    private final Entries entry = bid(0);
    private final Map<Integer, CertifiedHeader> tips = new HashMap<>();

    /** For a little over a second, each of these owners' batches arrive so many at a time. */
    private void hear(List<Integer> owners, int atATime) {
        for (int turn = 0; turn < 11; turn++) {
            for (int owner : owners) {
                for (int i = 0; i < atATime; i++) {
                    Batch batch = Bench.batch(new LaneId(owner, 1), Optional.ofNullable(tips.get(owner)), entry);
                    tips.put(owner, certify(batch, 1));
                    bench.lanes.onPropose(owner, batch);
                }
            }
            bench.host.runMs(100);
        }
        bench.host.take(LaneMessage.Voted.class);
    }

    @Test
    void aValidatorThatMostLanesLeaveBehindSendsClientsElsewhereUntilItKeepsUp() {
        hear(List.of(2, 3, 4), 2);
        assertThat(bench.submit(bid(1)).getFirst().answers()).containsExactly(Request.refusal(Reason.NOT_READY));
        hear(List.of(2, 3, 4), 1);
        assertThat(bench.submit(bid(1))).as("taken, so not yet answered").isEmpty();
    }

    @Test
    void aFewLanesCannotMakeItSo() {
        hear(List.of(2, 3), 4);
        assertThat(bench.submit(bid(1))).isEmpty();
    }
}
