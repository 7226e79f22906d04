package gavel.client.trader;

import static gavel.client.trader.PaperAuction.money;
import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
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
    void aChangeFollowsANewAmountButNotANewBid() {
        main.send(place(wish("south", 100, "a"), wish("east", 100, "")));
        Request file = new Request.Withdraw(List.of(BidName.of("south", ""), BidName.of("east", "")));
        assertThat(confirmedAfter(file, replace("east", 50), withdraw("a"), place("south", 70))
                        .steps())
                .extracting(Step::action)
                .containsExactly(Action.LEAVE_OUT, Action.WITHDRAW);
        assertThat(confirmedAfter(replace("east", 60), withdraw("east"), place("east", 70))
                        .drafts())
                .isEmpty();
    }

    @Test
    void aRowThatIsLeftOutStillKeepsItsBidFromARowWithOnlyTheLot() {
        main.send(place(wish("south", 100, ""), wish("south", 200, "b")));
        Step shown = main.plan(replace("b", 150), Consent.NONE).steps().getFirst();
        Request file = new Request.Replace(List.of(
                new Repricing(BidName.of("south", ""), money(50), Optional.empty()),
                new Repricing(BidName.of("south", "b"), money(150), Optional.empty(), shown.latest())));
        assertThat(confirmedAfter(file, replace("b", 190)).steps())
                .extracting(Step::action)
                .containsExactly(Action.REPLACE, Action.LEAVE_OUT);
    }
}
