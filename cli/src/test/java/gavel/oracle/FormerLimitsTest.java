package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Wrong payments that the manual admits to. Its model allows them, so each says what the trader meant. */
class FormerLimitsTest {
    @Test
    void aChangeFromAnOutageAfterARestartBeatsAnEarlierOne() {
        check("""
                main> place north 30
                other> replace north 90
                restart
                main outage> replace north 20
                main> resend
                stands north 20
                """);
    }

    @Test
    void aChangeFromAnOutageAfterTheClockWasSetBeatsAnEarlierOne() {
        check("""
                main> place north 30
                other> replace north 90
                set_clock
                main outage> replace north 20
                main> resend
                stands north 20
                """);
    }

    /** A line names one bid, and how long another takes to arrive must not decide whether that counts. */
    @ParameterizedTest
    @CsvSource({"main,#1,north 90", "main held,#1,north 90", "main held,'',nothing"})
    void aFurtherBidOutlivesTheWithdrawalOfAnotherLineButNotOfItsLot(String sender, String line, String left) {
        check("""
                main> place north 30
                %s> add north 90
                other> withdraw north %s
                arrive
                stands %s
                """.formatted(sender, line, left));
    }

    @Test
    @ExpectedToFail(value = "a lone row above line 1 has a random mark", withExceptions = AssertionError.class)
    void theSameWordsWithAndWithoutALineStandOnce() {
        check("""
                main held> place DE 30x70
                other> place DE 30x70 #2
                arrive
                stands DE 30x70
                """);
    }

    @Test
    @ExpectedToFail(value = "with no reference it ends its line too", withExceptions = AssertionError.class)
    void aWithdrawalBySlotSparesAnotherBidThatIsOnItsWayToTheLine() {
        check("""
                main> place north 30
                other held> place north 50 b #1
                main> withdraw north @30
                arrive
                stands north 50
                """);
    }

    @Test
    void theSameWordsAsASoleAndAFurtherBidStandOnce() {
        check("""
                main held> place north 90
                other> add north 90
                arrive
                stands north 90
                """);
    }

    @Test
    @ExpectedToFail(
            value = "validators take nothing between a cancellation and the next listing",
            withExceptions = AssertionError.class)
    void anotherMachineDoesNotPlaceABidThatWasWithdrawnBetweenListings() {
        check("""
                main> place north 90
                cancel
                main> withdraw north
                postpone
                other> again
                stands nothing
                """);
    }

    @Test
    void aBookEndsAProgramsBidWithNoLineThatNoReadHasShown() {
        check("""
                other sealer held> add north 90
                main> set north 30
                arrive
                stands north 30
                """);
    }

    @Test
    @ExpectedToFail(value = "a plain bid has no date, so no sweep ends it", withExceptions = AssertionError.class)
    void aBookEndsAPlainBidThatNoReadHasShown() {
        check("""
                other sealer held> add north 90 undated
                main> set north 30
                arrive
                stands north 30
                """);
    }

    @Test
    @ExpectedToFail(value = "a plain bid has no date, so no sweep ends it", withExceptions = AssertionError.class)
    void aProgramsWithdrawalOfALotEndsAPlainBid() {
        check("""
                other sealer> add north 90 undated
                other sealer> withdraw north
                main> list
                stands nothing
                """);
    }

    @Test
    void aProgramsWithdrawalOfALotEndsItsBidWithNoLine() {
        check("""
                other sealer> add north 90
                other sealer> withdraw north
                stands nothing
                """);
    }

    @Test
    @ExpectedToFail(value = "no stopwatch has run to it or from it", withExceptions = AssertionError.class)
    void aChangeBetweenTwoRestartsBeatsAnEarlierOne() {
        check("""
                main> place north 30
                other> replace north 90
                restart
                main outage> replace north 20
                restart
                main> resend
                stands north 20
                """);
    }

    @Test
    void aWithdrawalBySlotEndsACopyOfItsBidThatIsOnItsWay() {
        check("""
                main held> place north 30 #2
                other held> place north 30 #2
                main> place north 30 #2
                main> withdraw north @30
                arrive
                stands nothing
                """);
    }
}
