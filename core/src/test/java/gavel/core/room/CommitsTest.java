package gavel.core.room;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.EARLIER;
import static gavel.core.bidding.Batches.FUNDS;
import static gavel.core.bidding.Batches.SEALER;
import static gavel.core.bidding.Batches.all;
import static gavel.core.bidding.Batches.bidOn;
import static gavel.core.bidding.Batches.withdrawal;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A set takes funds and allowance from its commit on, and is judged beside all that it leaves standing. */
class CommitsTest {
    private final Random random = new Random(1);
    private Bench bench = new Bench();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBookNeedsFundsBesideABidThatItDoesNotEnd(boolean isPlain) {
        bench = isPlain ? Bench.underV5() : bench;
        assertThat(send(isPlain ? Batches.plainBids(1, FUNDS) : bidOn(9, 5, FUNDS)))
                .containsExactly("receipt");

        assertThat(set(book(2, 1, 1))).isEqualTo("insufficient_funds");
    }

    @Test
    void soDoesALargeOneOnceItHasBeenWeighed() {
        send(bidOn(900, 5, 1));
        Sealer.SealedSet book = book(2, 500, 2);

        assertThat(set(book)).isEqualTo("busy");
        assertThat(send(book.commit())).containsExactly("insufficient_funds");
    }

    @Test
    void itNeedsNoneForARowThatALaterBidOverrides() {
        send(bidOn(1, 5, 2));
        Sealer.SealedSet book = book(2, 500, 2);
        set(book);

        assertThat(send(book.commit())).containsExactly("receipt");
        assertThat(bench.heldCents(0)).isEqualTo(FUNDS);
    }

    @Test
    void aLargeBookThatEndsEveryBidIsTakenAtOnce() {
        assertThat(List.of(set(book(1, 500, 2)), set(book(2, 500, 2)))).containsOnly("receipt");
    }

    @Test
    void everyMemberOfALargeSetNeedsFunds() {
        send(bidOn(900, 1, 600));
        Sealer.SealedSet set = SEALER.sealSet(values(2, 1, 500, 1), random);
        set(set);

        assertThat(send(set.commit())).containsExactly("insufficient_funds");
    }

