package gavel.protocol.tally;

import static gavel.protocol.tally.Status.BAD_SIGNATURE;
import static gavel.protocol.tally.Status.INCOMPLETE;
import static gavel.protocol.tally.Status.LOST;
import static gavel.protocol.tally.Status.UNFUNDED;
import static gavel.protocol.tally.Status.WITHDRAWN;
import static gavel.protocol.tally.Status.WON;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Listing;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Commit;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.file.Json;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.protocol.market.Ties;
import gavel.protocol.opening.Opened;
import gavel.protocol.tally.MadeUpDay.Entry;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One lot, on which every deposit is 100. Account 0 has funds for two bids. */
class SetRulesTest {

    private static final long TAG = 7;
    private static final int STRANGER = 2;

    /** @param index a commit's count */
    private record Sent(Entry entry, long tag, int index, Optional<Digest> commits, int flags) {
        Sent(Entry entry, long tag, int index, Optional<Digest> commits) {
            this(entry, tag, index, commits, 0);
        }

        Sent sweeping() {
            return new Sent(entry, tag, index, commits, 16);
        }

        Sent havingSeen(Sent seen) {
            return new Sent(entry, seen.entry.revision(), index, commits, 32);
        }

        Sent tiedTo(Sent bid) {
            return new Sent(entry, bid.entry.revision(), index, commits, 8);
        }

        Sent forged() {
            return new Sent(entry.copy(false), tag, index, commits);
        }
    }

    private MadeUpDay day = new MadeUpDay(1, 1, new long[] {200, 1_000});
    private final SplittableRandom random = new SplittableRandom(1);
    private final Sent morning = single(0, 1, 0, 40);
    private final Sent first = member(1, TAG, 0, 1, 50);
    private final Sent second = member(1, TAG, 1, 2, 30);
    private final Sent commit = commit(first, second);

    @Test
    void aSetCountsOnlyWithItsCommitAndEveryMember() {
        assertThat(statuses(morning, first, second, commit)).containsExactly(WITHDRAWN, WON, LOST);
        assertThat(statuses(morning, first, second)).containsExactly(WON, INCOMPLETE, INCOMPLETE);
        assertThat(statuses(morning, first, commit)).containsExactly(WON, INCOMPLETE);
        assertThat(statuses(morning, first, second.forged(), commit)).containsExactly(WON, INCOMPLETE, BAD_SIGNATURE);
        assertThat(statuses(morning, first, second, commit.forged())).containsExactly(WON, INCOMPLETE, INCOMPLETE);
        assertThat(statuses(morning, first, second, commit.forged(), commit)).containsExactly(WITHDRAWN, WON, LOST);
        assertThat(rows(morning, first).getLast().amount()).isEmpty();
    }

    @Test
    void aKeyOfNoAccountCompletesNoSet() {
        Sent member = new Sent(single(STRANGER, 1, 1, 50).entry, TAG, 0, Optional.empty());
        Sent itsCommit = commit(member);
        assertThat(statuses(member, itsCommit)).containsExactly(BAD_SIGNATURE);
        assertThat(rows(member, itsCommit)).isEqualTo(rows(member));
        assertThat(reveal(List.of(member, itsCommit)).leafOf(itsCommit.entry.slot()))
                .isEmpty();
    }

    @Test
    void anAbandonedSetLeavesNoGapInItsLine() {
        Sent rival = single(1, 1, 0, 40);
        List<RevealedRow> rows = rows(morning, rival, first, single(0, 1, 2, 40));
        assertThat(rows).extracting(RevealedRow::status).containsExactly(WITHDRAWN, LOST, INCOMPLETE, WON);
        assertThat(rows.getLast().replaces()).contains(morning.entry.slot());
    }

    @Test
    void aSetRanksFromTheLatestOfItsMembersAndItsEarliestCommit() {
        Sent rival = single(1, 1, 0, 50);
        assertThat(statuses(commit, first, rival, second)).containsExactly(LOST, WON, LOST);
        assertThat(statuses(first, second, rival, commit)).containsExactly(LOST, LOST, WON);
        assertThat(statuses(first, second, commit, rival, commit(first, second)))
                .containsExactly(WON, LOST, LOST);
    }

