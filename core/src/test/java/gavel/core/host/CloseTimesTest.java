package gavel.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.host.CloseTimes.Step;
import gavel.protocol.Listing;
import java.util.List;
import org.junit.jupiter.api.Test;

class CloseTimesTest {
    private final ManualHost host = new ManualHost();
    private final CloseTimes times = new CloseTimes(host);

    @Test
    void eachStepOfTheLatestCloseKeepsItsFirstTime() {
        host.runMs(1);
        Listing earlier = closingNow("earlier");
        times.reach(earlier, Step.REPORTS);
        host.runMs(1_000);
        Listing later = closingNow("later");
        host.runMs(30);
        times.reach(later, Step.UNLOCK);
        host.runMs(20);
        times.reach(later, Step.UNLOCK);
        times.reach(later, Step.ROWS);
        times.reach(earlier, Step.SETTLEMENT);
        assertThat(times.latest().orElseThrow()).hasToString("rows 50, unlock 30");
    }

    @Test
    void auctionsThatCloseTogetherEachHaveTheirTimes() {
        host.runMs(1);
        Listing first = closingNow("first");
        Listing second = closingNow("second");
        times.reach(first, Step.REPORTS);
        times.reach(second, Step.REPORTS);
        host.runMs(30);
        times.reach(first, Step.SETTLEMENT);
        host.runMs(20);
        times.reach(second, Step.SETTLEMENT);
        assertThat(times.recent())
                .map(one -> one.auction() + ": " + one)
                .containsExactly("first: reports 0, settlement 30", "second: reports 0, settlement 50");
    }

    private Listing closingNow(String name) {
        return new Listing(name, host.wallNs(), List.of(Listing.Lot.named("lot")));
    }
}
