package gavel.client.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import gavel.client.audit.Complaint.Verdict;
import gavel.client.audit.Finding.Kind;
import gavel.node.LocalRoster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.file.ReceiptFile;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Rank;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.History;
import gavel.protocol.opening.Opened;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.OpenedCut;
import gavel.protocol.tally.PerLot;
import gavel.protocol.tally.Register;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Revealed;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Standings;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A quorum that signs what the rules do not give, and what an audit sees of barred bids. */
class LyingQuorumTest extends OnExportedDays {
    @Test
    void aQuorumThatSignsTheWrongWinnerIsCaught() {
        Offer real = day.result().lots().getFirst().winner().orElseThrow();
        sellNorthTo(new Offer(real.slot(), real.account(), new Money(101), real.rank()));
        assertThat(audit().findings())
                .extracting(Finding::kind, Finding::slot)
                .containsExactly(tuple(Kind.WINNER, Optional.of(real.slot())), tuple(Kind.MONEY, Optional.empty()));
    }

    @Test
    void aQuorumThatSellsToNoAccountIsCaught() {
        Offer real = day.result().lots().getFirst().winner().orElseThrow();
        sellNorthTo(new Offer(real.slot(), "nobody", real.amount(), real.rank()));
        assertThat(audit().findings()).extracting(Finding::kind).containsExactly(Kind.LOG);
        assertThat(settle(days.receipts.getFirst()).verdict()).isEqualTo(Verdict.UNDECIDED);
    }

    @Test
    void aQuorumThatSwapsTheReservesIsCaught() {
        days.logFalsely(
                export,
                command -> command
                                        instanceof
                                        Order(
                                                long issuedNs,
                                                var _,
                                                Order.After(long height, Instruction.ListAuction terms),
                                                var signature)
                                && terms.listing().name().equals("busy")
                        ? new Order(
                                issuedNs,
                                new Order.After(
                                        height,
                                        new Instruction.ListAuction(
                                                terms.listing(),
                                                terms.reserves().reversed())),
                                signature)
                        : command);
        assertThat(audit().findings())
                .singleElement()
                .matches(found -> found.kind() == Kind.LOG && found.detail().contains("a forged order, ListAuction"));
    }

    @Test
    void aQuorumThatSwapsTheLotsInItsCheckpointIsCaught() {
        Listing real = day.auction().listing();
        Listing swapped = new Listing(real.name(), real.closeNs(), real.lots().reversed());
        days.startLate(
                export,
                open -> new Snapshot.OpenAuction(
                        open.id(),
                        open.number(),
                        open.listedAt(),
                        new Instruction.ListAuction(swapped, open.terms().reserves()),
                        open.withdrawn(),
                        open.cuts(),
                        open.accountsAtFirstCut(),
                        open.blinds()));
        List<LotResult> lots = IntStream.range(0, 2)
                .mapToObj(at -> {
                    LotResult lot = day.result().lots().get(at);
                    return new LotResult(swapped.lots().get(at).name(), lot.reserve(), lot.rows(), lot.winner());
                })
                .toList();
        days.settleFalsely(export, new Result(days.auction, day.result().revealed(), lots));
        export.write(Export.BALANCES, List.of());
        assertThat(audit().findings()).extracting(Finding::kind).containsExactly(Kind.LOG);
    }

    @Test
    void aQuorumThatPublishesAFalseAmountIsCaught() {
        publishFalsely(day.auction(), cut(), amounts -> amounts[victim] = 333);
        assertThat(audit().findings())
                .anyMatch(found -> found.kind() == Kind.CHANGED
                        && found.slot().equals(Optional.of(slot))
                        && found.detail().contains("amount 3.33 in place of"));
    }

    @Test
    void aQuorumThatLetsAnOverriddenPriceStandIsCaught() {
        RevealedRow withdrawal = rows(0, Status.APPLIED).getFirst();
        List<CheckedBatch> denied = cut().stream()
                .map(batch -> {
                    BitSet signed = new BitSet();
                    batch.wellSigned().stream()
                            .filter(i -> !batch.slot(i).equals(withdrawal.slot()))
                            .forEach(signed::set);
                    return new CheckedBatch(batch.batch(), batch.slots(), signed);
                })
                .toList();
        publishFalsely(day.auction(), denied, _ -> {});
        assertChanged(withdrawal.replaces().orElseThrow(), "status lost in place of withdrawn");
    }

    @Test
    void aQuorumThatRanksAnUnchangedPriceFromItsLastSealingIsCaught() {
        RevealedRow winner = rows(0, Status.WON).getFirst();
        RevealedRow rival = rows(1, Status.LOST).stream()
                .filter(row -> row.amount().equals(winner.amount()))
                .findAny()
                .orElseThrow();
        assertThat(rival.rank()).isLessThan(winner.rank());
        sellNorthTo(new Offer(rival.slot(), rival.account(), rival.amount().orElseThrow(), rival.rank()));
        assertThat(audit().findings())
                .extracting(Finding::kind, Finding::slot)
                .contains(tuple(Kind.WINNER, Optional.of(winner.slot())));
    }

    @ParameterizedTest
    @EnumSource(names = {"REVOKED", "SUSPENDED"})
    void aBarredBidHasNoAmountAndNoSharesAndItsReceiptLeadsToItsRow(Status status) {
        RevealedRow barred = rows(0, status).getFirst();
        assertThat(barred.amount()).isEmpty();
        assertThat(days.shared).hasSize(TwoDays.LINES / 2 + 1).doesNotContain(barred.slot());
        assertThat(days.receipts)
                .filteredOn(receipt -> receipt.slot().equals(barred.slot()))
                .map(receipt -> settle(receipt).row())
                .containsExactly(Optional.of(barred));
    }

