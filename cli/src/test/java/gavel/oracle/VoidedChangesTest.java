package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A machine changes a bid without knowing that it is void, and that another has placed it anew. */
class VoidedChangesTest {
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
}
