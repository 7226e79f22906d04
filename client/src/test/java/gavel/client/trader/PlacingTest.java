package gavel.client.trader;

import static gavel.client.trader.PaperAuction.book;
import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.step;
import static gavel.client.trader.PaperAuction.verdicts;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.client.trader.Plan.Action;
import gavel.protocol.Edition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The request alone decides a new bid's line, and a check can only stop all of it. */
@ParameterizedClass
@EnumSource(Edition.class)
class PlacingTest {
    private final PaperAuction auction;
    private final Machine main;
    private final Machine other;

    PlacingTest(Edition rules) {
        auction = new PaperAuction(rules);
        main = auction.machine();
        other = auction.machine();
    }

    @Test
    void rowsWithNoNameAreNumberedInOrderAndAStepsReferenceDecidesItsLine() {
        Request file = place(
                wish("south", 30, "b"),
                step(30, "base"),
                wish("south", 40, ""),
                step(20, ""),
                step(10, "x").onLine("7"));
        String base = main.setting(Way.CONFIRMED)
                .secrets()
                .namedLine("day", "hour", "base")
                .toString();
        assertThat(main.plan(file, Consent.NONE).steps())
                .extracting(Plan.Step::line)
                .containsExactly("1", base, "2", "1", "7");
    }

    @Test
    void aPositionMayNotBeAnotherRowsLine() {
        assertThat(main.mistakes(
                        place(wish("south", 30, ""), wish("south", 20, "").onLine("1"))))
                .singleElement()
                .asString()
                .contains("another row has line 1", "numbered from 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", ""})
    void aLateBidOnAWholeLotLosesToItsCorrectionWhateverTheirReferences(String reference) {
        main.send(Way.HELD, place(wish("north", 190, "a")));
        other.send(place(wish("north", 50, reference)));
        auction.arrive();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aLateStepDoesNotDoubleItsReference() {
        main.send(Way.HELD, place(step(90, "a")), Slip.Kind.FURTHER);
        other.send(place(step(50, "a")));
        auction.arrive();
        assertThat(auction.standing()).containsExactly("hour 50");
    }

    @Test
    void aRowWithNoLineIsLineOneOnEveryMachine() {
        main.send(Way.HELD, place(wish("north", 30, "").onLine("1")));
        other.send(place("north", 30));
        auction.arrive();
        assertThat(auction.standing()).containsExactly("north 30");
    }

    @Test
    void aRowThatStandsAlreadyIsNoNewInstruction() {
        main.send(place(wish("north", 100, "a"), step(30, "base")));
        Planner.Planned repeat = other.plan(place(wish("north", 100, ""), step(30, "base")), Consent.NONE);
        assertThat(repeat.steps()).extracting(Plan.Step::action).containsExactly(Action.REPEAT, Action.REPEAT);
        assertThat(repeat.drafts()).isEmpty();
    }

    @Test
    void aRepeatSendsItsOwnEntryAgain() {
        main.send(Way.UNSENT, place("north", 100));
        assertThat(main.mistakes(place("north", 20))).singleElement().asString().contains("bid of 100.00");
        assertThat(main.plan(place("north", 100), Consent.NONE).drafts()).isEmpty();
        assertThat(verdicts(main.send(place("north", 100)))).containsExactly(Verdict.DONE);
    }

    @Test
    void onlyARowWithALineOverwritesAnotherBid() {
        main.send(place(wish("north", 100, ""), step(30, "base")));
        assertThat(main.mistakes(place("north", 50)))
                .singleElement()
                .asString()
                .contains("gavel bid replace", "--line");
        assertThat(main.mistakes(place(step(20, "base"))))
                .singleElement()
                .asString()
                .contains("same reference");
        main.send(place(wish("north", 50, "").onLine("1")));
        assertThat(auction.standing()).containsExactly("hour 30", "north 50");
    }

    @Test
    void furtherChoosesNoLine() {
        assertThat(main.mistakes(place(wish("north", 50, "a")), Slip.Kind.FURTHER))
                .singleElement()
                .asString()
                .contains("needs a free line");
    }

    @Test
    void aRowThatOpensALineStopsBesideABidThatTheFileLacks() {
        main.send(place(wish("south", 30, "").onLine("2"), step(30, "base")));
        assertThat(main.mistakes(place("south", 20))).singleElement().asString().contains("the higher of the two");
        assertThat(List.of(
                        wish("south", 30, "").onLine("3"),
                        step(20, "peak"),
                        step(20, "").onLine("3")))
                .allSatisfy(
                        row -> assertThat(main.plan(place(row), Consent.NONE).unallowed())
                                .extracting(Slip::kind)
                                .containsExactly(Slip.Kind.FURTHER));
        main.send(place(wish("south", 20, "").onLine("3"), step(30, "base"), step(20, "peak")));
        assertThat(auction.standing()).containsExactly("hour 20", "hour 30", "south 20", "south 30");
    }

    @Test
    void aBidWhoseWithdrawalIsUnconfirmedStillCountsBesideANewOne() {
        main.send(place(step(30, "base")));
        main.send(Way.UNSENT, withdraw("base"));
        assertThat(main.plan(place(step(20, "peak")), Consent.NONE).unallowed()).hasSize(1);
    }

    @Test
    void aReferenceMovesOnlyIfARowSetsItsOldLine() {
        main.send(place(wish("north", 390, "a")));
        Wish moved = wish("north", 390, "a").onLine("2");
        assertThat(other.mistakes(place(moved), Slip.Kind.FURTHER))
                .singleElement()
                .asString()
                .contains("on line 1 has this reference");
        assertThat(other.mistakes(place(wish("north", 390, "").onLine("1"), moved)))
                .hasSize(1);
        other.send(place(wish("north", 100, "b").onLine("1"), moved));
        main.send(withdraw("a"));
        assertThat(auction.standing()).containsExactly("north 100");
    }

    @Test
    void aListThatLacksTheReferencesBringsBackNoWithdrawnBid() {
        main.send(place(wish("north", 390, "a")));
        main.send(withdraw("a"));
        assertThat(other.mistakes(place(wish("north", 390, "").onLine("1"))))
                .singleElement()
                .asString()
                .contains("was given before");
        other.send(place(wish("north", 390, "b")));
        assertThat(auction.standing()).containsExactly("north 390");
    }

    @Test
    void aBidThatWasWithdrawnBeforeItWasSentIsStaleInItsFolder() {
        main.send(Way.UNSENT, place(step(30, "a")));
        main.send(withdraw("a"));
        assertThat(main.mistakes(place(step(30, "a"))))
                .singleElement()
                .asString()
                .contains("was given before");
    }

    @Test
    void aStepThatWasWithdrawnUnderAnOldKeyIsStaleOnItsNewLine() {
        main.send(place(step(30, "a"), step(20, "b")));
        main.send(withdraw("a"));
        auction.changeKey();
        main.keys.add(auction.key);
        auction.postpone();
        assertThat(main.mistakes(place(step(30, "a"), step(20, "b"))))
                .singleElement()
                .asString()
                .contains("was given before");
    }

    @Test
    void soIsAVoidBidWhoseLotWasWithdrawnFromSince() {
        main.send(place(wish("east", 80, ""), wish("south", 70, "")));
        auction.changeKey();
        main.keys.add(auction.key);
        auction.postpone();
        main.send(withdraw("east"));
        assertThat(main.mistakes(place(wish("east", 80, ""), wish("south", 70, ""))))
                .singleElement()
                .asString()
                .contains("lot east", "was given before");
    }

    @Test
    void aFolderThatLacksTheOldKeyCannotTellWhetherARowIsStale() {
        main.send(place(wish("east", 80, ""), wish("south", 70, "")));
        main.send(withdraw("east"));
        auction.changeKey();
        auction.postpone();
        assertThat(auction.machine()
                        .plan(place(wish("east", 80, ""), wish("south", 70, "")), Consent.NONE)
                        .unallowed())
                .singleElement()
                .matches(slip ->
                        slip.kind() == Slip.Kind.UNREAD && slip.message().contains("on east"));
    }

    @Test
    void aWaitingBidCountsBesideANewOneButNotOnItsOwnLine() {
        main.send(place(step(30, "base"), wish("north", 100, "a")));
        auction.postpone();
        assertThat(main.plan(place(step(20, "peak")), Consent.NONE).unallowed()).hasSize(1);
        main.send(place(step(25, "base"), wish("north", 100, "a")));
        assertThat(auction.standing()).containsExactly("hour 25", "north 100");
    }

    @Test
    void theRowsOfAnotherMachinesBookThatMayYetCountAreBidsBesideANewOne() {
        other.send(Way.HELD, book(wish("north", 40, ""), wish("north", 90, "a"), wish("south", 30, "")));
        auction.held.removeIf(sent -> sent.entry().isCommit(0));
        auction.arrive();
        assertThat(main.mistakes(place("north", 20))).singleElement().asString().contains("bid of 90.00");
        assertThat(main.mistakes(place(wish("north", 20, "a").onLine("3"))))
                .singleElement()
                .asString()
                .contains("on line 2 has this reference");
        assertThat(main.mistakes(place("south", 20))).isEmpty();
    }

    @Test
    void aBookFromTheFolderThatMayYetCountStopsSingleBidsOnItsLots() {
        main.send(Way.HELD, book(wish("north", 30, ""), wish("north", 20, "")));
        assertThat(main.mistakes(place("north", 30, 20)))
                .singleElement()
                .asString()
                .contains("set a book again");
        assertThat(main.mistakes(place("south", 20))).isEmpty();
    }

    @Test
    void anEmptyBookThatMayYetCountStopsNoBidOnAnEmptyLot() {
        main.send(Way.HELD, book());
        assertThat(main.mistakes(place("north", 50))).isEmpty();
    }

    @Test
    void aRowOfTheFoldersUnconfirmedBookIsStaleOnceItIsWithdrawn() {
        main.send(Way.HELD, book(wish("north", 40, "")));
        main.send(withdraw("north"));
        assertThat(main.mistakes(place("north", 40))).singleElement().asString().contains("was given before");
    }

    @Test
    void noRowStandsAlreadyWhileTheFoldersBookMayYetEndIt() {
        main.send(place("south", 50));
        main.send(Way.HELD, book());
        assertThat(main.mistakes(place("south", 50))).singleElement().asString().contains("set a book again");
    }
}
