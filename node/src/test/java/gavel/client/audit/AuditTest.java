package gavel.client.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.ClusterException;
import gavel.client.audit.Complaint.Verdict;
import gavel.client.audit.Finding.Kind;
import gavel.protocol.Money;
import gavel.protocol.file.ReceiptFile;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Receipt;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.History;
import gavel.protocol.market.Collateral;
import gavel.protocol.quorum.Certificate;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Honest days, the chain of audits, and receipts. */
class AuditTest extends OnExportedDays {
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
        assertThat(totals.money()).isEqualTo(new Books(Collateral.DEPOSIT, "3010.00", "2.02", "3007.98", true));
        assertThat(totals.money().describe()).isEqualTo("3010.00 in deposits = 2.02 charged + 3007.98 refunded");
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
                        open.id(),
                        open.number(),
                        open.listedAt() - 1,
                        open.terms(),
                        open.withdrawn(),
                        open.cuts(),
                        open.accountsAtFirstCut(),
                        open.blinds()));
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
    void aTraderCannotExportEveryonesBalances() {
        assertThat(days.refusal).hasMessageContaining("only the exchange may read this");
    }

    @Test
    void aPassThatRunsOutEndsTheExportInsteadOfLeavingOutTheBalances() {
        assertThat(days.expiry)
                .isInstanceOfSatisfying(
                        ClusterException.class, e -> assertThat(e.isAboutPass()).isTrue());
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

    private static Basis basis(Export sound) {
        Audit audit = Audit.of(days.cluster, sound, Progress.NONE);
        assertThat(audit.findings()).isEmpty();
        return audit.totals().orElseThrow().basis();
    }
}
