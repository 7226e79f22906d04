package gavel.core.room;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.ALL;
import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.EARLIER;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.SEALER;
import static gavel.core.bidding.Batches.affirmation;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.countedChange;
import static gavel.core.bidding.Batches.first;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.message.LaneMemory;
import gavel.core.message.LaneMessage;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.BatchV1;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.ReceiptHeader;
import gavel.wire.Domain;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nothing that only an earlier release made gets into a new auction. */
class OutdatedEntriesTest {
    private static final Random RANDOM = new Random(1);
    private static final long MARK = 7;

    private final Bench bench = new Bench();

    static List<Entries> outdated() {
        Entries bid = bid(1);
        return List.of(Batches.oldBid(1), countedChange(bid, 0, 1), countedChange(bid, 1, 1), affirmation(bid));
    }

    static List<Entries> ofV5() {
        Sealer.Value undated = value(Revision.FIRST_DATE - 1, 1);
        Sealer.Value dated = value(Revision.FIRST_DATE + 1, 1);
        Sealer.SealedSet book = SEALER.sealBook(List.of(undated), false, RANDOM);
        return List.of(
                Batches.plainBids(1, 1),
                SEALER.seal(List.of(value(Revision.LEAST, 1)), RANDOM),
                SEALER.seal(List.of(undated), RANDOM),
                SEALER.seal(List.of(withdrawal(Revision.LEAST)), RANDOM),
                book.members(),
                book.commit(),
                EARLIER.conditional(dated, new Scope.Conditional(Revision.FIRST_DATE, false), RANDOM),
                EARLIER.conditional(dated, new Scope.Conditional(Revision.FIRST_DATE, true), RANDOM),
                EARLIER.byMark(withdrawal(Revision.FIRST_DATE + 1), RANDOM));
    }

    @ParameterizedTest
    @MethodSource("ofV5")
    void anAuctionOfV5StillTakesItsOwnForms(Entries entry) {
        assertThat(ChangesTest.send(Bench.underV5(), entry)).containsExactly("receipt");
        assertThat(Bench.underV5().propose(first(entry))).containsExactly("vote 2.1#1");
    }

    @ParameterizedTest
    @MethodSource("ofV5")
    void oneAmongSoundEntriesCostsALiarItsBatchAndAClientOnlyThatEntry(Entries entry) {
        assertThat(bench.propose(first(Batches.all(bid(1), entry, bid(1))))).isEmpty();
        assertThat(ChangesTest.send(new Bench(), Batches.all(bid(1), entry, bid(1))))
                .containsExactly("receipt", "outdated_entry", "receipt");
    }

    @Test
    void conditionalChangesHoldNoFunds() {
        long seen = Revision.FIRST_DATE;
        ChangesTest.send(bench, SEALER.seal(List.of(value(seen, 500)), RANDOM));
        Entries changes = Batches.all(
                EARLIER.conditional(value(seen + 1, 900), new Scope.Conditional(seen, false), RANDOM),
                EARLIER.byMark(withdrawal(seen + 2), RANDOM),
                EARLIER.conditional(value(seen + 3, 100), new Scope.Conditional(seen, true), RANDOM));

        assertThat(ChangesTest.send(bench, changes)).containsOnly("outdated_entry");
        assertThat(bench.heldCents(0)).isEqualTo(500);
    }

    @ParameterizedTest
    @MethodSource({"outdated", "ofV5"})
    void itIsRefused(Entries outdated) {
        assertThat(ChangesTest.send(bench, outdated)).containsExactly("outdated_entry");
    }

    @ParameterizedTest
    @MethodSource({"outdated", "ofV5"})
    void aLiarsBatchWithOneGetsNoVote(Entries outdated) {
        assertThat(bench.propose(first(outdated), first(new LaneId(3, 1), bid(1))))
                .containsExactly("vote 3.1#1");
    }

    @Test
    void aBatchOfTheFirstFormatGetsNoVoteHoweverItIsOffered() {
        Entries bid = bid(1);
        ReceiptHeader header =
                new ReceiptHeader(AUCTION, 0, LANE, 1, 0, 1, bid.tree().root(), ReceiptHeader.Link.NONE);
        BatchV1 old = new BatchV1(
                header,
                Optional.empty(),
                bid,
                ALL.identity(2).sign(new Domain("batch-signature").hash(header.digest())));
        bench.hear(2, new LaneMessage.AskVotes(AUCTION, List.of(old.promise())));
        bench.run(500);
        assertThat(bench.host.take(LaneMessage.Fetch.class)).isEmpty();

        Bench later = bench.restarted(
                Map.of(2, new LaneMemory(CertificateBundle.EMPTY, List.of(), List.of(old.promise()), 0)));
        later.run(500);
        assertThat(later.host.take(LaneMessage.Fetch.class)).isNotEmpty();
        assertThat(later.hear(2, new LaneMessage.Batches(AUCTION, old.id(), List.of(old))))
                .isEmpty();
        assertThat(later.lanes.heldBatches(0)).isEmpty();
    }

    private static Sealer.Value value(long revision, long depositCents) {
        return Sealer.Value.bid(
                ACCOUNT, 0, Line.FIRST, new Revision(revision), MARK, new Money(1), new Money(depositCents));
    }

    private static Sealer.Value withdrawal(long revision) {
        return Sealer.Value.withdrawal(ACCOUNT, 0, Line.FIRST, new Revision(revision), MARK);
    }
}
