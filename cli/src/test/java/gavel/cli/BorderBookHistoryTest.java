package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.AccountFolder;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.Outcome;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Progress;
import gavel.client.trader.Request;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.lane.Rank;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BorderBookHistoryTest {
    private static final int ROWS = 100;

    @Test
    void aNewProcessSkipsTheEarlierBooksForABorder(@TempDir Path folder) throws Exception {
        try (Venue venue = new Venue(folder)) {
            Instant close = Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS);
            Player player = new Player(venue, "hydro", 10_000, close);
            player.postpone("lot,reserve,deposit,border\nnorth,1,50,N");
            Bids bids = new Trader(venue.newClient(), AccountFolder.open(player.home)).bids(player.auction());
            List<List<Optional<Rank>>> ranks = new ArrayList<>();
            for (int euros = 1; euros <= 20; euros++) {
                Wish row = Wish.of("north", new Money(100L * Math.min(euros, 3)), Optional.empty(), "");
                List<Wish> rows = IntStream.rangeClosed(1, ROWS)
                        .mapToObj(line -> row.onLine("" + line))
                        .toList();
                Outcome set = bids.send(new Request.BorderBook(Set.of("N"), rows), Consent.NONE, Progress.NONE);
                ranks.add(set.bids().stream().map(OwnBid::rank).toList());
            }
            bids.tidy();

            Bids next = new Trader(venue.newClient(), AccountFolder.open(player.home)).bids(player.auction());
            assertThat(next.recent().storedStatement().earlier()).hasSizeLessThan(10 * ROWS);
            assertThat(next.recent().storedStatement().bids())
                    .as("the ranks of the first book with the last price")
                    .map(OwnBid::rank)
                    .containsExactlyInAnyOrderElementsOf(ranks.get(2))
                    .containsExactlyInAnyOrderElementsOf(ranks.getLast());
        }
    }
}
