package gavel.client.trader;

import static gavel.client.trader.PaperAuction.again;
import static gavel.client.trader.PaperAuction.book;
import static gavel.client.trader.PaperAuction.money;
import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.step;
import static gavel.client.trader.PaperAuction.verdicts;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.OwnBid.State;
import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.protocol.Edition;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import gavel.protocol.legacy.EarlierSealer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What release 5.0.0 left in a listing that is still open is shown as the tally will judge it, can be changed, and never doubles. */
class EarlierBidsTest {
    private enum Form {
        BID,
        WITHDRAWAL,
        SWEEP,
        CONDITIONAL,
        BY_MARK,
        PLAIN
    }

    private static final Line FURTHER = new Line(0x1234, 0x5678);
    private static final long UNNAMED_MARK = 0x55;

    private final PaperAuction auction = new PaperAuction(Edition.V5);
    private final Machine main = auction.machine();
    private final List<Long> revisions = new ArrayList<>(List.of(0L));
    private Random random = new Random(0);

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    @Test
    @ExpectedToFail(value = "a plain bid has no date, so no book ends it", withExceptions = AssertionError.class)
    void aBookEndsAPlainBidThatNoReadHasShown() {
        send(Way.HELD, Form.PLAIN, "north", Line.FIRST, 0, 190);
        auction.machine().send(PaperAuction.book(wish("south", 60, "")));
        auction.arrive();
        assertThat(auction.standing()).noneMatch(bid -> bid.startsWith("north"));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachBidThatStandsIsListedAndCanBeChangedAlone(int seed) {
        anyHistory(seed, false);
        List<String> expected = new ArrayList<>(auction.standing());
        assertThat(listed(State.ACKNOWLEDGED)).isEqualTo(expected);
        int euros = 300;
        for (OwnBid bid : bids(State.ACKNOWLEDGED)) {
            expected.remove(describe(bid));
            Request change = withdraw(bid.name());
            if (random.nextBoolean()) {
                change = new Request.Replace(List.of(new Repricing(bid.name(), money(++euros), Optional.empty())));
                expected.add("north " + euros);
            }
            assertThat(verdicts(main.send(change))).containsExactly(Verdict.DONE);
            assertThat(auction.standing()).containsExactlyInAnyOrderElementsOf(expected);
            assertThat(listed(State.ACKNOWLEDGED)).isEqualTo(auction.standing());
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatIsCalledAcknowledgedStandsWhicheverEntriesInDoubtArrive(int seed) {
        anyHistory(seed, true);
        List<String> sure = listed(State.ACKNOWLEDGED);
        assertThat(auction.standing()).containsAll(sure);
        auction.held.removeIf(_ -> random.nextBoolean());
        auction.arrive();
        assertThat(auction.standing()).containsAll(sure);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aBookOrAWithdrawalOfTheLotEndsThemAll(int seed) {
        anyHistory(seed, true);
        boolean isBook = random.nextBoolean();
        List<Outcome.Row> rows = main.send(isBook ? book(wish("north", 300, "a")) : withdraw("north"));
        auction.arrive();
        assertThat(verdicts(rows)).containsOnly(Verdict.DONE);
        assertThat(auction.standing()).isEqualTo(isBook ? List.of("north 300") : List.of());
    }

    @Test
    void aStepThatIsPutAfterAnUpgradeNeverStandsBesideItsCopy() {
        Request put = new Request.Puts(List.of(Put.bid(PaperAuction.step(25, "base"))));
        Machine bare = auction.machine();
        main.send(place(PaperAuction.step(30, "base").onLine("1")));
        auction.rules = Edition.NEWEST;
        auction.postpone();
        main.send(put);
        for (Machine machine : List.of(main, bare)) {
            assertThat(machine.mistakes(again())).singleElement().asString().contains("hour", "both would stand");
        }

        main.send(withdraw(main.bids().stream()
                .filter(bid -> bid.state() == State.ACKNOWLEDGED)
                .findFirst()
                .orElseThrow()
                .name()));
        bare.send(again());
        assertThat(auction.standing()).containsExactly("hour 30");
        assertThat(main.mistakes(put)).singleElement().asString().contains("line 1");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void placingAgainUnderTheNewRulesGivesWhatStood(int seed) {
        anyHistory(seed, false);
        List<String> stood = auction.standing();
        auction.rules = Edition.V6;
        auction.postpone();
        assertThat(listed(State.WAITING)).isEqualTo(stood);
        main.send(again());
        assertThat(listed(State.ACKNOWLEDGED)).isEqualTo(stood);
        assertThat(auction.standing()).hasSameSizeAs(stood);
    }

    @Test
    void theFileThatPlacedThemStopsBeforeAndAfterTheirWithdrawal() {
        send(Way.CONFIRMED, Form.BID, "hour", Line.FIRST, mark("hour", "base"), 30);
        send(Way.CONFIRMED, Form.BID, "hour", FURTHER, mark("hour", "peak"), 20);
        send(Way.CONFIRMED, Form.BID, "north", FURTHER, UNNAMED_MARK, 40);
        Request file = place(step(30, "base"), step(20, "peak"), wish("north", 40, ""));
        Machine other = auction.machine();
        assertThat(other.mistakes(file)).hasSize(3);
        other.send(withdraw(BidName.of("base"), BidName.of("hour", "peak"), BidName.of("north")));
        assertThat(auction.standing()).isEmpty();
        assertThat(other.mistakes(file)).hasSize(3).allMatch(it -> it.contains("was given before"));
    }

    @Test
    void aReplacementDropsAMarkThatHashedTheOldAmount() {
        send(Way.CONFIRMED, Form.BID, "north", FURTHER, UNNAMED_MARK, 40);
        assertThat(main.plan(replace("north", 50), Consent.NONE).drafts())
                .singleElement()
                .matches(draft ->
                        draft.mark() == Entries.NO_MARK && draft.id().line().equals(FURTHER));
    }

    @Test
    void aBidThatWasPlacedAnewOnAnotherLineNoLongerWaits() {
        long mark = mark("north", "a");
        send(Way.CONFIRMED, Form.BID, "north", FURTHER, mark, 190);
        auction.postpone();
        send(Way.CONFIRMED, Form.BID, "north", Line.FIRST, mark, 50);
        assertThat(main.send(again())).isEmpty();
        main.send(replace("a", 40));
        auction.rules = Edition.V6;
        auction.postpone();
        main.send(again());
        assertThat(auction.standing()).containsExactly("north 40");
    }

    @Test
    void stepsThatSharedAReferenceBeforeMarksEndedBidsBothWait() {
        auction.rules = Edition.V4;
        auction.postpone();
        long mark = mark("north", "hedge");
        send(Way.CONFIRMED, Form.BID, "north", Line.FIRST, mark, 30);
        send(Way.CONFIRMED, Form.BID, "north", FURTHER, mark, 20);
        auction.rules = Edition.V6;
        auction.postpone();
        main.send(again());
        assertThat(auction.standing()).containsExactly("north 20", "north 30");
    }

    private void anyHistory(int seed, boolean holdsSome) {
        random = new Random(seed * 7919L);
        List<Long> marks = List.of(Entries.NO_MARK, UNNAMED_MARK, mark("north", "a"), mark("north", "b"));
        List<Form> forms = Stream.concat(Stream.of(Form.values()), Stream.of(Form.BID, Form.BID, Form.CONDITIONAL))
                .toList();
        for (int step = 0; step < 7; step++) {
            send(
                    holdsSome && random.nextInt(3) == 0 ? Way.HELD : Way.CONFIRMED,
                    any(forms),
                    "north",
                    any(List.of(Line.FIRST, Line.numbered(2), FURTHER)),
                    any(marks),
                    100 + step);
        }
    }

    private void send(Way way, Form form, String lot, Line line, long mark, long euros) {
        Setting setting = main.setting(way);
        Revision revision = setting.timing().revision();
        int position = setting.terms().position(lot);
        Ask ask = (lot.equals("hour") ? step(euros, "") : wish(lot, euros, "")).ask();
        boolean isBid = form == Form.BID || form == Form.CONDITIONAL || form == Form.PLAIN;
        main.send(way, lot, Optional.of(ask).filter(_ -> isBid), (sealer, bidder) -> {
            Sealer.Value bid = Sealer.Value.bid(bidder, position, line, revision, mark, ask.price(), money(500))
                    .withMegawatts(ask.mw());
            Sealer.Value withdrawal = Sealer.Value.withdrawal(bidder, position, line, revision, mark);
            EarlierSealer earlier = new EarlierSealer(sealer);
            return switch (form) {
                case BID -> sealer.seal(List.of(bid), random);
                case WITHDRAWAL -> sealer.seal(List.of(withdrawal), random);
                case SWEEP -> sealer.seal(List.of(withdrawal.with(Scope.SWEEP)), random);
                case CONDITIONAL ->
                    earlier.conditional(bid, new Scope.Conditional(any(revisions), random.nextInt(4) == 0), random);
                case BY_MARK -> earlier.byMark(withdrawal, random);
                case PLAIN -> earlier.plain(List.of(bid), random);
            };
        });
        revisions.add(revision.value());
    }

    private long mark(String lot, String reference) {
        Setting setting = main.setting(Way.CONFIRMED);
        return setting.secrets().mark(setting.terms().position(lot), reference);
    }

    private List<OwnBid> bids(State state) {
        return main.bids().stream().filter(bid -> bid.state() == state).toList();
    }

    private List<String> listed(State state) {
        return bids(state).stream().map(EarlierBidsTest::describe).sorted().toList();
    }

    private static String describe(OwnBid bid) {
        return bid.lot() + " " + bid.amount().orElseThrow().cents() / 100;
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
