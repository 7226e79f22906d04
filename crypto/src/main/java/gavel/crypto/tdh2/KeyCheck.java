package gavel.crypto.tdh2;

import java.util.function.Function;
import java.util.ArrayList;
import gavel.crypto.group.Group;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.group.Weights;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Checks someone else's K = W - zu for a run of ciphertexts. Sums of the u and the W under secret weights are taken
 * before z is known, so that the check costs one short term for each ciphertext.
 *
 * <p>Wrong keys pass with a chance of 2^-63. That is enough only because nobody else knows the weights, so that each
 * try takes a message: the caller must stop listening to a sender whose keys have failed.
 */
public final class KeyCheck {
    private final int count;
    private final byte[] seed = new byte[32];
    private final Elements sums;

    /** {@code random} must be fit for secrets: whoever knows the weights can pass off wrong keys. */
    KeyCheck(Points u, Points blinded, RandomGenerator random) {
        count = blinded.size();
        random.nextBytes(seed);
        List<Scalar> weights = Weights.deriveShort(seed, count);
        sums = Elements.of(
                Group.standard().concat(Unblinding.terms(u.weightedSum(weights), blinded.weightedSum(weights))));
    }

    /** Someone's keys for a run, with what they must follow from. */
public record Run(Elements u, Elements blinded, Scalar blind, Elements keys) {}

/** The whole check at once, of runs that may each have another blind. Many short ones cost no more than one long one. */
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
weights.subList(timesBlinds.size(), timesBlinds.size() + run.u().size()).forEach(weight -> timesBlinds.add(weight.multiply(run.blind())));
}
Points removed = joined(runs, Run::blinded).subtract(keys).weightedSum(weights);
return keys.allValid() && removed.subtract(joined(runs, Run::u).weightedSum(timesBlinds)).identities().get(0);
}

private static Points joined(List<Run> runs, Function<Run, Elements> part) {
return Unblinding.points(runs.stream().map(part).reduce(new Elements(new byte[0]), Elements::followedBy));
}

    /** Whether {@link Unblinding#keys} would give these. */
    public boolean passes(Elements keys, Scalar blind) {
        if (keys.size() != count) {
            return false;
        }
        List<Scalar> weights = Weights.deriveShort(seed, count);
        Unblinding.coefficients(blind).forEach(coefficient -> weights.add(coefficient.negate()));
        Points points = Group.standard().decode(keys.followedBy(sums).packed());
        return points.allValid() && points.weightedSum(weights).identities().get(0);
    }
}
