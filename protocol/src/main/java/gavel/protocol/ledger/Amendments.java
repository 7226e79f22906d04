package gavel.protocol.ledger;

import gavel.protocol.market.Capacity;
import gavel.wire.Digest;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What an unsettled auction's amended lots offer. Amendments that wait out one outage can be logged in any order, so a lot takes the
 * one that was signed last, and not the one that is logged last.
 */
public record Amendments(Digest auction, int orders, List<Signed> lots) {
    /** A level, with how many blocks the log can have had when it was signed. */
    public record Signed(Capacity.Level level, long height, long issuedNs) {
        private boolean outlasts(Order order) {
            return order.height() <= height
                    && (order.issuedNs() < issuedNs || (order.height() < height && !order.ranksByDate()));
        }
    }

    /** Whether each of these lots has an amendment that was signed after the order. */
    boolean outlast(List<Capacity.Level> levels, Order order) {
        Set<Integer> later = lots.stream()
                .filter(lot -> lot.outlasts(order))
                .map(lot -> lot.level().lot())
                .collect(Collectors.toSet());
        return levels.stream().allMatch(level -> later.contains(level.lot()));
    }

    /** @param block the height of the order's own, which its signer cannot have seen */
    Amendments with(List<Capacity.Level> levels, Order order, long block) {
        long height = order.ranksByDate() ? block - 1 : Math.min(order.height(), block - 1);
        SortedMap<Integer, Signed> byLot = new TreeMap<>();
        lots.forEach(lot -> byLot.put(lot.level().lot(), lot));
        levels.forEach(level -> byLot.merge(
                level.lot(),
                new Signed(level, height, order.issuedNs()),
                (old, fresh) -> old.outlasts(order) ? old : fresh));
        return new Amendments(auction, orders + 1, List.copyOf(byLot.values()));
    }

    Capacity capacity() {
        return new Capacity(orders, lots.stream().map(Signed::level).toList(), List.of(), List.of());
    }
}
