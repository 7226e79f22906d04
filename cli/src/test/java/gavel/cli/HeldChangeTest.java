package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.ClusterException;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.former.AccountFolder;
import gavel.client.former.BidName;
import gavel.client.former.Bids;
import gavel.client.former.OwnBid;
import gavel.client.former.Remarks;
import gavel.client.former.Repricing;
import gavel.client.trader.Progress;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Change;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Sealer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One copy of a folder changes a bid without knowing what another has done, or has left on its way. */
class HeldChangeTest extends Market {
    private static final Duration LONG_AGO = Duration.ofMinutes(10);
    private static final Duration RECENTLY = Duration.ofMinutes(1);

    @AfterEach
    void cancel() {
        ok("exchange cancel %s --reason Done", name);
    }

    @Test
    void replacementsThatArriveLateDoNotUndoAStandbysWithdrawal() throws IOException {
        Path standby = standby("gone");
        Entries held = heldReplacements();
        ok("bid withdraw north --account %s", standby);
        deliver(held);
        assertThat(latest(standby)).containsExactly("");
    }

    @Test
    void norItsLowerPrice() throws IOException {
        Path standby = standby("lowered");
        Entries held = heldReplacements();
        ok("bid replace north 50 --account %s", standby);
        deliver(held);
        assertThat(latest(standby)).containsExactly("50.00");
    }

    @Test
    void evenIfItFollowsThemAtOnce() throws IOException {
        Path standby = standby("quick");
        Entries held = heldReplacements();
        given(standby, RECENTLY.minusMillis(10), bids -> bids.withdraw("north"));
        deliver(held);
        assertThat(latest(standby)).containsExactly("");
    }

    @Test
    void aWithdrawalThatIsGivenAgainOutranksWhatTheStandbySealedInBetween() throws IOException {
        Path standby = standby("again");
        weather.withoutReceipts(() ->
                given(LONG_AGO, bids -> bids.withdraw(List.of(BidName.of("north")), Progress.NONE)));
        weather.withoutQuorum(() -> given(standby, RECENTLY, bids -> replace(bids, 190)));
        ok("bid withdraw north");
        withBids(standby, HeldChangeTest::resend);
        assertThat(latest(standby)).containsExactly("");
    }

    @Test
    void butAReplacementThatHasAReceiptKeepsItsRank() throws IOException {
        standby("ranked");
        OwnBid first = given(LONG_AGO, bids -> replace(bids, 90));
        loseTheLastAnswer();
        assertThat(withBids(bids -> replace(bids, 90)).slot()).isEqualTo(first.slot());
    }

    @Test
    void oneThatMayHaveNoneIsSealedAnewIfNoValidatorSays() throws IOException {
        Path standby = standby("unsaid");
        weather.withoutReceipts(() -> given(LONG_AGO, bids -> replace(bids, 90)));
        weather.withoutQuorum(() -> given(standby, RECENTLY, bids -> replace(bids, 190)));
        weather.withFailingLookups(() -> ok("bid replace north 90"));
        withBids(standby, HeldChangeTest::resend);
        assertThat(latest(standby)).containsExactly("90.00");
    }

    @Test
    void aWithdrawalThatCountsIsNotCalledRefusedBecauseItsRepeatCameTooLate() throws IOException {
        standby("twice");
        given(LONG_AGO, bids -> bids.withdraw("north"));
        loseTheLastAnswer();
        assertThat(weather.asIfClosed(() -> ok("bid withdraw north"))).contains("withdrawn");
        assertThat(withBids(Bids::remarks).withdrawals())
                .extracting(Remarks.Withdrawal::state)
                .containsExactly(Remarks.State.CONFIRMED);
    }

    @Test
    void norIsAReplacement() throws IOException {
        standby("retried");
        OwnBid first = given(LONG_AGO, bids -> replace(bids, 90));
        loseTheLastAnswer();
        weather.withFailingLookups(() -> weather.asIfClosed(() -> run("bid replace north 90")));
        List<OwnBid> bids = withBids(HeldChangeTest::refresh);
        assertThat(withBids(Bids::remarks).retries())
                .containsExactly(new Remarks.Retry(bids.getLast().slot(), first.slot()));
    }

