package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.exchange.Levelling;
import gavel.client.exchange.PlacementChecks;
import gavel.protocol.Cluster;
import gavel.protocol.Placement;
import gavel.protocol.Roster;
import gavel.protocol.api.Balance;
import gavel.protocol.file.PlacementFile;
import gavel.protocol.file.Presence;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Refusal;
import gavel.sheet.Sheet;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change the shards, and the accounts that are pinned to them. */
final class PlacementOrders {
    private PlacementOrders() {}

    @Command(
            name = "placement",
            description = {
                "Draw up the next placement: the number of shards, and the accounts that are pinned to one. It orders nothing.",
                "Its pins take the place of all earlier ones. Without FILE, it shows the present placement."
            },
            footer = "  gavel exchange placement next.json --shards 3 --addresses machines.csv --level yesterday.csv")
    static final class DrawUp extends ExchangeAction {
        record Shown(int number, int shards, int pins, Optional<Digest> fingerprint) {}

        private record Machine(String validator, int shard, Roster.Endpoint endpoint) {}

        private static final Sheet.Layout<Machine> MACHINES = new Sheet.Layout<>(
                List.of("validator", "shard", "endpoint"),
                List.of(),
                row -> new Machine(
                        row.name("validator"),
                        row.text("shard", AllowCommand::count).orElseThrow(() -> empty("shard")),
                        row.text("endpoint", Roster.Endpoint::parse).orElseThrow(() -> empty("endpoint"))));

        static final class Pins {
            @Option(names = "--pins", paramLabel = "FILE", description = "CSV or xlsx, with columns account and shard.")
            private Optional<Path> given = Optional.empty();

            @Option(
                    names = "--level",
                    paramLabel = "FILE",
                    description = "Choose pins that even out the shards. CSV or xlsx, with columns account and bids.")
            private Optional<Path> volumes = Optional.empty();
        }

        @Parameters(arity = "0..1", paramLabel = "FILE", description = "The file to make. It must not exist.")
        private Optional<Path> file = Optional.empty();

        @Option(names = "--shards", paramLabel = "N", description = "How many. Default: as now.")
        private Optional<Integer> shards = Optional.empty();

        @Option(
                names = "--addresses",
                paramLabel = "FILE",
                description =
                        "The new shards' machines. CSV or xlsx, with columns validator, shard and endpoint, which is HOST:PEER_PORT:API_PORT.")
        private Optional<Path> addresses = Optional.empty();

        @ArgGroup
        private Pins pins = new Pins();

        @Override
        protected Exit run(Client client) {
            if (file.isEmpty()
                    && (shards.isPresent()
                            || addresses
                                    .or(() -> pins.given)
                                    .or(() -> pins.volumes)
                                    .isPresent())) {
                throw new IllegalArgumentException("name the file to write the placement to");
            } else if (file.filter(Presence::exists).isPresent()) {
                throw new IllegalArgumentException(file.get() + " exists, and may have been accepted: name a new file");
            }
            requireCurrent(Futures.await(client.reader().successor()));
            Cluster present = Futures.await(client.placements().present());
            if (file.isEmpty()) {
                return show(present, "");
            }
            int count = shards.orElse(present.shards());
            List<List<Roster.Endpoint>> added = added(present, Placement.requireShards(count));
            int auctions = Futures.await(client.reader().auctions()).size();
            Cluster unpinned = present.under(present.placement().next(count, auctions, added, Map.of()));
            Optional<Map<String, Integer>> bids = pins.volumes.map(it -> byAccount(client, it, "bids"));
            Map<String, Integer> pinned = bids.map(it -> Levelling.pins(unpinned, it))
                    .or(() -> pins.given.map(it -> byAccount(client, it, "shard")))
                    .orElse(Map.of());
            Cluster next = present.under(present.placement().next(count, auctions, added, pinned));
            PlacementFile.FORMAT.write(file.get(), new PlacementFile(present.id(), next.placement()));
            return show(
                    next,
                    bids.map(it -> String.format(
                                            Locale.ROOT,
                                            " The busiest shard would have %,d of those bids, and has %,d now.",
                                            busiest(next, it),
                                            busiest(present, it)))
                                    .orElse("")
                            + " Nothing is ordered yet. Have the administrators give %s to 'gavel validator accept', and then give it to 'gavel exchange place'."
                                    .formatted(file.get()));
        }

        private Exit show(Cluster placed, String more) {
            Placement it = placed.placement();
            print(
                    new Shown(it.number(), it.shards(), it.pins().size(), placed.placementId()),
                    out -> out.println(describe(it) + "."
                            + placed.placementId()
                                    .map(id -> " Its fingerprint is " + id + ".")
                                    .orElse("") + more));
            return Exit.OK;
        }

