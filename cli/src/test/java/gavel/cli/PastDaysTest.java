package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Client;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Progress;
import gavel.client.trader.Trader;
import gavel.wire.Digest;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PastDaysTest {
    @Test
    void aTraderThatKeepsRunningLetsASettledDayLeaveMemoryAndReadsItAgainFromItsFolder(@TempDir Path folder)
            throws Exception {
        try (Venue venue = new Venue(folder);
                Client client = venue.newClient()) {
            Player player = new Player(
                    venue, "hydro", 500, Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS));
            player.run(player.home, "bid place north 50");
            player.closeAll();
            Trader trader = new Trader(client, AccountFolder.open(player.home));
            // A listed bid has its word's own slot, which lives as long as the word.
            WeakReference<Digest> slot = new WeakReference<>(trader.bids(player.auction())
                    .refresh(Progress.NONE)
                    .getFirst()
                    .slot());
            for (int round = 0; round < 20 && !slot.refersTo(null); round++) {
                trader.auctions();
                System.gc();
            }
            assertThat(slot.get()).isNull();
            assertThat(trader.bids(player.auction()).stored())
                    .extracting(OwnBid::state)
                    .containsExactly(OwnBid.State.REVEALED);
        }
    }
}
