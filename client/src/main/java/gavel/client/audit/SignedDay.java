package gavel.client.audit;

import gavel.client.read.LotRows;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.market.Capacity;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.ProvedPage;
import gavel.protocol.tally.RevealedRow;
import gavel.wire.Digest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows and orders of an export, as a quorum of validators signed them. Whether the rows follow from the bids is for
 * {@link Audit} to say. Methods throw IllegalArgumentException if the part of the export that they need is damaged.
 */
public final class SignedDay {
    /** One of the exchange's orders, with what it asked and what became of it. */
    public record Logged(SignedOrder order, Instruction instruction, Outcome outcome) {}

    private final Export export;
    private final Settled day;
    private final Curtailments curtailments;
    private final Map<Digest, Listing> listings = new HashMap<>();

    public SignedDay(Cluster cluster, Export export) {
        this.export = export;
        Digest id = export.manifest(cluster).auction();
        this.day = whole(() -> Settled.read(cluster, export, id));
        Findings findings = new Findings();
        this.curtailments = new Curtailments(day, export, findings);
        if (!findings.sorted().isEmpty()) {
            throw damaged(findings.sorted().getFirst());
        }
        listings.put(id, day.auction().listing());
        ledger().unsettled().forEach(auction -> listings.put(auction.id(), auction.listing()));
        for (Logged logged : orders()) {
            if (logged.outcome() instanceof Outcome.Listed(Digest listed)) {
                switch (logged.instruction()) {
                    case Instruction.ListAuction terms -> listings.put(listed, terms.listing());
                    case Instruction.ListAuctionV1 terms -> listings.put(listed, terms.listing());
                    default -> {}
                }
            }
        }
    }

    public Digest id() {
        return day.id();
    }

    public Digest id(Listing listing) {
        return listing.id(day.cluster());
    }

    /** With the curtailments that came before the export. */
    public Capacity capacity() {
        return curtailments.capacity();
    }

    /** Empty for another auction that was listed before the export's stretch of the log, and has ended. */
    public Optional<Listing> listing(Digest auction) {
        return Optional.ofNullable(listings.get(auction));
    }

    /** Empty if no auction has that id. */
    public Optional<String> name(Digest auction) {
        return listing(auction)
                .map(Listing::name)
                .or(() -> ledger().ended(auction).map(Ended::name));
    }

    /** All up to the settlement, and then this auction's curtailments. */
    public List<Logged> orders() {
        return Stream.concat(day.stretch().history().blocks().stream(), curtailments.blocks().stream())
                .flatMap(block -> SignedOrder.in(block, day.cluster(), ledger().exchangeKeys()).stream()
                        .map(order -> new Logged(
                                order, block.body().order().orElseThrow().instruction(), SignedOrder.outcome(block))))
                .toList();
    }

    /** In the listing's order. Every page is verified before this returns. */
    public Stream<LotRows> lots() {
        Map<Integer, List<ProvedPage>> pages = IntStream.range(0, day.cluster().shards())
                .mapToObj(shard -> whole(() -> pages(shard)))
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(page -> page.page().lot()));
        List<Listing.Lot> lots = day.auction().listing().lots();
        return IntStream.range(0, lots.size()).mapToObj(lot -> {
            LotResult result = day.result().lots().get(lot);
            List<RevealedRow> rows = pages.getOrDefault(lot, List.of()).stream()
                    .flatMap(page -> page.rows(result).stream())
                    .sorted(Comparator.comparing(RevealedRow::rank))
                    .toList();
            return new LotRows(lot, lots.get(lot), result, rows);
        });
    }

    private List<ProvedPage> pages(int shard) {
        RowList rows = new RowList(day.result(), export.read(Export.rows(shard)));
        Fault.unless(
                rows.isSigned(day.summary(), shard),
                Finding.Kind.FILE,
                Export.rows(shard).name() + " is not the list that the validators signed");
        return rows.pages();
    }

    private Ledger ledger() {
        return day.stretch().ledger();
    }

    private static <T> T whole(Supplier<T> read) {
        Findings findings = new Findings();
        return findings.attempt(read)
                .orElseThrow(() -> damaged(findings.sorted().getFirst()));
    }

    private static IllegalArgumentException damaged(Finding finding) {
        return new IllegalArgumentException("the export does not verify, so export it again (" + finding + ")");
    }
}
