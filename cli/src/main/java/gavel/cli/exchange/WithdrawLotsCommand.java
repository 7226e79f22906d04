package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.protocol.Listing;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.market.Product;
import gavel.sheet.Mistakes;
import gavel.sheet.Texts;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "withdraw-lots",
        description =
                "Take lots out of an auction before its close, for good. Their bids are void, and all others stand.",
        footer = "  gavel exchange withdraw-lots 2027-03-01 --border 'DE>FR'")
final class WithdrawLotsCommand extends UrgentAction {
    record Withdrawn(boolean changed, Digest auction, List<String> lots) {}

    @Parameters(
            index = "0",
            paramLabel = "AUCTION",
            description = "Its id, or its name if that has had only one listing.")
    private String auction;

    @Parameters(index = "1..*", paramLabel = "LOT", description = "As 'gavel auction lots' names it.")
    private List<String> lots = new ArrayList<>();

    @Option(names = "--border", paramLabel = "NAME", description = "Every lot on this border. It may be repeated.")
    private List<String> borders = new ArrayList<>();

    @Override
    Exit give(Client client) {
        if (lots.isEmpty() && borders.isEmpty()) {
            throw new IllegalArgumentException("name the lots to withdraw, or give --border");
        }
        Digest id = onlyListing(client, auction);
        Listing listing = Futures.await(client.reader().listing(id));
        SortedSet<Integer> positions = new TreeSet<>(find(listing, "lot", lots, lot -> Optional.of(lot.name())));
        positions.addAll(find(listing, "border", borders, lot -> lot.product().flatMap(Product::border)));
        Outcome outcome = decided(
                client.cluster(),
                exchange(client).withdrawLots(id, positions),
                holders -> "no quorum has logged the order yet. "
                        + prospectsAtTheClose(
                                client.cluster(),
                                holders,
                                "the lots will be withdrawn",
                                "The lots may be withdrawn, but they may still be sold")
                        + " If you postpone it, take these lots out of the file.");
        if (outcome.isRefused(Refusal.PAST_CLOSE) && client.clock().guessNs() < listing.closeNs()) {
            note("An auction that was listed before 4.0.0 keeps all its lots. Postpone it with the others.");
        }
        boolean changed = changed(outcome);
        List<String> names =
                positions.stream().map(lot -> listing.lots().get(lot).name()).toList();
        print(
                new Withdrawn(changed, id, names),
                out -> out.printf(
                        changed
                                ? "Withdrew %s from %s. Their bids are void, and all others stand.%n"
                                : "%s had been withdrawn from %s already.%n",
                        Words.count(names.size(), "lot"),
                        listing.name()));
        return Exit.OK;
    }

    /** The positions of the lots that have one of these names. Each name must have some. */
    private static List<Integer> find(
            Listing listing, String kind, List<String> names, Function<Listing.Lot, Optional<String>> nameOf) {
        Map<String, List<Integer>> positions = new HashMap<>();
        for (int lot = 0; lot < listing.lots().size(); lot++) {
            Optional<String> name = nameOf.apply(listing.lots().get(lot));
            if (name.isPresent()) {
                positions.computeIfAbsent(name.get(), _ -> new ArrayList<>()).add(lot);
            }
        }
        List<String> meant = names.stream().map(Texts::visible).toList();
        Mistakes.throwIfAny(
                "nothing was withdrawn",
                meant.stream()
                        .filter(name -> !positions.containsKey(name))
                        .map(name -> "%s has no %s %s".formatted(listing.name(), kind, Texts.quote(name)))
                        .toList());
        return meant.stream()
                .flatMap(name -> positions.getOrDefault(name, List.of()).stream())
                .toList();
    }
}