    @Test
    void membersTakeTheirDepositsAtTheSetsRankAndByIndex() {
        assertThat(statuses(second, first, single(0, 3, 0, 10), commit)).containsExactly(UNFUNDED, WON, LOST);
    }

    @Test
    void ofTwoSetsWithOneRevisionTheLowerTagStandsOnEveryLine() {
        Sent one = member(1, -TAG, 0, 1, 60);
        Sent two = member(1, -TAG, 1, 2, 60);
        assertThat(statuses(first, second, commit, one, two, commit(one, two)))
                .containsExactly(WON, LOST, WITHDRAWN, WITHDRAWN);
    }

    @Test
    void aKeyThatContradictsItselfGetsOneAnswerHoweverItsEntriesAreFiled() {
        Entry lowest =
                new Entry(0, 0, 100, 90, second.entry.replaces(), second.entry.revision(), false, true, Digest.ZERO);
        assertThat(statuses(first, second, commit, new Sent(lowest, TAG, 1, Optional.empty())))
                .containsOnly(INCOMPLETE);
        assertThat(statuses(first, second, commit(first), commit)).containsExactly(WON, INCOMPLETE);
    }

    @Test
    void theFateOfACommitThatCountsIsItsFirstMembersRow() {
        Digest slot = commit.entry.slot();
        Revealed whole = reveal(List.of(second, first, commit));
        assertThat(whole.slots(0)).contains(slot).isEqualTo(whole.page(0).page().slots());
        assertThat(
                        whole
                                .page(whole.leafOf(slot).orElseThrow())
                                .bySlot(day.result(whole).lots().getFirst())
                                .entrySet()
                                .stream()
                                .filter(row -> row.getKey().equals(slot))
                                .map(Map.Entry::getValue)
                                .findAny()
                                .map(RevealedRow::slot))
                .contains(first.entry.slot());
        assertThat(reveal(List.of(first, commit)).leafOf(slot)).isEmpty();
        assertThat(reveal(List.of(first, second, commit.forged())).leafOf(slot)).isEmpty();
    }

    @Test
    void aBookEndsItsAccountsEarlierBidsOnceItIsComplete() {
        Sent unseen = single(0, 3, 0, 90);
        assertThat(statuses(first, second, commit.sweeping(), unseen, single(1, 3, 0, 10)))
                .containsExactly(WON, LOST, WITHDRAWN, LOST);
        assertThat(statuses(first, commit.sweeping(), unseen)).containsExactly(INCOMPLETE, WON);
        assertThat(statuses(first, commit(first).sweeping(), single(0, 3, 2, 90)))
                .containsExactly(LOST, WON);
        Sent rival = member(1, -TAG, 0, 3, 60);
        assertThat(statuses(
                        first, commit(first).sweeping(), rival, commit(rival).sweeping()))
                .containsExactly(WON, WITHDRAWN);
    }

    @Test
    void aPriceThatWasSweptLosesItsTieAndOneThatABookKeptDoesNot() {
        Sent early = single(0, 3, 0, 90);
        assertThat(statuses(early, single(1, 1, 0, 90), first, commit(first).sweeping(), single(0, 3, 2, 90)))
                .containsExactly(WITHDRAWN, WON, LOST, LOST);
        assertThat(statuses(
                        single(0, 1, 0, 50),
                        single(1, 1, 0, 50),
                        first,
                        commit(first).sweeping()))
                .containsExactly(WITHDRAWN, LOST, WON);
    }

    @Test
    void aSweepingWithdrawalEndsTheEarlierBidsOfItsLot() {
        assertThat(statuses(withdrawal(2, 1).sweeping(), morning, single(0, 3, 2, 10)))
                .containsExactly(Status.APPLIED, WITHDRAWN, WON);
    }

