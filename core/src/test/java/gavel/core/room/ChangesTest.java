package gavel.core.room;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.all;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.bidOn;
import static gavel.core.bidding.Batches.bids;
import static gavel.core.bidding.Batches.slot;
import static gavel.core.bidding.Batches.withdrawal;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.core.book.Book;
import gavel.core.book.BookTest;
import gavel.core.lane.ShardLimits;
import gavel.protocol.Edition;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.ledger.EntryAllowances;
import gavel.protocol.ledger.Instruction;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An account that may add no more bids can still lower and withdraw those that it has. */
public class ChangesTest {
    private static final int BIDS = 40;

    private final Bench large = new Bench();
    private final Book book = BookTest.emptyBook(1);
    private final Allotment allotment = new Allotment(
            large.self,
            1,
            large.auction::bidders,
            () -> book,
            _ -> book.heldCents(ACCOUNT.key().verifyingKey()),
            new Room(),
            () -> ShardLimits.ENTRIES_PER_SHARD,
            () -> {});

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withNoRoomLeftEveryBidCanBeLoweredAndWithdrawnWhateverItsDeposit(boolean restarts) {
        Bench bench = small();
        assertThat(send(bench, lines().map(line -> bidOn(line, 1, line % 2)))).containsOnly("receipt");
        if (restarts) {
            bench = bench.restarted();
            bench.run(500);
        }
        useUpTheRoom(bench);

        assertThat(send(bench, all(bidOn(1, 2, 2), bidOn(BIDS + 1, 2, 0))))
                .as("a greater deposit, and a new line")
                .containsExactly("no_room", "no_room");
        assertThat(send(bench, lines().map(line -> bidOn(line, 2, line % 2))))
                .hasSize(BIDS)
                .containsOnly("receipt");
        assertThat(send(bench, IntStream.range(3, 500).mapToObj(revision -> bidOn(1, revision, 1))))
                .endsWith("no_room");
        assertThat(send(bench, lines().map(line -> withdrawal(line, 500))))
                .hasSize(BIDS)
                .containsOnly("receipt");
        assertThat(bench.heldCents(0)).isZero();
    }

    @Test
    void bidsThatAnotherValidatorTookCanBeWithdrawnOneByOneWithNoRoomLeft() {
        Bench bench = small();
        bench.makeFirm(
                Batches.first(
                        Entries.concat(lines().map(line -> bidOn(line, 1, 1)).toList())),
                5);
        useUpTheRoom(bench);
        assertThat(send(bench, lines().map(line -> withdrawal(BIDS + line, 1)))).endsWith("too_many_bids");

        // The others of a quorum take the rest.
        for (int line = 1; line <= Math.ceilDiv(BIDS, Batches.CLUSTER.quorum()); line++) {
            assertThat(send(bench, withdrawal(line, 2))).containsExactly("receipt");
        }
    }

    @Test
    void withNoRoomLeftAFewLinesThatShowNoBidCanBeWithdrawnAndThenStillEveryBid() {
        Bench bench = small();
        send(bench, lines().map(line -> bidOn(line, 1, 2)));
        useUpTheRoom(bench);

        assertThat(send(bench, lines().map(line -> withdrawal(BIDS + line, 1))))
                .startsWith("receipt")
                .endsWith("too_many_bids");
        assertThat(send(bench, lines().map(line -> withdrawal(line, 2))))
                .hasSize(BIDS)
                .containsOnly("receipt");
    }

    @Test
    void anAllowanceKeepsRoomForChangesOfPrice() {
        Bench bench = small();
        send(bench, lines().map(line -> bidOn(line, 1, 2)));
        useUpTheRoom(bench);
        allow(bench, 20_000);
        assertThat(send(bench, lines().map(line -> bidOn(line, 2, 3))))
                .hasSize(BIDS)
                .containsOnly("receipt");
    }

    @Test
    void pastItsAllowanceAnAccountCanOnlyChangeAsManyAgainAndWithdrawUntilTheExchangeRaisesIt() {
        allow(large, 2);
        assertThat(send(large, all(bidOn(1, 1, 2), bidOn(2, 1, 0), bidOn(3, 1, 2), bidOn(1, 2, 3))))
                .containsExactly("receipt", "receipt", "too_many_bids", "too_many_bids");
        assertThat(send(large, all(bidOn(1, 2, 1), bidOn(2, 2, 0), bidOn(1, 3, 0))))
                .containsExactly("receipt", "receipt", "too_many_bids");
        assertThat(send(large, all(withdrawal(1, 3), withdrawal(2, 3), withdrawal(3, 3))))
                .hasSize(3)
                .containsOnly("receipt");
        allow(large, 5);
        assertThat(send(large, all(bidOn(1, 4, 2), bidOn(2, 4, 2)))).containsExactly("receipt", "too_many_bids");
    }

