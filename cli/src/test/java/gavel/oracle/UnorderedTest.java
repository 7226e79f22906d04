package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where an earlier instruction from another machine still undoes what a later one was told. */
class UnorderedTest {
    @Test
    @ExpectedToFail(value = "a row that stands already is no instruction", withExceptions = AssertionError.class)
    void aResentFileOverridesARaiseThatIsOnItsWay() {
        check("""
                main> place north 30
                other held> replace north 90
                main> place north 30
                exits 0
                arrive
                stands north 30
                """);
    }

    @Test
    void aResentFileDoesNotUndoAWithdrawalThatIsOnItsWay() {
        check("""
                main> place north 30
                other held> withdraw north
                main> place north 30
                other> resend
                stands nothing
                """);
    }

    @Test
    void aStepStaysWithdrawnThoughALateBookNumbersItsLine() {
        check("""
                main> place DE 30x70 a
                other stalled_entries> set DE 30x70 a #1
                main> withdraw DE a
                exits 0
                main> list
                stands nothing
                """);
    }
}
