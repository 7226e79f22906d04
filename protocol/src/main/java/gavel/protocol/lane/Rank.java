package gavel.protocol.lane;

import java.util.Comparator;
import java.util.HexFormat;

/** Where an entry stands among all of its auction's. The lowest was acknowledged first, and wins a tie. */
public record Rank(long stampNs, int shard, LaneId lane, int batch, int index) implements Comparable<Rank> {
    private static final Comparator<Rank> ORDER = Comparator.comparingLong(Rank::stampNs)
            .thenComparingInt(Rank::shard)
            .thenComparing(Rank::lane)
            .thenComparingInt(Rank::batch)
            .thenComparingInt(Rank::index);

    @Override
    public int compareTo(Rank other) {
        return ORDER.compare(this, other);
    }

    /** Text that sorts bytewise as ranks do. */
    @Override
    public String toString() {
        HexFormat hex = HexFormat.of();
        return String.join(
                "-",
                hex.toHexDigits(stampNs),
                hex.toHexDigits(shard, 2),
                hex.toHexDigits(lane.owner(), 2),
                hex.toHexDigits(lane.boot()),
                hex.toHexDigits(batch),
                hex.toHexDigits(index, 3));
    }
}
