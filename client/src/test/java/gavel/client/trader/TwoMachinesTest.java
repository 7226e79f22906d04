package gavel.client.trader;

import static gavel.client.trader.PaperAuction.again;
import static gavel.client.trader.PaperAuction.money;
import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.step;
import static gavel.client.trader.PaperAuction.verdicts;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.protocol.Edition;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.Rank;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What two machines of one trader can do to each other. Each history runs with every kind of second folder. */
@ParameterizedClass
@EnumSource(Edition.class)
class TwoMachinesTest {
    enum Other {
        BARE_KEY,
        BACKUP,
        SAME_FOLDER
    }

    private final PaperAuction auction;
    private final Machine main;

    TwoMachinesTest(Edition rules) {
        auction = new PaperAuction(rules);
        main = auction.machine();
    }

    private Machine other(Other kind) {
        return switch (kind) {
            case BARE_KEY -> auction.machine();
            case BACKUP -> main.backup();
            case SAME_FOLDER -> main;
        };
    }

    @ParameterizedTest
    @EnumSource
    void aFirstBidThatArrivesLateLosesToALaterOneWhateverTheClocks(Other kind) {
        Machine other = other(kind);
        main.aheadNs = Duration.ofHours(1).toNanos();
        assertThat(verdicts(main.send(Way.HELD, place("north", 190)))).containsExactly(Verdict.UNCONFIRMED);
        other.aheadNs = -Duration.ofHours(1).toNanos();
        Request lower = kind == Other.SAME_FOLDER ? replace("north", 50) : place("north", 50);
        assertThat(verdicts(other.send(lower))).containsExactly(Verdict.DONE);
        auction.arrive();
        assertThat(auction.standing()).containsExactly("north 50");
        assertThat(main.list()).containsExactly("north 50 acknowledged");
    }

    @ParameterizedTest
    @EnumSource
    void aFirstBidThatArrivesLateLosesToAWithdrawal(Other kind) {
        Machine other = other(kind);
        main.send(Way.HELD, place(wish("north", 190, "order 1")));
        assertThat(verdicts(other.send(withdraw("north")))).containsExactly(Verdict.DONE);
        auction.arrive();
        assertThat(auction.standing()).isEmpty();
        assertThat(main.list()).containsExactly("north 190 withdrawn");
    }

