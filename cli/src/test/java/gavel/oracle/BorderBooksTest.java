package gavel.oracle;

import org.junit.jupiter.api.Test;

/** Each lot is on a border of its own. */
class BorderBooksTest {
    @Test
    void itLeavesTheOtherBorderAlone() {
        Transcript.check("""
                main> set north 30, DE 20x60 base, DE 40x80 peak
                other> set_border DE 30x70 base
                stands north 30, DE 30x70
                main java> set_border
                stands north 30
                """);
    }

    @Test
    void itEndsAnEarlierBidThatIsOnItsWay() {
        Transcript.check("""
                other held> place DE 50x90 peak
                other held> place north 40
                main> set_border DE 30x70 base
                exits 0
                arrive
                stands north 40, DE 30x70
                """);
    }

    @Test
    void butOnlyOnceItHasItsCommit() {
        Transcript.check("""
                other held> place DE 50x90 peak
                main held_commit> set_border DE 30x70 base
                other> resend
                stands DE 50x90
                arrive
                stands DE 30x70
                """);
    }

    @Test
    void itStaysInDoubtThoughEachOfItsLinesHasALaterWord() {
        Transcript.check("""
                other held_commit> set_border north 40
                main> withdraw north #2
                main> place north 51
                other> list
                exits 3
                """);
    }

    @Test
    void oneThatLacksItsCommitTroublesNoOtherBorder() {
        Transcript.check("""
                main> place north 30
                main held_commit> set_border DE 30x70 base
                exits 3
                other> replace north 40
                exits 0
                main> add north 50 #2
                exits 0
                """);
    }

    @Test
    void aStepThatLeavesItsLineToOneWithAnotherDepositIsSaidToRankAnew() {
        Transcript.check("""
                main> set_border north 50 +6000
                main> set_border north 50 +2500, north 50 +6000
                """);
    }

    @Test
    void aLaterOneKeepsOutTheRowsOfOneThatIsCommittedLate() {
        Transcript.check("""
                main held_commit> set_border DE 50x90 peak
                other> set_border DE 30x70 base
                exits 0
                arrive
                stands DE 30x70
                """);
    }

    @Test
    void aCancellationThatLeftOneInDoubtStopsAgainUntilItsBorderIsSet() {
        Transcript.check("""
                main> set north 30, DE 50x90 base
                main held_commit> set_border DE 20x60 base
                postpone
                main> again
                exits 2
                main> set_border DE 20x60 base
                main> again
                exits 0
                stands north 30, DE 20x60
                """);
    }
}
