package gavel.protocol.ledger;

import gavel.protocol.market.Capacity;
import gavel.wire.Digest;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What an unsettled auction's amended lots offer. Amendments that wait out one outage can be logged in any order, so a lot takes the
 * one that was signed last, and not the one that is logged last.
 */
public record Amendments(Digest auction, int orders, List<Signed> lots) {
    private static final Comparator<Signed> AS_SIGNED =
            Comparator.comparingLong(Signed::height).thenComparingLong(Signed::issuedNs);

    /** A level, with how many blocks the log had when it was signed. */
    public record Signed(Capacity.Level level, long height, long issuedNs) {}

    Amendments with(List<Capacity.Level> levels, long height, long issuedNs) {
        SortedMap<Integer, Signed> byLot = new TreeMap<>();
        lots.forEach(lot -> byLot.put(lot.level().lot(), lot));
        levels.forEach(level -> byLot.merge(
                level.lot(),
                new Signed(level, height, issuedNs),
                (old, fresh) -> AS_SIGNED.compare(old, fresh) > 0 ? old : fresh));
        return new Amendments(auction, orders + 1, List.copyOf(byLot.values()));
    }

    Capacity capacity() {
        return new Capacity(orders, lots.stream().map(Signed::level).toList(), List.of(), List.of());
    }
}
