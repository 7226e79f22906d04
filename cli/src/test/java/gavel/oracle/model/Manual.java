package gavel.oracle.model;

import gavel.oracle.history.Fault;
import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import gavel.oracle.model.Course.Send;
import gavel.oracle.model.Course.Stop;
import gavel.oracle.model.Course.Warning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** docs/trader.md as a model: every {@link Course} that it leaves a command. It knows nothing of entries, marks or clocks. */
record Manual(Reading reading) {
    Stream<Course> courses() {
        Fault fault = given().fault();
        if (!given().verb().instructs()) {
            return Stream.of(given().verb() == Step.Verb.RESEND ? resend() : Send.NOTHING);
        }
        // "Gavel seals, stores and sends nothing until a quorum has told it the time and shown what the command needs
        // to read."
        boolean canBegin = given().isSealer() || (fault.tellsTheTime() && (given().isDirect() || fault.showsBids()));
        // The manual does not say how long a command waits. A book that has sent no commit is as good as unsent.
        boolean mayGiveUp = fault == Fault.BRIEF_OUTAGE || (given().verb() == Step.Verb.SET && !fault.isFair());
        return Stream.of(
                        onlyIf(hasMistake(), Stop.MISFIT),
                        onlyIf(!canBegin || mayGiveUp, Stop.NO_QUORUM),
                        onlyIf(!terms().isOpen() || isBehind(), Stop.REFUSED),
                        canBegin && !hasMistake() && !isTurnedAway() ? instruct() : Stream.<Course>empty(),
                        // What the folder alone shows to be wrong needs no quorum, and no open listing.
                        canBegin && !isTurnedAway() ? Stream.<Course>empty() : slipsOfItsOwn())
                .flatMap(courses -> courses)
                .distinct();
    }

    private Given given() {
        return reading.given();
    }

    private Terms terms() {
        return reading.terms();
    }

    private static Stream<Course> onlyIf(boolean holds, Course course) {
        return holds ? Stream.of(course) : Stream.empty();
    }

    private boolean isBehind() {
        return given().command().via() == Step.Via.BEHIND && terms().listing() > 0;
    }

    /** "The cancelled one refuses every bid and change." */
    private boolean isTurnedAway() {
        return isBehind() || (terms().stage() != Terms.Stage.OPEN && !given().isSealer());
    }

    private Stream<Course> slipsOfItsOwn() {
        boolean withdraws = given().verb() == Step.Verb.WITHDRAW;
        boolean unnamed = given().verb() == Step.Verb.ADD
                && given().rows().stream().anyMatch(row -> row.line() == 0 && !Place.isNamed(row));
        return onlyIf(
                unnamed || (!withdraws && given().rows().stream().map(Bid::of).anyMatch(reading::stops)), Stop.MISFIT);
    }

    /** "Two rows for a lot cannot share a line or a reference." "A slot names no bid." */
    private boolean hasMistake() {
        List<Row> rows = given().rows();
        List<String> references = rows.stream()
                .filter(row -> !row.reference().isEmpty())
                .map(row -> row.lot() + " " + row.reference())
                .toList();
        return !given().isSealer()
                && (rows.stream().anyMatch(row -> row.slotOf().isPresent() || terms().lacks(row.lot()))
                        || Set.copyOf(references).size() < references.size()
                        || (!given().verb().changes()
                                && Set.copyOf(Place.of(rows)).size() < rows.size()));
    }

    private Stream<Course> instruct() {
        if (given().isSealer()) {
            return Stream.of(seal(given().rows().getFirst()));
        }
        Stream<Course> courses = switch (given().verb()) {
            case PLACE, ADD -> Placing.courses(reading);
            case REPLACE, WITHDRAW -> Changing.courses(reading);
            case SET -> Stream.of(book());
            default -> new Carrying(reading).courses();
        };
        return courses.flatMap(course -> course instanceof Send send ? order(send) : Stream.of(course));
    }

    /**
     * "A command never overrides an instruction that it can see may be later than itself." "A book or a withdrawal that did not
     * wait for your bids may be sent and lose to the later instruction instead."
     */
    private Stream<Course> order(Send send) {
        List<Instruction> rivals = reading.world()
                .such((it, at) -> at.arrived() && !given().isOwn(it, at))
                .filter(it -> given().isNear(it) && !terms().isBarred(it))
                .filter(it -> given().verb() == Step.Verb.AGAIN
                        || send.asked().keySet().stream().anyMatch(it.place()::meets))
                .toList();
        boolean seesLater = send.sealed().stream()
                .filter(own -> !own.isCopy())
                .anyMatch(own -> rivals.stream()
                        .anyMatch(it -> it.isLaterThan(own) && it.place().meets(own.place())));
        return Stream.of(
                        onlyIf(!rivals.isEmpty(), Stop.MISFIT),
                        onlyIf(!seesLater, send),
                        rivals.stream()
                                .filter(it -> given().isDirect() && it.step() < given().step())
                                .filter(this::followsOwnInstructions)
                                .<Course>map(rival -> before(rival, send)))
                .flatMap(courses -> courses);
    }

    private boolean followsOwnInstructions(Instruction rival) {
        return reading.world().such(given()::isOwn).noneMatch(own -> own.isLaterThan(rival));
    }

    private static Send before(Instruction rival, Send send) {
        return new Send(
                send.sealed().stream()
                        .map(it -> it.dated(rival.date().order() - 0.01))
                        .toList(),
                send.resent(),
                send.asked(),
                send.warning());
    }

    private Course book() {
        List<Row> rows = given().rows();
        List<Place> lines = Place.of(rows);
        Map<Place, Bid> bids = new HashMap<>();
        IntStream.range(0, rows.size()).forEach(i -> bids.put(lines.get(i), Bid.of(rows.get(i))));
        return bids.values().stream().anyMatch(reading::stops)
                ? Stop.MISFIT
                : Send.of(given().seals(terms(), Place.BOOK, bids));
    }

    /** The desk "resends it unchanged". Nothing resends a book. */
    private Send resend() {
        return Send.NOTHING.resending(
                reading.pending().filter(it -> !it.isBook()).toList());
    }

    /** A program's own entry meets no check, but new listings take none without a date. */
    private Course seal(Row row) {
        if (row.reference().equals(Row.UNDATED)) {
            return Send.NOTHING.warning(Warning.ALWAYS);
        } else if (!row.ask().isPresent()) {
            return reading.ends(Place.lot(row.lot()));
        }
        Place line = row.line() > 0
                ? Place.numbered(row.lot(), row.line())
                : new Place(row.lot(), Place.WRITE_ONLY + given().step());
        return Send.of(given().seals(terms(), line, Map.of(line, Bid.of(row))));
    }
}