    @Test
    void askingForWhatStandsOverridesTheStandbysUnsentChange() throws IOException {
        Path standby = standby("same");
        weather.withoutQuorum(() -> given(standby, RECENTLY, bids -> replace(bids, 190)));
        ok("bid replace north 100");
        withBids(standby, HeldChangeTest::resend);
        assertThat(latest(standby)).containsExactly("100.00");
    }

    @Test
    void andOneThatArrivesLateWithTheRankAndTheListUnchanged() throws IOException {
        open("late");
        OwnBid placed = withBids(bids -> bids.place(
                        List.of(Wish.of("north", new Money(10_000), Optional.empty(), "")), false, Progress.NONE))
                .bids()
                .getFirst();
        Path standby = copy();
        Entries held = heldReplacements();
        assertThat(this.<OwnBid>withBids(standby, bids -> replace(bids, 100))).isEqualTo(placed);
        deliver(held);
        assertThat(latest(standby)).containsExactly("100.00");
        assertThat(withBids(standby, HeldChangeTest::refresh)).containsExactly(placed);
        assertThat(withBids(HeldChangeTest::refresh))
                .extracting(OwnBid::describe)
                .containsExactly("acknowledged", "replaced", "replaced");
        assertThat(withBids(Bids::unknownBids)).isEmpty();
    }

    @Test
    void soDoesARowThatThePreviewCalledUnchanged() throws IOException {
        Path standby = standby("row");
        weather.withoutQuorum(() -> given(standby, RECENTLY, bids -> replace(bids, 190)));
        List<Repricing> same = List.of(new Repricing(BidName.of("north"), new Money(10_000), Optional.empty()));
        List<Bids.PlannedChange> plan = withBids(bids -> bids.planReplacing(same, false));
        assertThat(plan).allMatch(Bids.PlannedChange::repeat);
        withBids(bids -> bids.replaceAsPlanned(plan, false, Progress.NONE));
        withBids(standby, HeldChangeTest::resend);
        assertThat(latest(standby)).containsExactly("100.00");
    }

    @Test
    void ifThatChangeArrivesDuringThePreviewItTakesANewPlan() throws IOException {
        Path standby = standby("during");
        weather.withoutQuorum(() -> given(standby, RECENTLY, bids -> replace(bids, 190)));
        List<Repricing> same = List.of(new Repricing(BidName.of("north"), new Money(10_000), Optional.empty()));
        List<Bids.PlannedChange> plan = withBids(bids -> bids.planReplacing(same, false));
        withBids(standby, HeldChangeTest::resend);
        assertThatThrownBy(() -> withBids(bids -> bids.replaceAsPlanned(plan, false, Progress.NONE)))
                .hasMessage("nothing was sent: the bid on north has a change that the preview did not show");
        assertThat(latest(standby)).containsExactly("190.00");
        withBids(bids -> bids.replaceAsPlanned(bids.planReplacing(same, false), false, Progress.NONE));
        assertThat(latest(standby)).containsExactly("100.00");
    }

    @Test
    void aPlanOutlastsItsOwnFirstTryAndTheStandbysAffirmation() throws IOException {
        Path standby = standby("replanned");
        List<Repricing> lower = List.of(new Repricing(BidName.of("north"), new Money(5_000), Optional.empty()));
        List<Bids.PlannedChange> plan = withBids(bids -> bids.planReplacing(lower, false));
        withBids(standby, bids -> replace(bids, 100));
        weather.withoutComparisons(() -> withBids(bids -> bids.replaceAsPlanned(plan, false, Progress.NONE)));
        assertThat(latest(standby)).containsExactly("50.00");
        assertThat(withBids(bids -> bids.replaceAsPlanned(plan, false, Progress.NONE))
                        .getFirst()
                        .describe())
                .isEqualTo("acknowledged");
    }

