package gavel.core.opening;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.OpeningMessage.Shared;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.Elements;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.ledger.Instruction;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Results come in time only because most shares are made during bidding. A bar just before the close must not undo that. */
class LateBarTest {
    private static final LaneId LANE = new LaneId(5, 1);
    private static final int BATCHES = 17;
    private static final int BATCH = 16;

    private final Random random = new Random(3);
    private final Day day = new Day(5, 7, 1);
    private final Sealer.Bidder small = new Sealer.Bidder(SigningKey.generate(random), 0);

    /** Other ciphertexts lie in the bids' place for a while, so a share that is made again would be a different one. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void chunksWithABarredBidAreCombinedAgainFromTheSharesThatWereMade(long seed) {
        List<StampedBatch> lane = lane();
        Openings all = halfWayThrough(lane, seed);
        Set<Elements> before = shares(all);
        all.traffic.clear();

        List<Entries> bids = entries(lane);
        put(entries(lane()));
        all.order(new Instruction.Suspend("small", true));
        all.agenda.runFor(Day.CLOSE.dividedBy(2).minusMillis(1));
        Set<Elements> after = shares(all);
        assertThat(after.size()).isGreaterThan(before.size() / 2);
        after.removeAll(before);
        assertThat(after.size()).as("shares that were made anew").isZero();

        put(bids);
        all.close();
        all.assertOpensWithin(ofSeconds(5));
    }

    @Test
    @ExpectedToFail(value = "a chunk with one barred bid is combined again", withExceptions = AssertionError.class)
    void aBarLeavesWorkOnlyForItsOwnBids() {
        Openings all = halfWayThrough(lane(), 1);
        int before = shares(all).size();
        all.traffic.clear();
        all.order(new Instruction.Suspend("small", true));
        all.agenda.runFor(ofSeconds(2));
        assertThat(shares(all).size()).isLessThan(before / 4);
    }

    private Openings halfWayThrough(List<StampedBatch> lane, long seed) {
        day.lanes.put(LANE, CheckedBatch.check(lane));
        Openings all = new Openings(day, seed);
        all.order(new Instruction.Enrol(
                List.of(new Instruction.Enrolment("small", small.key().verifyingKey(), Optional.empty()))));
        all.agenda.runFor(Day.CLOSE.dividedBy(2));
        return all;
    }

    private static Set<Elements> shares(Openings all) {
        return all.sent(Shared.class).stream()
                .map(sent -> (Shared) sent.message())
                .filter(shared -> shared.chunk().lane().equals(Optional.of(LANE)))
                .map(Shared::shares)
                .flatMap(shares -> IntStream.range(0, shares.size()).mapToObj(i -> shares.select(new int[] {i})))
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static List<Entries> entries(List<StampedBatch> lane) {
        return lane.stream().map(batch -> batch.body().entries()).toList();
    }

    private void put(List<Entries> bodies) {
        Iterator<CheckedBatch> batches = day.lanes.get(LANE).iterator();
        bodies.forEach(entries -> batches.next().batch().body().leaveOn(() -> entries));
    }

    /** The first bid of each batch is the small account's. */
    private List<StampedBatch> lane() {
        List<StampedBatch> batches = new ArrayList<>();
        for (int i = 0; i < BATCHES; i++) {
            List<Sealer.Value> values = IntStream.range(0, BATCH)
                    .mapToObj(at -> Sealer.Value.onNewLine(
                            at == 0 ? small : day.bidder, 0, Revision.EARLIEST, new Money(100 + at), Money.MAX, random))
                    .toList();
            Entries bids = new Sealer(day.cluster, day.id).seal(values, random);
            var header = new BatchHeader(
                    day.id, 0, LANE, i + 1, i * BATCH, BATCH, Digest.ZERO, Digest.ZERO, BatchHeader.NO_AIM, List.of());
            batches.add(new StampedBatch(header, 1, bids));
        }
        return batches;
    }
}