    @Test
    void aRestartRenewsNeitherAnAllowanceNorFundsAndHoldsUpNoWithdrawal() {
        allow(large, 2);
        assertThat(send(large, all(bidOn(1, 1, Batches.FUNDS), bidOn(2, 1, 0)))).containsOnly("receipt");
        Bench bench = large.restarted();
        assertThat(send(bench, all(bidOn(3, 1, 1), withdrawal(2, 2)))).containsExactly("not_ready", "receipt");
        assertThat(send(bench, bidOn(3, 1, 1))).containsExactly("too_many_bids");
        allow(bench, 3);
        assertThat(send(bench, all(bidOn(3, 1, 1), bidOn(3, 1, 0)))).containsExactly("insufficient_funds", "receipt");
    }

    @Test
    void everyRowOfAFilePastTheAllowanceIsRefusedAndTheNextFileCostsNoCheck() {
        allow(large, 0);
        assertThat(send(large, bids(ACCOUNT, 500))).hasSize(500).containsOnly("too_many_bids");
        assertThat(large.send(1, bids(ACCOUNT, 500)).words()).hasSize(500).containsOnly("too_many_bids");
    }

    @Test
    void onlyTheConnectionThatWasRefusedIsToldWithoutACheckThatALineHasNoBid() {
        Bench bench = small();
        useUpTheRoom(bench);
        Entries forged = Batches.forged(bidOn(1, 1, 0));
        assertThat(bench.send(1, forged).words()).containsExactly("no_room");
        Reply toAnother = bench.send(2, forged);
        bench.runWithPeers(300);
        assertThat(toAnother.words()).containsExactly("bad_signature");
    }

    @Test
    void bidsInOtherLanesCountAgainstTheDefaultAllowance() {
        countBidsUpTo(EntryAllowances.DEFAULT - 1);
        assertThat(admit(bidOn(1, 1, 2))).isEmpty();
        assertThat(admit(bidOn(2, 1, 2))).contains(Reason.TOO_MANY_BIDS);
    }

    @Test
    @ExpectedToFail(
            value =
                    "a validator counts another's bids only once they are firm, so bids that come close together can pass an allowance",
            withExceptions = AssertionError.class)
    void aBidThatAnotherValidatorHasJustTakenCountsAgainstTheAllowance() {
        allow(large, 1);
        Batch elsewhere = Batches.first(bidOn(1, 1, 2));
        large.propose(elsewhere);
        large.certify(elsewhere, 5);
        assertThat(send(large, bidOn(2, 1, 2))).containsExactly("too_many_bids");
    }

    @Test
    @ExpectedToFail(
            value = "a batch that is only proposed may be a liar's, and counts for nothing",
            withExceptions = AssertionError.class)
    void soDoesOneThatAnotherValidatorIsTakingAtThatMoment() {
        allow(large, 1);
        large.propose(Batches.first(bidOn(1, 1, 2)));
        assertThat(send(large, bidOn(2, 1, 2))).containsExactly("too_many_bids");
    }

    @Test
    void theKeyThatReplacesARevokedOneHasAnAllowanceOfItsOwn() {
        countBidsUpTo(EntryAllowances.DEFAULT);
        large.log(new Instruction.Revoke("a", Batches.NEW_KEY.key().verifyingKey()));
        assertThat(admit(bid(Batches.NEW_KEY, 0, 1))).isEmpty();
    }

    private static void allow(Bench bench, int bids) {
        bench.log(new Instruction.Allow(List.of(new Instruction.Allowance("a", bids))));
    }

    private void countBidsUpTo(int count) {
        Entries free = bid(0);
        Random random = new Random(1);
        while (book.bidCount(free.key(0)) < count) {
            book.count(new Digest(random.nextLong(), 0, 0, 0), free, 0);
        }
    }

    private Optional<Reason> admit(Entries entry) {
        return allotment.admit(new Source(1, 0), entry, slot(entry), 0);
    }

    private static Stream<Integer> lines() {
        return IntStream.rangeClosed(1, BIDS).boxed();
    }

    static Bench small() {
        return small(Edition.V6);
    }

    static Bench small(Edition rules) {
        ManualHost host = new ManualHost();
        host.heapBytes = 8 << 20;
        return Bench.under(rules, host);
    }

    static void useUpTheRoom(Bench bench) {
        while (send(bench, bids(ACCOUNT, 200)).contains("receipt")) {}
    }

    private static List<String> send(Bench bench, Stream<Entries> entries) {
        return send(bench, Entries.concat(entries.toList()));
    }

    public static List<String> send(Bench bench, Entries entries) {
        Reply reply = bench.send(1, entries);
        bench.runWithPeers(300);
        return reply.words();
    }
}
