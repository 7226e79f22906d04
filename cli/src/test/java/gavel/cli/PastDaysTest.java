package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.Client;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Progress;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.wire.Digest;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PastDaysTest {
    @Test
    void aTraderThatKeepsRunningLetsASettledDayLeaveMemoryAndReadsItAgainFromItsFolder(@TempDir Path folder)
            throws Exception {
        try (Venue venue = new Venue(folder);
                Client client = venue.newClient()) {
            Player player = hydro(venue);
            player.run(player.home, "bid place north 50");
            player.closeAll();
            Trader trader = new Trader(client, AccountFolder.open(player.home));
            assertLeavesMemory(firstSlot(trader, player), trader);
            assertThat(trader.bids(player.auction()).stored())
                    .extracting(OwnBid::state)
                    .containsExactly(OwnBid.State.REVEALED);
        }
    }

    @Test
    void aTraderThatKeepsRunningLetsAnEarlierBookOfTheOpenDayLeaveMemory(@TempDir Path folder) throws Exception {
        try (Venue venue = new Venue(folder);
                Client client = venue.newClient()) {
            Player player = hydro(venue);
            player.run(player.home, "bid set " + venue.file("lot,amount\nnorth,50"));
            Trader trader = new Trader(client, AccountFolder.open(player.home));
            WeakReference<Digest> slot = firstSlot(trader, player);
            for (int euros = 51; euros <= 53; euros++) {
                player.run(
                        player.home, "bid set " + venue.file("lot,amount\nnorth," + euros + "\neast,70".repeat(600)));
            }
            assertThat(trader.bids(player.auction())
                            .refresh(Progress.NONE)
                            .getFirst()
                            .amount())
                    .contains(new Money(5_300));
            assertLeavesMemory(slot, trader);
            Wish first = Wish.of("north", new Money(5_000), Optional.empty(), "");
            assertThatThrownBy(() -> trader.bids(player.auction()).place(List.of(first), false, Progress.NONE))
                    .hasMessageContaining("was given before");
        }
    }

    private static Player hydro(Venue venue) {
        return new Player(
                venue,
                "hydro",
                1_000_000,
                Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS));
    }

    /** A listed bid has its word's own slot, which lives as long as the word. */
    private static WeakReference<Digest> firstSlot(Trader trader, Player player) {
        return new WeakReference<>(
                trader.bids(player.auction()).refresh(Progress.NONE).getFirst().slot());
    }

    private static void assertLeavesMemory(WeakReference<Digest> slot, Trader trader) {
        try {
            for (int round = 0; round < 20 && !slot.refersTo(null); round++) {
                trader.auctions();
                System.gc();
            }
            assertThat(slot.get()).isNull();
        } finally {
            Reference.reachabilityFence(trader);
        }
    }
}
