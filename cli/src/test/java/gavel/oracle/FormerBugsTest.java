package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories in which 5.0.0 paid or said what was not meant. journal/oracle-with-no-exceptions.md has what it did. */
class FormerBugsTest {
    @Test
    void aChangeBetweenTwoRestartsIsNotStoredWithoutTheTime() {
        check("""
                main> place north 30
                other> replace north 90
                restart
                main outage> replace north 20
                exits 3
                restart
                main> resend
                stands north 90
                main> list
                exits 0
                main> replace north 20
                stands north 20
                """);
    }

    @ParameterizedTest
    @ValueSource(strings = {"outage", "held"})
    void aSlewedClockDoesNotPutAChangeAfterALaterOne(String fault) {
        check("""
                main> place north 30
                slew
                main %s> replace north 90
                exits 3
                other> replace north 20
                main> resend
                stands north 20
                """.formatted(fault));
    }

    @Test
    void aChangeOnASlowLineIsForTheBidThatItsReadShows() {
        check("""
                main> place north 40 b
                other> set north 30
                main slow_questions> replace north 20
                exits 0
                stands north 20
                """);
    }

    @Test
    void aWithdrawalOnASlowLineIsConfirmedThoughItsBidIsNew() {
        check("""
                main> place north 20
                other> withdraw north
                main> set north 30
                other slow_questions> withdraw north
                exits 0
                stands nothing
                """);
    }

    @Test
    void aVoidBidDoesNotStopANewOneOnASlowLine() {
        check("""
                other java> place north 20
                revoke
                other java slow_questions> place north 36
                exits 0
                stands north 36
                """);
    }

    @ParameterizedTest
    @ValueSource(strings = {"outage", "held"})
    void aStaleBidSendsNoEarlierWithdrawal(String fault) {
        check("""
                main> set north 30, north 20
                main> set
                main %s> withdraw north
                exits 3
                main outage> place north 20
                exits 3
                main> place north 30
                exits 2
                stands nothing
                """.formatted(fault));
    }

    @Test
    void aChangeBetweenTwoListingsIsRefusedAndCountsWhenGivenInTheNewOne() {
        check("""
                main> place north 90
                cancel
                main> withdraw north
                exits 1
                postpone
                main> withdraw north
                exits 0
                other> again
                stands nothing
                """);
    }

    @Test
    void aChangeThatMeetsAPostponementDoesNotFollowItNorDoesItsRepeat() {
        check("""
                main> place north 90
                main stalled_entries> replace north 50
                exits 1
                postpone
                main> replace north 50
                exits 2
                stands nothing
                """);
    }

    @Test
    void norDoesThatOfAProgramWhichHasNotHeardOfIt() {
        check("""
                main java> place north 90
                postpone
                main behind> replace north 50
                exits 1
                stands nothing
                """);
    }

    @Test
    void aLateBidDoesNotStandBesideItsReference() {
        check("""
                main held> place DE 90x70 base
                other> place DE 20x70 base
                arrive
                stands DE 20x70
                """);
    }

    @Test
    void linesOneAndTwoAreTwoBidsWhateverTheirWords() {
        check("""
                main held> place DE 30x70
                other> place DE 30x70 #2
                arrive
                stands DE 30x70, DE 30x70
                """);
    }

    @Test
    void aBookSaysThatAnUnnamedStepRanksAnew() {
        check("""
                main> set DE 30x70, DE 20x60
                main> set DE 20x60
                stands DE 20x60
                """);
    }

    @Test
    void aWithdrawalBySlotIsRefusedAndSparesAnotherBidThatIsOnItsWay() {
        check("""
                main> place north 30
                other held> place north 50 b #1
                main> withdraw north @30
                exits 2
                arrive
                stands north 50
                """);
    }

    @Test
    void aFurtherBidWithNoNameDoesNotDoubleAStalledOne() {
        check("""
                main stalled> add north 20 #1
                other> add north 20
                exits 2
                stands north 20
                """);
    }

    @Test
    void aPlainBidIsRefusedSoNoneOutlivesABook() {
        check("""
                other sealer held> add north 90 undated
                main> set north 30
                arrive
                stands north 30
                """);
    }

    @Test
    void norTheWithdrawalOfItsLot() {
        check("""
                other sealer> add north 90 undated
                exits 1
                other sealer> withdraw north
                main> list
                stands nothing
                """);
    }

    @Test
    void aConfirmedBidDoesNotLoseToAnEarlierStalledOne() {
        check("""
                main java> withdraw north
                other> withdraw north
                main java stalled> add north 90 a
                exits 2
                other> place north 20 a
                exits 0
                stands north 20
                """);
    }

    @ParameterizedTest
    @ValueSource(strings = {"add", "place"})
    void norWhereTheLotHasHadABid(String fault) {
        check("""
                main> place north 30
                main java> withdraw north
                other> withdraw north
                main java stalled> %s north 90 a
                exits 2
                other> place north 20 a
                exits 0
                stands north 20
                """.formatted(fault));
    }

    @Test
    void aWithdrawalFromTheWrongLotFails() {
        check("""
                main> place north 30
                main> withdraw DE
                exits 1
                stands north 30
                """);
    }

    @Test
    void aListFailsWhileABidWaits() {
        check("""
                main> place north 30
                postpone
                main> list
                exits 1
                """);
    }

    @Test
    void aListIsUnconfirmedWhileAChangeIsPending() {
        check("""
                main> place north 30
                main held> replace north 20
                main> list
                exits 3
                """);
    }
}
