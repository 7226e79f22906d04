import gavel.client.exchange.Levelling;
import gavel.protocol.*;
import gavel.protocol.file.ClusterFile;
import gavel.rehearsal.workload.Workload;

/**
 * Counts the busiest shard's bids over the mean, without pins and with those of {@code exchange placement --level}. The pins are
 * chosen from the first workload, and tried on it, on copies whose accounts each bid more or less at random, and on the others.
 *
 * <pre>java -cp 'target/gavel/lib/*' benchmarks/PinGain.java ANY_CLUSTER_FILE SHARDS WORKLOAD...</pre>
 */
void main(String[] args) {
    Cluster first = ClusterFile.read(Path.of(args[0]));
    int shards = Integer.parseInt(args[1]);
    var addresses = Collections.nCopies(shards - first.shards(), Collections.nCopies(first.size(), new Roster.Endpoint("none", 1, 2)));
    Cluster hashed = first.under(first.placement().next(shards, 0, addresses, Map.of()));
    Map<String, Integer> day = bids(args[2]);
    long beganNs = System.nanoTime();
    Map<String, Integer> pins = Levelling.pins(hashed, day);
    IO.println("%d pins in %d ms; the busiest account has %d bids".formatted(
            pins.size(), (System.nanoTime() - beganNs) / 1_000_000, Collections.max(day.values())));
    Cluster pinned = first.under(first.placement().next(shards, 0, addresses, pins));
    show("the same day", hashed, pinned, day);
    Random random = new Random(1);
    for (double spread : new double[] {0.2, 0.2, 0.2, 0.5, 0.5, 0.5}) {
        Map<String, Integer> next = new TreeMap<>(day);
        next.replaceAll((_, bids) -> (int) Math.round(bids * Math.exp(spread * random.nextGaussian())));
        show("a spread of " + spread, hashed, pinned, next);
    }
    Arrays.stream(args).skip(3).forEach(other -> show(other, hashed, pinned, bids(other)));
}

Map<String, Integer> bids(String folder) {
    Workload workload = Workload.read(Path.of(folder));
    int[] counts = new int[workload.accounts().size()];
    workload.bids().forEach(bid -> counts[bid.account()]++);
    return IntStream.range(0, counts.length).boxed()
            .collect(Collectors.toMap(at -> workload.accounts().get(at).name(), at -> counts[at]));
}

void show(String what, Cluster hashed, Cluster pinned, Map<String, Integer> bids) {
    IO.println("%s: %s without pins, %s with".formatted(what, busiest(hashed, bids), busiest(pinned, bids)));
}

String busiest(Cluster placed, Map<String, Integer> bids) {
    var loads = Arrays.stream(Levelling.loads(placed, bids)).skip(placed.firstWithAccounts()).summaryStatistics();
    return "%d (%.3f)".formatted(loads.getMax(), loads.getMax() / loads.getAverage());
}