    @ParameterizedTest
    @EnumSource
    void twoHeldChangesLoseToAThird(Other kind) {
        main.send(place("north", 100));
        Machine other = other(kind);
        main.send(Way.HELD, replace("north", 200));
        main.send(Way.HELD, replace("north", 300));
        other.send(replace("north", 50));
        auction.arrive();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @ParameterizedTest
    @EnumSource
    void aChangeFromAnOutageThatIsResentOverridesNothingLater(Other kind) {
        main.send(place("north", 100));
        Machine other = other(kind);
        assertThat(verdicts(main.send(Way.UNSENT, replace("north", 300)))).containsExactly(Verdict.UNCONFIRMED);
        other.send(replace("north", 50));
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @ParameterizedTest
    @EnumSource
    void anUnchangedPriceOverridesAHeldChangeAndKeepsItsTie(Other kind) {
        Optional<Rank> first =
                main.send(place("north", 100)).getFirst().bid().orElseThrow().rank();
        Machine other = other(kind);
        main.send(Way.HELD, replace("north", 300));
        other.send(replace("north", 100));
        assertThat(other.bids().getFirst().rank()).isEqualTo(first);
        auction.arrive();
        assertThat(auction.standing()).containsExactly("north 100");
        assertThat(other.bids().getFirst().rank().orElseThrow()).isGreaterThan(first.orElseThrow());
    }

    @Test
    void furtherBidsFromTwoMachinesAtOnceBothStand() {
        main.send(Way.HELD, place(step(190, "a")), Slip.Kind.FURTHER);
        auction.machine().send(place(step(300, "b")), Slip.Kind.FURTHER);
        auction.arrive();
        assertThat(auction.standing()).containsExactly("hour 190", "hour 300");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
    void eachRowOfAFileStandsOnceWhicheverOfThemASecondMachineSees(int arrived) {
        main.send(Way.HELD, place("south", 300, 190, 190, 190));
        List<PaperAuction.Sent> all = List.copyOf(auction.held);
        auction.held.removeIf(sent -> (arrived >> all.indexOf(sent) & 1) == 0);
        auction.arrive();
        assertThat(verdicts(auction.machine().send(place("south", 300, 190, 190, 190))))
                .containsOnly(Verdict.DONE);
        auction.held.addAll(all);
        auction.arrive();
        assertThat(auction.standing()).containsExactly("south 190", "south 190", "south 190", "south 300");
    }

    @ParameterizedTest
    @EnumSource
    void theMorningsFileDoesNotUndoAWithdrawalOrANewPrice(Other kind) {
        Request file = place(wish("north", 100, "a"), wish("south", 200, "b"), wish("east", 300, ""));
        Machine start = other(kind);
        main.send(file);
        main.send(withdraw("a"));
        main.send(replace("b", 150));
        for (int postponements = 0; postponements <= 2; postponements++) {
            Machine other = kind == Other.SAME_FOLDER ? main : start.backup();
            assertThat(other.mistakes(file)).hasSize(2).allMatch(it -> it.contains("was given before"));
            other.send(again());
            assertThat(other.mistakes(file)).hasSize(2);
            assertThat(auction.standing()).containsExactly("east 300", "south 150");
            auction.postpone(500, "east", "south", "north");
        }
    }

    @ParameterizedTest
    @EnumSource
    void placingAgainDoesNotOverrideASlowWithdrawal(Other kind) {
        main.send(place("north", 100));
        Machine other = other(kind);
        auction.postpone();
        main.send(Way.HELD, withdraw("north"));
        other.send(again());
        auction.arrive();
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aReferenceThatOnlyAnotherFolderKnowsFindsItsBidAfterAPostponement() {
        main.send(place(wish("south", 100, "a"), wish("south", 200, "b")));
        auction.postpone(500, "south");
        main.send(again());
        Outcome.Row row = auction.machine().send(replace("b", 150)).getFirst();
        assertThat(row.bid().orElseThrow().reference()).isEqualTo("b");
        assertThat(auction.standing()).containsExactly("south 100", "south 150");
    }

    @Test
    void placingAgainLeavesOutWhatAThiefSaidLast() {
        main.send(place(wish("north", 100, ""), wish("south", 100, "")));
        auction.machine().send(replace("north", 399));
        auction.machine().send(place("east", 499));
        auction.changeKey();
        main.keys.add(auction.key);
        auction.postpone();
        assertThat(verdicts(main.send(again()))).hasSize(3).containsOnly(Verdict.LEFT_OUT);
        assertThat(auction.standing()).isEmpty();
        main.send(place("south", 100));
        assertThat(verdicts(main.send(again(BidName.of("east"))))).containsExactly(Verdict.LEFT_OUT);
        assertThat(auction.standing()).containsExactly("south 100");
    }

    @ParameterizedTest
    @EnumSource
    void afterARevocationTheFileIsSentWithTheNewKey(Other kind) {
        Request file = place(wish("north", 100, "a"), wish("south", 200, "b"));
        main.send(file);
        auction.machine().send(replace("north", 399));
        auction.machine().send(withdraw("south"));
        auction.revokeKey();
        main.keys.add(auction.key);
        assertThat(verdicts(other(kind).send(file))).containsOnly(Verdict.DONE);
        assertThat(verdicts(auction.machine().send(file))).containsOnly(Verdict.DONE);
        assertThat(auction.standing()).containsExactly("north 100", "south 200");
    }

    @Test
    void twoMachinesThatOverspendTogetherSeeTheExcess() {
        auction.funds = money(800);
        main.send(Way.HELD, place("north", 100));
        auction.machine().send(place("south", 100));
        auction.arrive();
        assertThat(main.setting(Way.CONFIRMED).funds().excess()).contains(money(200));
        main.send(withdraw("south"));
        assertThat(main.setting(Way.CONFIRMED).funds().excess()).isEmpty();
    }

    @Test
    void anInstructionThatAnotherOverridesBeforeItsReceiptIsReportedSo() {
        main.send(place("north", 100));
        Setting setting = main.setting(Way.CONFIRMED);
        Planner.Planned planned = Planner.plan(setting, replace("north", 50), Consent.NONE);
        auction.machine().send(replace("north", 70));
        assertThat(verdicts(main.carryOut(Way.CONFIRMED, setting, replace("north", 50), planned)))
                .containsExactly(Verdict.OVERRIDDEN);
    }

    @ParameterizedTest
    @EnumSource
    void aChangeThatWasHeldUpGivesWayToOneThatWasGivenMeanwhile(Other kind) {
        main.send(place("north", 100));
        other(kind).send(replace("north", 50));
        main.age = Duration.ofMillis(1_500);
        assertThat(main.mistakes(replace("north", 190)))
                .singleElement()
                .asString()
                .contains("were changed while");
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aSoleBidIsToldOfAFurtherOneThatCameBesideIt() {
        Setting setting = main.setting(Way.CONFIRMED);
        Planner.Planned planned = Planner.plan(setting, place("south", 100), Consent.NONE);
        auction.machine().send(place(wish("south", 100, "").onLine("2")));
        main.carryOut(Way.CONFIRMED, setting, place("south", 100), planned);
        assertThat(main.alerts).singleElement().asString().contains("another bid of 100.00 on south");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFurtherBidThatWasPlacedAnewAfterARevocationAndWithdrawnStaysSo(boolean hasOldKey) {
        Request file = place(wish("south", 100, "b"), wish("south", 190, "c"));
        Machine both = auction.machine();
        main.send(file);
        auction.revokeKey();
        main.keys.add(auction.key);
        both.keys.add(auction.key);
        Machine other = hasOldKey ? both : auction.machine();
        other.send(file);
        other.send(withdraw("c"));
        main.send(again());
        assertThat(main.mistakes(file)).singleElement().asString().contains("was given before");
        assertThat(auction.standing()).containsExactly("south 100");
    }

    @ParameterizedTest
    @EnumSource
    void aRevocationEndsTheBidsOfEarlierListingsTooAndPlacingAgainNamesThem(Other kind) {
        main.send(place(wish("north", 100, ""), wish("south", 100, "")));
        auction.postpone();
        main.send(again(BidName.of("south")));
        auction.revokeKey();
        main.keys.add(auction.key);
        Machine other = other(kind);
        assertThat(verdicts(other.send(again()))).containsExactly(Verdict.LEFT_OUT, Verdict.LEFT_OUT);
        assertThat(verdicts(other.send(place("north", 100)))).containsExactly(Verdict.DONE);
        assertThat(main.list()).containsExactly("north 100 acknowledged", "south 100 excluded");
        other.send(withdraw("south"));
        assertThat(other.send(again())).isEmpty();
        assertThat(auction.standing()).containsExactly("north 100");
    }

    @ParameterizedTest
    @EnumSource
    void aCopyThatIsMadeWhileAWithdrawalIsHeldUpIsNoLaterWord(Other kind) {
        main.send(place("north", 190));
        Machine other = other(kind);
        auction.postpone();
        other.send(again());
        other.age = Duration.ofMillis(1_500);
        assertThat(verdicts(other.send(withdraw("north")))).containsExactly(Verdict.DONE);
    }

    @Test
    void aBidThatWasWithdrawnUnderAnOldKeyIsNotRepriced() {
        main.send(place("north", 100));
        auction.machine().send(withdraw("north"));
        auction.changeKey();
        main.keys.add(auction.key);
        auction.postpone();
        assertThatThrownBy(() -> main.send(replace("north", 190))).hasMessageContaining("is void");
    }

    @Test
    void aBidUnderANewKeyTakesNothingFromTheFoldersOwnThatHadItsLine() {
        main.send(place(wish("north", 100, "a")));
        auction.machine().send(withdraw("a"));
        auction.machine().send(place(wish("north", 50, "b")));
        auction.changeKey();
        main.keys.add(auction.key);
        auction.postpone();
        assertThatThrownBy(() -> main.send(replace("a", 190))).hasMessageContaining("is void");
        main.send(place(wish("north", 60, "b")));
        main.send(replace("b", 70));
        assertThat(main.bids()).extracting(OwnBid::reference).containsExactly("b");
        assertThat(auction.standing()).containsExactly("north 70");
    }

    @Test
    void afterARevocationEachRowOfAFileIsPlacedThoughOneLineHasHadThemAll() {
        Machine both = auction.machine();
        main.send(place("north", 100));
        main.send(replace("north", 120));
        auction.revokeKey();
        both.keys.add(auction.key);
        both.send(place("north", 100, 120));
        assertThat(auction.standing()).containsExactly("north 100", "north 120");
    }

    @Test
    void placingAgainAddsNoOldAmountBesideOneThatTheNewKeyCorrected() {
        main.send(place(wish("south", 100, "b"), wish("south", 190, "c")));
        main.send(withdraw("b"));
        auction.revokeKey();
        main.keys.add(auction.key);
        auction.machine().send(place(wish("south", 110, "c")));
        main.send(again());
        assertThat(auction.standing()).containsExactly("south 110");
    }

    @Test
    void aThiefsHighestRevisionDoesNotOutliveTheRevocation() {
        theLineWorksAfter(auction::revokeKey);
    }

    /** A revocation between a cancellation and the new listing reaches no auction, and looks like a planned change. */
    @Test
    void aThiefsHighestRevisionDoesNotOutliveAChangeOfKeyAndAPostponement() {
        theLineWorksAfter(() -> {
            auction.changeKey();
            auction.postpone();
        });
    }

    private void theLineWorksAfter(Runnable endOfTheft) {
        auction.machine()
                .send(
                        Way.CONFIRMED,
                        "north",
                        Optional.empty(),
                        (sealer, thief) -> sealer.seal(
                                List.of(Sealer.Value.bid(
                                        thief, 0, Line.FIRST, new Revision(Revision.MOST), 0, money(399), money(500))),
                                new SecureRandom()));
        main.send(withdraw("north"));
        endOfTheft.run();
        main.keys.add(auction.key);
        main.send(again());
        main.send(place("north", 55));
        assertThat(verdicts(main.send(replace("north", 50)))).containsExactly(Verdict.DONE);
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aWriteOnlyBidIsListedElsewhereWithoutItsAmountAndCanBeWithdrawnThere() {
        main.writeOnly = true;
        main.send(place(wish("north", 100, "a")));
        assertThat(main.list()).containsExactly("north 100 acknowledged");
        assertThat(auction.machine().list()).containsExactly("north ? acknowledged");
        auction.machine().send(withdraw("a"));
        assertThat(main.list()).containsExactly("north 100 withdrawn");
    }

    @Test
    void aFileHasTheSameLinesOnEitherSideOfAPostponement() {
        Request file = place(step(100, "b"), step(190, "c"));
        main.send(Way.HELD, file);
        auction.postpone(500, "north", "hour");
        Machine other = auction.machine();
        other.send(file);
        other.send(new Request.Replace(
                List.of(new Repricing(BidName.of("c"), money(110), Optional.empty()).withQuantity(1))));
        assertThat(main.send(again())).isEmpty();
        assertThat(auction.standing()).containsExactly("hour 100", "hour 110");
    }

    @ParameterizedTest
    @ValueSource(strings = {"c", ""})
    void placingAgainAddsNoBidThatAnotherMachineCouldNotSeeBesideThatMachinesOwn(String reference) {
        main.send(Way.HELD, place(wish("south", 190, reference)));
        auction.postpone();
        auction.machine().send(place(wish("south", 110, reference)));
        assertThat(main.send(again())).isEmpty();
        assertThat(auction.standing()).containsExactly("south 110");
    }

    @Test
    void placingAgainGivesAnUnconfirmedWithdrawalToTheOtherMachines() {
        main.send(place(wish("north", 100, ""), wish("south", 100, ""), wish("south", 90, "")));
        main.send(Way.UNSENT, replace("north", 50));
        main.send(Way.UNSENT, withdraw("south"));
        auction.postpone();
        assertThat(verdicts(main.send(again()))).hasSize(3).containsOnly(Verdict.DONE);
        auction.machine().send(again());
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void anUnconfirmedChangeOverridesAnotherMachinesOlderCopyAndNothingNewer() {
        main.send(place(wish("north", 100, ""), wish("south", 100, ""), wish("east", 100, "")));
        main.send(Way.UNSENT, replace("north", 50));
        main.send(Way.UNSENT, withdraw("south"));
        main.send(Way.UNSENT, replace("east", 190));
        auction.postpone();
        auction.machine().send(again());
        auction.machine().send(replace("east", 70));
        assertThat(verdicts(main.send(again()))).containsExactly(Verdict.DONE, Verdict.DONE);
        assertThat(auction.standing()).containsExactly("east 70", "north 50");
    }

    @Test
    void placingAgainStopsWhileTheFoldersBookMayYetEndWhatWaits() {
        main.send(place("north", 100));
        auction.postpone();
        main.send(Way.HELD, PaperAuction.book());
        assertThat(main.mistakes(again())).singleElement().asString().contains("set a book again");
    }

    @Test
    void andIfThatBookWasUnconfirmedAtTheCancellation() {
        main.send(place("north", 100));
        main.send(Way.HELD, PaperAuction.book(wish("south", 50, "")));
        auction.postpone();
        assertThat(main.mistakes(again())).singleElement().asString().contains("set your book in the new listing");
        main.send(PaperAuction.book(wish("south", 50, "")));
        assertThat(main.send(again())).isEmpty();
    }

    @Test
    void evenIfThePostponementDroppedThatBooksLots() {
        main.send(place("north", 100));
        main.send(Way.HELD, PaperAuction.book(wish("south", 50, "")));
        auction.postpone(500, "north");
        assertThat(main.mistakes(again())).singleElement().asString().contains("set your book in the new listing");
    }

    @Test
    void noOtherCommandSendsAnUnconfirmedChange() {
        main.send(place(wish("north", 100, ""), wish("south", 100, "")));
        main.send(Way.UNSENT, withdraw("north"));
        main.send(Way.UNSENT, replace("south", 190));
        main.send(place(wish("north", 70, "").onLine("2")));
        assertThat(auction.standing()).containsExactly("north 100", "north 70", "south 100");
        auction.postpone();
        main.send(place("east", 60));
        assertThat(auction.standing()).containsExactly("east 60");
    }
}
