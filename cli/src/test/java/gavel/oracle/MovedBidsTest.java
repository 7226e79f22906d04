package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;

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
                stands DE 30x10, DE 10x30
                """);
    }

    @Test
    void alsoIfOnlyTheCommitWasOnItsWay() {
        check("""
                main> set DE 30x10, DE 20x20, DE 10x30
                other held_commit> set DE 20x20, DE 10x30
                main file> withdraw DE 20x20 #2
                exits 0
                arrive
                stands DE 30x10, DE 10x30
                """);
    }

    @Test
    void aBidDoesNotComeBackOnANewLine() {
        check("""
                main> set north 30 a
                other held_commit> set north 40 b, north 30 a
                main> withdraw north a
                exits 0
                arrive
                stands nothing
                """);
    }

    @Test
    void norDoesAReplacedAmount() {
        check("""
                main> set DE 30x70
                other held_commit> set DE 40x10, DE 30x70, north 50
                main> replace DE 20x60
                exits 0
                arrive
                stands DE 20x60, north 50
                """);
    }

    @Test
    void aChangeStopsIfItsFoldersBookMayYetMoveItsBid() {
        check("""
                main> set north 30 a
                main held_commit> set north 40 b, north 30 a
                main> withdraw north a
                exits 2
                main> withdraw north
                exits 0
                arrive
                stands nothing
                """);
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