        private List<List<Roster.Endpoint>> added(Cluster present, int count) {
            Map<List<?>, Roster.Endpoint> machines = new LinkedHashMap<>();
            for (Machine machine : addresses.map(it -> rows(MACHINES, it)).orElse(List.of())) {
                if (machines.containsValue(machine.endpoint)
                        || machines.put(List.of(machine.validator, machine.shard), machine.endpoint) != null) {
                    throw new IllegalArgumentException("%s has the process or the endpoint of %s in shard %d twice"
                            .formatted(addresses.orElseThrow(), machine.validator, machine.shard));
                }
            }
            List<List<Roster.Endpoint>> added = IntStream.range(present.shards(), count)
                    .mapToObj(shard -> present.roster().members().stream()
                            .map(member -> Optional.ofNullable(machines.remove(List.of(member.name(), shard)))
                                    .orElseThrow(() -> new IllegalArgumentException(
                                            "--addresses must give the endpoint of %s in the new shard %d"
                                                    .formatted(member.name(), shard))))
                            .toList())
                    .toList();
            machines.keySet().stream().findFirst().ifPresent(spare -> {
                throw new IllegalArgumentException("%s has a row for %s in shard %s, which is no process of a new shard"
                        .formatted(addresses.orElseThrow(), spare.getFirst(), spare.getLast()));
            });
            return added;
        }

        /** A row with an empty cell counts for nothing, so that a file of allowances serves. */
        private Map<String, Integer> byAccount(Client client, Path table, String column) {
            Sheet.Layout<Optional<Map.Entry<String, Integer>>> layout = new Sheet.Layout<>(
                    List.of("account", column),
                    List.of(),
                    row -> row.text(column, AllowCommand::count).map(it -> Map.entry(row.name("account"), it)));
            List<Map.Entry<String, Integer>> rows =
                    rows(layout, table).stream().flatMap(Optional::stream).toList();
            Set<String> enrolled = Futures.join(client.reader().balances(key(), Optional.empty())).stream()
                    .map(Balance::account)
                    .collect(Collectors.toSet());
            Map<String, Integer> numbers = new HashMap<>();
            for (Map.Entry<String, Integer> row : rows) {
                if (!enrolled.contains(row.getKey())) {
                    throw new IllegalArgumentException(table + " names " + row.getKey() + ", which is not enrolled");
                } else if (numbers.put(row.getKey(), row.getValue()) != null) {
                    throw new IllegalArgumentException(table + " names " + row.getKey() + " twice");
                }
            }
            return numbers;
        }

        private static long busiest(Cluster placed, Map<String, Integer> bids) {
            return Arrays.stream(Levelling.loads(placed, bids)).max().orElseThrow();
        }

        private static IllegalArgumentException empty(String column) {
            return new IllegalArgumentException("its " + column + " is empty");
        }
    }

    @Command(
            name = "place",
            description = {
                "Order a placement that a quorum of administrators have accepted. It holds for the auctions that are listed afterwards.",
                "No auction may be unsettled. A new shard must be running, and one that goes must have archived its auctions."
            },
            footer = "  gavel exchange place next.json")
    static final class Place extends UrgentAction {
        @Parameters(paramLabel = "FILE", description = "From 'gavel exchange placement'.")
        private Path file;

        @Mixin
        private DraftOption draft;

        @Override
        Exit give(Client client) {
            requirePresent(client.reader());
            return place(
                    draft.giving(this, client),
                    PlacementFile.read(file, Futures.await(client.placements().present())));
        }
    }

    static Exit place(Giving giving, Placement next) {
        Client client = giving.client();
        giving.command().requirePresent(client.reader());
        Cluster present = Futures.await(client.placements().present());
        String repeated = "Already ordered. " + describe(next) + ".";
        if (next.equals(present.placement())) {
            return giving.command().report(false, "", repeated);
        }
        if (!next.follows(present.placement(), present.size())) {
            throw new IllegalArgumentException(Refusal.BAD_PLACEMENT.explanation());
        }
        new PlacementChecks(client, present, next).requireAll();
        return giving.order(new Instruction.Place(next), "Ordered. " + describe(next) + ".", repeated);
    }

    static String describe(Placement placement) {
        return "Placement %d has %s and %s"
                .formatted(
                        placement.number(),
                        Words.count(placement.shards(), "shard"),
                        Words.count(placement.pins().size(), "pinned account"));
    }
}
