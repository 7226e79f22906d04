package gavel.node.warm;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.tally.LotResult;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PracticeCloseTest {
    /** Made-up bids that the rules refused, or whose links led nowhere, would warm the wrong code. */
    @Test
    void itsBidsOpenThroughTheirLinksAndWinMostLots() throws IOException {
        try (PracticeCluster cluster = PracticeCluster.start((_, host) -> host)) {
            List<LotResult> lots = new PracticeClose(cluster.cluster(), cluster.exchange())
                    .close()
                    .lots();
            assertThat(lots.stream().mapToInt(LotResult::rows).sum()).isEqualTo(64_000);
            assertThat(lots).filteredOn(lot -> lot.winner().isPresent()).hasSizeGreaterThan(lots.size() * 6 / 10);
        }
    }
}