    @Test
    void aPlannedWithdrawalTakesOutABidThatWasRepricedSinceThePreview() throws IOException {
        Path standby = standby("repriced");
        List<Bids.PlannedChange> plan = withBids(bids -> bids.planWithdrawing(List.of(BidName.of("north"))));
        ok("bid replace north 110");
        ok("bid replace north 120 --account %s", standby);
        withBids(bids -> bids.withdrawAsPlanned(plan, Progress.NONE));
        assertThat(latest(standby)).containsExactly("");
    }

    @Test
    void aPlanIsStoredBeforeAStalledComparisonGivesUp() throws IOException {
        Path standby = standby("stalled");
        List<Repricing> lower = List.of(new Repricing(BidName.of("north"), new Money(5_000), Optional.empty()));
        List<Bids.PlannedChange> prices = withBids(bids -> bids.planReplacing(lower, false));
        isStoredInAStall(bids -> bids.replaceAsPlanned(prices, false, Progress.NONE));
        assertThat(latest(standby)).containsExactly("50.00");
        List<Bids.PlannedChange> withdrawals = withBids(bids -> bids.planWithdrawing(List.of(BidName.of("north"))));
        isStoredInAStall(bids -> bids.withdrawAsPlanned(withdrawals, Progress.NONE));
        assertThat(latest(standby)).containsExactly("");
    }

    private void isStoredInAStall(Consumer<Bids> confirming) {
        withBids(bids -> {
            weather.withStalledComparisons(() -> {
                        var sent =
                                CompletableFuture.runAsync(() -> confirming.accept(bids), Thread::startVirtualThread);
                        // A stalled comparison gives up after 8 s.
                        long endNs = System.nanoTime() + Duration.ofSeconds(7).toNanos();
                        while (!bids.hasUnfinished() && System.nanoTime() < endNs) {
                            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
                        }
                        assertThat(bids.hasUnfinished())
                                .as("the change is stored")
                                .isTrue();
                        return sent;
                    })
                    .join();
            return bids;
        });
    }

    @Test
    void aBidStaysWithdrawnThoughARepeatOfThatHasNoReceipt() throws IOException {
        standby("stays");
        given(RECENTLY, bids -> bids.withdraw("north"));
        weather.withoutReceipts(() -> run("bid withdraw north"));
        assertThat(refused("bid replace north 190")).contains("the bid is withdrawn");
    }

    @Test
    void andSoDoesWithdrawingAWithdrawnBid() throws IOException {
        Path standby = standby("anew");
        given(LONG_AGO, bids -> bids.withdraw("north"));
        weather.withoutQuorum(() -> given(standby, RECENTLY, bids -> replace(bids, 190)));
        ok("bid withdraw north");
        withBids(standby, HeldChangeTest::resend);
        assertThat(latest(standby)).containsExactly("");
    }

    @Test
    void anUnchangedAmountIsNoSuccessWithoutItsOwnReceiptAndLeavesTheBidAsItWas() throws IOException {
        standby("unheard");
        assertThat(weather.withoutReceipts(() -> run("bid replace north 100")).exit())
                .isEqualTo(Exit.UNAVAILABLE.code());
        assertThat(withBids(Bids::stored)).extracting(OwnBid::describe).containsExactly("acknowledged");
        assertThat(withBids(Bids::hasUnfinished)).isTrue();
        assertThat(withBids(HeldChangeTest::resend).hasUnfinished()).isFalse();
        assertThat(ok("bid place north 100")).contains("acknowledged");
    }

    @Test
    void aCountedRevisionIsNotTakenForATime() throws IOException {
        Path standby = standby("counted");
        Change next = new Change(withBids(Bids::stored).getFirst().slot(), Change.MAX_COUNTED - 1);
        weather.withoutQuorum(() -> run("bid replace north 190 --account %s", standby));
        deliver(storeUnsent(
                Wish.of("north", new Money(5_000), Optional.of(new Money(50_000)), ""), 0, Optional.of(next)));
        withBids(standby, HeldChangeTest::resend);
        assertThat(latest(standby)).containsExactly("50.00");
    }

