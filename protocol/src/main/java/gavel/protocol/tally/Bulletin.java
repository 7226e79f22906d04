package gavel.protocol.tally;

import gavel.protocol.Money;
import gavel.protocol.ledger.Bidders;
import gavel.protocol.market.Demand;
import gavel.wire.Bytes;
import gavel.wire.Varints;
import gavel.wire.Wire;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a confidential auction makes public of one lot's bids in all shards, in place of their rows.
 *
 * <p>Bulletins can be as large as rows, so they are cut into pages, which follow the first shard's last lot. They are proved,
 * stored, copied and exported with that shard's other pages.
 *
 * @param winners the names of the accounts that have won something, in alphabetical order
 * @param curve the valid bids, dearest first. It goes on below the reserve
 */
public record Bulletin(List<String> winners, List<Step> curve) {

    /** About as many as a page of rows has. */
    private static final int PAGE_BYTES = 6 << 10;

    /** The MW that are asked for at exactly this price, or on a lot that is sold whole, the number of bids. */
    public record Step(Money price, long quantity) {}

    /** What one page has of a bulletin's encoding. */
    public record Piece(int pages, Bytes bytes) {}

    /** The encoding. It leaves out the winner of a lot that is sold whole, whom the result names. */
    public record Packed(List<String> winners, byte[] curve) {}

    /** What some shards have of a bulletin. The winners go by their accounts' numbers, as {@link Varints}. */
    public record Report(byte[] winners, byte[] curve) {

        static Report sum(List<Report> reports) {
            if (reports.size() == 1) {
                return reports.getFirst();
            }
            ByteArrayOutputStream winners = new ByteArrayOutputStream();
            reports.forEach(report -> winners.writeBytes(report.winners));
            List<Demand> curves =
                    reports.stream().map(report -> Demand.unpack(report.curve)).toList();
            return new Report(winners.toByteArray(), Demand.sum(curves).pack());
        }

        /** The winners are sorted, so that the order of the reports makes no difference. */
        Packed named(Bidders bidders) {
            return new Packed(
                    Arrays.stream(Varints.unpack(winners))
                            .sorted()
                            .mapToObj(number -> bidders.name((int) number))
                            .toList(),
                    curve);
        }
    }

    /** The {@link Page#lot} of this lot's bulletin. */
    public static int pagesLot(ProvedLot lot) {
        return lot.path().count() + lot.lot();
    }

    /** Takes all of the bulletin's pages, verified and in order. */
    public static Bulletin read(LotResult lot, List<ProvedPage> pages) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        pages.forEach(page ->
                bytes.writeBytes(page.page().bulletin().orElseThrow().bytes.array()));
        Packed packed = Wire.decode(Packed.class, bytes.toByteArray());
        return of(
                Stream.concat(packed.winners.stream(), lot.winner().map(Offer::account).stream()),
                Demand.unpack(packed.curve));
    }

    /** The same from all of a lot's rows. */
    public static Bulletin of(List<RevealedRow> rows) {
        return of(
                rows.stream().filter(row -> row.status() == Status.WON).map(RevealedRow::account),
                RevealedRow.demand(rows));
    }

    private static Bulletin of(Stream<String> winners, Demand demand) {
        List<Step> rising = IntStream.range(0, demand.mws().length)
                .mapToObj(at -> new Step(new Money(demand.pricesCents()[at]), demand.mws()[at]))
                .toList();
        return new Bulletin(winners.distinct().sorted().toList(), rising.reversed());
    }

    /** Cuts each lot's encoded {@link Packed} into pages. */
    static List<Page> pages(PerLot bulletins) {
        List<Page> pages = new ArrayList<>();
        int lot = bulletins.lots().size();
        for (byte[] bytes : bulletins.lots()) {
            int count = Math.ceilDiv(bytes.length, PAGE_BYTES);
            for (int number = 0; number < count; number++) {
                int from = number * PAGE_BYTES;
                Piece piece = new Piece(
                        count, new Bytes(Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + PAGE_BYTES))));
                pages.add(new Page(0, lot, number, 0, Optional.of(piece), List.of()));
            }
            lot++;
        }
        return pages;
    }
}