    @Test
    void aConditionalChangeOverridesAPriceAndLapsesAfterAWithdrawalOrASweep() {
        day = new MadeUpDay(1, 1, new long[] {200, 1_000}, MadeUpDay.Release.V5);
        Sent change = single(0, 1, 5, 90).havingSeen(morning);
        assertThat(statuses(morning, first, commit(first).sweeping(), change))
                .containsExactly(WITHDRAWN, WITHDRAWN, WON);
        assertThat(statuses(change)).containsExactly(WON);
        assertThat(statuses(morning, withdrawal(1, 1), change)).containsExactly(WITHDRAWN, Status.APPLIED, WITHDRAWN);
        assertThat(statuses(morning, withdrawal(2, 1).sweeping(), single(0, 1, 2, 10), change))
                .containsExactly(WITHDRAWN, Status.APPLIED, WON, WITHDRAWN);
    }

    @Test
    void noSweepEndsAPlainBid() {
        Entry plain = new Entry(0, 0, 100, 90, Optional.empty(), 0, false, true, MadeUpDay.slot(random));
        assertThat(statuses(first, commit(first).sweeping(), new Sent(plain, 0, 0, Optional.empty())))
                .containsExactly(LOST, WON);
    }

    @Test
    void aTiedWithdrawalEndsItsBidWhereverALateBookPutsIt() {
        Sent bid = single(0, 1, 0, 30);
        Sent change = withdrawal(1, 2).tiedTo(bid);

        assertThat(statuses(bid, change, first, second)).startsWith(Status.WITHDRAWN, Status.APPLIED);
        assertThat(statuses(bid, change, first, second, commit.sweeping()))
                .containsExactly(Status.WITHDRAWN, Status.APPLIED, Status.WON, Status.WITHDRAWN);
    }

    @Test
    void aTiedChangeThatGetsALineOfItsOwnNeedsFundsOfItsOwn() {
        Sent bid = single(0, 1, 0, 20);
        Sent change = single(0, 1, 2, 60).tiedTo(bid);

        assertThat(statuses(bid, single(0, 2, 0, 50), first, second, commit.sweeping(), change))
                .containsExactly(Status.WITHDRAWN, Status.WITHDRAWN, Status.WON, Status.LOST, Status.UNFUNDED);
    }

    @Test
    void aTiedChangeThatRepeatsItsBidHasTheRankOfTheRowThatItFinds() {
        Sent bid = single(0, 2, 0, 50);
        Sent change = single(0, 2, 2, 50).tiedTo(bid);

        assertThat(statuses(bid, first, second, commit.sweeping(), single(1, 1, 0, 50), change))
                .containsExactly(Status.WITHDRAWN, Status.WITHDRAWN, Status.LOST, Status.LOST, Status.WON);
    }

    private Sent withdrawal(int line, int ms) {
        Entry bid = single(0, line, ms, 0).entry;
        return new Sent(
                new Entry(0, 0, 0, Amounts.UNOPENABLE, bid.replaces(), bid.revision(), true, true, bid.slot()),
                0,
                0,
                Optional.empty());
    }

    /** What the TypeScript client must make of the same bytes. */
    record Vectors(
            Listing listing, byte[] listingBytes, byte[] lot, byte[] page, LotResult result, List<RevealedRow> rows) {}

    @Test
    void theCommittedVectorsOfAMarketAreWhatThisCodeMakes() throws IOException {
        Product product = new Product(
                Optional.of(8),
                15,
                Optional.of("2027-03-01T13:00+01:00"),
                Optional.of("HU-RS"),
                Optional.of("10YHU-MAVIR----U"));
        day = new MadeUpDay(
                1,
                new MarketRules(Ties.EQUAL, Collateral.LIMIT),
                List.of(Listing.Lot.named("13:00").with(product)),
                new long[] {40, 1_000},
                MadeUpDay.Release.V5);
        Listing listing = day.auction.listing();
        OpenedCut cut = open(List.of(
                morning, second, first, single(1, 1, 0, 50), commit, single(1, 2, 0, 20), member(2, TAG, 0, 1, 60)));
        PerLot cleared = Clearing.ofAll(day.auction, new long[1], List.of(cut));
        Revealed revealed = cut.reveal(cleared);
        ProvedLot lot = MadeUpDay.lot(Result.merge(day.auction, new long[1], cleared, List.of(revealed.tally())), 0);
        Vectors vectors = new Vectors(
                listing,
                Wire.encode(listing),
                Wire.encode(lot),
                Wire.encode(revealed.page(0)),
                lot.result(),
                RevealedRow.all(lot, List.of(revealed.page(0))).orElseThrow());
        Path made = Files.writeString(Path.of("target/market-vectors.json"), Json.pretty(vectors) + "\n");
        assertThat(made).hasSameTextualContentAs(Path.of("src/test/resources/market-vectors.json"));
    }

