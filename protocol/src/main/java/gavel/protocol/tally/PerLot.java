package gavel.protocol.tally;

import gavel.wire.Wire;
import java.util.List;
import java.util.Optional;

/** What a {@link Clearing.Pass} says of each lot, packed. A lot that it says nothing of has no bytes. */
public record PerLot(List<byte[]> lots) {
    /** What has been decided before the first pass, and of an auction that needs none. */
    public static final PerLot NOTHING = new PerLot(List.of());

    static final byte[] SILENT = {};

    public static PerLot concat(List<PerLot> runs) {
        return new PerLot(runs.stream().flatMap(run -> run.lots.stream()).toList());
    }

    /** Of what the last pass of the awards decided. */
    LotResult.Cleared totals(int lot) {
        return get(lot, LotResult.Cleared.class).orElse(LotResult.Cleared.NOTHING);
    }

    <T> Optional<T> get(int lot, Class<T> type) {
        return lots.isEmpty() || lots.get(lot).length == 0
                ? Optional.empty()
                : Optional.of(Wire.decode(type, lots.get(lot)));
    }
}
