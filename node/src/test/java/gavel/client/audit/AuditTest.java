package gavel.client.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import gavel.client.audit.Complaint.Verdict;
import gavel.client.audit.Finding.Kind;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.ReceiptFile;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.Receipt;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.lane.Tip;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.History;
import gavel.protocol.opening.Opened;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.Page;
import gavel.protocol.tally.Paging;
import gavel.protocol.tally.Register;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Revealed;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Standings;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Here, not with the client, because it audits what real validators did. */
class AuditTest {
    private static TwoDays days;

    /** The audits of the two auctions before the busy one. */
    private static AuditChain chain;

    /** A copy of the busy day's export, to spoil. */
    private Export export;

    private Settled day;

    // One of shard 0's bids, and where it counts.
    private Lane lane;
    private byte[] entries;
    private int victim;
    private Digest slot;

    @BeforeAll
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    static void run(@TempDir Path folder) throws Exception {
        days = new TwoDays(folder);
        chain = AuditChain.empty(days.cluster);
        for (Export earlier : List.of(days.earlier, days.quiet)) {
            chain = chain.with(audit(earlier, chain).link().orElseThrow());
        }
    }

    @BeforeEach
    void copy(@TempDir Path folder) throws IOException {
        export = new Export(folder);
        for (String name : files()) {
            export.write(name, days.busy.read(name));
        }
        day = Settled.read(days.cluster, export, days.auction);
        Page.Row row = export.read(Export.rows(0)).getFirst().page().rows().get(Page.ROWS / 2);
        Tip tip = day.auction().cut(0).orElseThrow().tip(row.rank().lane()).orElseThrow();
        lane = Lane.read(day, export, 0, tip);
        entries = export.read(Export.entries(0, lane.id()));
        victim = lane.header(row.rank().batch()).first() + row.rank().index();
        slot = row.slot();
    }

    @Test
    void anHonestDayPassesWithTheRightTotals() {
        Audit audit = audit();
        assertThat(audit.findings()).isEmpty();
        assertThat(audit.passed()).isTrue();
        Audit.Totals totals = audit.totals().orElseThrow();
        assertThat(totals.rows())
                .isEqualTo(Map.of(
                        "withdrawn",
                        5L,
                        "applied",
                        2L,
                        "over_deposit",
                        2L,
                        "won",
                        1L,
                        "lost",
                        298L,
                        "revoked",
                        1L,
                        "suspended",
                        1L));
        assertThat(totals.sold()).isEqualTo(1);
        assertThat(totals.money()).isEqualTo(new Books("3010.00", "2.02", "3007.98", true));
    }

    @Test
    void aDayWithNoBidsPasses() {
        Audit audit = audit(days.quiet, chain);
        assertThat(audit.passed()).isTrue();
        assertThat(audit.totals().orElseThrow().entries()).isZero();
    }

    @Test
    void anExportStartsBeforeTheListingWhereAnEarlierAuditEnds() {
        Basis first = basis(days.earlier);
        assertThat(first.startsFrom()).isEmpty();
        assertThat(basis(export).startsFrom()).isPresent().isEqualTo(first.leadsTo());
        assertThat(basis(export).reservesSigned()).isTrue();
    }

    @Test
    void anExportThatStartsAfterTheListingPassesAndSaysSo() {
        days.startLate(export, UnaryOperator.identity());
        assertThat(basis(export))
                .isEqualTo(
                        new Basis(basis(days.quiet).leadsTo(), basis(days.busy).leadsTo(), false));
    }

    @Test
    void anAuditPassesOnlyIfEarlierOnesProveItsStartAndEveryOtherResultInItsLog() {
        AuditChain none = AuditChain.empty(days.cluster);
        Audit alone = audit(export, none);
        assertThat(alone.verdict()).isEqualTo(Audit.Verdict.UNCHAINED);
        assertThat(alone.passed()).isFalse();
        assertThat(alone.link()).isEmpty();
        assertThat(alone.gaps()).hasSize(2).first().asString().contains("the audit of earlier would prove");

        Audit skipping = audit(export, none.with(chain.links().getFirst()));
        assertThat(skipping.verdict()).isEqualTo(Audit.Verdict.UNCHAINED);
        assertThat(skipping.gaps()).singleElement().asString().contains("the result of quiet");
        assertThat(audit().verdict()).isEqualTo(Audit.Verdict.PASSED);
    }

    @Test
    void trustInACheckpointIsHandedDownTheChain() {
        AuditChain none = AuditChain.empty(days.cluster);
        Digest start = basis(days.quiet).startsFrom().orElseThrow();
        assertThat(audit(days.quiet, none, Digest.ZERO).verdict()).isEqualTo(Audit.Verdict.UNCHAINED);
        AuditChain trusting = none.with(audit(days.quiet, none, start).link().orElseThrow());

        days.startLate(export, UnaryOperator.identity());
        Audit next = audit(export, trusting);
        assertThat(next.verdict()).isEqualTo(Audit.Verdict.PASSED_ON_TRUST);
        assertThat(next.link().orElseThrow().trusted()).containsExactly(start);
    }

