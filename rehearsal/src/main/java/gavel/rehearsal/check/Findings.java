package gavel.rehearsal.check;

import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.record.Effort;
import gavel.rehearsal.workload.TraderKind;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one slice's check leaves for the merge. Its size does not grow with the bids.
 *
 * @param resultsDigest a hash of the results that the slice was checked against
 * @param contenders per lot, the slice's best valid bid, if that is at least the price that the result names
 * @param served what each validator that this slice read from had served
 * @param awardsSeen how long after the close its real traders had their awards
 */
public record Findings(
        int version,
        Breaches breaches,
        String resultsDigest,
        boolean opened,
        int soldLots,
        List<Contender> contenders,
        List<LotSums> divisibleLots,
        List<Served> served,
        Map<String, Long> counts,
        Map<TraderKind, Waits> waits,
        Spread awardsSeen,
        @Nullable Effort effort) {
    public static final int VERSION = 2;

    public Findings {
        JsonFiles.requireKnown(version, VERSION);
    }

    /** A bid that ought to win its lot unless another slice has a better one, and whether the result names it. */
    public record Contender(String lot, int row, long amount, String order, boolean named) {
        static final Comparator<Contender> BEST_FIRST =
                Comparator.comparingLong(Contender::amount).reversed().thenComparing(Contender::order);

        static Contender better(Contender one, Contender other) {
            return BEST_FIRST.compare(one, other) <= 0 ? one : other;
        }
    }

    /** When a reader had verified a validator's first lot and its last. Both are absent if it served none. */
    public record Served(
            int validator, @Nullable Long firstUs, @Nullable Long lastUs) {}
}
