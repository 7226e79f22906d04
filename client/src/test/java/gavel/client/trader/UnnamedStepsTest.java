package gavel.client.trader;

import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.wish;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Instructions for a book's steps that have no reference. */
class UnnamedStepsTest {

    @Test
    void previewedWithdrawalsDoNotShowWhichPriceStayed() {
        assertThat(withdrawnAfterAPreview(30)).isEqualTo(withdrawnAfterAPreview(31));
    }

    @Test
    void aNewBidDoesNotShowThatItHasAStoppedBooksPrice() {
        assertThat(takesTheRowsMark(30)).isEqualTo(takesTheRowsMark(31));
    }

    private static List<LineId> withdrawnAfterAPreview(long euros) {
        PaperAuction auction = new PaperAuction();
        Machine desk = auction.machine();
        desk.send(book(40, 30));
        var shown = desk.bids().stream().map(OwnBid::slot).collect(Collectors.toSet());
        auction.machine().send(book(41, euros));
        Request both = new Request.Withdraw(Stream.of("1", "2")
                .map(line -> new BidName("", "north", "", line, Optional.empty()))
                .toList());
        Planner.Planned planned = desk.plan(both, new Consent(Set.of(), Set.of(), Optional.of(shown)));
        return planned.drafts().stream()
                .filter(_ -> planned.isClean())
                .map(Draft::id)
                .toList();
    }

    private static boolean takesTheRowsMark(long euros) {
        PaperAuction auction = new PaperAuction();
        Machine main = auction.machine();
        main.send(Way.HELD, book(30));
        auction.held.removeIf(sent -> sent.entry().isCommit(0));
        long mark = auction.held.iterator().next().entry().mark(0);
        auction.arrive();
        return main.plan(place("north", euros), Consent.NONE).drafts().stream().anyMatch(draft -> draft.mark() == mark);
    }

    private static Request book(long... euros) {
        return new Request.Book(
                LongStream.of(euros).mapToObj(it -> wish("north", it, "")).toList());
    }
}
