package gavel.client.audit;

import gavel.protocol.Cluster;
import gavel.protocol.bid.Scope;
import gavel.protocol.file.Evidence;
import gavel.protocol.file.ReceiptFile;
import gavel.protocol.file.RowProofFile;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.Receipt;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.ledger.Ended;
import gavel.protocol.quorum.Checks;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The answer to "my bid was lost". A receipt names a place in a lane, so it needs neither the bid nor the trader's word.
 *
 * @param slot that of the entry which the file asks about
 * @param row the slot's row, if it has one
 */
public record Complaint(Verdict verdict, Digest slot, String reason, Optional<RevealedRow> row) {
    public enum Verdict {
        /** The receipt is real and was honoured, and its bid competed or its withdrawal stood. */
        COUNTED,
        /** The receipt is real and was honoured, and the account replaced or withdrew the bid. */
        OVERRIDDEN,
        /** The receipt is real and was honoured, but the auction's rules left its entry out. */
        EXCLUDED,
        /** The receipt is real, and the validators did not honour it. */
        LOST,
        /** The validators never issued this receipt for this slot. */
        FALSE_RECEIPT,
        /** The export is damaged where the answer would be. */
        UNDECIDED,
        /** A quorum signed the receipt, and the exchange cancelled its listing. */
        CANCELLED,
        /** The receipt is a whole book's and names no bid, and the book's bids fared differently. */
        MIXED
    }

    /** Throws IllegalArgumentException unless the export is of the receipt's auction, or its log shows that one cancelled. */
    public static Complaint settle(Cluster cluster, Export export, Evidence claim) {
        if (claim instanceof RowProofFile proof) {
            return byRow(cluster, export, proof);
        }
        ReceiptFile receipt = (ReceiptFile) claim;
        Digest exported = export.manifest(cluster).auction();
        try {
            return Optional.of(auction(claim))
                    .filter(auction -> !auction.equals(exported))
                    .flatMap(auction -> Settled.read(cluster, export, exported)
                            .stretch()
                            .ledger()
                            .ended(auction))
                    .flatMap(ended -> ifCancelled(cluster, ended, claim))
                    .orElseGet(() -> byReceipt(cluster, export, receipt));
        } catch (Fault fault) {
            return of(Verdict.UNDECIDED, claim, fault.finding().detail());
        }
    }

    /** The auction that the claim says it is of. */
    public static Digest auction(Evidence claim) {
        return claim instanceof RowProofFile proof
                ? proof.proof().lot().summary().auction()
                : ((ReceiptFile) claim).receipt().next().header().auction();
    }

    /** The verdict on a receipt of this auction, if it was cancelled. Such an auction has no export. */
    public static Optional<Complaint> ifCancelled(Cluster cluster, Ended auction, Evidence claim) {
        if (!(claim instanceof ReceiptFile receipt)) {
            return Optional.empty();
        }
        return auction.cancelled()
                .map(why -> forged(cluster, receipt)
                        .orElseGet(() -> of(
                                Verdict.CANCELLED,
                                claim,
                                "a quorum signed it, but the exchange cancelled that listing of %s (%s), so none of its bids counts"
                                        .formatted(auction.name(), why))));
    }

    private static Optional<Complaint> forged(Cluster cluster, ReceiptFile claim) {
        CertifiedHeader next = claim.receipt().next();
        return next.check(new Checks(cluster)).getAsBoolean() && next.header().number() != 1
                ? Optional.empty()
                : Optional.of(of(Verdict.FALSE_RECEIPT, claim, "no quorum of this cluster signed it"));
    }

    private static Export.Manifest manifest(Cluster cluster, Export export, Digest auction) {
        Export.Manifest manifest = export.manifest(cluster);
        if (!auction.equals(manifest.auction())) {
            throw new IllegalArgumentException("the receipt is for auction %s, and the export is of %s (%s)"
                    .formatted(auction, manifest.auction(), manifest.name()));
        }
        return manifest;
    }

