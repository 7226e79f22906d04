package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What stops {@code bid again}. */
class PlacingAgainTest {
    @Test
    void anotherMachinesUnconfirmedBook() {
        check("""
                main> set north 50
                main held_commit> set north 30
                postpone
                other> again
                exits 2
                stands nothing
                """);
    }

    @Test
    void anEmptyBookThatTheCancellationTurnedAway() {
        check("""
                main behind> put north 50
                postpone
                main behind> put_book
                main> again
                exits 2
                stands nothing
                """);
    }

    @Test
    void aReferenceThatWouldStandTwice() {
        check("""
                main> place DE 30x70 base
                postpone
                main> put DE 20x60 base #2
                main> again
                exits 2
                other> again
                exits 2
                stands DE 20x60
                """);
    }

    @Test
    @ExpectedToFail(
            value = "no validator shows the change, so only its own folder knows of it",
            withExceptions = AssertionError.class)
    void anotherMachinesChangeThatNeverArrived() {
        check("""
                main> place north 50
                main held> replace north 30
                postpone
                other> again
                stands nothing
                """);
    }
}
