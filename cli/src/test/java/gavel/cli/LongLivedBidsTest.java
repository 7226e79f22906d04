package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Bids;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Progress;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A program that gets its {@link Bids} while the auction is open, and keeps it past the end. */
class LongLivedBidsTest extends Market {
    private static final List<Wish> WISHES = List.of(Wish.of("north", new Money(20_000), Optional.empty(), ""));

    @Test
    void itLearnsOfTheSettlement() throws Exception {
        enrol("kept");
        ok("exchange list %s --name kept --close +12s", file("lots", LOTS));
        checkEnd("auction results --wait", "won", "kept has closed");
    }

    @Test
    void itLearnsOfACancellation() throws Exception {
        open("gone");
        checkEnd("exchange cancel gone --reason Storm", "excluded", "gone was cancelled: Storm");
    }

    /** The last minutes are when an answer was most worth reusing, and when a standby is most likely to take over. */
    @Test
    void aStandbyThatHasJustLookedDoesNotDoubleABidPlacedSince() throws Exception {
        enrol("standby");
        ok("exchange list %s --name standby --close +100s", file("lots", LOTS));
        Path copy = Files.createDirectory(folder.resolve("copy"));
        try (Stream<Path> files = Files.list(folder.resolve(name))) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
        }
        withCluster(client -> {
            Bids standby = new Trader(client, AccountFolder.open(copy)).bids(auction());
            assertThat(standby.plan(WISHES, false)).hasSize(1);
            ok("bid place north 200");
            return assertThatThrownBy(() -> standby.place(WISHES, false, Progress.NONE))
                    .hasMessageContaining("old copy");
        });
        ok("exchange cancel standby --reason Done");
    }

    private void checkEnd(String ending, String state, String refusal) throws InterruptedException {
        try (Network network = new Network(cluster.folder().cluster())) {
            Client client = network.client();
            Trader trader = new Trader(client, AccountFolder.open(folder.resolve(name)));
            AuctionInfo open = Futures.await(client.reader().auction(name));
            Bids watching = trader.bids(open);
            Bids bidding = new Trader(client, AccountFolder.open(folder.resolve(name))).bids(open);
            bidding.place(WISHES, false, Progress.NONE);
            ok(ending);
            for (int validator = 1; validator <= client.cluster().size(); validator++) {
                int asked = validator;
                onceCurrent(() -> Futures.await(client.reader().auctionAt(asked, 0, name)), it -> !it.hasEnded());
            }
            assertThat(watching.refresh(Progress.NONE))
                    .extracting(OwnBid::describe)
                    .containsExactly(state);
            assertThatThrownBy(() -> bidding.place(WISHES, false, Progress.NONE))
                    .hasMessageContaining(refusal);
        }
    }
}