    @Test
    void aCountedChangeOutlastsAnEarlierDatedOneThatArrivesLate() throws IOException {
        Path standby = standby("mixed");
        Change counted = Change.first(withBids(Bids::stored).getFirst().slot());
        Entries held = heldReplacements();
        deliver(storeUnsent(
                Wish.of("north", new Money(5_000), Optional.of(new Money(50_000)), ""), 0, Optional.of(counted)));
        assertThat(send(held)).containsOnly(new Fate.Unknown(Reason.OVERTAKEN));
        assertThat(latest(standby)).containsExactly("50.00");
    }

    @Test
    void andTheOvertakenChangeIsGivenUpUntilItIsAskedForAgain() throws IOException {
        Path standby = standby("overtaken");
        Change counted = Change.first(withBids(Bids::stored).getFirst().slot());
        weather.withoutQuorum(() -> given(standby, RECENTLY, bids -> replace(bids, 190)));
        deliver(storeUnsent(
                Wish.of("north", new Money(5_000), Optional.of(new Money(50_000)), ""), 0, Optional.of(counted)));
        assertThat(withBids(standby, HeldChangeTest::resend).hasUnfinished()).isFalse();
        assertThat(latest(standby)).containsExactly("50.00");
        ok("bid replace north 190 --account %s", standby);
        assertThat(latest(standby)).containsExactly("190.00");
    }

    @Test
    void alsoIfTheCountedChangeWasAWithdrawal() throws IOException {
        Path standby = standby("ended");
        Change counted = Change.first(withBids(Bids::stored).getFirst().slot());
        weather.withoutQuorum(() -> given(standby, RECENTLY, bids -> replace(bids, 190)));
        Sealer.Bidder bidder =
                new Sealer.Bidder(AccountFolder.open(standby).keys().getFirst(), 0);
        deliver(new Sealer(cluster.folder().cluster(), auction().id()).withdrawal(bidder, 0, counted));
        assertThat(withBids(standby, HeldChangeTest::resend).hasUnfinished()).isFalse();
        assertThat(latest(standby)).containsExactly("");
        assertThat(withBids(standby, HeldChangeTest::refresh))
                .extracting(OwnBid::describe)
                .containsOnly("withdrawn");
    }

    @Test
    void butThisFoldersOwnCountedChangeThatArrivesLateOvertakesNoLaterOne() throws IOException {
        Path standby = standby("upgraded");
        Change counted = Change.first(withBids(Bids::stored).getFirst().slot());
        Entries held = storeUnsent(
                Wish.of("north", new Money(19_000), Optional.of(new Money(50_000)), ""), 0, Optional.of(counted));
        weather.withoutQuorum(() ->
                given(RECENTLY, bids -> bids.withdraw(List.of(BidName.of("north")), Progress.NONE)));
        deliver(held);
        assertThat(withBids(HeldChangeTest::resend).hasUnfinished()).isFalse();
        assertThat(latest(standby)).containsExactly("");
    }

    @Test
    void aCommandThatWasHeldUpDoesNotSealItselfAgainOverALaterChange() throws IOException {
        Path standby = standby("frozen");
        ok("bid withdraw north --account %s", standby);
        assertThat(given(LONG_AGO, bids -> replace(bids, 190)).describe()).isEqualTo("withdrawn");
        assertThat(latest(standby)).containsExactly("");
    }

    @Test
    void anEarlierChangeThatArrivesFirstDoesNotHaveALaterOneGivenUp() throws IOException {
        Path standby = standby("both");
        Entries held = heldReplacements();
        weather.withoutQuorum(() -> run("bid withdraw north --account %s", standby));
        deliver(held);
        withBids(standby, HeldChangeTest::resend);
        assertThat(latest(standby)).containsExactly("");
    }

    @Test
    void norDoesOneThatCloselyFollowedThisFoldersOwn() throws IOException {
        assertThat(afterALateChangeAndAStoredOne("close", "bid withdraw north")).containsExactly("");
    }

    @Test
    void evenIfTheLaterOneIsAReplacement() throws IOException {
        assertThat(afterALateChangeAndAStoredOne("lower", "bid replace north 50"))
                .containsExactly("50.00");
    }

