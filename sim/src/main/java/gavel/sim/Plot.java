package gavel.sim;

import gavel.rehearsal.lies.Lie;
import gavel.rehearsal.lies.Scheme;
import gavel.sim.cast.Size;
import gavel.sim.world.Dice;
import java.util.EnumSet;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Who is dishonest today.
 *
 * @param twinned the liars that run two processes with one identity, each heard by only some of the others
 * @param schemes what all the liars do together
 */
record Plot(SortedMap<Integer, List<Lie>> lies, SortedSet<Integer> twinned, List<Scheme> schemes) {
    /**
     * False word is a {@link Scheme} here, and {@link Bidding} gives the liars what they smuggle. A lane takes too long to fill.
     * Hoarding is {@link #orHoarding drawn apart}.
     */
    private static final List<Lie> LIES = Stream.of(Lie.values())
            .filter(lie -> !EnumSet.of(Lie.FALSE_WORD, Lie.FILL_LANE, Lie.COPY_BIDS, Lie.HOARD)
                    .contains(lie))
            .toList();

    /** The schemes for an opening would spoil each other, so a plan has one. */
    private static final List<List<Scheme>> PLANS = Stream.of(Scheme.FALSE_AMOUNTS, Scheme.RELAY, Scheme.TAKE_TURNS)
            .map(scheme -> List.of(Scheme.FALSE_WORD, scheme))
            .toList();

    static Plot draw(Size size, Dice dice) {
        Plot plot = new Plot(new TreeMap<>(), new TreeSet<>(), List.of());
        int most = most(size);
        // A fork needs a liar and lost disks on one day, which chance alone seldom gives.
        if (size.tolerated() > 1 && dice.chance(0.3)) {
            choose(size, Math.min(most, size.tolerated() - 1), dice)
                    .forEach(liar ->
                            plot.lies.put(liar, dice.nextBoolean() ? List.of(Lie.FORK) : List.of(Lie.FORK, Lie.OMIT)));
            return plot;
        }
        int count = most == 0 || dice.chance(0.5) ? 0 : dice.chance(0.4) ? most : dice.between(1, most);
        for (int liar : choose(size, count, dice)) {
            plot.lies.put(liar, dice.some(LIES, dice.between(1, 4)));
            if (dice.chance(0.25)) {
                plot.twinned.add(liar);
            }
        }
        return plot;
    }

    /** Now and then, in place of this plot, as many liars as may be with one plan. Other lies would give them away, so they tell few. */
    Plot orCabal(Size size, Dice dice) {
        if (most(size) == 0 || !dice.chance(0.25)) {
            return this;
        }
        Plot plot = new Plot(new TreeMap<>(), new TreeSet<>(), dice.pick(PLANS));
        for (int liar : choose(size, most(size), dice)) {
            plot.lies.put(liar, dice.some(LIES, dice.chance(0.2) ? 1 : 0));
        }
        return plot;
    }

    /** Now and then every liar also hoards, since it takes them all to move a stamp far. */
    Plot orHoarding(Dice dice) {
        if (dice.chance(0.2)) {
            lies.replaceAll((_, told) ->
                    Stream.concat(told.stream(), Stream.of(Lie.HOARD)).toList());
        }
        return this;
    }

    private static int most(Size size) {
        return Math.min(size.tolerated(), size.spare());
    }

    /** The log's first leaders are the lowest numbers, so those are often chosen. */
    private static List<Integer> choose(Size size, int count, Dice dice) {
        List<Integer> validators =
                IntStream.rangeClosed(1, size.validators()).boxed().toList();
        return dice.chance(0.4) ? validators.subList(0, count) : dice.some(validators, count);
    }

    @Override
    public String toString() {
        return lies.isEmpty()
                ? "no liars"
                : "liars " + lies + (twinned.isEmpty() ? "" : ", twins " + twinned)
                        + (schemes.isEmpty() ? "" : ", together " + schemes);
    }
}
