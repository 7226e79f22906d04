package gavel.crypto.tdh2;

import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.group.Weights;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Checks someone else's K = W - zu for runs of ciphertexts, by sums under secret weights. Those sums do not take constant
 * time, so the weights are drawn only once the keys are here, and are never used again.
 *
 * <p>Wrong keys pass with a chance of 2^-63. That is enough only because each try takes a message: the caller must stop
 * listening to a sender whose keys have failed.
 */
public final class KeyCheck {
    private KeyCheck() {}

    /** Someone's keys for a run, with what they must follow from. */
    public record Run(Elements u, Elements blinded, Scalar blind, Elements keys) {}

    /** Many short runs cost no more than one long one. Whoever can predict {@code random} can pass off wrong keys. */
    public static boolean allPass(List<Run> runs, RandomGenerator random) {
        if (runs.stream().anyMatch(run -> run.keys().size() != run.u().size())) {
            return false;
        }
        byte[] seed = new byte[32];
        random.nextBytes(seed);
        Points keys = joined(runs, Run::keys);
        List<Scalar> weights = Weights.deriveShort(seed, keys.size());
        List<Scalar> timesBlinds = new ArrayList<>();
        for (Run run : runs) {
            weights.subList(timesBlinds.size(), timesBlinds.size() + run.u().size())
                    .forEach(weight -> timesBlinds.add(weight.multiply(run.blind())));
        }
        Points removed = joined(runs, Run::blinded).subtract(keys).weightedSum(weights);
        return keys.allValid()
                && removed.subtract(joined(runs, Run::u).weightedSum(timesBlinds))
                        .identities()
                        .get(0);
    }

    private static Points joined(List<Run> runs, Function<Run, Elements> part) {
        return Unblinding.points(runs.stream().map(part).reduce(new Elements(new byte[0]), Elements::followedBy));
    }
}
