package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Generated histories that the model rejects, though the trader is told truly what stands. journal/oracle.md traces each. */
class ModelDifferencesTest {
    @Test
    @ExpectedToFail(value = "the model forgets void bids", withExceptions = AssertionError.class)
    void aVoidBidIsPlacedAfterAWithdrawalFromItsLot() {
        check("""
                main> place north 50
                drop_north
                postpone
                main> withdraw north
                main> place north 50
                """);
    }

    @Test
    @ExpectedToFail(value = "the model wants a refusal", withExceptions = AssertionError.class)
    void aReferenceIsReusedWhileItsEndIsOnItsWay() {
        check("""
                main> place DE 20x60 peak
                main held> place DE 27x67 base #1
                main> add DE 58x98 peak
                """);
    }

    @Test
    @ExpectedToFail(value = "the row is passed over", withExceptions = AssertionError.class)
    void aLineGetsWordsThatABookMovedFromIt() {
        check("""
                main> set north 50 a
                main> set north 50 a #2
                main java held> place north 50 #1, north 40 #2
                main> place north 30
                main> list
                """);
    }

    @Test
    @ExpectedToFail(value = "the model wants consent to a further bid", withExceptions = AssertionError.class)
    void anUnreadBidJoinsOneThatItsFolderKnows() {
        check("""
                other> set north 20, north 40
                suspend
                postpone
                main> place north 20
                other unread> place north 40
                """);
    }

    @Test
    @ExpectedToFail(value = "it gives way to that book", withExceptions = AssertionError.class)
    void aNewBidMeetsItsFoldersUnconfirmedBook() {
        check("""
                main lost_receipt> set north 40
                main outage> place north 47
                main> resend
                main> list
                """);
    }

    @Test
    @ExpectedToFail(value = "they need a new reference", withExceptions = AssertionError.class)
    void theWordsOfAChangeThatNeverCountedArePlaced() {
        check("""
                main> place DE 20x60
                set_clock
                other> withdraw DE
                main outage> replace DE 40x80
                main> place DE 40x80
                """);
    }

    @Test
    @ExpectedToFail(value = "it ends only one until a read", withExceptions = AssertionError.class)
    void anUndatedWithdrawalMeetsTwoBids() {
        check("""
                main> set north 30
                other> add north 42
                restart
                main unread> withdraw north
                """);
    }

    @Test
    @ExpectedToFail(value = "both are confirmed, and both stand", withExceptions = AssertionError.class)
    void aStalledNumberedBidMeetsItsWords() {
        check("""
                main stalled> add north 20 #1
                other> add north 20
                """);
    }

    @Test
    @ExpectedToFail(value = "it is taken for a repeat of the later one", withExceptions = AssertionError.class)
    void aStalledBidRepeatsAnOverlappingOne() {
        check("""
                main> add north 20
                main stalled> place north 30
                other> replace north 30
                """);
    }

    @Test
    @ExpectedToFail(value = "they are passed over", withExceptions = AssertionError.class)
    void oldWordsMeetALineThatKeptItsReference() {
        check("""
                main> place north 40
                main> place north 50 a #2
                main> place north 40 #2, north 30 #1
                main> place north 40
                """);
    }
}