    @Test
    void theEvidenceOpensNoBarredBid() {
        Rank rank = rows(0, Status.REVOKED).getFirst().rank();
        List<CheckedBatch> batches = cut().stream()
                .filter(batch -> batch.batch().header().lane().equals(rank.lane()))
                .toList();
        int place = batches.get(rank.batch() - 1).batch().header().first() + rank.index();
        assertThat(open(rank.lane(), batches)[place]).isEqualTo(Amounts.UNOPENABLE);
        assertThat(export.read(Export.keys(0, rank.lane())))
                .filteredOn(chunk ->
                        chunk.id().start() <= place && place < chunk.id().end())
                .singleElement()
                .matches(chunk ->
                        chunk.combination().skips().has(place - chunk.id().start()));
    }

    @Test
    void aQuorumThatIgnoresARevocationIsCaught() {
        Digest stolen = rows(0, Status.REVOKED).getFirst().slot();
        History log = day.stretch().history();
        History before = new History(
                log.base(),
                log.pages(),
                log.blocks().stream()
                        .takeWhile(block -> block.body().commands().stream().noneMatch(LyingQuorumTest::isRevocation))
                        .toList());
        publishFalsely(before.replay(days.cluster).auction(days.auction).orElseThrow(), cut(), _ -> {});
        assertChanged(stolen, "status unopenable in place of revoked");
    }

    @Test
    void aQuorumThatBarsAnAccountWithNoOrderIsCaught() {

        days.logFalsely(
                export,
                command -> command instanceof Order order && order.instruction() instanceof Instruction.Suspend suspend
                        ? Order.sign(
                                days.cluster,
                                LocalRoster.EXCHANGE,
                                order.issuedNs(),
                                new Instruction.Suspend(suspend.account(), false))
                        : command);
        assertThat(audit().findings())
                .anyMatch(found -> found.kind() == Kind.SHARES && found.detail().contains("leaves a bid sealed"));
    }

    @Test
    void aQuorumThatLeavesBidsOutOfTheRowsIsCaughtAndTheirReceiptsProveIt() {
        publishFalsely(
                day.auction(),
                cut().stream()
                        .filter(batch -> batch.batch().header().count() == 0)
                        .toList(),
                _ -> {});
        List<ReceiptFile> lost = days.receipts.stream()
                .filter(claim -> claim.receipt().rank().shard() == 0)
                .toList();
        assertThat(audit().findings().stream()
                        .filter(found -> found.kind() == Kind.DROPPED)
                        .map(found -> found.slot().orElseThrow()))
                .containsExactlyInAnyOrderElementsOf(
                        lost.stream().map(ReceiptFile::slot).toList());
        assertThat(settle(lost.getFirst()).verdict()).isEqualTo(Verdict.LOST);
    }

    private static boolean isRevocation(Command command) {
        return command instanceof Order order && order.instruction() instanceof Instruction.Revoke;
    }

    private void assertChanged(Digest named, String how) {
        assertThat(audit().findings())
                .filteredOn(
                        found -> found.kind() == Kind.CHANGED && found.slot().equals(Optional.of(named)))
                .singleElement()
                .extracting(Finding::detail)
                .asString()
                .contains(how);
    }

    private void sellNorthTo(Offer winner) {
        LotResult north = day.result().lots().getFirst();
        LotResult rigged = new LotResult(north.lot(), north.reserve(), north.rows(), Optional.of(winner));
        days.settleFalsely(
                export,
                new Result(
                        days.auction,
                        day.result().revealed(),
                        List.of(rigged, day.result().lots().getLast())));
    }

    private List<CheckedBatch> cut() {
        return day.cut(0).stream()
                .flatMap(
                        tip -> Lane.read(day, export, 0, tip)
                                .stamped(export.read(Export.entries(0, tip.lane())))
                                .orElseThrow()
                                .stream())
                .flatMap(batch -> CheckedBatch.check(List.of(batch)).stream())
                .toList();
    }

    /** The amounts of one of shard 0's lanes, from the validators' evidence. */
    private long[] open(LaneId id, List<CheckedBatch> batches) {
        return Opened.verify(
                        days.cluster,
                        days.auction,
                        Map.of(id, batches),
                        day.auction().bidders()::isBarred,
                        List.of(),
                        export.read(Export.keys(0, id)))
                .amounts(id);
    }

    /** Has a quorum sign shard 0's rows as made from these batches, with the victim's lane's amounts changed. */
    private void publishFalsely(Auction auction, List<CheckedBatch> batches, Consumer<long[]> change) {
        Map<LaneId, long[]> amounts = new HashMap<>();
        batches.stream()
                .collect(Collectors.groupingBy(batch -> batch.batch().header().lane()))
                .forEach((id, own) -> amounts.put(id, open(id, own)));
        change.accept(amounts.get(lane.id()));
        Standings standings = Standings.of(new Register(2, auction.rules(), 1).add(batches), auction, 0);
        Revealed rows =
                OpenedCut.of(standings, new Opened(amounts, new long[0]), 1).reveal(PerLot.NOTHING);
        export.write(
                Export.rows(0),
                IntStream.range(0, rows.leaves()).mapToObj(rows::page).toList());
        days.settleFalsely(
                export,
                new Result(
                        days.auction,
                        List.of(rows.tally().revealed(), day.result().revealed().getLast()),
                        day.result().lots()));
    }
}
