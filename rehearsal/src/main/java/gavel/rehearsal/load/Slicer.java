package gavel.rehearsal.load;

import gavel.protocol.Cluster;
import gavel.rehearsal.check.Slice;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.TraderKind;
import gavel.rehearsal.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Divides a day's accounts among load hosts. */
final class Slicer {
    /** A real trader's connections and awards cost its host about as much as so many rows. */
    private static final int TRADER_WEIGHT = 40;

    /** One host in so many has the accounts that start real processes, and no others. */
    private static final int HOSTS_PER_LAUNCHING_HOST = 6;

    private Slicer() {}

    /**
     * A slice with the rows that its copied rows are taken from.
     *
     * @param sources for each copied row's number, the nearest earlier ordinary bid of the whole day
     */
    record Share(Slice slice, Map<Integer, BidRow> sources) {}

    static Share share(Workload workload, Cluster cluster, int index, int count) {
        BitSet accounts = accounts(workload, cluster, index, count);
        List<BidRow> bids = new ArrayList<>();
        Map<Integer, BidRow> sources = new HashMap<>();
        BidRow[] latestOrdinary = new BidRow[1];
        workload.bids().forEach(bid -> {
            if (accounts.get(bid.account())) {
                bids.add(bid);
                if (bid.flaw() == BidRow.Flaw.COPIED) {
                    sources.put(bid.row(), latestOrdinary[0]);
                }
            }
            if (bid.ordinary() && !bid.withdraws()) {
                latestOrdinary[0] = bid;
            }
        });
        return new Share(new Slice(workload, accounts, bids), sources);
    }

    private static BitSet accounts(Workload workload, Cluster cluster, int index, int count) {
        int[] shards = workload.accounts().stream()
                .mapToInt(account -> cluster.shardOf(account.name()))
                .toArray();
        long[] weights = new long[shards.length];
        // A greedy account seals few of its bids, and sends each to every validator.
        Arrays.setAll(
                weights,
                account -> (workload.accounts().get(account).trader() == TraderKind.NONE ? 1L : TRADER_WEIGHT)
                        + workload.accounts().get(account).greedyBids());
        if (count > 1) {
            workload.bids().forEach(bid -> weights[bid.account()]++);
        }
        BitSet launching = new BitSet();
        IntStream.range(0, shards.length)
                .filter(account -> workload.accounts().get(account).trader() == TraderKind.PROCESS)
                .forEach(launching::set);
        int[] hosts = hosts(shards, weights, launching, count);
        BitSet own = new BitSet();
        IntStream.range(0, hosts.length)
                .filter(account -> hosts[account] == index)
                .forEach(own::set);
        return own;
    }

    /**
     * Each account's host. A process that starts takes two cores for a second. Beside a thousand traders it would hold them all up,
     * and they it, which no trader's own machine does. So with enough hosts the last ones have only the {@code launching} accounts.
     */
    static int[] hosts(int[] shards, long[] weights, BitSet launching, int count) {
        int apart = Math.min(count / HOSTS_PER_LAUNCHING_HOST, launching.cardinality());
        int[] others = IntStream.range(0, shards.length)
                .filter(account -> apart == 0 || !launching.get(account))
                .toArray();
        int[] ofOthers = hosts(
                Arrays.stream(others).map(account -> shards[account]).toArray(),
                Arrays.stream(others).mapToLong(account -> weights[account]).toArray(),
                count - apart);
        int[] hosts = new int[shards.length];
        for (int account = 0, other = 0; account < hosts.length; account++) {
            boolean isOther = other < others.length && others[other] == account;
            hosts[account] = isOther ? ofOthers[other++] : count - 1 - (account - other) % apart;
        }
        return hosts;
    }

    /**
     * Each account's host. The accounts are lined up by shard, and the line is cut into runs of about equal bids. Every
     * shard costs a host connections, certificates and a revealed set, so with enough hosts no run crosses into another.
     * Inside a shard the line is shuffled, or one host would get all the small accounts and run out of files for their
     * connections.
     */
    static int[] hosts(int[] shards, long[] weights, int count) {
        boolean byShard = count >= Arrays.stream(shards).distinct().count();
        List<List<Integer>> lines = List.copyOf(IntStream.range(0, shards.length)
                .boxed()
                .sorted(Comparator.<Integer>comparingInt(i -> shards[i]).thenComparingInt(Integer::reverse))
                .collect(Collectors.groupingBy(i -> byShard ? shards[i] : 0, TreeMap::new, Collectors.toList()))
                .values());
        long[] totals = lines.stream()
                .mapToLong(line ->
                        line.stream().mapToLong(account -> weights[account]).sum())
                .toArray();
        int[] runs = apportion(totals, count);
        int[] hosts = new int[shards.length];
        for (int line = 0, first = 0; line < lines.size(); first += runs[line++]) {
            long before = 0;
            for (int account : lines.get(line)) {
                hosts[account] = first + (int) ((before + weights[account] / 2) * runs[line] / totals[line]);
                before += weights[account];
            }
        }
        return hosts;
    }

    /** One host for each total, and every further one to where the hosts have the most. */
    private static int[] apportion(long[] totals, int count) {
        int[] runs = new int[totals.length];
        Arrays.fill(runs, 1);
        for (int given = totals.length; given < count; given++) {
            IntStream.range(0, totals.length)
                    .boxed()
                    .max(Comparator.comparingLong(line -> totals[line] / runs[line]))
                    .ifPresent(line -> runs[line]++);
        }
        return runs;
    }
}
