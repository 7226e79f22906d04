package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Every account, numbered from 0 in the order enrolled. Neither a number nor a key is ever given to another. */
final class Accounts {
    /** An account with what is asked of it for every bid. */
    record Row(Account account, int shard) {}

    private Cluster cluster;
    private List<Row> rows = new ArrayList<>();
    private final Map<String, Integer> byName = new HashMap<>();
    private final Map<Integer, BitSet> byShard = new HashMap<>();

    /** Only grows, so frozen {@link Bidders} can share it from other threads. */
    private final Map<VerifyingKey, Integer> byKey = new ConcurrentHashMap<>();

    private final Bars bars = new Bars();
    private EntryAllowances allowances;
    private long records;

    Accounts(Cluster cluster) {
        this.cluster = cluster;
        this.allowances = new EntryAllowances(cluster, List.of());
    }

    /** What an account counts for against the ledger's limit. */
    static int records(Account account) {
        return account.terms().size() + account.payouts().size();
    }

    long records() {
        return records;
    }

    int count() {
        return rows.size();
    }

    Optional<Integer> number(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    Account get(int number) {
        return rows.get(number).account();
    }

    IntStream ofShard(int shard, int from) {
        BitSet numbers = byShard.getOrDefault(shard, new BitSet());
        return IntStream.iterate(
                numbers.nextSetBit(from), number -> number >= 0, number -> numbers.nextSetBit(number + 1));
    }

    Optional<Account> named(String name) {
        return Optional.ofNullable(byName.get(name)).map(this::get);
    }

    Optional<Account> owner(VerifyingKey key) {
        return Optional.ofNullable(byKey.get(key)).map(this::get);
    }

    Bars bars() {
        return bars;
    }

    EntryAllowances allowances() {
        return allowances;
    }

    void allow(List<Instruction.Allowance> all) {
        allowances = new EntryAllowances(cluster, all);
    }

    boolean isRevoked(VerifyingKey key) {
        Integer number = byKey.get(key);
        if (number == null) {
            return false;
        }
        List<VerifyingKey> keys = get(number).keys();
        return bars.of(number).stream()
                .flatMap(bar -> bar.replacement().stream())
                .anyMatch(replacement -> keys.indexOf(key) < keys.indexOf(replacement));
    }

    List<Account> all() {
        return rows.stream().map(Row::account).toList();
    }

    void put(Account account) {
        int number = byName.computeIfAbsent(account.name(), _ -> rows.size());
        if (number == rows.size()) {
            add(account);
        } else {
            Row old = rows.set(number, new Row(account, rows.get(number).shard()));
            records -= records(old.account());
        }
        records += records(account);
        account.terms().forEach(terms -> byKey.putIfAbsent(terms.key(), number));
    }

    /** The rows are new, so that the bidders of an auction that has ended stay where they were. */
    void place(Cluster placed) {
        if (placed.placementId().equals(cluster.placementId())) {
            return;
        }
        cluster = placed;
        List<Account> all = all();
        rows = new ArrayList<>();
        byShard.clear();
        all.forEach(this::add);
        allow(allowances.rows());
    }

    private void add(Account account) {
        int shard = cluster.shardOf(account.name());
        byShard.computeIfAbsent(shard, _ -> new BitSet()).set(rows.size());
        rows.add(new Row(account, shard));
    }

    void payDue(int firstUnsettled) {
        for (int number = 0; number < count(); number++) {
            if (!get(number).payouts().isEmpty()) {
                put(get(number).payDue(firstUnsettled));
            }
        }
    }

    Bidders live(int auction, Digest id) {
        return new Bidders(rows, byKey, bars, this::allowances, auction, id);
    }

    Bidders frozen(int auction, Digest id) {
        EntryAllowances fixed = allowances;
        return new Bidders(new ArrayList<>(rows), byKey, bars, () -> fixed, auction, id);
    }
}
