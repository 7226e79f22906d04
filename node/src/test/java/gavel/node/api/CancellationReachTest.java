package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.clock.Times;
import gavel.node.LocalRoster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CancellationReachTest extends OnFourNodes {
    @Test
    void theExchangeLearnsWhichValidatorsHaveNotLoggedACancellation() throws InterruptedException {
        Listing listing =
                new Listing("day", Times.nowNs() + Duration.ofHours(1).toNanos(), List.of(Listing.Lot.named("north")));
        Digest auction = listing.id(cluster);
        exchange.list(listing, List.of(Money.ZERO)).join();
        assertThat(exchange.validatorsWithoutCancellation(auction).join()).containsExactly(1, 2, 3, 4);
        nodes.removeLast().close();
        exchange.cancel(auction, "Storm").outcome().join();
        LocalRoster.await(
                "only the one that is down is named",
                () -> exchange.validatorsWithoutCancellation(auction).join().equals(List.of(4)));
    }
}
