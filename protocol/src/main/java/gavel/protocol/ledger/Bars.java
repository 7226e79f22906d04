package gavel.protocol.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Every {@link Bar}, oldest first. It only grows, and no bar names an auction after its first cut, so frozen {@link
 * Bidders} can share it from other threads. The limit on an account's terms bounds it.
 */
final class Bars {
    private final List<Bar> all = new ArrayList<>();
    private final Map<Integer, List<Bar>> byAccount = new ConcurrentHashMap<>();

    List<Bar> all() {
        return List.copyOf(all);
    }

    int count() {
        return all.size();
    }

    List<Bar> of(int account) {
        return byAccount.getOrDefault(account, List.of());
    }

    void add(Bar bar) {
        all.add(bar);
        byAccount.merge(bar.account(), List.of(bar), Bars::joined);
    }

    /** @param later the bars of a later state of the same log, which start with these */
    void restore(List<Bar> later) {
        later.stream().skip(all.size()).forEach(this::add);
    }

    /** Revoked keys stay revoked in the next cluster, which has none of the auctions. */
    void inherit(List<Bar> previous) {
        previous.stream()
                .filter(bar -> bar.replacement().isPresent())
                .forEach(bar -> add(new Bar(bar.account(), bar.replacement(), List.of())));
    }

    private static List<Bar> joined(List<Bar> first, List<Bar> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
