package gavel.cli.exchange;

import gavel.cli.CapacityFiles;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.exchange.Curtailing;
import gavel.client.exchange.Imports;
import gavel.protocol.Listing;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Stage;
import gavel.protocol.market.Capacity;
import gavel.sheet.Mistakes;
import gavel.sheet.Texts;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The orders that change lots' megawatts, before the close and after the settlement. */
final class CapacityOrders {
    private static final String FILE =
            "CSV or xlsx, with columns lot and offered_mw. Lots that it leaves out stay as they are.";

    record Offer(String lot, int offeredMw) {}

    private CapacityOrders() {}

    @Command(
            name = "amend",
            description =
                    "Change the MW that lots offer, before the close. The auction keeps its id, and all bids stand.",
            footer = "  gavel exchange amend 2027-03-01 capacity.csv")
    static final class Amend extends UrgentAction {
        record Amended(Digest auction, List<Offer> lots, List<Offer> withdrawn) {}

        @Parameters(
                index = "0",
                paramLabel = "AUCTION",
                description = "Its id, or its name if that has had only one listing.")
        private String auction;

        @Parameters(index = "1", paramLabel = "FILE", description = FILE)
        private Path file;

        @Mixin
        private NewerOption newer;

        @Override
        Exit give(Client client) {
            Optional<List<Imports.NewOffer>> table = tableOfOffers(file);
            Digest id = onlyListing(client, auction);
            Listing listing = Futures.await(client.reader().listing(id));
            List<Capacity.Level> levels = levels(listing, table.orElseGet(() -> ofDocument(client, id, listing)));
            boolean inTime = changed(decided(
                    client.cluster(),
                    exchange(client).amend(id, levels),
                    holders -> "no quorum has logged the order yet. "
                            + prospectsAtTheClose(
                                    client.cluster(),
                                    holders,
                                    "the lots will be amended",
                                    "The lots may be amended, but they may still be sold as they were")
                            + " If you postpone it, put these MW in the file of lots."));
            AuctionInfo now = Futures.await(client.reader().auction(id.toString()));
            Map<Boolean, List<Capacity.Level>> byWithdrawal =
                    levels.stream().collect(Collectors.partitioningBy(level -> now.isWithdrawn(level.lot())));
            List<Listing.Lot> standing = listing.lots(now.capacity());
            List<Offer> overruled = offers(
                    listing,
                    byWithdrawal.getOrDefault(false, List.of()).stream()
                            .filter(level -> standing.get(level.lot()).offeredMw() != level.mw())
                            .toList());
            if (!overruled.isEmpty()) {
                throw new Failure(
                        Exit.FAILED,
                        "a later amendment holds for %s, first %s. If the file is still meant, give the command again"
                                .formatted(
                                        Words.count(overruled.size(), "lot"),
                                        Texts.quote(overruled.getFirst().lot())));
            }
            Amended done = new Amended(
                    id,
                    offers(listing, byWithdrawal.getOrDefault(false, List.of())),
                    offers(listing, byWithdrawal.getOrDefault(true, List.of())));
            print(
                    done,
                    out -> out.printf(
                            inTime
                                    ? "Amended %s of %s to %d MW in all. All bids stand.%n"
                                    : "%s of %s offered these %d MW already.%n",
                            Words.count(done.lots().size(), "lot"),
                            listing.name(),
                            done.lots().stream().mapToLong(Offer::offeredMw).sum()));
            Set<Integer> named = levels.stream().map(Capacity.Level::lot).collect(Collectors.toSet());
            List<Listing.Lot> leftOut = IntStream.range(0, standing.size())
                    .filter(lot -> table.isEmpty() && !named.contains(lot) && !now.isWithdrawn(lot))
                    .mapToObj(standing::get)
                    .filter(lot -> lot.isDivisible() && lot.offeredMw() > 0)
                    .toList();
            if (!leftOut.isEmpty()) {
                throw new Failure(
                        Exit.FAILED,
                        "the document leaves out %s still on sale, first %s. If their capacity is gone, amend them to 0 MW"
                                .formatted(
                                        Words.count(leftOut.size(), "lot"),
                                        Texts.quote(leftOut.getFirst().name())));
            }
            List<Offer> unsold =
                    done.withdrawn().stream().filter(lot -> lot.offeredMw() > 0).toList();
            if (unsold.isEmpty()) {
                return Exit.OK;
            }
            note("The file gives MW to %s, first %s. A withdrawn lot is not sold, unless you postpone with --relist."
                    .formatted(
                            Words.count(unsold.size(), "withdrawn lot"),
                            Texts.quote(unsold.getFirst().lot())));
            return Exit.FAILED;
        }

        /** A revision takes the place of the whole document, so a lot that it has dropped offers nothing. */
        private List<Imports.NewOffer> ofDocument(Client client, Digest id, Listing listing) {
            CapacityFiles.Read document = capacityDocument(client, file, listing.name());
            // In a deep outage nobody can say how it has been amended, and the order cannot wait.
            List<Listing.Lot> present = listing.lots(Futures.await(reader(client)
                    .auction(id.toString())
                    .thenApply(AuctionInfo::capacity)
                    .exceptionally(_ -> Capacity.AS_LISTED)));
            newer.require(document, present);
            List<Imports.NewOffer> rows = new ArrayList<>(rowsOf(document));
            if (document.follows(present)) {
                Set<String> kept = rows.stream().map(Imports.NewOffer::lot).collect(Collectors.toSet());
                present.stream()
                        .filter(lot -> lot.isDivisible() && !kept.contains(lot.name()))
                        .forEach(lot -> rows.add(new Imports.NewOffer(lot.name(), 0)));
                if (rows.size() > kept.size()) {
                    note("This revision has dropped %s, which get 0 MW."
                            .formatted(Words.count(rows.size() - kept.size(), "lot")));
                }
            }
            return rows;
        }
    }