    @Test
    void aChainCanBeginAtAnAuctionThatWasListedBeforeTheLastOneSettled() {
        AuditChain none = AuditChain.empty(days.cluster);
        List<Digest> named = Pattern.compile("checkpoint (\\p{XDigit}{64})")
                .matcher(String.join(" ", audit(export, none).gaps()))
                .results()
                .map(match -> Digest.fromHex(match.group(1)))
                .toList();
        assertThat(named).containsExactly(basis(days.quiet).leadsTo().orElseThrow());

        Audit begun = audit(export, none, named.getFirst());
        assertThat(begun.verdict()).isEqualTo(Audit.Verdict.PASSED_ON_TRUST);
        assertThat(begun.link().orElseThrow().trusted()).isEqualTo(named);
        assertThat(audit(export, none, basis(export).startsFrom().orElseThrow()).verdict())
                .as("trust that leaves a result unproved")
                .isEqualTo(Audit.Verdict.UNCHAINED);
    }

    @Test
    void anExportThatStartsBeforeTheChainsFirstLinkFollowsFromThatLink() {
        AuditChain none = AuditChain.empty(days.cluster);
        Digest start = basis(days.quiet).startsFrom().orElseThrow();
        Audit next =
                audit(export, none.with(audit(days.quiet, none, start).link().orElseThrow()));
        assertThat(next.verdict()).isEqualTo(Audit.Verdict.PASSED_ON_TRUST);
        assertThat(next.link().orElseThrow().trusted()).containsExactly(start);
    }

    @Test
    void aQuorumThatSignsAFalseFirstCheckpointIsCaughtByThePreviousAudit() {
        days.startLate(
                export,
                open -> new Snapshot.OpenAuction(
                        open.id(), open.number(), open.listedAt() - 1, open.terms(), open.cuts(), open.blinds()));
        export.write(Export.BALANCES, List.of());
        Audit alone = audit(export, AuditChain.empty(days.cluster));
        assertThat(alone.verdict()).isEqualTo(Audit.Verdict.UNCHAINED);

        Digest forged = alone.totals().orElseThrow().basis().startsFrom().orElseThrow();
        assertThat(audit(export, chain, forged).findings())
                .extracting(Finding::kind)
                .containsExactly(Kind.CHAIN);
    }

    @Test
    void aQuorumThatHandsOverOtherBalancesThanItsLogGivesIsCaught() {
        History log = day.stretch().history();
        Checkpoint end = day.after().orElseThrow();
        assertThat(HandoverAudit.replay(days.cluster, log, end).end()).contains(end);

        Checkpoint forged = new Checkpoint(end.height(), end.block(), List.of(Digest.ZERO), end.successor());
        assertThatThrownBy(() -> HandoverAudit.replay(days.cluster, log, forged))
                .hasMessageContaining("does not follow from the log");
    }

    @Test
    void aQuorumThatSignsASecondLogIsCaughtByTheAuditOfTheFirst() {
        AuditChain audited = chain.with(audit().link().orElseThrow());
        assertThat(audit(export, audited).verdict()).isEqualTo(Audit.Verdict.PASSED);
        days.settleFalsely(export, day.result());
        export.write(Export.BALANCES, List.of());
        assertThat(audit().verdict()).isEqualTo(Audit.Verdict.PASSED);
        assertThat(audit(export, audited).findings()).extracting(Finding::kind).containsExactly(Kind.CHAIN);
    }

    @Test
    void noShardLaneOrPageCanBeLeftOutRepeatedOrSwapped() {
        assertEachPartCounts(Export.rows(0), export.read(Export.rows(1)));
        assertEachPartCounts(Export.rows(1), days.quiet.read(Export.rows(1)));
        assertEachPartCounts(Export.LOG, days.quiet.read(Export.LOG));
        LaneId other = day.cut(1).getFirst().lane();
        assertEachPartCounts(Export.headers(0, lane.id()), export.read(Export.headers(1, other)));
        assertFails(Export.keys(0, lane.id()), export.read(Export.keys(1, other)));
        assertFails(Export.RESERVES, days.quiet.read(Export.RESERVES));
        assertFails(Export.BALANCES, days.quiet.read(Export.BALANCES));
    }

    @Test
    void aTraderCannotExportEveryonesBalances() {
        assertThat(days.refusal).hasMessageContaining("only the exchange may read the log");
    }

