package gavel.protocol.ledger;

import gavel.protocol.Cluster;
import gavel.protocol.ledger.Instruction.Allowance;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How many bids each account may send in an auction, as the exchange's latest {@link Instruction.Allow} has it. It is immutable. */
public final class EntryAllowances {
    /** For an account that the exchange has not named. The busiest on a standard day sends 75,000. */
    public static final int DEFAULT = 200_000;

    /** The accounts of one shard that the exchange has named, and their allowances together. */
    public record Total(int accounts, long bids) {}

    private final List<Allowance> rows;
    private final Map<String, Integer> byAccount = new HashMap<>();
    private final Map<Integer, Total> byShard = new HashMap<>();

    public EntryAllowances(Cluster cluster, List<Allowance> rows) {
        this.rows = List.copyOf(rows);
        for (Allowance row : rows) {
            int shard = cluster.shardOf(row.account());
            byAccount.put(row.account(), row.bids());
            byShard.put(
                    shard, new Total(total(shard).accounts() + 1, total(shard).bids() + row.bids()));
        }
    }

    public int of(String account) {
        return byAccount.getOrDefault(account, DEFAULT);
    }

    /** Validators keep room only for an allowance that the exchange has set. No shard could hold every account's default. */
    public int keptFor(String account) {
        return byAccount.getOrDefault(account, 0);
    }

    public Total total(int shard) {
        return byShard.getOrDefault(shard, new Total(0, 0));
    }

    List<Allowance> rows() {
        return rows;
    }
}
