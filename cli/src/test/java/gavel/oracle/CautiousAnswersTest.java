package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;

/** Histories in which the manual has the client stop or doubt, though a success would have been true as well. */
class CautiousAnswersTest {
    @Test
    void aVoidStepIsNotPastInAFolderThatLacksItsReference() {
        check("""
                other> place DE 40x80 base
                main> replace DE 50x90
                revoke
                other> place DE 30x70 base
                main> list
                exits 1
                main> withdraw DE
                main> list
                exits 0
                """);
    }

    @Test
    void aWithdrawalWithNoReceiptBeforeAPostponementLeavesADoubt() {
        check("""
                main> set DE 30x70
                main lost_receipt> withdraw DE
                postpone
                main> list
                exits 3
                main> withdraw DE
                main> list
                exits 0
                """);
    }

    @Test
    void aVoidBidThatWasWithdrawnIsStaleOnAnyLine() {
        check("""
                main> place north 50
                drop_north
                postpone
                main> withdraw north
                main> place north 30, north 50
                exits 2
                stands nothing
                """);
    }

    @Test
    void itsBidStopsANewOneBesideIt() {
        check("""
                main> place DE 20x60 base
                main lost_receipt> withdraw DE
                postpone
                main> place DE 40x80
                exits 2
                """);
    }

    @Test
    void aWithdrawalIsNotCopiedToALineThatHasBeenGivenSince() {
        check("""
                main> place DE 30x70
                main held> withdraw DE
                postpone
                main held> place DE 50x90
                main> again
                other> list
                exits 1
                """);
    }

    @Test
    void aPutGoesByTheRangeOfTheListingThatItsProgramKnows() {
        check("""
                narrow
                main behind> withdraw north
                postpone
                main behind> put north 50
                exits 2
                """);
    }

    @Test
    void aBidThatARevokedBookHadEndedIsPastInAFolderThatFirstReadsAfterTheClose() {
        check("""
                main> place DE 40x80
                main> set
                revoke
                close
                other> list
                """);
    }

    @Test
    void aVoidStepThatWasWithdrawnStaysPastAfterASuspension() {
        check("""
                main> place DE 20x60 peak
                revoke
                main java> withdraw DE peak
                suspend
                main> list
                """);
    }

    @Test
    void aKeyFileThatIsDamagedDuringABookGivesExitCodeThree() {
        check("""
                other java> withdraw DE 20x60
                other java lost_receipt> withdraw DE
                main> place north 33
                main> place north 34
                other damaged_key> set
                """);
    }
}