    @ParameterizedTest
    @ValueSource(
            ints = {
                0,
                Entries.LOT_AT + 3,
                Entries.KEY_AT,
                Entries.DEPOSIT_AT + 7,
                Entries.U_AT,
                Entries.BODY_AT,
                Entries.PROOF_AT,
                Entries.SIZE - 9
            })
    void aBidChangedAnywhereIsNamed(int offset) {
        entries[victim * Entries.SIZE + offset] ^= 1;
        assertNamed(Kind.CHANGED, slot, entries);
    }

    @Test
    void aDroppedBidIsNamed() {
        assertNamed(Kind.DROPPED, slot, splice(victim + 1, Entries.NONE));
    }

    @Test
    void anAddedBidIsNamed() {
        Sealer.Bidder stranger = new Sealer.Bidder(SigningKey.generate(new Random(1)), 0);
        Entries extra = new Sealer(days.cluster, days.auction)
                .seal(
                        List.of(Sealer.Value.withdrawal(stranger, 0, Line.FIRST, Revision.at(0), Entries.NO_MARK)),
                        new Random(1));
        assertNamed(Kind.ADDED, extra.slot(days.auction, 0, 0), splice(victim, extra));
    }

    @Test
    void aRepeatedBidIsNamed() {
        assertNamed(Kind.ADDED, slot, splice(victim, new Entries(entries).only(victim)));
    }

