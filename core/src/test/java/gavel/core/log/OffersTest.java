package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.TestCluster;
import gavel.core.host.Peer;
import gavel.wire.Digest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OffersTest {
    private static final TestCluster ALL = TestCluster.of(21, 14, 1);
    private static final Digest CUT = Digest.ZERO;

    private final ManualHost host = new ManualHost();
    private final Set<Digest> pool = new HashSet<>();
    private final Offers offers = new Offers(ALL.self(1, host), pool::contains);

    @Test
    void twentyOffersOfOneCutCostOneCopy() {
        IntStream.rangeClosed(2, 21).forEach(this::offer);
        pool.add(CUT);
        offers.onHeld(CUT);
        offer(2);
        waitATurn();

        assertThat(asked()).containsExactly(2);
    }

    @Test
    void aPeerThatOffersAndNeverGivesCannotKeepThePlace() {
        offer(2);
        offer(3);
        offer(4);
        for (int turn = 0; turn < 3; turn++) {
            offer(2);
            waitATurn();
        }

        assertThat(asked()).containsExactly(2, 3, 4, 2);
    }

    @Test
    void whatIsLoggedIsNotFetchedFromAPeerThatLags() {
        offers.onLogged(CUT);
        offer(2);

        assertThat(asked()).isEmpty();
    }

    private void offer(int validator) {
        offers.onOffer(new Peer(validator, 0), CUT);
    }

    private void waitATurn() {
        host.runMs(250);
    }

    private List<Integer> asked() {
        return host.sent.stream().map(sent -> sent.to().getFirst().validator()).toList();
    }
}
