package gavel.oracle.model;

import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import gavel.oracle.model.Course.Send;
import gavel.oracle.model.Course.Stop;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The manual's "Placing bids", for one row and its line. */
record Placing(Reading reading, Row row, Place line) {
    static Stream<Course> courses(Reading reading) {
        return Course.together(all(reading).map(Placing::courses));
    }

    private static Stream<Placing> all(Reading reading) {
        List<Row> rows = reading.given().rows();
        List<Place> lines = Place.of(rows);
        return IntStream.range(0, rows.size()).mapToObj(i -> new Placing(reading, rows.get(i), lines.get(i)));
    }

    private Stream<Course> courses() {
        if (reading.bookWouldChange(row.lot())) {
            return Stream.of(Stop.MISFIT);
        }
        Stream<Course> courses = standsAlready() ? Stream.of(repeat()) : place();
        return reading.awaitsBook(row.lot()) ? Stream.concat(courses, Stream.of(Stop.MISFIT)) : courses;
    }

    private boolean standsAlready() {
        Bid bid = reading.hoped().standing().get(line);
        return bid != null && bid.fulfils(row);
    }

    /** "Such a row is no new instruction." If its bid is unconfirmed, giving it again is how that is sent. */
    private Course repeat() {
        Instruction last = reading.hoped().last(line).orElseThrow();
        Send found = Send.finding(line, Map.of(line, last.bids().get(line)));
        return last.isBook() ? found : found.resending(List.of(last));
    }

    private Stream<Course> place() {
        boolean stops = (isFurther() && row.line() == 0 && !Place.isNamed(row))
                || isStale(true)
                || (row.line() == 0 && reading.hoped().standing().containsKey(line))
                || isStoppedBy(Stream.concat(
                        reading.mayWin(View::standingOrWaiting).entrySet().stream(), reading.foreignRows()));
        if (stops) {
            return Stream.of(Stop.MISFIT);
        }
        Course placed = reading.sets(line, Bid.of(row));
        // The manual does not say whether a bid whose replacement is unconfirmed still has its reference.
        boolean mayStop = isStale(false)
                || reading.firm().standing().entrySet().stream()
                        .anyMatch(other -> other.getKey().lot().equals(row.lot())
                                && !other.getKey().equals(line)
                                && other.getValue().hasReferenceOf(row)
                                && !isSet(other.getKey()))
                || isStoppedBy(reading.uncommittedBooks().flatMap(book -> book.bids().entrySet().stream()));
        return mayStop ? Stream.of(placed, Stop.MISFIT) : Stream.of(placed);
    }

    /**
     * "The row's line once had a bid with its amount and quantity, and you have since replaced or withdrawn that." "Among void bids
     * a row with no line is stale if any of its lot's lines had it and lost it, and none still has it."
     *
     * @param surely leaves out what the manual does not decide: words that were void before they were replaced
     */
    private boolean isStale(boolean surely) {
        Predicate<Instruction> isVoid = it -> reading.terms().voids(it, row.lot());
        List<List<Boolean>> amongVoid = reading.hoped().lines().stream()
                .filter(other -> row.line() == 0 ? other.lot().equals(row.lot()) : other.equals(line))
                .filter(other -> hadIt(other, isVoid).contains(true))
                .map(other -> hadIt(other, it -> !surely || isVoid.test(it)))
                .toList();
        List<Boolean> own = hadIt(line, it -> !surely || !isVoid.test(it));
        return (own.contains(true) && !own.getLast())
                || (!amongVoid.isEmpty() && amongVoid.stream().noneMatch(List::getLast));
    }

    /** For each instruction on a line, whether it gave it the row's words. */
    private List<Boolean> hadIt(Place where, Predicate<Instruction> among) {
        return reading.hoped().history(where).stream()
                .filter(among)
                .map(it -> it.bids().containsKey(where) && it.bids().get(where).hasWordsOf(row))
                .toList();
    }

    /** "The bid that waits on the row's own line does not stop it." */
    private boolean opensItsLine() {
        return !reading.hoped().standingOrWaiting().containsKey(line);
    }

    private boolean isFurther() {
        return reading.given().verb() == Step.Verb.ADD;
    }

    /** "The row's reference stands on another line, which no row sets", or "the row opens a line, beside a bid". */
    private boolean isStoppedBy(Stream<Map.Entry<Place, Bid>> bids) {
        return bids.filter(other -> other.getKey().lot().equals(row.lot())
                        && !other.getKey().equals(line))
                .anyMatch(other -> (other.getValue().hasReferenceOf(row) && !isSet(other.getKey()))
                        || (!isFurther() && opensItsLine() && needsFurther(other)));
    }

    private boolean isSet(Place other) {
        return all(reading).anyMatch(it -> it.line.equals(other) && !it.standsAlready());
    }

    /** Unless a row has its line, or "the row has a line, and the other bid is on a numbered line and has another amount". */
    private boolean needsFurther(Map.Entry<Place, Bid> other) {
        return all(reading).noneMatch(it -> it.line.equals(other.getKey()))
                && !(row.line() > 0
                        && other.getKey().number() > 0
                        && !other.getValue().ask().equals(row.ask()));
    }
}