    @Test
    void noFileCanLoseOrChangeABitUnnoticed() throws IOException {
        Random random = new Random(2);
        for (String name : files()) {
            byte[] real = export.read(name);
            if (name.endsWith(".json") || real.length == 0) {
                continue;
            }
            for (int round = 0; round < 4; round++) {
                byte[] spoiled = round == 0 ? Arrays.copyOf(real, real.length - 1) : real.clone();
                int at = random.nextInt(real.length);
                if (round > 0) {
                    spoiled[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                }
                export.write(name, spoiled);
                assertThat(audit().passed())
                        .as("%s, round %d, byte %d", name, round, at)
                        .isFalse();
            }
            Files.delete(export.folder().resolve(name));
            assertThat(audit().findings()).contains(Finding.of(Kind.FILE, name + " is missing"));
            export.write(name, real);
        }
    }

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
        assertThat(audit().findings()).extracting(Finding::kind).containsExactly(Kind.LOG);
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
                        open.cuts(),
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
    @ExpectedToFail(
            value = "a chunk's proofs were made before the bar, and can be checked only with every entry's share",
            withExceptions = AssertionError.class)
    void theEvidenceOpensNoBarredBid() {
        Rank rank = rows(0, Status.REVOKED).getFirst().rank();
        List<CheckedBatch> batches = cut().stream()
                .filter(batch -> batch.batch().header().lane().equals(rank.lane()))
                .toList();
        int place = batches.get(rank.batch() - 1).batch().header().first() + rank.index();
        assertThat(open(rank.lane(), batches)[place]).isEqualTo(Amounts.UNOPENABLE);
    }

    @Test
    void aQuorumThatIgnoresARevocationIsCaught() {
        Digest stolen = rows(0, Status.REVOKED).getFirst().slot();
        History log = day.stretch().history();
        History before = new History(
                log.base(),
                log.pages(),
                log.blocks().stream()
                        .takeWhile(block -> block.body().commands().stream().noneMatch(AuditTest::isRevocation))
                        .toList());
        publishFalsely(before.replay(days.cluster).auction(days.auction).orElseThrow(), cut(), _ -> {});
        assertChanged(stolen, "amount 9.99 in place of none, status lost in place of revoked");
    }

    @Test
    void aQuorumThatBarsAnAccountWithNoOrderIsCaught() {
        Digest barred = rows(0, Status.SUSPENDED).getFirst().slot();
        days.logFalsely(
                export,
                command -> command instanceof Order order && order.instruction() instanceof Instruction.Suspend suspend
                        ? Order.sign(
                                days.cluster,
                                LocalRoster.EXCHANGE,
                                order.issuedNs(),
                                new Instruction.Suspend(suspend.account(), false))
                        : command);
        assertChanged(barred, "status suspended in place of lost");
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

    @Test
    void aRealReceiptLeadsToItsRow() {
        Complaint complaint = settle(days.receipts.get(41));
        assertThat(complaint.verdict()).isEqualTo(Verdict.COUNTED);
        assertThat(complaint.row().orElseThrow().amount()).contains(new Money(42));
        assertThat(settle(days.receipts.getLast()).verdict()).isEqualTo(Verdict.COUNTED);
    }

    @Test
    void aReceiptBeyondTheCutProvesALossOnlyIfAQuorumSignedIt() {
        ReceiptFile real = days.receipts.getFirst();
        ReceiptHeader header = real.receipt().next().header();
        ReceiptHeader beyond =
                new ReceiptHeader(days.auction, 0, header.lane(), 999, 0, 0, header.root(), header.previous());
        Function<Certificate, ReceiptFile> claim = votes -> new ReceiptFile(
                real.slot(),
                new Receipt(new CertifiedHeader(beyond, votes), real.receipt().path()));
        assertThat(settle(claim.apply(days.conspire(0, beyond.digest()))).verdict())
                .isEqualTo(Verdict.LOST);
        assertThat(settle(claim.apply(real.receipt().next().certificate())).verdict())
                .isEqualTo(Verdict.FALSE_RECEIPT);
    }

    @Test
    void anothersReceiptProvesNothingAndADamagedExportDecidesNothing() {
        ReceiptFile real = days.receipts.getFirst();
        assertThat(settle(new ReceiptFile(Digest.ZERO, real.receipt())).verdict())
                .isEqualTo(Verdict.FALSE_RECEIPT);
        export.write(Export.rows(0), export.read(Export.rows(0)).subList(1, 3));
        assertThat(settle(real).verdict()).isEqualTo(Verdict.UNDECIDED);
        assertThatThrownBy(() -> Complaint.settle(days.cluster, days.quiet, real))
                .hasMessageContaining("the export is of");
    }

    private static boolean isRevocation(Command command) {
        return command instanceof Order order && order.instruction() instanceof Instruction.Revoke;
    }

    private List<RevealedRow> rows(int shard, Status status) {
        return new RowList(day.result(), export.read(Export.rows(shard)))
                .rows()
                .filter(row -> row.status() == status)
                .toList();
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

    private Audit audit() {
        return audit(export, chain);
    }

    private static Audit audit(Export export, AuditChain earlier, Digest... trusted) {
        return Audit.of(days.cluster, export, earlier, Set.of(trusted), Progress.NONE);
    }

    private Complaint settle(ReceiptFile claim) {
        return Complaint.settle(days.cluster, export, claim);
    }

    private static Basis basis(Export sound) {
        Audit audit = Audit.of(days.cluster, sound, Progress.NONE);
        assertThat(audit.findings()).isEmpty();
        return audit.totals().orElseThrow().basis();
    }

    private <T> void assertEachPartCounts(Export.Parts<T> file, List<T> foreign) {
        List<T> real = export.read(file);
        assertFails(file, foreign);
        assertFails(file, real.subList(1, real.size()));
        assertFails(file, real.subList(0, real.size() - 1));
        assertFails(
                file, Stream.concat(real.stream(), Stream.of(real.getLast())).toList());
        if (real.size() > 1) {
            assertFails(file, real.reversed());
        }
    }

    /** The audit fails, and no damage makes a true receipt look lost or false. */
    private <T> void assertFails(Export.Parts<T> file, List<T> doctored) {
        byte[] real = export.read(file.name());
        export.write(file, doctored);
        assertThat(audit().passed()).as(file.name()).isFalse();
        assertThat(List.of(days.receipts.getFirst(), days.receipts.getLast()))
                .allSatisfy(claim -> assertThat(settle(claim).verdict()).isIn(Verdict.COUNTED, Verdict.UNDECIDED));
        export.write(file.name(), real);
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

    private static List<String> files() throws IOException {
        try (Stream<Path> all = Files.walk(days.busy.folder())) {
            return all.filter(Files::isRegularFile)
                    .map(file -> days.busy.folder().relativize(file).toString())
                    .sorted()
                    .toList();
        }
    }

    /** The lane up to the victim, then {@code insert}, then the lane from {@code resume} on. */
    private byte[] splice(int resume, Entries insert) {
        Entries all = new Entries(entries);
        return Entries.concat(List.of(all.slice(0, victim), insert, all.slice(resume, all.count())))
                .bytes();
    }

    private void assertNamed(Kind kind, Digest named, byte[] spoiled) {
        export.write(Export.entries(0, lane.id()), spoiled);
        Audit audit = audit();
        assertThat(audit.passed()).isFalse();
        assertThat(audit.findings().stream().filter(found -> found.kind() != Kind.FILE))
                .extracting(Finding::kind, found -> found.slot().orElseThrow())
                .containsExactly(tuple(kind, named));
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
                        days.cluster, days.auction, Map.of(id, batches), List.of(), export.read(Export.keys(0, id)))
                .amounts(id);
    }

    /** Has a quorum sign shard 0's rows as made from these batches, with the victim's lane's amounts changed. */
    private void publishFalsely(Auction auction, List<CheckedBatch> batches, Consumer<long[]> change) {
        Paging paging = new Paging(Standings.of(new Register(2, 1).add(batches), auction, 0));
        Revealed rows = new Revealed(days.auction, List.of(paging.hash(0, 1).open(id -> {
            List<CheckedBatch> own = batches.stream()
                    .filter(batch -> batch.batch().header().lane().equals(id))
                    .toList();
            long[] amounts = open(id, own);
            if (id.equals(lane.id())) {
                change.accept(amounts);
            }
            return amounts;
        })));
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
