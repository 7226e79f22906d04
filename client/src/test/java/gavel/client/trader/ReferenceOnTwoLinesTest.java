package gavel.client.trader;

import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.wish;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.PaperAuction.Way;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReferenceOnTwoLinesTest {
    @Test
    @ExpectedToFail(
            value = "on a whole lot a reference is only a label, so both bids stand and the higher wins",
            withExceptions = AssertionError.class)
    void aLateBidLosesToItsCorrectionOnAnotherLine() {
        PaperAuction auction = new PaperAuction();
        auction.machine().send(Way.HELD, place(wish("north", 190, "a").onLine("2")));
        auction.machine().send(place(wish("north", 50, "a")));
        auction.arrive();
        assertThat(auction.standing()).containsExactly("north 50");
    }
}
