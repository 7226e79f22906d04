import gavel.client.Exchange;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.client.trader.AccountFolder;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.ledger.Instruction;
import gavel.rehearsal.cluster.EmbeddedCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.*;
import java.util.stream.IntStream;

/**
 * Times real processes of `gavel bid place` against 21 validators inside this JVM, in an auction of 2,000 lots. Each account gives two
 * bids, of which the first must fetch the listing. It prints the least, the median and the most ms on the wall and of the processor.
 * Arguments: an empty folder, the accounts for each way, and the ways to start it, such as "taskset -c 0 target/gavel/bin/gavel".
 * The ways take turns.
 */
public class ColdSpeed {
    private static final Money DEPOSIT = new Money(100);

    public static void main(String[] args) throws Exception {
        Path dir = Path.of(args[0]);
        List<String> ways = List.of(args).subList(2, args.length);
        List<AccountFolder> accounts = IntStream.range(0, Integer.parseInt(args[1]) * ways.size())
                .mapToObj(i -> AccountFolder.create(dir.resolve("trader-" + i), "trader-" + i))
                .toList();
        for (String launcher : new TreeSet<>(ways.stream().map(way -> way.replaceAll(".* ", "")).toList())) {
            var _ = time(launcher + " prepare", dir);
        }
        try (EmbeddedCluster cluster = new EmbeddedCluster(dir.resolve("cluster"), 21, 14);
                Network network = new Network(cluster.folder().cluster())) {
            open(network.client().exchange(cluster.folder().exchange()), accounts);
            Map<Integer, List<double[]>> runs = new TreeMap<>();
            for (int run = 0; run < 2 * accounts.size(); run++) {
                int way = run / 2 % ways.size();
                String command = "%s bid place lot-%d 0.50 --json --auction=day --cluster=%s --account=%s"
                        .formatted(ways.get(way), run % 2_000, cluster.folder().clusterFile(), accounts.get(run / 2).path());
                runs.computeIfAbsent(2 * way + run % 2, _ -> new ArrayList<>()).add(time(command, dir));
            }
            runs.forEach((key, times) -> System.out.printf(
                    "way %d, bid %d: wall %s, processor %s%n", key / 2 + 1, key % 2 + 1, spread(times, 0), spread(times, 1)));
        }
    }

    private static void open(Exchange exchange, List<AccountFolder> accounts) {
        Futures.await(exchange.order(new Instruction.Enrol(accounts.stream()
                .map(it -> new Instruction.Enrolment(it.name(), it.keys().getFirst().verifyingKey(), Optional.empty()))
                .toList())));
        Futures.await(exchange.order(new Instruction.Credit(
                "funds", accounts.stream().map(it -> new Instruction.Transfer(it.name(), new Money(10_000))).toList())));
        List<Listing.Lot> lots = IntStream.range(0, 2_000)
                .mapToObj(lot -> new Listing.Lot("lot-" + lot, Optional.of(DEPOSIT), Money.ZERO, DEPOSIT))
                .toList();
        Listing listing = new Listing("day", Times.toNs(Instant.now().plusSeconds(7_200)), lots);
        Futures.await(exchange.list(listing, Collections.nCopies(lots.size(), DEPOSIT)));
    }

    private static String spread(List<double[]> times, int column) {
        double[] ms = times.stream().mapToDouble(run -> 1_000 * run[column]).sorted().toArray();
        return "%.0f %.0f %.0f".formatted(ms[0], ms[ms.length / 2], ms[ms.length - 1]);
    }

    /** Seconds on the wall, and of the processor. */
    private static double[] time(String command, Path dir) throws Exception {
        Path times = dir.resolve("times");
        ProcessBuilder shell = new ProcessBuilder("bash", "-c", "TIMEFORMAT='%R %U %S'; time " + command + " >/dev/null");
        shell.environment().put("XDG_CACHE_HOME", dir.toString());
        int code = shell.redirectError(times.toFile()).start().waitFor();
        List<String> lines = Files.readAllLines(times);
        if (code != 0) {
            throw new IllegalStateException(command + " exited with " + code + ": " + lines);
        }
        double[] s = Arrays.stream(lines.getLast().split(" ")).mapToDouble(Double::parseDouble).toArray();
        return new double[] {s[0], s[1] + s[2]};
    }
}
