package gavel.core.admission;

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
import gavel.core.lane.Proposer;
import gavel.core.lane.ShardLimits;
import gavel.core.receipt.SlotIndex;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Instruction;
import gavel.wire.Digest;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An account that may add no more bids can still change those that it has. */
class ChangesTest {
    private static final int BIDS = 40;

    private final Bench large = new Bench();
    private final Book book = new Book(new SlotIndex(1), 1);
    private final Allotment allotment = new Allotment(
            large.self,
            large.auction::bidders,
            book,
            _ -> book.heldCents(ACCOUNT.key().verifyingKey()),
            new Rooms(),
            1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withNoRoomLeftEveryBidCanBeLoweredAndThenWithdrawn(boolean restarts) {
        Bench bench = small();
        assertThat(send(bench, lines().map(line -> bidOn(line, 1, 2)))).containsOnly("receipt");
        if (restarts) {
            bench = bench.restarted();
            bench.run(500);
        }
        useUpTheRoom(bench);

        assertThat(send(bench, lines().map(line -> bidOn(line, 2, 1))))
                .hasSize(BIDS)
                .containsOnly("receipt");
        assertThat(send(bench, lines().map(line -> withdrawal(line, 3))))
                .hasSize(BIDS)
                .containsOnly("receipt");
        assertThat(bench.heldCents(0)).isZero();
    }

    @Test
    void bidsThatAnotherValidatorTookCanBeWithdrawnOneByOneWithNoRoomLeft() {
        lines().map(line -> bidOn(line, 1, 1)).forEach(bid -> book.count(slot(bid), bid, 0));
        int forChangesOnly = Proposer.keptForChanges(large.self);
        assertThat(admit(bid(1), forChangesOnly)).contains(Reason.BUSY);

        // The others of a quorum take the rest.
        for (int line = 1; line <= Math.ceilDiv(BIDS, Batches.CLUSTER.quorum()); line++) {
            assertThat(admit(withdrawal(line, 2), forChangesOnly)).isEmpty();
        }
    }

    @Test
    void aFirstBidOnALineTakesNoRoomForChangesNorDoesOneAfterAWithdrawal() {
        Bench bench = small();
        send(bench, all(bidOn(1, 1, 2), bidOn(2, 1, 2), withdrawal(2, 2)));
        useUpTheRoom(bench);
        assertThat(send(bench, all(bidOn(3, 1, 2), bidOn(2, 3, 2), bidOn(1, 0, 2), bidOn(1, 2, 2))))
                .containsExactly("busy", "busy", "busy", "receipt");
    }

    @Test
    void withNoRoomLeftAFewLinesThatShowNoBidCanBeWithdrawnAndThenStillEveryBid() {
        Bench bench = small();
        send(bench, lines().map(line -> bidOn(line, 1, 2)));
        useUpTheRoom(bench);

        assertThat(send(bench, withdrawal(BIDS + 1, 1))).containsExactly("receipt");
        List<String> more = send(bench, lines().map(line -> withdrawal(2 * BIDS + line, 1)));
        assertThat(Collections.frequency(more, "busy")).isEqualTo(BIDS);
        assertThat(send(bench, lines().map(line -> withdrawal(line, 2))))
                .hasSize(BIDS)
                .containsOnly("receipt");
    }

    @Test
    void atItsLimitOfEntriesAnAccountCanLowerAPriceAndWithdraw() {
        assertThat(admit(bidOn(1, 1, 2))).isEmpty();
        countEntriesUpTo(ShardLimits.ENTRIES_PER_ACCOUNT);

        assertThat(admit(bidOn(2, 1, 1))).contains(Reason.TOO_MANY_BIDS);
        assertThat(admit(withdrawal(2, 2))).isEmpty();
        assertThat(admit(bidOn(1, 2, 1))).isEmpty();
        assertThat(admit(withdrawal(1, 3))).isEmpty();
        assertThat(admit(bidOn(1, 4, 1))).contains(Reason.TOO_MANY_BIDS);
    }

    @Test
    void atTwiceItsLimitItCanOnlyWithdrawWhatStands() {
        assertThat(admit(bidOn(1, 1, 2))).isEmpty();
        countEntriesUpTo(2 * ShardLimits.ENTRIES_PER_ACCOUNT);

        assertThat(admit(withdrawal(2, 2))).contains(Reason.TOO_MANY_BIDS);
        assertThat(admit(bidOn(1, 2, 1))).contains(Reason.TOO_MANY_BIDS);
        assertThat(admit(withdrawal(1, 3))).isEmpty();
    }

    @Test
    void theKeyThatReplacesARevokedOneHasALimitOfItsOwn() {
        countEntriesUpTo(2 * ShardLimits.ENTRIES_PER_ACCOUNT);
        large.log(new Instruction.Revoke("a", Batches.NEW_KEY.key().verifyingKey()));
        assertThat(admit(bid(Batches.NEW_KEY, 0, 1))).isEmpty();
    }

    private void countEntriesUpTo(int count) {
        Entries free = bid(0);
        Random random = new Random(1);
        while (book.entryCount(free.key(0)) < count) {
            book.count(new Digest(random.nextLong(), 0, 0, 0), free, 0);
        }
    }

    private Optional<Reason> admit(Entries entry) {
        return admit(entry, 100_000);
    }

    private Optional<Reason> admit(Entries entry, int free) {
        return allotment.admit(0, entry, slot(entry), 0, free);
    }

    private static Stream<Integer> lines() {
        return IntStream.rangeClosed(1, BIDS).boxed();
    }

    static Bench small() {
        ManualHost host = new ManualHost();
        host.heapBytes = 8 << 20;
        return new Bench(host, 1);
    }

    static void useUpTheRoom(Bench bench) {
        while (send(bench, bids(ACCOUNT, 200)).contains("receipt")) {}
    }

    private static List<String> send(Bench bench, Stream<Entries> entries) {
        return send(bench, Entries.concat(entries.toList()));
    }

    static List<String> send(Bench bench, Entries entries) {
        Reply reply = bench.send(1, entries);
        bench.runWithPeers(300);
        return reply.words();
    }
}
