package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;

/** What a change by reference, or a border's book, does to the lines that it does not name. */
class BesideAChangeTest {

    @Test
    void aBidThatWaitsSinceAPostponementIsNotPlaced() {
        check("""
                main> set DE 30x10 a #1, DE 20x20 b #2
                postpone
                main> put DE 30x10 a #1
                other held_commit> set DE 10x30
                main stalled_entries> replace DE 25x10 a
                arrive
                main> list
                stands DE 25x10
                """);
    }

    @Test
    void aBidThatAnUnconfirmedBordersBookWouldHaveSweptIsNotPlacedAgain() {
        check("""
                other held> place DE 50x90 peak
                main held_commit> set_border DE 30x70 base
                other> resend
                postpone
                main> again
                exits 2
                stands nothing
                """);
    }

    @Test
    void aColleaguesUnconfirmedWithdrawalCountsOnceItIsResent() {
        check("""
                main> set DE 30x10 a #1, DE 20x20 b #2
                other held> withdraw DE #2
                main> replace DE 25x10 a
                other> resend
                stands DE 25x10
                """);
    }

    @Test
    void aColleaguesChangeThatWaitedForAQuorumIsSent() {
        check("""
                main> set DE 30x10 a #1, DE 20x20 b #2
                other brief_outage> replace DE 15x20 b
                main> replace DE 25x10 a
                stands DE 25x10, DE 15x20
                """);
    }
}
