package gavel.client.trader;

import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.protocol.Edition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of two machines' instructions stands when the main one's clocks stray, or its answers are slow. A step takes a second. */
@ParameterizedClass
@EnumSource(Edition.class)
class OrderTest {
    private final PaperAuction auction;
    private final Machine main;
    private final Machine other;

    OrderTest(Edition rules) {
        auction = new PaperAuction(rules);
        main = auction.machine();
        other = auction.machine();
    }

    @BeforeEach
    void bid() {
        main.send(place(wish("north", 100, "a")));
        auction.pass(Duration.ofMinutes(2));
    }

    @Test
    void aShortSleepOverridesNothingThatWasSaidMeanwhile() {
        other.send(replace("a", 50));
        main.slept = Duration.ofSeconds(2);
        assertThatThrownBy(() -> main.send(replace("a", 190))).hasMessageContaining("cannot be told");
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void norDoesItSweepAnotherLine() {
        other.send(place(wish("north", 50, "b")), Slip.Kind.FURTHER);
        main.slept = Duration.ofSeconds(2);
        assertThatThrownBy(() -> main.send(new Request.Withdraw(List.of(BidName.of("north")))))
                .isInstanceOf(NothingSent.class);
        assertThat(auction.standing()).contains("north 50");
    }

    @Test
    void norDoesACallThatLayInASocket() {
        other.send(replace("a", 50));
        main.heldUp = Duration.ofSeconds(2);
        assertThatThrownBy(() -> main.send(replace("a", 190))).hasMessageContaining("cannot be told");
    }

    @Test
    void butEachOverridesWhatWasSaidBefore() {
        other.send(replace("a", 190));
        auction.pass(Duration.ofSeconds(6));
        main.slept = Duration.ofSeconds(2);
        main.heldUp = Duration.ofSeconds(2);
        main.answersTake = Duration.ofSeconds(2);
        main.send(replace("a", 50));
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void slowAnswersCallNoEarlierWordALaterOne() {
        other.send(replace("a", 190));
        main.answersTake = Duration.ofMillis(1500);
        assertThatThrownBy(() -> main.send(replace("a", 50))).hasMessageContaining("cannot be told");
        main.send(replace("a", 50));
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClockThatGainedBeforeAStoredWordLiftsItOverNoLaterOne(boolean sweeps) {
        main.gained = Duration.ofSeconds(10);
        main.send(Way.OUTAGE, sweeps ? withdraw("north") : replace("a", 190));
        other.send(replace("a", 50));
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
        assertThat(main.bids().getFirst().remark().orElseThrow()).contains("give yours again");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoClocksThatBothStoodStillAfterIt(boolean restarted) {
        main.restarted = restarted;
        main.send(Way.OUTAGE, replace("a", 190));
        other.send(replace("a", 50));
        auction.pass(Duration.ofMinutes(1));
        main.gained = Duration.ofMinutes(-1);
        main.resend();
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aWordWhoseClockStrayedOverridesWhatIsSurelyEarlierAndStaysUnconfirmed() {
        other.send(replace("a", 190));
        main.gained = Duration.ofSeconds(10);
        main.send(Way.OUTAGE, replace("a", 50));
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
        assertThat(main.list()).containsExactly("north 50 unconfirmed");
    }

    @Test
    void aFolderThatLastReadADayAgoOverridesAWordOfSecondsBefore() {
        auction.pass(Duration.ofDays(1));
        other.send(replace("a", 190));
        main.send(Way.OUTAGE, replace("a", 50));
        main.resend();
        assertThat(main.list()).containsExactly("north 50 acknowledged");
    }

    @Test
    void soDoesItsWithdrawalOfTheLot() {
        auction.pass(Duration.ofDays(1));
        other.send(place(wish("north", 190, "b")), Slip.Kind.FURTHER);
        main.send(Way.OUTAGE, withdraw("north"));
        main.resend();
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aChangeAfterARestartIsCountedBackFromTheNextRead() {
        other.send(replace("a", 190));
        main.restarted = true;
        main.send(Way.OUTAGE, replace("a", 50));
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aSlowReadConfirmsNoStoredWordAndAQuickOneDoes() {
        main.send(Way.OUTAGE, replace("a", 50));
        main.answersTake = Duration.ofSeconds(3);
        main.resend();
        assertThat(main.list()).containsExactly("north 50 unconfirmed");
        main.answersTake = Duration.ZERO;
        main.resend();
        assertThat(main.list()).containsExactly("north 50 acknowledged");
    }

    @Test
    void aClockThatIsSetAfterAStoredWordDoesNotUndateIt() {
        other.send(replace("a", 190));
        main.send(Way.OUTAGE, replace("a", 50));
        main.aheadNs = Duration.ofHours(1).toNanos();
        main.resend();
        assertThat(main.list()).containsExactly("north 50 acknowledged");
    }

    @Test
    void aClockThatIsPutRightOnWakingLiftsAStoredWordOverNoLaterOne() {
        main.gained = Duration.ofSeconds(10);
        main.send(Way.OUTAGE, replace("a", 190));
        other.send(replace("a", 50));
        auction.pass(Duration.ofMinutes(1));
        main.gained = main.gained.minusMinutes(1);
        main.aheadNs = -main.gained.toNanos();
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
        assertThat(main.bids().getFirst().remark().orElseThrow()).contains("give yours again");
    }

    @Test
    void aStopwatchThatIsSlewedThereAndBackLiftsAStoredWordOverNoLaterOne() {
        main.slew(Duration.ofSeconds(10));
        main.send(Way.OUTAGE, replace("a", 190));
        other.send(replace("a", 50));
        auction.pass(Duration.ofMinutes(2));
        main.slew(Duration.ofSeconds(-10));
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void clocksThatBothGoBackLockNoBid() {
        main.gained = Duration.ofMinutes(-50);
        main.send(replace("a", 50));
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aSlewThatMakesUpForAPauseConfirmsNoWordWithAnEarlyDate() {
        main.gained = Duration.ofSeconds(-10);
        main.send(Way.OUTAGE, replace("a", 50));
        auction.pass(Duration.ofMinutes(2));
        main.slew(Duration.ofSeconds(10));
        main.resend();
        assertThat(main.list()).containsExactly("north 50 unconfirmed");
    }
}
