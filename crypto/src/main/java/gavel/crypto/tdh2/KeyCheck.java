package gavel.crypto.tdh2;

import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.group.Weights;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    /** Runs with one blind cost no more than one long run. Whoever can predict {@code random} can pass off wrong keys. */
    public static boolean allPass(List<Run> runs, RandomGenerator random) {
        if (runs.stream().anyMatch(run -> run.keys().size() != run.u().size())) {
            return false;
        }
        Map<Scalar, List<Run>> byBlind = new LinkedHashMap<>();
        runs.forEach(run ->
                byBlind.computeIfAbsent(run.blind(), _ -> new ArrayList<>()).add(run));
        List<Run> sorted = byBlind.values().stream().flatMap(List::stream).toList();
        byte[] seed = new byte[32];
        random.nextBytes(seed);
        Points keys = joined(sorted, Run::keys);
        List<Scalar> weights = Weights.deriveShort(seed, keys.size());
        List<Points> sumsOfU = new ArrayList<>();
        int from = 0;
        for (List<Run> group : byBlind.values()) {
            Points u = joined(group, Run::u);
            sumsOfU.add(u.weightedSum(weights.subList(from, from + u.size())));
            from += u.size();
        }
        Points removed = joined(sorted, Run::blinded).subtract(keys).weightedSum(weights);
        Points blinded = Group.standard().concat(sumsOfU).weightedSum(List.copyOf(byBlind.keySet()));
        return keys.allValid() && removed.subtract(blinded).identities().get(0);
    }

    private static Points joined(List<Run> runs, Function<Run, Elements> part) {
        return Unblinding.points(runs.stream().map(part).reduce(new Elements(new byte[0]), Elements::followedBy));
    }
}
