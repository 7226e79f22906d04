package gavel.sim.world;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Seeded chance. It is predictable on purpose, so it must never make a real secret. */
public final class Dice implements RandomGenerator {
    private final SplittableRandom random;

    public Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Dice of their own for one part, whose throws then do not shift those of the others. */
    public Dice fork() {
        return new Dice(nextLong());
    }

    @Override
    public long nextLong() {
        return random.nextLong();
    }

    public boolean chance(double probability) {
        return nextDouble() < probability;
    }

    /** From {@code least} to {@code most}, both included. */
    public int between(int least, int most) {
        return nextInt(least, most + 1);
    }

    /** A time between two numbers of milliseconds, with each order of magnitude as likely as any other. */
    public long spanNs(double leastMs, double mostMs) {
        return (long) (1e6 * leastMs * StrictMath.pow(mostMs / leastMs, nextDouble()));
    }

    public <T> T pick(List<T> choices) {
        return choices.get(nextInt(choices.size()));
    }

    /** {@code count} of the choices, or all if there are fewer, in any order. */
    public <T> List<T> some(Collection<T> choices, int count) {
        List<T> shuffled = new ArrayList<>(choices);
        Collections.shuffle(shuffled, this);
        return List.copyOf(shuffled.subList(0, Math.min(count, shuffled.size())));
    }
}
