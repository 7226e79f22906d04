package gavel.oracle.model;

import gavel.oracle.history.Fault;
import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import gavel.oracle.model.Course.Send;
import gavel.oracle.model.Course.Stop;
import gavel.oracle.model.Course.Warning;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** docs/trader.md as a model: every {@link Course} that it leaves a command. It knows nothing of entries, marks or clocks. */
record Manual(Reading reading) {
    Stream<Course> courses() {
        Fault fault = given().fault();
        if (!given().verb().instructs()) {
            return Stream.of(given().verb() == Step.Verb.RESEND ? resend() : Send.NOTHING);
        }
        if (given().verb().puts()) {
            return put().distinct();
        }
        // "Gavel seals, stores and sends nothing until a quorum has told it the time and shown what the command needs
        // to read."
        boolean canBegin = given().isSealer() || (fault.tellsTheTime() && (given().isDirect() || fault.showsBids()));
        // A program's earlier entry can end a late read, or begin the outage of a lost receipt.
        canBegin |= fault == Fault.LATE_READ && reading.isAnyProgramSending();
        boolean mayGiveUp = (fault == Fault.LOST_RECEIPT || fault == Fault.LATE_READ) && reading.isAnyProgramSending();
        // A book that has sent no commit is as good as unsent. A withdrawn lot may show only in a read.
        mayGiveUp |= (given().verb().setsBook() && !fault.isFair()) || (hasMistake() && !fault.showsBids());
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

    /** "In an outage its instruction can be stored and unconfirmed, and it may learn of the exchange's orders only by a refusal." */
    private Stream<Course> put() {
        Fault fault = given().fault();
        boolean canBegin = fault.tellsTheTime() || given().mayAskNothing();
        boolean mayGiveUp = !fault.tellsTheTime()
                || (given().verb().setsBook() && !fault.isFair())
                || (fault == Fault.LOST_RECEIPT && reading.isAnyProgramSending());
        Terms addressed = isBehind() ? terms().earlier() : terms();
        boolean goesAhead = canBegin && !hasMistake() && (!isTurnedAway() || given().mayAskNothing());
        return Stream.of(
                        onlyIf(hasMistake(), Stop.MISFIT),
                        onlyIf(given().rows().stream().anyMatch(row -> addressed.lacks(row.lot())), Stop.MISFIT),
                        onlyIf(mayGiveUp, Stop.NO_QUORUM),
                        onlyIf(!terms().isOpen() || isBehind(), Stop.REFUSED),
                        goesAhead
                                ? new Putting(new Reading(given(), reading.world(), addressed)).courses()
                                : Stream.<Course>empty(),
                        goesAhead && !isBehind() ? Stream.<Course>empty() : slipsOfItsOwn())
                .flatMap(courses -> courses);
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
                        || sharesALine());
    }

    private boolean sharesALine() {
        List<Place> places = given().verb().changes()
                ? given().rows().stream()
                        .filter(row -> row.reference().isEmpty())
                        .map(Place::namedBy)
                        .toList()
                : Place.of(given().rows());
        return places.stream()
                .anyMatch(place -> places.stream().filter(place::meets).count() > 1);
    }

    private Stream<Course> instruct() {
        if (given().isSealer()) {
            return Stream.of(seal(given().rows().getFirst()));
        }
        Stream<Course> courses = switch (given().verb()) {
            case PLACE, ADD ->
                // The manual does not say whether a book that a cancellation has cut off was refused.
                reading.withOrWithoutReceipts()
                        .flatMap(it -> Stream.of(it, it.withoutBooks(terms()::isCancelled)))
                        .flatMap(Placing::courses);
            case REPLACE, WITHDRAW ->
                // The manual does not say whether a change finds the rows of an unconfirmed book.
                reading.withOrWithoutReceipts()
                        .flatMap(it -> Stream.of(it, it.withoutBooks(_ -> true)))
                        .flatMap(Changing::courses);
            case SET, SET_BORDER -> Stream.of(book());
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
        Instruction book = given().book(terms());
        return book.bids().entrySet().stream().anyMatch(row -> reading.stops(row.getKey(), row.getValue()))
                ? Stop.MISFIT
                : Send.of(book);
    }

    /** The desk "resends it unchanged". Nothing resends a book. */
    private Send resend() {
        // One that has arrived may lack its receipt, which a fault can keep away.
        return Send.NOTHING.resending(reading.world()
                .such((_, at) -> at.folders().contains(given().machine())
                        && !(at.arrived() && given().fault().isFair()))
                .filter(it -> terms().takes(it) && !it.isBook())
                .toList());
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
