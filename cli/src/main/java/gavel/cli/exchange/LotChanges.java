package gavel.cli.exchange;

import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.exchange.Imports;
import gavel.protocol.Listing;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import gavel.sheet.Texts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What has become of a name's lots since its first listing. A postponement's file may be older or newer than that, and nothing tells. */
final class LotChanges {
    private final Set<String> withdrawn = new HashSet<>();

    /** The lots whose MW have ever changed. */
    private final Set<String> changed = new HashSet<>();

    private final Map<String, Integer> offeredMw = new HashMap<>();

    /** Follows the listings of one name, oldest first. The last that had a lot decides. */
    LotChanges(Reader reader, List<AuctionInfo> listings) {
        listings.reversed().stream()
                .takeWhile(auction -> auction.stage() != Stage.SETTLED)
                .toList()
                .reversed()
                .forEach(auction -> follow(auction, Futures.await(reader.listing(auction.id()))));
    }

    /** The row as it stands now, unless it is withdrawn. */
    Optional<Imports.Offered> applied(Imports.Offered row) {
        Listing.Lot lot = row.lot();
        if (withdrawn.contains(lot.name())) {
            return Optional.empty();
        }
        return Optional.of(
                lot.isDivisible() && changed.contains(lot.name())
                        ? new Imports.Offered(lot.offering(offeredMw.getOrDefault(lot.name(), 0)), row.reserve())
                        : row);
    }

    /** The first row that has other MW than its lot has been changed to. */
    Optional<String> disagreement(List<Imports.Offered> rows) {
        return rows.stream()
                .flatMap(row -> applied(row).filter(now -> !now.equals(row)).stream()
                        .map(now -> "lot %s has been changed to %d MW, and the file has %d"
                                .formatted(
                                        Texts.quote(row.lot().name()),
                                        now.lot().offeredMw(),
                                        row.lot().offeredMw())))
                .findFirst();
    }

    private void follow(AuctionInfo auction, Listing listing) {
        List<Listing.Lot> lots = listing.lots();
        lots.forEach(lot -> withdrawn.remove(lot.name()));
        auction.withdrawnLots().forEach(lot -> withdrawn.add(lots.get(lot).name()));
        lots.forEach(this::offer);
        listing.lots(auction.capacity()).forEach(this::offer);
    }

    private void offer(Listing.Lot lot) {
        Integer before = lot.isDivisible() ? offeredMw.put(lot.name(), lot.offeredMw()) : null;
        if (before != null && before != lot.offeredMw()) {
            changed.add(lot.name());
        }
    }
}
