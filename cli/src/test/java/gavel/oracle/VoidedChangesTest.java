package gavel.oracle;

import static gavel.oracle.Transcript.check;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.oracle.history.Answer.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A machine changes a bid without knowing that it is void, and that another has placed it anew. */
class VoidedChangesTest {
    @ParameterizedTest
    @CsvSource({"north,nothing", "north a,north 40", "north #2,north 40"})
    void aWithdrawalFromAnOutageEndsTheNewBid(String name, String left) {
        check("""
                other> place north 30 a
                revoke
                main> set north 40 b #1, north 30 a #2
                other outage> withdraw %s
                other> resend
                stands %s
                """.formatted(name, left));
    }

    @Test
    void butNotOneThatWasPlacedAfterIt() {
        check("""
                other> place north 30 a
                revoke
                other outage> withdraw north
                main> place north 30 a
                other> resend
                stands north 30
                """);
    }

    @ParameterizedTest
    @CsvSource({"withdraw north a,north 40", "replace north 20 a,'north 40, north 20'"})
    void aChangeOnASlowLineFollowsItsReference(String change, String left) {
        check("""
                other> place north 30 a
                revoke
                main> set north 40 b #1, north 30 a #2
                other slow_questions> %s
                stands %s
                """.formatted(change, left));
    }

    @Test
    void everyListFailsUntilANewAmountIsGivenAgain() {
        assertThat(Oracle.play(Transcript.steps("""
                other> place north 90
                revoke
                main> place north 90
                other outage> replace north 20
                other> resend
                other> list
                other> replace north 20
                other> list
                """)))
                .extracting(step -> step.answer().verdict())
                .endsWith(Verdict.FAILED, Verdict.CONFIRMED, Verdict.CONFIRMED);
    }

    @Test
    void aRunningProgramResendsWithAKeyThatItsFolderHasGained() {
        check("""
                main java> place north 50
                revoke
                main held> place north 40
                main java> resend
                stands north 40
                """);
    }

    @Test
    void aNewAmountAfterAWithdrawalIsNotLost() {
        check("""
                other> place north 30 a
                revoke
                main> place north 30 a
                other outage> withdraw north a
                other outage> replace north 50 a
                other> resend
                main> list
                stands north 50
                """);
    }

    @Test
    void aBookThatSleptEndsNoLaterChange() {
        check("""
                main java> place north 20
                revoke
                main> set north 20
                main java asleep> set
                other> replace north 20
                stands north 20
                """);
    }

    @Test
    void aNewAmountThatCannotFollowAWithdrawalFailsEveryListUntilTheTraderDecides() {
        assertThat(Oracle.play(Transcript.steps("""
                other> place north 30
                revoke
                main> place north 30
                other outage> withdraw north
                other outage> replace north 50
                other> resend
                other> list
                other> place north 50
                other> list
                """)))
                .extracting(step -> step.answer().verdict())
                .endsWith(Verdict.FAILED, Verdict.CONFIRMED, Verdict.CONFIRMED);
    }

    @Test
    void aNewAmountOverridesNoLaterOne() {
        check("""
                other> place north 30 a
                revoke
                main> place north 30 a
                other outage> replace north 50 a
                main> replace north 40 a
                other> resend
                stands north 40
                """);
    }
}