    private static Complaint byRow(Cluster cluster, Export export, RowProofFile claim) {
        Digest auction = manifest(cluster, export, auction(claim)).auction();
        if (claim.proof().verify(cluster, auction, claim.slot()).isEmpty()) {
            return of(Verdict.FALSE_RECEIPT, claim, "it proves no row of this slot in a result that a quorum signed");
        }
        try {
            Optional<RevealedRow> row =
                    claim.proof().under(Settled.read(cluster, export, auction).summary(), claim.slot());
            return row.isPresent()
                    ? honoured(row.get())
                    : of(Verdict.LOST, claim, "a quorum signed a result with this row, and another was settled");
        } catch (Fault fault) {
            return of(Verdict.UNDECIDED, claim, fault.finding().detail());
        }
    }

    private static Complaint byReceipt(Cluster cluster, Export export, ReceiptFile claim) {
        Digest auction = manifest(cluster, export, auction(claim)).auction();
        return forged(cluster, claim).orElseGet(() -> trace(Settled.read(cluster, export, auction), export, claim));
    }

    private static Complaint trace(Settled day, Export export, ReceiptFile claim) {
        Receipt receipt = claim.receipt();
        Rank rank = receipt.rank();
        Optional<Lane> lane = day.auction()
                .cut(rank.shard())
                .flatMap(cut -> cut.tip(rank.lane()))
                .filter(tip -> tip.number() >= rank.batch())
                .map(tip -> Lane.read(day, export, rank.shard(), tip))
                .filter(found -> found.header(rank.batch())
                        .root()
                        .equals(receipt.next().header().previous().root()));
        if (lane.isEmpty()) {
            return of(
                    Verdict.LOST,
                    claim,
                    "a quorum acknowledged batch %d of lane %s in shard %d, and the cut leaves it out"
                            .formatted(rank.batch(), rank.lane(), rank.shard()));
        }
        String file = Export.entries(rank.shard(), rank.lane());
        StampedBatch batch = lane.get()
                .stamped(export.read(file), rank.batch())
                .orElseThrow(() -> new Fault(Finding.Kind.FILE, file + " is not what the validators certified"));
        CheckedBatch checked = CheckedBatch.check(List.of(batch)).getFirst();
        if (rank.index() >= batch.entries().count()
                || !receipt.names(day.id(), rank.shard(), batch.entries().leaf(rank.index()))
                || !checked.slot(rank.index()).equals(claim.slot())) {
            return of(
                    Verdict.FALSE_RECEIPT,
                    claim,
                    "the certificate is real, but the receipt does not lead to this slot");
        }
        RowList rows = new RowList(day.result(), export.read(Export.rows(rank.shard())));
        Fault.unless(
                rows.isSigned(day.summary(), rank.shard()),
                Finding.Kind.FILE,
                Export.rows(rank.shard()).name() + " is not the list that the validators signed");
        if (batch.entries().isCommit(rank.index())) {
            List<RevealedRow> members = rows.committedBy(claim.slot());
            if (members.isEmpty() || claim.dropped().isEmpty()) {
                return ofSet(claim, members);
            }
            return batch.entries().scope(rank.index()).equals(Scope.SWEEP)
                    ? ofDropped(claim, members.getFirst().account(), rows)
                    : of(Verdict.FALSE_RECEIPT, claim, "the receipt is real, but its set is no book and drops no bid");
        }
        if (!claim.subject().equals(claim.slot())) {
            return of(Verdict.FALSE_RECEIPT, claim, "the receipt is real, but it is another entry's and no book's");
        }
        boolean wellSigned = checked.wellSigned().get(rank.index())
                && day.admits(batch.entries().key(rank.index()), rank.shard());
        return rows.rows()
                .filter(row -> row.slot().equals(claim.slot()))
                .findFirst()
                .map(row -> judge(claim, row, wellSigned))
                .orElseGet(() -> of(Verdict.LOST, claim, "it is in the cut, and the signed rows leave it out"));
    }

    private static Complaint ofDropped(ReceiptFile claim, String account, RowList rows) {
        return rows.rows()
                .filter(row -> row.slot().equals(claim.subject()))
                .findFirst()
                .map(row -> row.account().equals(account)
                        ? honoured(row)
                        : of(Verdict.FALSE_RECEIPT, claim, "the receipt is real, but the bid is another account's"))
                .orElseGet(() -> of(
                        Verdict.OVERRIDDEN,
                        claim,
                        "the book that left the bid out is complete in the signed rows, and the bid has no row"));
    }

