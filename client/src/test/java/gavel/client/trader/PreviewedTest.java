package gavel.client.trader;

import static gavel.client.trader.PaperAuction.book;
import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.PaperAuction.Machine;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PreviewedTest {
    private static final String OUTDATED = "your bids on south have changed since the preview";

    private final PaperAuction auction = new PaperAuction();
    private final Machine main = auction.machine();
    private final Machine other = auction.machine();

    private Planner.Planned confirmedAfter(Request request, Request... meanwhile) {
        Plan preview =
                new Plan(main.plan(request, Consent.NONE).steps(), List.of(), Optional.empty(), Optional.empty());
        Stream.of(meanwhile).forEach(other::send);
        return main.plan(request, Consent.to(preview));
    }

    @Test
    void aBookStopsForAnyChangeButNotForTheSameWordsAgain() {
        Request book = new Request.Book(List.of(wish("south", 100, "a")));
        main.send(book);
        assertThat(confirmedAfter(book, book).mistakes()).isEmpty();
        assertThat(confirmedAfter(book, replace("a", 50)).mistakes()).containsExactly(OUTDATED);
        assertThat(confirmedAfter(book, withdraw("a")).mistakes()).containsExactly(OUTDATED);
        assertThat(confirmedAfter(book, withdraw("south")).mistakes()).isEmpty();
    }

    @Test
    void aNumberedRowDoesNotOverwriteABidThatHasComeSince() {
        assertThat(confirmedAfter(place(wish("south", 100, "").onLine("1")), place("south", 70))
                        .mistakes())
                .containsExactly(OUTDATED);
    }

    @Test
    void aChangeStopsWholeIfOneOfItsBidsHasChanged() {
        main.send(place(wish("south", 100, "a"), wish("east", 100, "")));
        Request file = withdraw(BidName.onLine("south", "1"), BidName.onLine("east", "1"));
        assertThat(confirmedAfter(file, replace("east", 100)).mistakes()).isEmpty();
        assertThat(confirmedAfter(file, withdraw("a"), place("south", 70)).mistakes())
                .containsExactly(OUTDATED);
        assertThat(confirmedAfter(replace("south", 60), replace("south", 80)).mistakes())
                .containsExactly(OUTDATED);
    }

    @Test
    void aWithdrawalOfALotStopsForABidThatHasComeSince() {
        main.send(place("south", 100));
        assertThat(confirmedAfter(withdraw("south"), place(wish("south", 70, "").onLine("2")))
                        .mistakes())
                .containsExactly(OUTDATED);
    }

    @Test
    void aWithdrawalEndsNoStepThatABookHasMovedToItsLine() {
        main.send(book(wish("south", 30, ""), wish("south", 20, "")));
        assertThat(confirmedAfter(
                                withdraw(BidName.onLine("south", "1")),
                                book(wish("south", 20, ""), wish("south", 30, "")))
                        .mistakes())
                .containsExactly(OUTDATED);
    }
}
