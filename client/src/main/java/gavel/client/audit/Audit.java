package gavel.client.audit;

import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.opening.Opened;
import gavel.protocol.tally.Clearing;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.OpenedCut;
import gavel.protocol.tally.PerLot;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Status;
import gavel.protocol.tally.Tally;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What an audit of one export found. It needs no network and trusts only the cluster file and the earlier audits.
 *
 * @param passed whether the verdict is one of the two passes
 * @param gaps what it had to take on a quorum's word, because no earlier audit covers it
 * @param link what to add to the chain, if it passed
 * @param orders those in the export's stretch of the log
 * @param totals empty if a finding left the auction impossible to work out
 */
public record Audit(
        Digest auction,
        String name,
        Verdict verdict,
        boolean passed,
        Optional<Totals> totals,
        List<SignedOrder> orders,
        List<Finding> findings,
        List<String> gaps,
        Optional<AuditChain.Link> link) {
    public enum Verdict {
        /** It follows from the start of the log, through audits that all passed. */
        PASSED,
        /** It follows from a checkpoint that the auditor chose to trust. */
        PASSED_ON_TRUST,
        /** Nothing was found, but false balances or keys at its start would not have shown. */
        UNCHAINED,
        FAILED;

        /** @param link present if nothing was found and nothing is unproved */
        static Verdict of(boolean sound, Optional<AuditChain.Link> link) {
            return link.map(passed -> passed.trusted().isEmpty() ? PASSED : PASSED_ON_TRUST)
                    .orElse(sound ? UNCHAINED : FAILED);
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * What was checked.
     *
     * @param entries spare copies included
     * @param rows how many slots have each status
     */
    public record Totals(
            long batches,
            long entries,
            Map<String, Long> rows,
            int lots,
            long sold,
            Books money,
            CapacityChanges capacity,
            Basis basis) {}

    /** The lots that were cleared with amended MW, and the curtailments that the export has. */
    public record CapacityChanges(
            int amendedLots, List<SignedOrder> curtailments, int curtailedLots, String refunded) {}

    /** With no earlier audit, so only a cluster's first auction can pass. */
    public static Audit of(Cluster cluster, Export export, Progress progress) {
        return of(cluster, export, AuditChain.empty(cluster), Set.of(), progress);
    }

    /**
     * Audits on all processors. Throws IllegalArgumentException if the folder is not an export from this cluster.
     *
     * @param trusted checkpoints to start from although no audit in the chain leads to them
     */
    public static Audit of(Cluster cluster, Export export, AuditChain chain, Set<Digest> trusted, Progress progress) {
        Export.Manifest manifest = export.manifest(cluster);
        Findings findings = new Findings();
        progress.begin("log", 1);
        Optional<Settled> settled = findings.attempt(() -> Settled.read(cluster, export, manifest.auction()));
        Optional<Ancestry> ancestry = settled.map(day -> new Ancestry(day.stretch(), chain, trusted, findings));
        progress.step(1);
        Optional<Totals> totals = settled.flatMap(day -> audit(day, export, findings, progress));
        List<Finding> found = findings.sorted();
        String name = settled.map(day -> day.auction().listing().name()).orElse(manifest.name());
        List<String> gaps = ancestry.map(Ancestry::gaps).orElse(List.of());
        boolean sound = found.isEmpty() && totals.isPresent();
        Optional<AuditChain.Link> link =
                ancestry.filter(_ -> sound && gaps.isEmpty()).map(proved -> proved.link(name));
        List<SignedOrder> orders =
                settled.map(day -> day.stretch().orders(cluster)).orElse(List.of());
        Verdict verdict = Verdict.of(sound, link);
        return new Audit(manifest.auction(), name, verdict, link.isPresent(), totals, orders, found, gaps, link);
    }

    private static Optional<Totals> audit(Settled day, Export export, Findings findings, Progress progress) {
        Optional<long[]> reserves = findings.attempt(() -> reserves(day, export));
        Stream<ShardAudit.Bids> shards = IntStream.range(0, day.cluster().shards())
                .mapToObj(shard -> new ShardAudit(day, export, shard, findings, progress).read())
                .flatMap(Optional::stream);
        Listing listing = day.auction().listing();
        if (!listing.hasDivisibleLots() && !listing.isConfidential()) {
            // So only one shard is in memory at a time.
            return judge(day, export, findings, reserves, PerLot.NOTHING, PerLot.NOTHING, shards.iterator());
        }
        List<ShardAudit.Bids> all = shards.toList();
        if (reserves.isEmpty() || all.size() < day.cluster().shards()) {
            return Optional.empty();
        }
        List<OpenedCut> cuts = all.stream().map(ShardAudit.Bids::cut).toList();
        PerLot cleared = Clearing.ofAll(day.auction(), reserves.get(), cuts);
        PerLot bulletins = listing.isConfidential()
                ? new Clearing(day.auction(), cuts.size(), Clearing.Pass.BULLETINS, cleared)
                        .decideAlone(cuts, reserves.get())
                : PerLot.NOTHING;
        return judge(day, export, findings, reserves, cleared, bulletins, all.iterator());
    }

    private static Optional<Totals> judge(
            Settled day,
            Export export,
            Findings findings,
            Optional<long[]> reserves,
            PerLot cleared,
            PerLot bulletins,
            Iterator<ShardAudit.Bids> shards) {
        List<Tally> tallies = new ArrayList<>();
        Books.Keeper books = new Books.Keeper(day);
        Curtailments curtailments = new Curtailments(day, export, findings);
        Map<Status, Long> statuses = new EnumMap<>(Status.class);
        long batches = 0;
        long entries = 0;
        while (shards.hasNext()) {
            ShardAudit.Outcome outcome = shards.next().judge(cleared, bulletins);
            tallies.add(outcome.tally());
            batches += outcome.batches();
            entries += outcome.entries();
            outcome.rows().rows().forEach(row -> {
                books.add(row);
                curtailments.add(row);
                statuses.merge(row.status(), 1L, Long::sum);
            });
        }
        if (reserves.isEmpty() || tallies.size() < day.cluster().shards()) {
            return Optional.empty();
        }
        List<LotResult> lots =
                Result.merge(day.auction(), reserves.get(), cleared, tallies).lots();
        IntStream.range(0, lots.size())
                .forEach(lot -> compare(day.result().lots().get(lot), lots.get(lot), findings));
        Map<String, Long> rows = new LinkedHashMap<>();
        statuses.forEach((status, count) -> rows.put(status.toString(), count));
        long sold = lots.stream().filter(lot -> lot.price().isPresent()).count();
        return Optional.of(new Totals(
                batches,
                entries,
                rows,
                lots.size(),
                sold,
                books.close(export, findings),
                curtailments.close(findings),
                day.basis()));
    }

    private static long[] reserves(Settled day, Export export) {
        return Fault.ifRefused(
                        Finding.Kind.SHARES,
                        Export.RESERVES.name(),
                        () -> Opened.verify(
                                day.cluster(),
                                day.id(),
                                Map.of(),
                                _ -> false,
                                day.auction().reserves(),
                                export.read(Export.RESERVES)))
                .reserves();
    }

    private static void compare(LotResult signed, LotResult right, Findings findings) {
        if (!signed.equals(right)) {
            findings.add(new Finding(
                    Finding.Kind.WINNER,
                    right.winner().or(signed::winner).map(Offer::slot),
                    RowList.printable("(" + right.lot() + ") the validators signed " + describe(signed)
                            + ", and the bids give " + describe(right))));
        }
    }

    private static String describe(LotResult lot) {
        return "%s with reserve %s and %d rows"
                .formatted(
                        lot.winner()
                                .map(won -> "a sale to " + won.account() + " at " + won.amount())
                                .or(() -> lot.cleared().map(Audit::describe))
                                .orElse(lot.isWithdrawn() ? "a withdrawal" : "no sale"),
                        lot.reserve().map(Money::toString).orElse("unopenable"),
                        lot.rows());
    }

    private static String describe(LotResult.Cleared lot) {
        return "a sale of %d MW of the %d asked for%s"
                .formatted(
                        lot.soldMw(),
                        lot.askedMw(),
                        lot.price()
                                .map(price -> " at " + price + " (by shard, " + lot.marginMw() + " MW at the margin)")
                                .orElse(""));
    }
}
