package gavel.rehearsal.load;

import gavel.protocol.Cluster;
import gavel.rehearsal.check.Slice;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Divides a day's accounts among load hosts. */
final class Slicer {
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

    /**
     * Lines the accounts up by shard and cuts the line into runs of about equal bids. A load host then bids in one or
     * two shards, and reads only those shards' part of the revealed set. Inside a shard the line is shuffled, or one
     * host would get all the small accounts and run out of files for their connections.
     */
    private static BitSet accounts(Workload workload, Cluster cluster, int index, int count) {
        BitSet own = new BitSet();
        int[] shards = workload.accounts().stream()
                .mapToInt(account -> cluster.shardOf(account.name()))
                .toArray();
        long[] weights = new long[shards.length];
        // A greedy account seals few of its bids, and sends each to every validator.
        Arrays.setAll(weights, account -> 1L + workload.accounts().get(account).greedyBids());
        if (count > 1) {
            workload.bids().forEach(bid -> weights[bid.account()]++);
        }
        long total = Arrays.stream(weights).sum();
        long before = 0;
        for (int account : IntStream.range(0, shards.length)
                .boxed()
                .sorted(Comparator.<Integer>comparingInt(i -> shards[i]).thenComparingInt(Integer::reverse))
                .toList()) {
            own.set(account, (before + weights[account] / 2) * count / total == index);
            before += weights[account];
        }
        return own;
    }
}
