package gavel.protocol.lane;

import gavel.wire.Added;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Optional;

/**
 * Where an entry stands among all of its auction's. The lowest was acknowledged first, and wins a tie.
 *
 * @param member in a row of a complete set, its index there. The other parts are then the set's, and this is compared last
 */
public record Rank(
        long stampNs,
        int shard,
        LaneId lane,
        int batch,
        @Added Optional<Integer> member,
        int index) implements Comparable<Rank> {
    private static final Comparator<Rank> ORDER = Comparator.comparingLong(Rank::stampNs)
            .thenComparingInt(Rank::shard)
            .thenComparing(Rank::lane)
            .thenComparingInt(Rank::batch)
            .thenComparingInt(Rank::index)
            .thenComparingInt(rank -> rank.member.orElse(-1));

    public Rank {
        // Its first byte could be the mark of a member.
        if (index < 0) {
            throw new IllegalArgumentException("no batch has an entry at index " + index);
        }
    }

    public Rank(long stampNs, int shard, LaneId lane, int batch, int index) {
        this(stampNs, shard, lane, batch, Optional.empty(), index);
    }

    /** The rank of a member of the set that has this one. */
    public Rank ofMember(int indexInSet) {
        return new Rank(stampNs, shard, lane, batch, Optional.of(indexInSet), index);
    }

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
                        hex.toHexDigits(index, 3))
                + member.map(inSet -> "-" + hex.toHexDigits(inSet.intValue())).orElse("");
    }
}
