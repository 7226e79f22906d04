package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.AccountFolder;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.Progress;
import gavel.client.trader.Request;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class BorderBookHistoryTest {
    private static final int ROWS = 100;

    @Test
    @ExpectedToFail(
            value = "only a whole book lets a folder leave out earlier sets",
            withExceptions = AssertionError.class)
    void aNewProcessSkipsTheEarlierBooksForABorder(@TempDir Path folder) throws Exception {
        try (Venue venue = new Venue(folder)) {
            Instant close = Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS);
            Player player = new Player(venue, "hydro", 10_000, close);
            player.postpone("lot,reserve,deposit,border\nnorth,1,50,N");
            Bids bids = new Trader(venue.newClient(), AccountFolder.open(player.home)).bids(player.auction());
            for (int euros = 1; euros <= 20; euros++) {
                Wish row = Wish.of("north", new Money(100L * euros), Optional.empty(), "");
                List<Wish> rows = IntStream.rangeClosed(1, ROWS)
                        .mapToObj(line -> row.onLine("" + line))
                        .toList();
                var _ = bids.send(new Request.BorderBook(Set.of("N"), rows), Consent.NONE, Progress.NONE);
            }
            bids.tidy();

            Bids next = new Trader(venue.newClient(), AccountFolder.open(player.home)).bids(player.auction());
            assertThat(next.recent().storedStatement().earlier()).hasSizeLessThan(10 * ROWS);
        }
    }
}
