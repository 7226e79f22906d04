package gavel.cli.exchange;

import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.exchange.Imports;
import gavel.protocol.Listing;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The withdrawals and amendments that a postponement keeps, since it may be given the first listing's file. */
final class LotChanges {
    private final Set<String> withdrawn = new HashSet<>();

    /** By lot, the MW that amendments have replaced. Any other figure in the file is the exchange's newer word. */
    private final Map<String, Set<Integer>> outdatedMw = new HashMap<>();

    private final Map<String, Integer> offeredMw = new HashMap<>();

    /** Follows the listings of one name, oldest first. The last that had a lot decides. */
    LotChanges(Reader reader, List<AuctionInfo> listings) {
        listings.reversed().stream().takeWhile(auction -> auction.stage() != Stage.SETTLED).toList().reversed().stream()
                .dropWhile(auction ->
                        auction.withdrawnLots().isEmpty() && auction.changes().isEmpty())
                .forEachOrdered(auction -> follow(auction, Futures.await(reader.listing(auction.id()))));
    }

    /** What is to be listed for this row of the file. */
    Optional<Imports.Offered> applied(Imports.Offered row) {
        Listing.Lot lot = row.lot();
        if (withdrawn.contains(lot.name())) {
            return Optional.empty();
        }
        boolean outdated = lot.isDivisible()
                && outdatedMw.getOrDefault(lot.name(), Set.of()).contains(lot.offeredMw());
        return Optional.of(
                outdated
                        ? new Imports.Offered(lot.offering(offeredMw.getOrDefault(lot.name(), 0)), row.reserve())
                        : row);
    }

    private void follow(AuctionInfo auction, Listing listing) {
        List<Listing.Lot> lots = listing.lots();
        lots.forEach(lot -> withdrawn.remove(lot.name()));
        auction.withdrawnLots().forEach(lot -> withdrawn.add(lots.get(lot).name()));
        auction.capacity().amended().stream()
                .map(level -> lots.get(level.lot()))
                .forEach(lot -> outdatedMw
                        .computeIfAbsent(lot.name(), _ -> new HashSet<>())
                        .add(lot.offeredMw()));
        listing.lots(auction.capacity()).forEach(lot -> offeredMw.put(lot.name(), lot.offeredMw()));
    }
}
