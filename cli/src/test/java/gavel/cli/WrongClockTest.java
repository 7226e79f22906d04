package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Futures;
import gavel.client.Times;
import gavel.client.former.AccountFolder;
import gavel.client.former.Bids;
import gavel.client.former.OwnBid;
import gavel.client.former.Trader;
import gavel.client.trader.Progress;
import gavel.protocol.Money;
import gavel.protocol.bid.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A trader's clock that is slow, and then falls further behind. It moves its cluster's clocks. */
class WrongClockTest extends Market {
    @Test
    void aChangeIsDatedByTheValidatorsClocksAsTheyWereWhenItWasGiven() throws IOException {
        open("slow");
        ok("bid place north 100");
        Path standby = copy();
        weather.advanceClocks(Duration.ofMinutes(2));
        long byOwnClockSoon =
                Change.revisionAt(Times.nowNs() + Duration.ofMinutes(1).toNanos());
        withCluster(client -> {
            Futures.await(client.clock().estimateNs());
            Bids bids = new Trader(client, AccountFolder.open(folder.resolve(name))).bids(auction());
            return weather.withoutQuorum(() -> bids.replace("north", new Money(19_000), Optional.empty(), false));
        });
        assertThat(lastSealed().entry().revision(0)).isGreaterThan(byOwnClockSoon);

        weather.advanceClocks(Duration.ofMinutes(3));
        withCluster(client -> {
            Futures.await(client.clock().estimateNs());
            return new Trader(client, AccountFolder.open(standby))
                    .bids(auction())
                    .withdraw("north");
        });
        weather.advanceClocks(Duration.ofSeconds(270));
        List<OwnBid> bids = withBids(own -> {
            own.resend(Progress.NONE);
            return own.stored();
        });
        assertThat(bids).extracting(OwnBid::describe).containsExactly("replaced", "withdrawn");
    }
}
