package gavel.oracle.model;

import gavel.oracle.history.Ask;
import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A bid as its trader thinks of it.
 *
 * @param line 0 for any that histories never name
 * @param slots all that the trader was shown for it
 * @param knownTo the machines whose folders may have it
 */
record Bid(Ask ask, String reference, int line, Set<Trait> traits, Set<String> slots, Set<Step.Machine> knownTo) {
    enum Trait {
        /** It was given as its lot's only bid. */
        SOLE,
        /** The trader chose its line. */
        NUMBERED,
        /** A read need not show the last instruction for it, be that its end. */
        UNSEEN,
        REPRICED,
        /** A book has set it. */
        BOOKED,
        WAITING
    }

    boolean is(Trait trait) {
        return traits.contains(trait);
    }

    Bid with(Trait trait, boolean holds) {
        Set<Trait> next = new HashSet<>(traits);
        var _ = holds ? next.add(trait) : next.remove(trait);
        return new Bid(ask, reference, line, next, slots, knownTo);
    }

    Bid knownTo(Set<Step.Machine> machines) {
        return new Bid(ask, reference, line, traits, slots, machines);
    }

    /** This as a later form of that bid, whose names it keeps. */
    Bid continuing(Bid earlier) {
        return new Bid(ask, reference, line, traits, union(slots, earlier.slots), union(knownTo, earlier.knownTo));
    }

    boolean sharesReference(Bid other) {
        return !reference.isEmpty() && reference.equals(other.reference);
    }

    boolean sharesLine(Bid other) {
        return line > 0 && line == other.line;
    }

    /** "A bid is known by its lot, amount and reference", and a numbered row without a reference has that of its line. */
    boolean hasWordsOf(Row row) {
        boolean byLine = row.reference().isEmpty() && row.line() > 0 && row.line() == line;
        return ask.equals(row.ask()) && (byLine || reference.equals(row.reference()));
    }

    static <T> Set<T> union(Set<T> some, Set<T> others) {
        return Stream.concat(some.stream(), others.stream()).collect(Collectors.toSet());
    }

    @Override
    public String toString() {
        return ask + (line == 0 ? "" : " #" + line);
    }
}