    @Test
    @ExpectedToFail(
            value = "a standby cannot find a bid that a validator has yet to put in a batch",
            withExceptions = AssertionError.class)
    void aFirstBidThatArrivesLateDoesNotStandBesideTheStandbysOwn() throws IOException {
        open("beside");
        Path standby = copy();
        Entries held = storeUnsent(
                Wish.of("north", new Money(19_000), Optional.of(new Money(50_000)), ""), 0, Optional.empty());
        ok("bid place north 50 --account %s", standby);
        deliver(held);
        assertThat(latest(standby)).containsExactly("50.00");
    }

    private List<String> afterALateChangeAndAStoredOne(String account, String command) throws IOException {
        standby(account);
        Instant then = Instant.now().minus(LONG_AGO);
        given(then.until(Instant.now()), bids -> replace(bids, 120));
        Path standby = copy();
        weather.withoutReceipts(() -> given(then.plusSeconds(1).until(Instant.now()), bids -> replace(bids, 190)));
        Entries held = lastSealed().entry();
        weather.withoutQuorum(() -> run(command + " --account %s", standby));
        deliver(held);
        withBids(standby, HeldChangeTest::resend);
        return latest(standby);
    }

    @Test
    void aReplacementThatCannotBeComparedDoesNotBringABidBackBesideItsSuccessor() throws IOException {
        Path old = standby("shut");
        given(RECENTLY, bids -> bids.withdraw("north"));
        ok("bid place north 150");
        weather.withoutComparisons(() -> run("bid replace north 190 --account %s", old));
        assertThat(latest(old)).containsExactlyInAnyOrder("", "150.00");
        ok(
                "bid withdraw %s --account %s",
                withBids(old, Bids::stored).getFirst().slot(), old);
    }

    @Test
    void andIfTheWithdrawalWasLeftOpenToThatItIsRepeated() throws IOException {
        Path old = standby("open");
        given(RECENTLY, bids -> bids.withdraw("north"));
        ok("bid place north 150 --force --further");
        String slot = withBids(old, Bids::stored).getFirst().slot().toString();
        assertThatThrownBy(() -> withBids(old, bids -> bids.replace(slot, new Money(19_000), Optional.empty(), false)))
                .isInstanceOf(ClusterException.class)
                .hasMessageContaining("the bid is withdrawn");
        assertThat(latest(old)).containsExactlyInAnyOrder("", "150.00");
    }

    /** Bids 100 on north, and returns a copy of the folder. */
    private Path standby(String account) throws IOException {
        open(account);
        ok("bid place north 100");
        return copy();
    }

    /** Two that were given a minute ago, and that no validator has taken. */
    private Entries heldReplacements() throws IOException {
        List<Entries> held = new ArrayList<>();
        for (int euros : List.of(180, 190)) {
            weather.withoutReceipts(() -> given(RECENTLY, bids -> replace(bids, euros)));
            held.add(lastSealed().entry());
        }
        return Entries.concat(held);
    }

    private static OwnBid replace(Bids bids, int euros) {
        return bids.replace("north", new Money(100L * euros), Optional.empty(), false);
    }

    private static List<OwnBid> refresh(Bids bids) {
        return bids.refresh(Progress.NONE);
    }

    private static Bids resend(Bids bids) {
        bids.resend(Progress.NONE);
        return bids;
    }

    private void deliver(Entries entries) {
        send(entries).forEach(fate -> assertThat(fate.rank()).isPresent());
    }

    private List<Fate> send(Entries entries) {
        AuctionInfo auction = auction();
        return withCluster(client -> Futures.await(
                Futures.all(client.bidding(auction.id(), auction.closeNs(), 0).send(entries))));
    }

    /** The amounts with each bid's highest revision by the validators' entries, and a blank for a withdrawal. */
    private List<String> latest(Path other) {
        return withCluster(client -> {
            OpenBook book = new OpenBook(name);
            book.read(client, folder.resolve(name), auction());
            book.read(client, other, auction());
            return book.latest(client, auction()).stream()
                    .flatMap(bid -> bid.stream().map(OpenBook.Entry::euros).distinct())
                    .toList();
        });
    }
}
