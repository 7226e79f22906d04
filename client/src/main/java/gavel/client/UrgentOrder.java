package gavel.client;

import gavel.protocol.Cluster;
import gavel.protocol.ledger.Outcome;
import java.util.concurrent.CompletableFuture;

/**
 * A cancellation, suspension, revocation or withdrawal of lots on its way. Validators hold it, and put it ahead of the cuts.
 * They do that for a cancellation however long the quorum is away. From 10 s after a close, any other needs the word of 2q-n
 * validators that they had it by then. Holders keep each other's word, and give their own when the quorum returns.
 *
 * @param outcome completes once the log has decided it, which takes a quorum
 * @param holders completes within a few seconds, with or without a quorum
 */
public record UrgentOrder(CompletableFuture<Outcome> outcome, CompletableFuture<Holders> holders) {
    /** How sure it is that it will be logged ahead of the cuts, within that limit. */
    public enum Certainty {
        /** The other validators are enough to log a cut first. */
        NONE,
        /** It will be, unless a holder lies or loses its disk. */
        AGAINST_CRASHES,
        /** It will be, even if as many lie as the cluster tolerates. */
        AGAINST_LIARS
    }

    /**
     * What the validators said.
     *
     * @param holding how many have it on disk, and until that limit will give no vote that could make it too late
     */
    public record Holders(int answered, int holding) {
        /** The fewest that leave the others short of a quorum. */
        public static int neededAgainstCrashes(Cluster cluster) {
            return cluster.size() - cluster.quorum() + 1;
        }

        public Certainty certainty(Cluster cluster) {
            if (holding >= cluster.quorum()) {
                return Certainty.AGAINST_LIARS;
            }
            return holding >= neededAgainstCrashes(cluster) ? Certainty.AGAINST_CRASHES : Certainty.NONE;
        }
    }
}
