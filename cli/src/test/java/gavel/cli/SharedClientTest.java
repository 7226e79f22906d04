package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.clock.ClockReading.Sample;
import gavel.client.clock.Moment;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.NothingSent;
import gavel.client.trader.Put;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One program serves many accounts with one client, so all their reads feed one clock. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedClientTest {
    private static final int PUTS = 20;

    @Test
    void aPutThatLacksFundsSaysSoWhileOlderReadsEnd(@TempDir Path folder) throws Exception {
        try (Venue venue = new Venue(folder);
                Client client = venue.newClient()) {
            Trader trader = new Trader(client, AccountFolder.open(venue.enrol("ann", 100)));
            Instant close = Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS);
            Path lots = venue.file("lot,reserve,deposit\nnorth,1,500\n");
            venue.ok("exchange", "list", lots, "--name", "day", "--close", close);
            Bids bids = trader.bids(Futures.await(client.reader().auction("day")));
            List<Put> tooDear = List.of(Put.bid(Wish.of("north", new Money(20_000), Optional.empty(), "")));

            AtomicBoolean isOver = new AtomicBoolean();
            Moment earlier = Moment.now();
            Thread others = Thread.ofPlatform().start(() -> endReadsThatBegan(earlier, client, isOver));
            try {
                for (int put = 0; put < PUTS; put++) {
                    assertThat(bids.put(tooDear, Consent.NONE)
                                    .handle((_, failure) -> Futures.cause(failure))
                                    .join())
                            .isInstanceOf(NothingSent.class)
                            .hasMessageContaining("100.00 free");
                }
            } finally {
                isOver.set(true);
                others.join();
            }
        }
    }

    private static void endReadsThatBegan(Moment began, Client client, AtomicBoolean isOver) {
        while (!isOver.get()) {
            List<Sample> answers = IntStream.rangeClosed(1, client.cluster().quorum())
                    .mapToObj(validator ->
                            new Sample(validator, began.wallNs(), began.stopwatchNs(), began.stopwatchNs()))
                    .toList();
            var _ = client.clock().take(answers, began);
        }
    }
}
