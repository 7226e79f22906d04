package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lot whose lines a late book moves, and that has more than one change or more than one kind of row. */
class AfterALateBookTest {
    @Test
    void twoBidsThatOneFileHasChangedStayApart() {
        String changed = """
                main> set north 30 a
                other held_commit> set north 40 b, north 30 a
                main> replace north 20 a
                arrive
                main file> replace north 21 a, north 41 b
                """;
        check(changed + "main> withdraw north a\nstands north 41");
        check(changed + "main> withdraw north b\nstands north 21");
    }

    @Test
    void aChangeSparesABidThatHasTakenItsRowsLine() {
        String moved = """
                main> set north 30 a
                other held_commit> set north 40 b, north 30 a
                """;
        check(moved + """
                main> place north 50 c #2
                main> withdraw north a
                arrive
                stands north 40, north 50
                main> list
                """);
        check(moved + """
                main> replace north 25 a
                main> place north 50 c #2
                main> replace north 20 a
                arrive
                stands north 40, north 50, north 20
                other> withdraw north a
                stands north 40, north 50
                """);
    }

    @Test
    void aChangeSparesARowThatHasAnotherBidsReference() {
        check("""
                main> set DE 30x10 #1, DE 20x20 a #2
                other held_commit> set DE 21x20 a #1
                main file> withdraw DE 30x10 #1
                arrive
                stands DE 21x20
                main> list
                """);
    }

    @Test
    @ExpectedToFail(value = "only its place tells which step a row is", withExceptions = AssertionError.class)
    void aStepThatTheBookBothRepricesAndMovesStaysWithdrawn() {
        check("""
                main> set DE 30x10, DE 20x20
                other held_commit> set DE 40x5, DE 31x10, DE 21x20
                main file> withdraw DE 20x20 #2
                arrive
                stands DE 40x5, DE 31x10
                """);
    }

    @Test
    @ExpectedToFail(value = "the new step may be the row at a new price", withExceptions = AssertionError.class)
    void aChangeSparesAStepWithNoReferenceThatHasTakenItsRowsLine() {
        check("""
                main> set DE 30x10
                other held_commit> set DE 40x5, DE 30x10
                main> put DE 10x50 #2
                main file> withdraw DE 30x10 #1
                arrive
                stands DE 40x5, DE 10x50
                """);
    }
}
