package gavel.client.trader;

import static gavel.client.trader.PaperAuction.again;
import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.verdicts;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.protocol.Edition;
import gavel.protocol.api.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What comes of instructions that the main machine gives without a read, after it has bid 100 on north. */
@ParameterizedClass
@EnumSource(Edition.class)
class DatingTest {
    private final PaperAuction auction;
    private final Machine main;
    private final Machine other;

    DatingTest(Edition rules) {
        auction = new PaperAuction(rules);
        main = auction.machine();
        other = auction.machine();
    }

    @BeforeEach
    void bid() {
        main.send(place(wish("north", 100, "a")));
    }

    @Test
    void aChangeOverridesAnEarlierPriceThatItHadNotSeen() {
        other.send(replace("a", 190));
        other.send(Way.HELD, replace("a", 300));
        assertThat(verdicts(main.send(Way.UNREAD, replace("a", 50)))).containsExactly(Verdict.DONE);
        assertThat(main.alerts).isEmpty();
        auction.arrive();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aSlowReadStillDatesAChangeAfterOneThatIsOlderThanItTook() {
        changeASecondAfterAHeldOne(Duration.ofMillis(900));
    }

    @Test
    void andAfterOneThatIsNewer() {
        changeASecondAfterAHeldOne(Duration.ofMillis(1100));
    }

    private void changeASecondAfterAHeldOne(Duration answersTake) {
        other.send(Way.HELD, replace("a", 190));
        main.answersTake = answersTake;
        main.send(replace("a", 50));
        auction.arrive();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aDatedCopyThatTheCloseRefusesIsNoChangeOfTheTraders() {
        main.send(Way.NEVER_READ, place("south", 60));
        View view = main.setting(Way.CONFIRMED).view();
        LineView line = view.on("south").iterator().next();
        assertThat(line.all()).hasSize(2);
        view.present().apply(new Fact.TurnedAway(line.top().orElseThrow().slot, Reason.CLOSED));
        assertThat(line.bid().orElseThrow().change()).isEmpty();
    }

    @Test
    void alsoAcrossAPostponementWhereItWaitsLikeAnyBid() {
        other.send(replace("a", 190));
        main.send(Way.OUTAGE, replace("a", 50));
        auction.postpone();
        main.resend();
        assertThat(main.list()).containsExactly("north 50 waiting");
        assertThat(auction.standing()).isEmpty();
        main.send(again());
        other.send(again());
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aChangeRevivesNoBidThoughItsWithdrawalWasOnItsWayDuringTheLastRead() {
        other.send(Way.HELD, withdraw("a"));
        assertThat(main.list()).containsExactly("north 100 acknowledged");
        auction.arrive();
        assertThat(verdicts(main.send(Way.UNREAD, replace("a", 50)))).containsExactly(Verdict.OVERRIDDEN);
        main.resend();
        assertThat(auction.standing()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "north"})
    void aWithdrawalTakesOutANewBidOnlyIfItNamesTheLot(String name) {
        other.send(withdraw("a"));
        other.send(place(wish("north", 50, "b")));
        List<Verdict> verdicts = verdicts(main.send(Way.UNREAD, withdraw(name)));
        assertThat(verdicts)
                .containsExactly(name.equals("a") && auction.rules == Edition.V4 ? Verdict.OVERRIDDEN : Verdict.DONE);
        assertThat(auction.standing()).isEqualTo(name.equals("a") ? List.of("north 50") : List.of());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofTwoChangesInAnOutageTheLaterStandsWhicheverIsResentFirst(boolean laterFirst) {
        other.list();
        main.list();
        main.send(Way.OUTAGE, replace("a", 190));
        other.send(Way.OUTAGE, replace("a", 50));
        (laterFirst ? List.of(other, main) : List.of(main, other)).forEach(Machine::resend);
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void noChangeOverridesWhatItsMachineMayHaveSleptThrough() {
        other.send(replace("a", 50));
        main.slept = Duration.ofHours(1);
        assertThatThrownBy(() -> main.send(replace("a", 190))).hasMessageContaining("the machine slept");
        assertThatThrownBy(() -> main.send(withdraw("a"))).hasMessageContaining("the machine slept");
        assertThat(auction.standing()).containsExactly("north 50");
        main.slept = Duration.ZERO;
        assertThat(verdicts(main.send(withdraw("a")))).containsExactly(Verdict.DONE);
    }

    @Test
    void aFileFromAnOutageIsConfirmedByAResend() {
        main.send(Way.OUTAGE, place("south", 20, 20, 30));
        main.resend();
        assertThat(main.list()).hasSize(4).allMatch(bid -> bid.endsWith("acknowledged"));
    }

    @Test
    void afterARestartItIsSentButNotConfirmed() {
        main.restarted = true;
        main.send(Way.OUTAGE, place("south", 20, 30));
        main.resend();
        assertThat(auction.standing()).containsExactly("north 100", "south 20", "south 30");
        assertThat(main.list()).contains("south 20 unconfirmed", "south 30 unconfirmed");
        assertThat(verdicts(main.send(place("south", 20, 30)))).containsOnly(Verdict.DONE);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNREAD", "OUTAGE"})
    void aFurtherBidBringsBackNoSoleOneThatWasWithdrawn(Way way) {
        other.send(place("south", 190));
        other.send(withdraw("south"));
        assertThat(verdicts(main.send(way, place("south", 190), Slip.Kind.FURTHER)))
                .doesNotContain(Verdict.DONE);
        assertThat(auction.standing()).containsExactly("north 100");
        main.resend();
        assertThat(auction.standing()).containsExactly("north 100");
    }

    @ParameterizedTest
    @EnumSource(names = {"UNREAD", "OUTAGE"})
    void norASoleBidAFurtherOne(Way way) {
        other.send(place("south", 190), Slip.Kind.FURTHER);
        other.send(withdraw("south"));
        assertThat(verdicts(main.send(way, place("south", 190)))).doesNotContain(Verdict.DONE);
        main.resend();
        assertThat(auction.standing()).containsExactly("north 100");
    }

    @Test
    void norDoesAFurtherBidThatIsRepricedBeforeAnyRead() {
        other.send(place(wish("south", 190, "b")));
        other.send(withdraw("b"));
        main.send(Way.OUTAGE, place(wish("south", 190, "b")), Slip.Kind.FURTHER);
        main.send(Way.UNREAD, replace("b", 150));
        assertThat(auction.standing()).containsExactly("north 100");
    }

    @Test
    void aReferenceGetsNoSecondAmount() {
        other.send(place(wish("south", 50, "b")));
        main.send(Way.UNREAD, place(wish("south", 190, "b")), Slip.Kind.FURTHER);
        assertThat(auction.standing()).containsExactly("north 100", "south 50");
    }

    @Test
    void inTheLastCallAChangeOfAWithdrawnBidIsToldThatItLapsed() {
        other.send(withdraw("a"));
        auction.lastCall();
        assertThat(verdicts(main.send(Way.UNREAD, replace("a", 50)))).containsExactly(Verdict.OVERRIDDEN);
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void andAWithdrawalLeavesTheNewBidOnItsLine() {
        other.send(withdraw("a"));
        other.send(place(wish("north", 50, "b")));
        auction.lastCall();
        main.send(Way.UNREAD, withdraw("a"));
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aWithdrawalOfABidThatWasOnlyRepricedRaisesNoAlert() {
        other.send(replace("a", 190));
        assertThat(verdicts(main.send(Way.UNREAD, withdraw("a")))).containsExactly(Verdict.DONE);
        assertThat(main.alerts).isEmpty();
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aNewBidOverridesWhatTheUndatedWithdrawalBeforeItWasMeantTo() {
        other.send(replace("a", 190));
        main.send(Way.OUTAGE, withdraw("a"));
        assertThat(verdicts(main.send(Way.UNREAD, place(wish("north", 50, "b")))))
                .containsExactly(Verdict.DONE);
        assertThat(main.alerts).isEmpty();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    /** 4.0.0 stored every withdrawal of a lot with a date. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDatedWithdrawalUnderARevokedKeyEndsOnlyAnEarlierBid(boolean isEarlier) {
        other.bids();
        other.staleKey = Optional.of(auction.key);
        Runnable placeAnew = () -> {
            auction.revokeKey();
            main.keys.add(auction.key);
            other.keys.add(auction.key);
            main.send(place("north", 100));
        };
        if (isEarlier) {
            placeAnew.run();
        }
        other.send(Way.ONLY_TIME, withdraw("north"));
        if (!isEarlier) {
            placeAnew.run();
        }
        other.resend();
        assertThat(auction.standing()).isEqualTo(isEarlier ? List.of() : List.of("north 100"));
    }

    @Test
    void anAmountThatWasRefusedForItsKeyFollowsNoBid() {
        other.bids();
        other.staleKey = Optional.of(auction.key);
        auction.revokeKey();
        main.keys.add(auction.key);
        main.send(place(wish("north", 100, "a")));
        other.send(Way.OUTAGE, replace("a", 300));
        other.hearOfRevokedKey();
        other.keys.add(auction.key);
        other.resend();
        assertThat(auction.standing()).containsExactly("north 100");
    }

    @Test
    void aWithdrawalThatMayYetFollowItsBidIsNotCalledRefused() {
        Setting setting = main.setting(Way.OUTAGE);
        Planner.Planned planned = Planner.plan(setting, withdraw("a"), Consent.NONE);
        main.carryOut(Way.OUTAGE, setting, planned);
        Words known = setting.view().present();
        List<Word> sent = List.copyOf(known.unproven());
        sent.forEach(word -> known.apply(new Fact.TurnedAway(word.slot, Reason.KEY_REVOKED)));
        View after = new View(
                setting.view().auction(), List.of(known), setting.view().key(), main.keys);
        Verdicts told = new Verdicts(Optional.empty(), planned, sent, after, Optional.of("no key"), Optional.empty());
        assertThat(verdicts(told.rows())).containsExactly(Verdict.UNCONFIRMED);
    }
}
