package gavel.client.trader;

import static gavel.client.trader.PaperAuction.book;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.protocol.lane.Rank;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** North has the bids "a" of 50 and "b" of 60, and other instructions overlap a change of "a". */
class CurveTest {
    private final PaperAuction auction = new PaperAuction();
    private final Machine main = auction.machine();
    private final Map<Word, Optional<Word>> stated = new HashMap<>();

    CurveTest() {
        main.send(book(wish("north", 50, "a"), wish("north", 60, "b")), Slip.Kind.FURTHER);
    }

    static Stream<Arguments> colleaguesChanges() {
        return Stream.of(
                Arguments.of(put(2, 70), List.of("north 55", "north 70")),
                Arguments.of(put(3, 70), List.of("north 55", "north 60", "north 70")),
                Arguments.of(withdraw(BidName.onLine("north", "2")), List.of("north 55")),
                Arguments.of(withdraw(BidName.of("north")), List.of("north 55")),
                Arguments.of(book(wish("north", 50, "a")), List.of("north 55", "north 60")));
    }

    @ParameterizedTest
    @MethodSource("colleaguesChanges")
    void anEarlierChangeThatLandsJustBeforeTheCurveIsKeptUnlessItIsABook(Request earlier, List<String> standing) {
        auction.machine().send(Way.HELD, earlier, Slip.Kind.FURTHER);
        Change change = new Change(replace("a", 55));
        change.keepCurve();
        auction.arrive();
        change.unbury();

        assertThat(auction.standing()).containsExactlyElementsOf(standing);
    }

    @Test
    void aWithdrawnBidIsNotTakenForAColleagues() {
        Machine other = auction.machine();
        other.send(put(3, 70), Slip.Kind.FURTHER);
        Change change = new Change(withdraw("c3"));
        change.keepCurve();
        change.unbury();

        assertThat(auction.standing()).containsExactly("north 50", "north 60");
    }

    @Test
    void aStepThatALaterInstructionRepeatsKeepsItsRank() {
        Rank before = rankOfLineTwo();
        Change change = new Change(replace("a", 55));
        auction.machine().send(put(2, 60), Slip.Kind.FURTHER);
        change.read();
        change.keepCurve();

        assertThat(rankOfLineTwo()).isEqualTo(before);
    }

    private Rank rankOfLineTwo() {
        return main.bids().stream()
                .filter(bid -> bid.line().equals("2") && bid.state() == OwnBid.State.ACKNOWLEDGED)
                .findFirst()
                .flatMap(OwnBid::rank)
                .orElseThrow();
    }

    private static Request put(int line, int euros) {
        return new Request.Puts(List.of(Put.bid(wish("north", euros, "c" + line).onLine(String.valueOf(line)))));
    }

    /** It has its receipt, and the test takes the steps that follow in a {@link Delivery}. */
    private final class Change {
        private final Setting setting = main.setting(Way.CONFIRMED);
        private final Request request;
        private final Curve curve;

        Change(Request request) {
            Planner.Planned planned = Planner.plan(setting, request, Consent.NONE);
            this.request = request;
            this.curve = planned.curves().getFirst();
            main.carryOut(Way.CONFIRMED, setting, request, planned);
        }

        void read() {
            send(_ -> List.of());
        }

        void keepCurve() {
            Function<View, List<Draft>> next = view -> curve.next(view, setting.timing());
            send(next);
            send(next);
            assertThat(stated.keySet()).anyMatch(Word::sweeps);
        }

        void unbury() {
            read();
            send(view -> curve.buried(view, setting.timing(), Map.copyOf(stated)));
        }

        private void send(Function<View, List<Draft>> due) {
            View view = new View(
                    setting.view().auction(),
                    setting.view().listings(),
                    Optional.of(auction.key.verifyingKey()),
                    main.keys);
            List<Draft> drafts = due.apply(view);
            main.carryOut(Way.CONFIRMED, setting, request, only(drafts));
            for (Draft draft : drafts) {
                view.present().all().stream()
                        .filter(word -> word.isOwn()
                                && word.id.equals(draft.id())
                                && word.scope().equals(draft.scope())
                                && word.precedence.revision()
                                        == draft.revision().value())
                        .forEach(word -> stated.put(word, draft.original()));
            }
        }

        private static Planner.Planned only(List<Draft> drafts) {
            return new Planner.Planned(
                    List.of(),
                    List.of(),
                    List.of(),
                    drafts,
                    List.of(),
                    Map.of(),
                    List.of(),
                    false,
                    BigInteger.ZERO,
                    false,
                    Optional.empty(),
                    _ -> List.of());
        }
    }
}
