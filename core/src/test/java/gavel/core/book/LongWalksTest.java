package gavel.core.book;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.PENNILESS;
import static gavel.core.bidding.Batches.SEALER;
import static gavel.core.bidding.Batches.all;
import static gavel.core.bidding.Batches.bidOn;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.slot;
import static gavel.core.book.PendingWalks.TURN;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every line holds one cent, so what a key holds tells how many lines have been visited. */
class LongWalksTest {
    private static final int LINES = 600;
    private static final int TURNS_OF_A_WALK = LINES / TURN + 2;
    private static final VerifyingKey KEY = ACCOUNT.key().verifyingKey();
    private static final VerifyingKey RIVAL = PENNILESS.key().verifyingKey();
    private static final Random RANDOM = new Random(1);
    private static final Entries BIDS = SEALER.seal(values(ACCOUNT, LINES, 5_000, 1), RANDOM);

    private Book book = BookTest.emptyBook(1);

    @Test
    void aSweepVisitsFewLinesAtOnceAndTheCountOfChangesIsUnknownUntilItHasVisitedAll() {
        count(all(BIDS, sweep(ACCOUNT, 6_000)));
        assertThat(book.heldCents(KEY)).isGreaterThanOrEqualTo(LINES - TURN);
        assertThat(book.changeCount(KEY)).isEmpty();

        assertThat(finishWalks()).isLessThanOrEqualTo(TURNS_OF_A_WALK);
        assertThat(book.heldCents(KEY)).isZero();
        assertThat(book.changeCount(KEY)).hasValue(1);
    }

    @Test
    void soDoesACommit() {
        Sealer.SealedSet set = SEALER.sealSet(values(ACCOUNT, LINES, 6_000, 0), RANDOM);
        count(all(BIDS, set.members(), set.commit()));
        assertThat(book.heldCents(KEY)).isGreaterThanOrEqualTo(LINES - TURN);

        assertThat(finishWalks()).isLessThanOrEqualTo(TURNS_OF_A_WALK);
        assertThat(book.heldCents(KEY)).isZero();
    }

    @Test
    void aRequestFullOfSweepsTakesTwoWalks() {
        count(BIDS);
        IntStream.rangeClosed(1, 512).forEach(i -> count(sweep(ACCOUNT, 10 * i)));

        assertThat(finishWalks()).isLessThanOrEqualTo(2 * TURNS_OF_A_WALK);
        assertThat(book.heldCents(KEY)).isZero();
    }

    @Test
    void aSweepFreesDepositsHoweverManyCameBeforeIt() {
        count(BIDS);
        for (int revision = 2; revision <= 5_002; revision += 2) {
            assertThat(book.heldCents(KEY)).isEqualTo(LINES);
            count(sweep(ACCOUNT, revision));
            var _ = finishWalks();
        }
        assertThat(book.heldCents(KEY)).isZero();
    }

    @Test
    void aKeyThatSweepsWithoutEndHoldsUpNoRivalsReadAndNoReadOfAllForLong() {
        count(all(
                BIDS, sweep(ACCOUNT, 1), SEALER.seal(values(PENNILESS, 2 * TURN, 1, 1), RANDOM), sweep(PENNILESS, 2)));
        List<String> answers = new ArrayList<>();
        book.afterWalks(Optional.empty(), () -> answers.add("all"));
        book.afterWalks(Optional.of(RIVAL), () -> answers.add("rival holds " + book.heldCents(RIVAL)));

        book.walks().takeTurns(8);
        assertThat(answers).containsExactly("rival holds 0");
        for (int turn = 0; turn < TURNS_OF_A_WALK; turn++) {
            count(sweep(ACCOUNT, 2 + turn));
            book.walks().takeTurns(1);
        }
        assertThat(answers).containsExactly("rival holds 0", "all");
    }

    @Test
    void entriesThatComeInTheMidstOfWalksLeaveWhatTheRulesDo() {
        Sealer.SealedSet set = SEALER.sealBook(values(ACCOUNT, 100, 20, 2), false, RANDOM);
        Entries all = all(
                SEALER.seal(values(ACCOUNT, 150, 10, 1), RANDOM),
                sweep(ACCOUNT, 5),
                sweep(ACCOUNT, 15),
                set.members(),
                set.commit(),
                SEALER.seal(values(ACCOUNT, 40, 30, 5), RANDOM),
                Batches.plainBids(1, 1_000));
        List<Entries> order = new ArrayList<>(
                IntStream.range(0, all.count()).mapToObj(all::only).toList());
        for (int round = 0; round < 100; round++) {
            book = BookTest.emptyBook(round);
            Collections.shuffle(order, RANDOM);
            for (Entries entry : order) {
                count(entry);
                book.walks().takeTurns(RANDOM.nextInt(30) == 0 ? 1 : 0);
            }
            var _ = finishWalks();
            assertThat(book.heldCents(KEY)).isEqualTo(1_000 + 40 * 5 + 60 * 2);
        }
    }

    @Test
    void aSweepSparesAPlainBidThatIsInDoubt() {
        Entries plain = Batches.plainBids(1, 7);
        book.hold(slot(plain), plain, 0);
        count(all(sweep(ACCOUNT, 1), plain));
        assertThat(book.heldCents(KEY)).isEqualTo(7);
    }

    @Test
    void aValidatorFinishesTheWalksThatAnotherLaneBegins() {
        Bench bench = new Bench();
        bench.makeFirm(first(all(BIDS, sweep(ACCOUNT, 6_000), sweep(ACCOUNT, 6_001), bidOn(1, 7_000, 3))), 5);
        assertThat(bench.heldCents(0)).isEqualTo(3);
    }

    private int finishWalks() {
        int turns = 0;
        for (; !book.walks().isEmpty(); turns++) {
            book.walks().takeTurns(1);
        }
        return turns;
    }

    private void count(Entries entries) {
        IntStream.range(0, entries.count()).mapToObj(entries::only).forEach(entry -> book.count(slot(entry), entry, 0));
    }

    /** Its own line has no bid. */
    private static Entries sweep(Sealer.Bidder bidder, int ms) {
        Sealer.Value value = Sealer.Value.withdrawal(bidder, 0, Line.numbered(LINES + 1), at(ms), Entries.NO_MARK);
        return SEALER.seal(List.of(value.with(Scope.SWEEP)), RANDOM);
    }

    private static List<Sealer.Value> values(Sealer.Bidder bidder, int lines, int ms, long depositCents) {
        return IntStream.rangeClosed(1, lines)
                .mapToObj(line -> Sealer.Value.bid(
                        bidder, 0, Line.numbered(line), at(ms), Entries.NO_MARK, Money.ZERO, new Money(depositCents)))
                .toList();
    }

    private static Revision at(int ms) {
        return new Revision(Revision.FIRST_DATE + ms);
    }
}