    @Test
    void aCommitHoldsItsFundsBeforeItsBatchIsFirm() {
        Sealer.SealedSet book = book(1, 2, FUNDS / 2);
        send(book.members());

        assertThat(send(all(book.commit(), bidOn(9, 2, 1)))).containsExactly("receipt", "insufficient_funds");
        assertThat(bench.heldCents(0)).isEqualTo(FUNDS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitMayComeBeforeItsKeyHasAnyLine(boolean isItsFirstEntry) {
        allow(2);
        if (!isItsFirstEntry) {
            assertThat(send(book(1, 1, 5).commit())).containsExactly("receipt");
        }

        assertThat(send(book(2, 3, 5).commit())).containsExactly("busy");
        assertThat(set(book(3, 2, 5))).isEqualTo("receipt");
    }

    @Test
    void booksThatStopTakeNoAllowance() {
        allow(2);
        set(book(1, 2, 5));
        for (int revision = 2; revision < 5; revision++) {
            assertThat(send(book(revision, 3, 5).members())).endsWith("too_many_bids");
        }

        assertThat(set(book(5, 2, 5))).isEqualTo("receipt");
        assertThat(send(bidOn(1, 6, 5))).containsExactly("too_many_bids");
    }

    @Test
    void setsThatWaitTogetherCannotPassIt() {
        allow(2);
        Sealer.SealedSet first = SEALER.sealSet(values(1, 1, 2, 0), random);
        Sealer.SealedSet second = SEALER.sealSet(values(2, 3, 2, 0), random);
        send(all(first.members(), second.members()));

        assertThat(send(all(first.commit(), second.commit()))).containsExactly("receipt", "too_many_bids");
    }

    @Test
    void pastItABookMayAddNoDeposit() {
        allow(2);
        set(book(1, 2, 5));

        assertThat(set(book(2, 2, 6))).isEqualTo("too_many_bids");
    }

    @Test
    void norIfItsCommitIsAheadOfItsMembers() {
        allow(2);
        set(book(1, 2, 5));

        assertThat(send(book(2, 2, 6).commit())).containsExactly("busy");
    }

    @Test
    void oneThatAddsNoneIsTakenOnceItsMembersAreCounted() {
        allow(2);
        set(book(1, 2, 5));
        Sealer.SealedSet book = book(2, 2, 5);
        send(book.commit());

        assertThat(set(book)).isEqualTo("receipt");
    }

    @Test
    void withinTheAllowanceACommitDoesNotWaitForItsMembers() {
        allow(4);
        set(book(1, 2, 5));

        assertThat(send(book(2, 2, 6).commit())).containsExactly("receipt");
    }

    @Test
    void aBidOnTheLineOfABookThatStoppedIsNoChange() {
        allow(1);
        send(bidOn(9, 1, 5));
        assertThat(send(book(2, 1, 5).members())).containsExactly("receipt");

        assertThat(send(bidOn(1, 3, 5))).containsExactly("too_many_bids");
    }

    @ParameterizedTest
    @CsvSource({"true, too_many_bids", "false, receipt"})
    void norIsOneOverAConditionalChangeThatHasLapsed(boolean hasLapsed, String answer) {
        bench = Bench.underV5();
        allow(2);
        Sealer.Value first = values(1, 1, 1, 5).getFirst();
        send(SEALER.seal(List.of(first), random));
        send(hasLapsed ? withdrawal(1, 2) : withdrawal(9, 2));
        Scope.Conditional seen = new Scope.Conditional(first.revision().value(), false);
        assertThat(send(EARLIER.conditional(values(3, 1, 1, 5).getFirst(), seen, random)))
                .containsExactly("receipt");

        assertThat(send(bidOn(1, 4, 5))).containsExactly(answer);
    }

    @Test
    void norIfItHasLapsedForAConditionalWithdrawal() {
        bench = Bench.underV5();
        allow(2);
        assertThat(conditionalChangesOfAFirstBid()).flatMap(this::send).containsExactly("receipt", "receipt");

        assertThat(send(bidOn(1, 4, 5))).containsExactly("too_many_bids");
    }

    @Test
    void conditionalChangesOpenNoWayPastTheAllowance() {
        allow(2);
        for (Entries change : conditionalChangesOfAFirstBid()) {
            assertThat(send(change)).containsExactly("outdated_entry");
        }

        assertThat(send(bidOn(2, 4, 5))).containsExactly("receipt");
        assertThat(send(bidOn(3, 4, 5))).containsExactly("too_many_bids");
    }

    @Test
    void membersThatFollowTheirCommitAreJudgedAsBids() {
        send(bidOn(9, 1, FUNDS));
        Sealer.SealedSet set = SEALER.sealSet(values(2, 1, 1, 1), random);
        send(set.commit());

        assertThat(send(set.members())).containsExactly("insufficient_funds");
    }

    /** Sends that bid. Its withdrawal makes the new price lapse. */
    private List<Entries> conditionalChangesOfAFirstBid() {
        Sealer.Value first = values(1, 1, 1, 5).getFirst();
        Scope.Conditional seen = new Scope.Conditional(first.revision().value(), false);
        Revision next = new Revision(first.revision().value() + 1);
        Sealer.Value withdrawal = Sealer.Value.withdrawal(ACCOUNT, 0, first.line(), next, Entries.NO_MARK);
        send(SEALER.seal(List.of(first), random));
        return List.of(
                EARLIER.conditional(withdrawal, seen, random),
                EARLIER.conditional(values(3, 1, 1, 5).getFirst(), seen, random));
    }

    private void allow(int bids) {
        bench.log(new Instruction.Allow(List.of(new Instruction.Allowance("a", bids))));
    }

    private String set(Sealer.SealedSet set) {
        assertThat(send(set.members())).containsOnly("receipt");
        return send(set.commit()).getFirst();
    }

    private List<String> send(Entries entries) {
        return ChangesTest.send(bench, entries);
    }

    private Sealer.SealedSet book(int revision, int rows, long cents) {
        return SEALER.sealBook(values(revision, 1, rows, cents), false, random);
    }

    private static List<Sealer.Value> values(int revision, int firstLine, int rows, long cents) {
        Revision at = new Revision(bidOn(1, revision, 0).revision(0));
        return IntStream.range(firstLine, firstLine + rows)
                .mapToObj(line -> Sealer.Value.bid(
                        ACCOUNT, 0, Line.numbered(line), at, Entries.NO_MARK, Money.ZERO, new Money(cents)))
                .toList();
    }
}
