package gavel.client.trader;

import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cases in which something other than what the trader meant can still stand. */
class RemaindersTest {
    private final PaperAuction auction = new PaperAuction();
    private final Machine main = auction.machine();
    private final Machine other = auction.machine();

    @Test
    @ExpectedToFail(
            value = "it must override an unseen price, and cannot tell the two apart",
            withExceptions = AssertionError.class)
    void anUnreadChangeInTheLastCallRevivesNoBid() {
        main.send(place("north", 100));
        other.send(withdraw("north"));
        auction.lastCall();
        main.send(Way.UNREAD, replace("north", 50));
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "no machine can withdraw a line that it has not seen",
            withExceptions = AssertionError.class)
    void aFurtherBidWithNoReceiptDoesNotTurnUpAfterItsLotWasCleared() {
        main.send(place("north", 100));
        main.send(Way.HELD, place("north", 190), Slip.Kind.FURTHER);
        other.send(withdraw("north"));
        auction.arrive();
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "a sole bid is sent at once, and only a read takes it back",
            withExceptions = AssertionError.class)
    void aSoleBidThatNoReadFollowsBringsBackNoFurtherOne() {
        main.list();
        other.send(place("north", 190), Slip.Kind.FURTHER);
        other.send(withdraw("north"));
        main.send(Way.NEVER_READ, place("north", 190));
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "an entry can withdraw only a line that its sender knows of",
            withExceptions = AssertionError.class)
    void aBookStopsAnEarlierBidThatNoReadShows() {
        other.send(Way.HELD, place("south", 190));
        main.send(new Request.Book(List.of()));
        auction.arrive();
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "so near the close a book goes by the last read", withExceptions = AssertionError.class)
    void aBookThatGetsNoReadBeforeTheCloseLeavesNoOtherBid() {
        main.list();
        other.send(place("south", 190));
        auction.lastCall();
        main.send(Way.NEVER_READ, new Request.Book(List.of(PaperAuction.wish("north", 50, ""))));
        assertThat(auction.standing()).containsExactly("north 50");
    }
}
