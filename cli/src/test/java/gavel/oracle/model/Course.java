package gavel.oracle.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Something that the manual lets a command do. */
sealed interface Course {
    /** It seals, stores and sends nothing. The constants are in the order of their exit codes, from 1. */
    enum Stop implements Course {
        REFUSED,
        MISFIT,
        NO_QUORUM;

        int exit() {
            return ordinal() + 1;
        }
    }

    /** Whether a command that has done all that it was asked must still exit with 1. The later outweighs the earlier. */
    enum Warning {
        NEVER,
        MAYBE,
        ALWAYS
    }

    /**
     * It goes ahead.
     *
     * @param resent the folder's earlier instructions that it repeats
     * @param asked what must stand in each place for it to be confirmed
     */
    record Send(List<Instruction> sealed, List<Instruction> resent, Map<Place, Map<Place, Bid>> asked, Warning warning)
            implements Course {
        static final Send NOTHING = new Send(List.of(), List.of(), Map.of(), Warning.NEVER);

        static Send of(Instruction sealed) {
            return new Send(List.of(sealed), List.of(), Map.of(sealed.place(), sealed.bids()), Warning.NEVER);
        }

        /** It finds that a place is as it was asked to be. */
        static Send finding(Place place, Map<Place, Bid> bids) {
            return new Send(List.of(), List.of(), Map.of(place, bids), Warning.NEVER);
        }

        /** Of one change. */
        Send tied(Tie tie) {
            return new Send(List.of(sealed.getFirst().tied(tie)), resent, asked, warning);
        }

        Send resending(List<Instruction> earlier) {
            return and(new Send(List.of(), earlier, Map.of(), warning));
        }

        Send warning(Warning more) {
            return and(new Send(List.of(), List.of(), Map.of(), more));
        }

        Send and(Send other) {
            Map<Place, Map<Place, Bid>> both = new HashMap<>(asked);
            both.putAll(other.asked);
            return new Send(
                    Stream.concat(sealed.stream(), other.sealed.stream()).toList(),
                    Stream.concat(resent.stream(), other.resent.stream()).toList(),
                    both,
                    warning.compareTo(other.warning) > 0 ? warning : other.warning);
        }

        List<Instruction> all() {
            return Stream.concat(sealed.stream(), resent.stream()).toList();
        }
    }

    /** What a command may do, given what each of its rows may. One that stops, stops them all. */
    static Stream<Course> together(Stream<Stream<Course>> rows) {
        List<Course> courses = List.of(Send.NOTHING);
        for (List<Course> ofRow : rows.map(Stream::toList).toList()) {
            courses = courses.stream()
                    .flatMap(before -> ofRow.stream().map(next -> join(before, next)))
                    .distinct()
                    .toList();
        }
        return courses.stream();
    }

    private static Course join(Course one, Course other) {
        if (one instanceof Send first) {
            return other instanceof Send second ? first.and(second) : other;
        }
        return one;
    }
}
