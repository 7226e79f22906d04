package gavel.core.lane;

import static gavel.core.lane.Batches.ACCOUNT;
import static gavel.core.lane.Batches.SEALER;
import static gavel.core.lane.Batches.bid;
import static gavel.core.lane.Batches.bids;
import static gavel.core.lane.Batches.replacement;
import static gavel.core.lane.Batches.slot;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Change;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An account that may add no more bids can still change those that it has. */
class ChangesTest {
    private static final int BIDS = 40;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withNoRoomLeftEveryBidCanBeLoweredAndThenWithdrawn(boolean restarts) {
        Bench bench = small();
        List<Entries> bids = Stream.generate(() -> bid(2)).limit(BIDS).toList();
        assertThat(send(bench, Entries.concat(bids))).containsOnly("receipt");
        if (restarts) {
            bench = bench.restarted();
            bench.run(500);
        }
        useUpTheRoom(bench);

        List<Change> first = bids.stream().map(bid -> Change.first(slot(bid))).toList();
        assertThat(send(bench, first.stream().map(change -> replacement(change, 1))))
                .hasSize(BIDS)
                .containsOnly("receipt");
        assertThat(send(bench, first.stream().map(change -> SEALER.withdrawal(ACCOUNT, 0, change.next()))))
                .hasSize(BIDS)
                .containsOnly("receipt");
        assertThat(bench.heldCents(0)).isZero();
    }

    @Test
    void bidsThatAnotherValidatorTookCanBeWithdrawnOneByOneWithNoRoomLeft() {
        Bench bench = new Bench();
        Book book = new Book(1);
        Allotment allotment =
                new Allotment(bench.self, bench.auction::bidders, book, _ -> 0, book::heldCents, new Rooms(), 1);
        List<Entries> bids = Stream.generate(() -> bid(1)).limit(BIDS).toList();
        bids.forEach(bid -> book.count(slot(bid), 0, bid, 0));
        int forChangesOnly = Proposer.keptForChanges(bench.self);
        assertThat(admit(allotment, bid(1), forChangesOnly)).contains(Reason.BUSY);

        // The others of a quorum take the rest.
        for (Entries bid : bids.subList(0, Math.ceilDiv(BIDS, Batches.CLUSTER.quorum()))) {
            assertThat(admit(allotment, SEALER.withdrawal(ACCOUNT, 0, Change.first(slot(bid))), forChangesOnly))
                    .isEmpty();
        }
    }

    @Test
    void aChangeOfNoBidFindsNoFurtherRoom() {
        Bench bench = small();
        send(bench, bid(2));
        useUpTheRoom(bench);
        assertThat(send(bench, SEALER.withdrawal(ACCOUNT, 0, Change.first(slot(bid(2))))))
                .containsExactly("busy");
    }

    @Test
    void atItsLimitOfEntriesAnAccountCanLowerAPriceAndWithdraw() {
        Bench bench = new Bench();
        Book book = new Book(1);
        Allotment allotment =
                new Allotment(bench.self, bench.auction::bidders, book, _ -> 0, book::heldCents, new Rooms(), 1);
        Entries bid = bid(2);
        assertThat(admit(allotment, bid)).isEmpty();
        Entries free = bid(0);
        Random random = new Random(1);
        while (book.entryCount(0) < Limits.ENTRIES_PER_ACCOUNT) {
            book.count(new Digest(random.nextLong(), 0, 0, 0), 0, free, 0);
        }

        Change first = Change.first(slot(bid));
        assertThat(admit(allotment, bid(1))).contains(Reason.TOO_MANY_BIDS);
        assertThat(admit(allotment, replacement(first, 1))).isEmpty();
        assertThat(admit(allotment, SEALER.withdrawal(ACCOUNT, 0, first.next())))
                .isEmpty();
        assertThat(admit(allotment, replacement(first.next().next(), 1))).contains(Reason.TOO_MANY_BIDS);
    }

    private static Optional<Reason> admit(Allotment allotment, Entries entry) {
        return admit(allotment, entry, 100_000);
    }

    private static Optional<Reason> admit(Allotment allotment, Entries entry, int free) {
        EntryQueue.Arrival arrival = new EntryQueue.Arrival(
                entry, entry.leaf(0), new Suspects.Source(1, 0, false), new Request(1, 1, _ -> {}).seat(0), 0, false);
        return allotment.admit(new EntryQueue.Sound(arrival, slot(entry), false), 0, free);
    }

    private static Bench small() {
        ManualHost host = new ManualHost();
        host.heapBytes = 8 << 20;
        return new Bench(host, 1);
    }

    private static void useUpTheRoom(Bench bench) {
        while (send(bench, bids(ACCOUNT, 200)).contains("receipt")) {}
    }

    private static List<String> send(Bench bench, Stream<Entries> entries) {
        return send(bench, Entries.concat(entries.toList()));
    }

    private static List<String> send(Bench bench, Entries entries) {
        Reply reply = bench.send(1, entries);
        bench.runWithPeers(300);
        return reply.words();
    }
}
