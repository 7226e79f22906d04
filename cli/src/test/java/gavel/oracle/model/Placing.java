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
        // "While a book from your folder may yet count, set a book again before you place single bids on its lots."
        boolean awaitsBook = reading.pending()
                .anyMatch(it -> it.isBook() && it.bids().keySet().stream().anyMatch(Place.lot(row.lot())::covers));
        Stream<Course> courses = standsAlready() ? repeat() : place();
        return awaitsBook ? Stream.concat(courses, Stream.of(Stop.MISFIT)) : courses;
    }

    private boolean standsAlready() {
        Bid bid = reading.hoped().standing().get(line);
        return bid != null && bid.fulfils(row);
    }

    /** "Such a row is no new instruction." If its bid is unconfirmed, giving it again is how that is sent. */
    private Stream<Course> repeat() {
        Instruction last = reading.hoped().last(line).orElseThrow();
        Send found = Send.finding(line, Map.of(line, last.bids().get(line)));
        if (reading.world().hasArrived(last)) {
            return Stream.of(found);
        }
        // Nothing resends a book.
        return Stream.of(last.isBook() ? reading.sets(line, Bid.of(row)) : found.resending(List.of(last)));
    }

    private Stream<Course> place() {
        boolean further = reading.given().verb() == Step.Verb.ADD;
        boolean stops = (further && row.line() == 0 && !Place.isNamed(row))
                || isStale(true)
                || (row.line() == 0 && reading.hoped().standing().containsKey(line))
                || others().anyMatch(other -> other.getValue().hasReferenceOf(row) && !isSet(other.getKey()))
                || (!further && opensItsLine() && others().anyMatch(this::needsFurther));
        if (stops) {
            return Stream.of(Stop.MISFIT);
        }
        Course placed = reading.sets(line, Bid.of(row));
        return isStale(false) ? Stream.of(placed, Stop.MISFIT) : Stream.of(placed);
    }

    /**
     * "The row's line once had a bid with its amount and quantity, and you have since replaced or withdrawn that." "Among void bids
     * a row with no line is stale if any of its lot's lines had it and lost it."
     *
     * @param surely leaves out what the manual does not decide: words that were void before they were replaced
     */
    private boolean isStale(boolean surely) {
        Predicate<Instruction> isVoid = it -> reading.terms().voids(it, row.lot());
        return hasLost(line, it -> !surely || !isVoid.test(it))
                || reading.hoped().lines().stream()
                        .filter(other -> row.line() == 0 ? other.lot().equals(row.lot()) : other.equals(line))
                        .anyMatch(other -> hasLost(other, isVoid));
    }

    private boolean hasLost(Place where, Predicate<Instruction> among) {
        List<Boolean> hadIt = reading.hoped().history(where).stream()
                .filter(among)
                .map(it -> it.bids().containsKey(where) && it.bids().get(where).hasWordsOf(row))
                .toList();
        return hadIt.contains(true) && !hadIt.getLast();
    }

    /** "The bid that waits on the row's own line does not stop it." */
    private boolean opensItsLine() {
        return !reading.hoped().standingOrWaiting().containsKey(line);
    }

    /** The bids on the lot's other lines. One "whose withdrawal is unconfirmed may yet win, so it still counts". */
    private Stream<Map.Entry<Place, Bid>> others() {
        return reading.mayWin().entrySet().stream()
                .filter(other -> other.getKey().lot().equals(row.lot())
                        && !other.getKey().equals(line));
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
