package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Seeded {@link Life lives} of traders on real validators, through three postponements to the results of two auctions.
 * -Dgavel.lives.seed=N picks other lives. It moves its cluster's clocks.
 */
class TradersLifeTest extends Market {
    private static final long SEED = Long.getLong("gavel.lives.seed", 1);
    private static final int LIVES = 6;
    private static final int EPISODES = 3;
    private static final Duration BIDDING = Duration.ofHours(1);

    private final List<Life> lives = new ArrayList<>();

    @Test
    void allThatATraderIsToldAgreesWithTheResult() throws Exception {
        try (Network network = new Network(cluster.folder().cluster())) {
            Client client = network.client();
            for (int i = 0; i < LIVES; i++) {
                name = "life-" + i;
                ok("exchange enrol %s", file("account", ok("account create %s --dir %s", name, folder.resolve(name))));
                String credit = "account,amount\n%s,%d\n".formatted(name, Life.FUNDS);
                ok("exchange credit %s --reference %s", file("credit", credit), name);
                lives.add(new Life(this, client, name, SEED * LIVES + i));
            }
            Instant close = Instant.now().plus(BIDDING);
            ok("exchange list %s --name %s --close %s", lots(Life.SIDE_LOTS), Life.SIDE, close);
            ok("exchange list %s --name %s --close +4h", lots(Life.DAY_LOTS), Life.DAY);
            live();
            postpone(close.plusSeconds(7200), "Fog");
            comeBack();
            live();
            postpone(close.plusSeconds(3600), "Ice");
            postpone(close, "Gale");
            comeBack();
            live();

            weather.advanceClocks(Instant.now().until(close));
            for (String auction : List.of(Life.SIDE, Life.DAY)) {
                checkResult(client, Futures.await(client.reader().auction(auction)));
            }
        }
    }

    private void live() throws Exception {
        together(life -> () -> {
            life.live(EPISODES);
            return life;
        });
    }

    private void comeBack() throws Exception {
        together(life -> () -> {
            life.afterPostponement();
            return life;
        });
    }

    private void together(Function<Life, Callable<Life>> phase) throws Exception {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Life> life : threads.invokeAll(lives.stream().map(phase).toList())) {
                life.get();
            }
        }
    }

    private void postpone(Instant close, String reason) throws IOException {
        ok(
                "exchange postpone %s --name %s --close %s --earlier --reason %s",
                lots(Life.DAY_LOTS), Life.DAY, close, reason);
    }

    private Path lots(List<String> lots) throws IOException {
        return file(
                "lots",
                lots.stream()
                        .map(lot -> lot + ",1," + Life.DEPOSIT)
                        .collect(Collectors.joining("\n", "lot,reserve,deposit\n", "\n")));
    }

    private void checkResult(Client client, AuctionInfo auction) {
        for (int lot = 0; lot < auction.lots(); lot++) {
            List<RevealedRow> rows = Futures.await(
                    client.reader().rows(Futures.await(client.reader().lot(auction.id(), lot))));
            assertThat(rows).as("the rows of a lot that traders bid on").isNotEmpty();
            for (Life life : lives) {
                life.checkStanding(
                        rows.getFirst().lot(),
                        rows.stream()
                                .filter(row -> row.account().equals(life.account()))
                                .filter(row -> row.status() == Status.WON || row.status() == Status.LOST)
                                .map(row -> List.of(row.amount().orElseThrow().toString()))
                                .toList());
            }
        }
    }
}