    private Sent single(int account, int line, int ms, long cents) {
        return new Sent(
                new Entry(
                        account,
                        0,
                        100,
                        cents,
                        Optional.of(new Digest(0, line, 0, 0)),
                        Revision.LEAST + ms,
                        false,
                        true,
                        MadeUpDay.slot(random)),
                0,
                0,
                Optional.empty());
    }

    private Sent member(int ms, long tag, int index, int line, long cents) {
        return new Sent(single(0, line, ms, cents).entry, tag, index, Optional.empty());
    }

    private Sent commit(Sent... members) {
        Commit made =
                Commit.of(Stream.of(members).map(member -> member.entry.slot()).toList());
        return new Sent(
                single(members[0].entry.account(), 1, 1, 0).entry,
                members[0].tag,
                made.count(),
                Optional.of(made.slots()));
    }

    private List<Status> statuses(Sent... inRankOrder) {
        return rows(inRankOrder).stream().map(RevealedRow::status).toList();
    }

    /** In the order given, without the commits. Many orders of filing must agree on them. */
    private List<RevealedRow> rows(Sent... inRankOrder) {
        List<List<RevealedRow>> outcomes = Stream.generate(() -> reveal(List.of(inRankOrder)))
                .limit(40)
                .map(revealed ->
                        revealed.page(0).rows(day.result(revealed).lots().getFirst()))
                .distinct()
                .toList();
        assertThat(outcomes).hasSize(1);
        return outcomes.getFirst();
    }

    private Revealed reveal(List<Sent> inRankOrder) {
        return open(inRankOrder).reveal(PerLot.NOTHING);
    }

    private OpenedCut open(List<Sent> inRankOrder) {
        LaneId lane = new LaneId(1, 1);
        List<CheckedBatch> batches = new ArrayList<>();
        for (Sent sent : inRankOrder) {
            int at = batches.size();
            BatchHeader header = new BatchHeader(
                    day.auction.id(), 0, lane, at + 1, at, 1, Digest.ZERO, Digest.ZERO, BatchHeader.NO_AIM, List.of());
            CheckedBatch plain = MadeUpDay.batch(header, at + 1, List.of(sent.entry), false);
            ByteBuffer bytes = ByteBuffer.wrap(plain.batch().entries().bytes().clone())
                    .putLong(Entries.TAG_AT, sent.tag)
                    .putInt(Entries.INDEX_AT, sent.index);
            sent.commits.ifPresent(hash -> bytes.put(Entries.KIND_AT, (byte) 3)
                    .putLong(Entries.DEPOSIT_AT, 0)
                    .put(Entries.LINE_AT, hash.bytes()));
            bytes.array()[Entries.KIND_AT] |= (byte) sent.flags;
            batches.add(new CheckedBatch(
                    new StampedBatch(header, at + 1, new Entries(bytes.array())), plain.slots(), plain.wellSigned()));
        }
        Collections.shuffle(batches, random);
        Opened opened = new Opened(
                Map.of(
                        lane,
                        inRankOrder.stream()
                                .mapToLong(sent -> sent.entry.amount())
                                .toArray()),
                Map.of(
                        lane,
                        inRankOrder.stream()
                                .mapToInt(_ -> day.auction.listing().hasDivisibleLots() ? 3 : 0)
                                .toArray()),
                new long[0]);
        return day.open(0, new MadeUpDay.Shard(batches, opened), 1);
    }
}