    private static Complaint ofSet(ReceiptFile claim, List<RevealedRow> members) {
        if (members.isEmpty()) {
            return of(
                    Verdict.EXCLUDED,
                    claim,
                    "it is a commit in the cut, but it completes no set in the signed rows. An audit shows whether it should have");
        }
        if (claim.member().isPresent()) {
            return members.stream()
                    .filter(row -> row.slot().equals(claim.member().get()))
                    .findFirst()
                    .map(Complaint::honoured)
                    .orElseGet(() ->
                            of(Verdict.FALSE_RECEIPT, claim, "the receipt is real, but the bid is not in its book"));
        }
        // A book's withdrawals speak for it only if it has no bids.
        List<RevealedRow> bids = members.stream()
                .filter(row -> row.status() != Status.APPLIED && row.status() != Status.VOID)
                .toList();
        Map<Verdict, Long> counts = (bids.isEmpty() ? members : bids)
                .stream()
                        .collect(Collectors.groupingBy(
                                row -> honoured(row).verdict(), TreeMap::new, Collectors.counting()));
        return of(
                counts.size() == 1 ? counts.keySet().iterator().next() : Verdict.MIXED,
                claim,
                "it is the receipt of a whole book, which is complete in the signed rows with %s. 'gavel bid receipt' writes one that names a bid"
                        .formatted(counts.entrySet().stream()
                                .map(count -> count.getValue() + " "
                                        + count.getKey().name().toLowerCase(Locale.ROOT))
                                .collect(Collectors.joining(", "))));
    }

    /** A badly signed copy gives its slot no rank: the slot counts at a well-signed copy, even a later one. */
    private static Complaint judge(ReceiptFile claim, RevealedRow row, boolean wellSigned) {
        // A set ranks from the latest of its entries, so a member's receipt promises no rank.
        boolean later = row.rank().member().isEmpty()
                && row.rank().compareTo(claim.receipt().rank()) > 0;
        if (wellSigned && (later || row.status() == Status.BAD_SIGNATURE)) {
            return new Complaint(
                    Verdict.LOST,
                    claim.slot(),
                    "its row ranks later than the receipt, or denies its signature",
                    Optional.of(row));
        }
        return honoured(row);
    }

    /** A receipt promises a row. Whether the bid then counted is the row's to say. */
    private static Complaint honoured(RevealedRow row) {
        Verdict verdict = switch (row.status()) {
            case WON, LOST, APPLIED -> Verdict.COUNTED;
            case WITHDRAWN -> Verdict.OVERRIDDEN;
            case REVOKED,
                    SUSPENDED,
                    UNFUNDED,
                    OVER_DEPOSIT,
                    UNOPENABLE,
                    BAD_SIGNATURE,
                    VOID,
                    INCOMPLETE,
                    LOT_WITHDRAWN -> Verdict.EXCLUDED;
        };
        String fate = switch (row.status()) {
            case WON -> "and it won";
            case LOST -> "and it competed without winning";
            case APPLIED -> "and the withdrawal took effect";
            case WITHDRAWN -> "but the account replaced or withdrew it";
            case REVOKED -> "but the exchange revoked the key that signed it";
            case INCOMPLETE -> "but its set was not complete at the close";
            case LOT_WITHDRAWN -> "but the exchange withdrew its lot";
            case SUSPENDED -> "but the exchange suspended its account";
            case UNFUNDED -> "but it did not fit the account's funds";
            case OVER_DEPOSIT -> "but its amount exceeds its deposit";
            case UNOPENABLE -> "but its proof or its content is bad";
            case BAD_SIGNATURE -> "but no key that may bid in this auction signed it";
            case VOID -> "but it changed nothing, since it was overridden or has a form that the auction does not take";
        };
        return new Complaint(verdict, row.slot(), "it is in the signed rows, " + fate, Optional.of(row));
    }

    private static Complaint of(Verdict verdict, Evidence claim, String reason) {
        return new Complaint(verdict, claim.subject(), reason, Optional.empty());
    }
}
