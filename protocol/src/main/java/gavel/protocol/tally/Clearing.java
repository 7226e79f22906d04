package gavel.protocol.tally;

import gavel.protocol.Listing;
import gavel.protocol.bid.Amounts;
import gavel.protocol.ledger.Auction;
import gavel.protocol.market.Claims;
import gavel.protocol.market.Demand;
import gavel.protocol.market.Margin;
import gavel.protocol.market.Ties;
import gavel.wire.Wire;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Clears an auction's divisible lots, and makes its bulletins, from what its shards report. In each pass every shard {@link OpenedCut#report reports},
 * the reports are summed on their way to the first shard, and that one decides. Lots are independent, so any number of
 * threads may each take one of {@code parts} runs of them.
 *
 * @param before what the pass before this one decided
 */
public record Clearing(Auction auction, int shards, Pass pass, PerLot before) {
    /** The ordinals are signed. */
    public enum Pass {
        /** From each lot's {@link Demand} to its {@link Margin}. */
        PRICES,
        /** From the {@link Claims} at each margin to the lot's {@link LotResult.Cleared totals}. */
        MARGINS,

        /** From each shard's curve and winners to the lot's {@link Bulletin}, which only the first shard needs. */
        BULLETINS;

        /** Those that decide what each bid wins, in order. */
        public static List<Pass> ofAwards(Listing listing) {
            return listing.hasDivisibleLots() ? List.of(PRICES, MARGINS) : List.of();
        }
    }

    /** The passes that decide the awards, in one process and on all its processors, given every shard's cut. It returns the last decision. */
    public static PerLot ofAll(Auction auction, long[] reserveCents, List<OpenedCut> cuts) {
        PerLot decided = PerLot.NOTHING;
        for (Pass pass : Pass.ofAwards(auction.listing())) {
            decided = new Clearing(auction, cuts.size(), pass, decided).decideAlone(cuts, reserveCents);
        }
        return decided;
    }

    /** The same for this one pass. */
    public PerLot decideAlone(List<OpenedCut> cuts, long[] reserveCents) {
        List<PerLot> reports = cuts.stream()
                .map(cut -> PerLot.concat(OpenedCut.inParallel(cut.parts(), part -> cut.report(this, part))))
                .toList();
        return decide(reports, reserveCents, 0, 1);
    }

    /** The report of all their shards together. */
    public PerLot sum(List<PerLot> reports, int part, int parts) {
        return each(part, parts, lot -> switch (pass) {
            case PRICES -> Optional.of(demand(lot, reports).top(offeredMw(lot)).pack());
            case MARGINS ->
                margin(lot).map(margin -> claims(lot, margin, reports).pack());
            case BULLETINS -> Optional.of(Wire.encode(bulletin(lot, reports)));
        });
    }

    /** The first shard's decision, from reports that between them have each shard once. */
    public PerLot decide(List<PerLot> reports, long[] reserveCents, int part, int parts) {
        return each(part, parts, lot -> switch (pass) {
            case PRICES ->
                Amounts.money(reserveCents[lot])
                        .map(reserve -> Wire.encode(demand(lot, reports).margin(offeredMw(lot), reserve)));
            case MARGINS -> margin(lot).map(margin -> Wire.encode(totals(lot, margin, claims(lot, margin, reports))));
            case BULLETINS -> Optional.of(Wire.encode(bulletin(lot, reports).named(auction.bidders())));
        });
    }

    /** One shard's report of these lots. */
    PerLot report(int fromLot, int toLot, IntFunction<OpenedRows> rows) {
        return over(fromLot, toLot, lot -> switch (pass) {
            case PRICES ->
                Optional.of(rows.apply(lot).demand().top(offeredMw(lot)).pack());
            case MARGINS ->
                margin(lot).map(margin -> rows.apply(lot).claims(margin, ties()).pack());
            case BULLETINS -> Optional.of(Wire.encode(rows.apply(lot).bulletin(before.totals(lot))));
        });
    }

    private LotResult.Cleared totals(int lot, Margin margin, Claims claims) {
        int[] marginMw = claims.mwByShard(shards, ties(), margin.leftMw());
        int soldMw = offeredMw(lot) - margin.leftMw() + Arrays.stream(marginMw).sum();
        return soldMw == 0
                ? new LotResult.Cleared(claims.askedMw(), 0, Optional.empty(), List.of())
                : new LotResult.Cleared(
                        claims.askedMw(),
                        soldMw,
                        Optional.of(margin.price()),
                        Arrays.stream(marginMw).boxed().toList());
    }

    private static Demand demand(int lot, List<PerLot> reports) {
        return Demand.sum(reports.stream()
                .map(report -> Demand.unpack(report.lots().get(lot)))
                .toList());
    }

    private static Bulletin.Report bulletin(int lot, List<PerLot> reports) {
        return Bulletin.Report.sum(reports.stream()
                .map(report -> report.get(lot, Bulletin.Report.class).orElseThrow())
                .toList());
    }

    private Claims claims(int lot, Margin margin, List<PerLot> reports) {
        return Claims.sum(
                reports.stream()
                        .map(report -> Claims.unpack(report.lots().get(lot)))
                        .toList(),
                ties(),
                margin.leftMw());
    }

    /** A lot whose reserve did not open has none. */
    private Optional<Margin> margin(int lot) {
        return before.get(lot, Margin.class);
    }

    private int offeredMw(int lot) {
        return auction.offeredMw(lot);
    }

    private Ties ties() {
        return auction.listing().market().ties();
    }

    private PerLot each(int part, int parts, IntFunction<Optional<byte[]>> say) {
        int lots = auction.listing().lots().size();
        return over(part * lots / parts, (part + 1) * lots / parts, say);
    }

    private PerLot over(int fromLot, int toLot, IntFunction<Optional<byte[]>> say) {
        return new PerLot(IntStream.range(fromLot, toLot)
                .mapToObj(lot -> !auction.listing().lots().get(lot).isDivisible() && pass != Pass.BULLETINS
                        ? PerLot.SILENT
                        : say.apply(lot).orElse(PerLot.SILENT))
                .toList());
    }
}
