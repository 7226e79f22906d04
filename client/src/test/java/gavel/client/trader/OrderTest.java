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
        assertThatThrownBy(() -> main.send(replace("a", 190))).hasMessageContaining("too shortly before to tell");
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void norDoesItSweepAnotherLine() {
        other.send(place(wish("north", 50, "b").onLine("2")));
        main.slept = Duration.ofSeconds(2);
        assertThatThrownBy(() -> main.send(new Request.Withdraw(List.of(BidName.of("north")))))
                .isInstanceOf(NothingSent.class);
        assertThat(auction.standing()).contains("north 50");
    }

    @Test
    void norDoesACallThatLayInASocket() {
        other.send(replace("a", 50));
        main.heldUp = Duration.ofSeconds(2);
        assertThatThrownBy(() -> main.send(replace("a", 190))).hasMessageContaining("too shortly before to tell");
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
        assertThatThrownBy(() -> main.send(replace("a", 50))).hasMessageContaining("too shortly before to tell");
        main.send(replace("a", 50));
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void clocksThatBothGoBackLockNoBid() {
        main.gained = Duration.ofMinutes(-50);
        main.send(replace("a", 50));
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @ParameterizedTest
    @ValueSource(ints = {-60, -10, 10, 60})
    void aResentChangeKeepsItsPlaceWhateverTheClocksDo(int seconds) {
        other.send(Way.HELD, replace("a", 300));
        main.gained = Duration.ofSeconds(seconds);
        main.send(Way.UNSENT, replace("a", 190));
        main.gained = Duration.ZERO;
        main.resend();
        auction.arrive();
        assertThat(auction.standing()).containsExactly("north 190");

        main.gained = Duration.ofSeconds(seconds);
        main.send(Way.UNSENT, withdraw("north"));
        other.send(replace("a", 50));
        main.gained = Duration.ZERO;
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
    }
}