    @Command(
            name = "curtail",
            description =
                    "Cut a settled auction's lots to fewer MW, for good. Each winner keeps the same fraction, and is refunded the rest.",
            footer = "  gavel exchange curtail 2027-03-01 capacity.csv")
    static final class Curtail extends UrgentAction {
        record Curtailed(boolean changed, Digest auction, List<Offer> lots, List<Instruction.Transfer> refunds) {}

        @Parameters(
                index = "0",
                paramLabel = "AUCTION",
                description = "Its id, or its name if only one auction of that name has settled.")
        private String auction;

        @Parameters(index = "1", paramLabel = "FILE", description = FILE)
        private Path file;

        @Mixin
        private DraftOption draft;

        @Mixin
        private NewerOption newer;

        @Override
        Exit give(Client client) {
            Optional<List<Imports.NewOffer>> table = tableOfOffers(file);
            Digest id = settled(client);
            Listing listing = Futures.await(client.reader().listing(id));
            List<Imports.NewOffer> rows = table.orElseGet(() -> {
                CapacityFiles.Read document = capacityDocument(client, file, listing.name());
                newer.require(
                        document,
                        listing.lots(Futures.await(client.reader().auction(id.toString()))
                                .capacity()));
                return rowsOf(document);
            });
            return curtail(draft.giving(this, client), id, levels(listing, rows));
        }

        /** A command's words name one auction for ever, so that no repeat can hit a later one of that name. */
        private Digest settled(Client client) {
            List<AuctionInfo> named = Futures.await(client.reader().auctions()).stream()
                    .filter(one ->
                            one.name().equals(auction) || one.id().toString().equals(auction))
                    .toList();
            List<AuctionInfo> settled =
                    named.stream().filter(one -> one.stage() == Stage.SETTLED).toList();
            if (named.isEmpty()) {
                throw new IllegalArgumentException("no auction " + Texts.quote(auction) + " is listed");
            }
            if (settled.isEmpty()) {
                throw new Failure(Exit.FAILED, "nothing was curtailed: " + Refusal.NOT_SETTLED.explanation());
            }
            if (settled.size() > 1 || named.getLast().stage() != Stage.SETTLED) {
                throw new IllegalArgumentException(
                        "nothing was curtailed: this name has been used more than once. For the last to settle, with its close at %s, give its id: %s"
                                .formatted(
                                        Words.time(settled.getLast().closeNs()),
                                        settled.getLast().id()));
            }
            return settled.getFirst().id();
        }
    }

    /** It works the refunds out for a draft too, since the ledger only bounds them. */
    static Exit curtail(Giving giving, Digest id, List<Capacity.Level> levels) {
        ExchangeAction command = giving.command();
        Optional<Instruction.Curtail> order = new Curtailing(giving.client(), command.key(), id).to(levels);
        Listing listing = Futures.await(giving.client().reader().listing(id));
        Function<Optional<Instruction.Curtail>, Exit> answer = logged -> {
            Curtail.Curtailed done = new Curtail.Curtailed(
                    logged.isPresent(),
                    id,
                    offers(listing, logged.map(Instruction.Curtail::lots).orElse(List.of())),
                    logged.map(Instruction.Curtail::refunds).orElse(List.of()));
            command.show(
                    done,
                    out -> out.println(
                            done.changed()
                                    ? "Curtailed %s of %s, and refunded %s to %s."
                                            .formatted(
                                                    Words.count(done.lots().size(), "lot"),
                                                    listing.name(),
                                                    Words.sum(done.refunds().stream()
                                                            .map(Instruction.Transfer::amount)),
                                                    Words.count(done.refunds().size(), "account"))
                                    : "Nothing changed: the awards of these lots are within those MW already."));
            return Exit.OK;
        };
        return order.map(cut -> giving.order(cut, changed -> answer.apply(order.filter(_ -> changed))))
                .orElseGet(() -> answer.apply(order));
    }

    private static List<Imports.NewOffer> rowsOf(CapacityFiles.Read document) {
        return document.lots().stream()
                .map(lot -> new Imports.NewOffer(lot.name(), lot.offeredMw()))
                .toList();
    }

    private static List<Capacity.Level> levels(Listing listing, List<Imports.NewOffer> rows) {
        Map<String, Integer> positions = new HashMap<>();
        IntStream.range(0, listing.lots().size())
                .forEach(at -> positions.put(listing.lots().get(at).name(), at));
        Set<String> seen = new HashSet<>();
        List<String> mistakes = new ArrayList<>();
        List<Capacity.Level> levels = new ArrayList<>();
        for (Imports.NewOffer row : rows) {
            Integer position = positions.get(row.lot());
            if (position == null) {
                mistakes.add("%s has no lot %s".formatted(listing.name(), Texts.quote(row.lot())));
            } else if (!listing.lots().get(position).isDivisible()) {
                mistakes.add("lot %s is sold whole, so it has no MW".formatted(Texts.quote(row.lot())));
            } else if (!seen.add(row.lot())) {
                mistakes.add("lot %s is in the file twice".formatted(Texts.quote(row.lot())));
            } else {
                levels.add(new Capacity.Level(position, row.mw()));
            }
        }
        Mistakes.throwIfAny("nothing was changed", mistakes);
        return levels;
    }

    private static List<Offer> offers(Listing listing, List<Capacity.Level> levels) {
        return levels.stream()
                .map(level -> new Offer(listing.lots().get(level.lot()).name(), level.mw()))
                .toList();
    }
}
