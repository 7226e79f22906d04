package gavel.client.exchange;

import gavel.protocol.Cluster;
import gavel.protocol.Placement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Chooses few pins that even out the shards, since an auction waits for the busiest. */
public final class Levelling {
    /** It stops once the busiest shard is within a hundredth of the mean. No day repeats another more closely. */
    private static final int CLOSE_ENOUGH = 100;

    private record Load(long bids, String account) {}

    private Levelling() {}

    /** Each shard's part of these accounts' bids. */
    public static long[] loads(Cluster placed, Map<String, Integer> bids) {
        long[] loads = new long[placed.shards()];
        bids.forEach((account, count) -> loads[placed.shardOf(account)] += count);
        return loads;
    }

    /**
     * Again and again it moves an account from the busiest shard to the idlest: the one that comes nearest to halving their gap.
     *
     * @param unpinned under a placement with the wanted shards, and no pins
     */
    public static Map<String, Integer> pins(Cluster unpinned, Map<String, Integer> bids) {
        long[] loads = loads(unpinned, bids);
        List<NavigableSet<Load>> accounts = IntStream.range(0, loads.length)
                .<NavigableSet<Load>>mapToObj(
                        _ -> new TreeSet<>(Comparator.comparingLong(Load::bids).thenComparing(Load::account)))
                .toList();
        bids.forEach((account, count) -> accounts.get(unpinned.shardOf(account)).add(new Load(count, account)));
        List<Integer> shards = IntStream.range(unpinned.firstWithAccounts(), loads.length)
                .boxed()
                .toList();
        long mean = bids.values().stream().mapToLong(Integer::longValue).sum() / shards.size();
        Comparator<Integer> byLoad = Comparator.comparingLong(shard -> loads[shard]);
        Map<String, Integer> pins = new HashMap<>();
        while (pins.size() < Placement.MAX_PINS) {
            int from = shards.stream().max(byLoad).orElseThrow();
            int to = shards.stream().min(byLoad).orElseThrow();
            long gap = loads[from] - loads[to];
            Load half = new Load(gap / 2 + 1, "");
            Load moved = accounts.get(from).lower(half);
            Load larger = accounts.get(from).ceiling(half);
            if (larger != null && gap - larger.bids > (moved == null ? 0 : moved.bids)) {
                moved = larger;
            }
            if (moved == null || moved.bids == 0 || loads[from] - mean <= mean / CLOSE_ENOUGH) {
                break;
            }
            accounts.get(from).remove(moved);
            accounts.get(to).add(moved);
            loads[from] -= moved.bids;
            loads[to] += moved.bids;
            pins.put(moved.account, to);
            pins.remove(moved.account, unpinned.shardOf(moved.account));
        }
        return pins;
    }
}
