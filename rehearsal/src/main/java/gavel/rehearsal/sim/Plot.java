package gavel.rehearsal.sim;

import gavel.rehearsal.lies.Lie;
import gavel.rehearsal.sim.cast.Size;
import gavel.rehearsal.sim.world.Dice;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Who is dishonest today.
 *
 * @param twinned the liars that run two processes with one identity, each heard by only some of the others
 */
record Plot(SortedMap<Integer, List<Lie>> lies, SortedSet<Integer> twinned) {
    static Plot draw(Size size, Dice dice) {
        Plot plot = new Plot(new TreeMap<>(), new TreeSet<>());
        int most = Math.min(size.tolerated(), size.spare());
        int count = most == 0 || dice.chance(0.5) ? 0 : dice.chance(0.4) ? most : dice.between(1, most);
        List<Integer> validators =
                IntStream.rangeClosed(1, size.validators()).boxed().toList();
        // The log's first leaders are the lowest numbers, so those are often chosen.
        for (int liar : dice.chance(0.4) ? validators.subList(0, count) : dice.some(validators, count)) {
            plot.lies.put(liar, dice.some(List.of(Lie.values()), dice.between(1, 3)));
            if (dice.chance(0.25)) {
                plot.twinned.add(liar);
            }
        }
        return plot;
    }

    @Override
    public String toString() {
        return lies.isEmpty() ? "no liars" : "liars " + lies + (twinned.isEmpty() ? "" : ", twins " + twinned);
    }
}
