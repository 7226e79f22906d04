package gavel.oracle;

import static gavel.oracle.Transcript.check;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A change acts on the bid that it names, though an earlier book that moves the lines lands after it. */
class MovedBidsTest {
    @Test
    void aStepStaysWithdrawn() {
        check("""
                main> set DE 30x10, DE 20x20, DE 10x30
                other stalled_entries> set DE 20x20, DE 10x30
                main file> withdraw DE 20x20 #2
                exits 0
                main> list
                stands DE 10x30
                """);
    }

    @Test
    void alsoIfOnlyTheCommitWasOnItsWay() {
        check("""
                main> set DE 30x10, DE 20x20, DE 10x30
                other held_commit> set DE 20x20, DE 10x30
                main file> withdraw DE 20x20 #2
                exits 1
                arrive
                stands DE 10x30
                other> list
                main> list
                """);
    }

    @Test
    void aStepThatTheBookDropsTooTakesNoOtherWithIt() {
        check("""
                main> set DE 30x10, DE 20x20, DE 10x30
                other held_commit> set DE 30x10, DE 10x30
                main file> withdraw DE 20x20 #2
                arrive
                stands DE 30x10, DE 10x30
                main> list
                """);
    }

    @Test
    void aStepThatTheBookRepricesIsKnownByItsLine() {
        check("""
                main> set DE 30x10, DE 20x20
                other held_commit> set DE 31x10, DE 21x20
                main file> withdraw DE 20x20 #2
                arrive
                stands DE 31x10
                main> list
                """);
    }

    @Test
    void aBidDoesNotComeBackOnANewLine() {
        check("""
                main> set north 30 a
                other held_commit> set north 40 b, north 30 a
                main> withdraw north a
                exits 1
                arrive
                stands north 40
                """);
    }

    @Test
    void norDoesAReplacedAmount() {
        check("""
                main> set DE 30x70
                other held_commit> set DE 40x10, DE 30x70, north 50
                main> replace DE 20x60
                exits 1
                arrive
                stands DE 40x10, DE 20x60, north 50
                """);
    }

    @Test
    void laterChangesFollowTheFirst() {
        check("""
                main> set north 30 a
                other held_commit> set north 40 b, north 35 a
                main> replace north 20 a
                main> replace north 25 a
                arrive
                stands north 40, north 25
                other> replace north 10 a
                stands north 40, north 10
                main> withdraw north #2
                stands north 40
                """);
    }

    @Test
    void soDoesAChangeBehindItsFoldersUnconfirmedBook() {
        check("""
                main> set north 30 a
                main held_commit> set north 40 b, north 30 a
                main> withdraw north a
                exits 1
                arrive
                stands north 40
                """);
    }

    @Test
    void aBordersBookMovesItToo() {
        check("""
                main> set DE 30x10 a #1
                other held_commit> set_border DE 20x20 b #1, DE 30x10 a #2
                main> replace DE 25x10 a
                arrive
                stands DE 20x20, DE 25x10
                other> list
                """);
    }

    @Test
    void aMovedChangeIsPlacedAgainOnItsNewLine() {
        check("""
                main> set north 30 a
                other held_commit> set north 40 b, north 30 a
                main> replace north 20 a
                arrive
                postpone
                other> again
                stands north 40, north 20
                """);
    }

    @Test
    @ExpectedToFail(
            value = "the copy is on the line where the change found its bid's amount",
            withExceptions = AssertionError.class)
    void placingAMovedChangeAgainDoesNotShowWhichAmountsWereEqual() {
        assertThat(Oracle.SECRECY.examine(Transcript.steps("""
                main> set north 10 c #1
                other held_commit> set north 31 a #1, north 10 #2
                main> replace north 14 c
                arrive
                postpone
                other> again
                """))).isEmpty();
    }

    @Test
    void anotherMachinesLaterChangeOfAnotherStepStands() {
        check("""
                main> set DE 30x10 a #1, DE 20x20 b #2
                main stalled_entries> replace DE 25x10 a
                other> withdraw DE #2
                stands DE 25x10
                """);
    }
}
