package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.former.AccountFolder;
import gavel.client.former.Bids;
import gavel.client.former.OwnBid;
import gavel.client.former.Trader;
import gavel.client.trader.Progress;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    void noAnswerCallsABidAcknowledgedOnceAnEntryHasMetTheCancellation() throws Exception {
        open("void");
        ok("bid place north 200");
        ok("bid place south 190 --deposit 500");
        ok("bid replace south 200");
        OwnBid.State first = withBids(copy(), one -> {
            OwnBid.State repeated = withBids(other -> {
                assertThat(one.plan(WISHES, false)).isEqualTo(other.plan(WISHES, false));
                ok("exchange cancel void --reason Storm");
                return other.replace("south", new Money(20_000), Optional.empty(), false)
                        .state();
            });
            assertThat(repeated).isEqualTo(OwnBid.State.EXCLUDED);
            return one.replace("north", new Money(20_000), Optional.empty(), false)
                    .state();
        });
        assertThat(first).isEqualTo(OwnBid.State.EXCLUDED);
    }

    @Test
    void anUnchangedAmountThatTheCloseRefusedIsNoSuccess() throws Exception {
        open("after");
        ok("bid place north 200");
        Ran ran = weather.asIfClosed(() -> run("bid replace north 200"));
        assertThat(ran.exit()).isEqualTo(Exit.FAILED.code());
        assertThat(ran.out()).contains("acknowledged", "change refused: the auction has closed");
        ok("exchange cancel after --reason Done");
    }

    @Test
    void itsOwnDepositsComeOnTopOfAnotherCopysInAnotherAuction() throws Exception {
        open("shared");
        ok("exchange list %s --name beside --close +1h", file("lots", LOTS));
        ok("bid place south 200 --deposit 6000 --auction beside --account %s", copy());
        // This waits until the validators have counted it.
        ok("account show");
        withBids(bids -> {
            bids.place(withDeposit("north", 3_000), false, Progress.NONE);
            return assertThatThrownBy(() -> bids.place(withDeposit("south", 3_000), false, Progress.NONE))
                    .hasMessageContaining("has 1000.00 free");
        });
        ok("exchange cancel shared --reason Done");
        ok("exchange cancel beside --reason Done");
    }

    @Test
    void butAnotherCopysDepositThatItThenFindsIsCountedOnce() throws Exception {
        open("once");
        ok("bid place south 200 --deposit 6000 --account %s", copy());
        ok("account show");
        ok("bid place north 200 --deposit 4000 --force");
        ok("exchange cancel once --reason Done");
    }

    @Test
    void aWithdrawalThatItFindsFreesNothingThatTheOtherCopyHasSpentAgain() throws Exception {
        open("moved");
        ok("exchange list %s --name onto --close +1h", file("lots", LOTS));
        ok("bid place south 200 --deposit 6000");
        Path other = copy();
        ok("bid withdraw south --account %s", other);
        ok("bid place south 200 --deposit 6000 --auction onto --account %s", other);
        ok("account show");
        withBids(bids -> {
            assertThat(bids.plan(WISHES, true)).hasSize(1);
            return assertThatThrownBy(() -> bids.place(withDeposit("north", 5_000), true, Progress.NONE))
                    .hasMessageContaining("has 4000.00 free");
        });
        ok("exchange cancel moved --reason Done");
        ok("exchange cancel onto --reason Done");
    }

    @Test
    void aPreviewCountsAHeldBidAsNew() throws Exception {
        open("held");
        Path other = copy();
        withBids(bids -> {
            assertThat(bids.plan(WISHES, false)).hasSize(1);
            weather.withoutQuorum(() -> bids.place(WISHES, false, Progress.NONE));
            ok("bid place south 200 --deposit 500 --account %s", other);
            assertThat(bids.plan(WISHES, true)).noneMatch(Bids.Planned::repeat);
            assertThat(bids.remarks().heldBack()).hasSize(1);
            bids.place(WISHES, true, Progress.NONE);
            return assertThat(bids.plan(WISHES, true)).allMatch(Bids.Planned::repeat);
        });
        ok("exchange cancel held --reason Done");
    }

    @Test
    @ExpectedToFail(value = "it knows what is held only as of its last question", withExceptions = AssertionError.class)
    void itCountsWhatAnotherCopyHasJustPutDownInAnotherAuction() throws Exception {
        open("just");
        ok("exchange list %s --name next --close +1h", file("lots", LOTS));
        Path other = copy();
        try {
            withBids(bids -> {
                bids.plan(WISHES, false);
                ok("bid place south 200 --deposit 6000 --auction next --account %s", other);
                return assertThatThrownBy(() -> bids.place(withDeposit("north", 5_000), false, Progress.NONE))
                        .hasMessageContaining("has 4000.00 free");
            });
        } finally {
            ok("exchange cancel just --reason Done");
            ok("exchange cancel next --reason Done");
        }
    }

    private static List<Wish> withDeposit(String lot, int euros) {
        return List.of(Wish.of(lot, new Money(20_000), Optional.of(new Money(100L * euros)), ""));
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
