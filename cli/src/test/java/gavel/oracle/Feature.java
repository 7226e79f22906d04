package gavel.oracle;

import gavel.oracle.history.Fault;
import gavel.oracle.history.Step;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a generated history may have, beyond one machine that places, replaces, withdraws and lists bids with no fault. */
enum Feature {
    /** The lot that is sold by the megawatt. */
    CURVES,
    /** New bids with prices that were given before. */
    REPEATS,
    REFERENCES,
    /** Files of several rows, and {@code --further}. */
    SEVERAL,
    LINES,
    /** Changes that name a slot, which are refused. */
    SLOTS,
    /** Withdrawals that give an amount, and files of several changes. */
    CHANGE_FILES,
    BOOKS,
    /** The trader gives no single bid or change. A history always has this if it may. */
    ONLY_BOOKS,
    /** Direct instructions. */
    PUTS,
    DEPOSITS,
    /** Programs that bid on a line without a read. */
    SEALERS,
    TWO_MACHINES,
    BACKUPS(Step.Event.BACKUP),
    POSTPONEMENTS(Step.Event.POSTPONE),
    /** Steps between a cancellation and the next listing. */
    CANCELLATIONS(Step.Event.CANCEL),
    /** Programs that have not heard of a postponement, and orders that overtake a command. */
    LATE_NEWS,
    NARROW_RANGES(Step.Event.NARROW),
    DROPPED_LOTS(Step.Event.DROP_NORTH),
    BARS(Step.Event.REVOKE, Step.Event.SUSPEND),
    /** A machine whose clocks jump. */
    RESTARTS(Step.Event.RESTART, Step.Event.SET_CLOCK),
    /** One whose clocks stray. */
    DRIFT(Step.Event.SLEW, Step.Event.NEXT_DAY),
    OUTAGES(Fault.OUTAGE, Fault.BRIEF_OUTAGE),
    FAILED_READS(Fault.UNREAD, Fault.ONLY_TIME, Fault.LATE_READ),
    LATE_ENTRIES(Fault.HELD, Fault.HELD_COMMIT, Step.Event.ARRIVE),
    LOST_RECEIPTS(Fault.LOST_RECEIPT),
    SLOW_LINKS(Fault.SLOW_ANSWERS, Fault.SLOW_QUESTIONS),
    STALLS(Fault.STALLED, Fault.STALLED_ENTRIES),
    SLEEP(Fault.ASLEEP, Fault.DROWSY),
    /** A longer history on one lot, which both machines have read, with more of whatever else it may have. */
    CROWDED,
    /** Programs that seal without a clock, which are refused. */
    PLAIN_BIDS,
    DAMAGED_KEYS(Fault.DAMAGED_KEY),
    /** Books for one border. */
    BORDERS,
    /** The close comes before anything that is on its way can arrive or be sent again. */
    SUDDEN_CLOSE;

    /** A history has these only if they are named, and then always. */
    static final Set<Feature> ON_REQUEST = Set.of(ONLY_BOOKS, CROWDED, DAMAGED_KEYS, BORDERS, SUDDEN_CLOSE);

    @SuppressWarnings("ImmutableEnumChecker") // List.of makes it so.
    private final List<Enum<?>> brings;

    Feature(Enum<?>... brings) {
        this.brings = List.of(brings);
    }

    static <T> List<T> brought(Set<Feature> features, Class<T> type) {
        return features.stream()
                .sorted()
                .flatMap(feature -> feature.brings.stream())
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    /** From their names, as in "books two_machines", or from "all". */
    static Set<Feature> parse(String names) {
        return Stream.of(names.toUpperCase(Locale.ROOT).split("[ ,]+"))
                .flatMap(name -> name.equals("ALL")
                        ? EnumSet.complementOf(EnumSet.copyOf(ON_REQUEST)).stream()
                        : Stream.of(valueOf(name)))
                .collect(Collectors.toSet());
    }
}
