package gavel.oracle.model;

import gavel.oracle.history.Ask;
import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import gavel.oracle.model.Course.Send;
import gavel.oracle.model.Course.Stop;
import gavel.oracle.model.Course.Warning;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The manual's "Changing a bid", for one row.
 *
 * @param beneath whether a reference finds a bid that the folder's unconfirmed one is to replace. The manual does not say if that
 *     is an unconfirmed withdrawal
 */
record Changing(Reading reading, Row row, boolean beneath) {
    static Stream<Course> courses(Reading reading) {
        return Course.together(reading.given().rows().stream()
                .map(row -> Stream.of(false, true).flatMap(beneath -> new Changing(reading, row, beneath).courses())));
    }

    /** A change that names just a line, or just a lot that is sold whole, means whatever is there. */
    private Stream<Course> courses() {
        boolean isWithdrawal = reading.given().verb() == Step.Verb.WITHDRAW;
        boolean meansItsBid = !row.reference().isEmpty()
                || (isWithdrawal
                        ? row.ask().isPresent()
                        : row.line() == 0 && row.lot().equals(Row.DIVISIBLE));
        return onALine()
                .flatMap(course -> course instanceof Send send
                                && meansItsBid
                                && !reading.given().isSealer()
                        ? ties(send.sealed().getFirst().place()).map(tie -> send.tied(tie))
                        : Stream.of(course));
    }

    /** The manual does not say whether a bid with an unconfirmed change is known by its old amount or its new one. */
    private Stream<Tie> ties(Place line) {
        double swept = reading.firm().history(line).stream()
                .filter(it -> it.place().covers(Place.lot(line.lot())))
                .mapToDouble(it -> it.date().order())
                .max()
                .orElse(0);
        return Stream.of(reading.firm(), reading.withoutBooks(_ -> true).hoped())
                .map(view -> view.history(line).reversed().stream()
                        .filter(it -> it.bids().containsKey(line))
                        .findFirst())
                .map(source -> new Tie(
                        line,
                        source.filter(it -> it.date().order() >= swept
                                        && !reading.terms().isCancelled(it))
                                .flatMap(Instruction::tie)
                                .map(Tie::header)
                                .orElse(line),
                        source.filter(it -> it.date().order() >= swept),
                        source.map(it -> it.bids().get(line))
                                .filter(bid -> row.reference().isEmpty() || bid.hasReferenceOf(row))
                                .orElse(new Bid(Ask.NONE, row.reference(), 0)),
                        Math.max(swept, source.map(it -> it.date().order()).orElse(0.0))))
                .distinct();
    }

    private Stream<Course> onALine() {
        if (reading.given().verb() == Step.Verb.REPLACE) {
            return Stream.of(replace());
        } else if (row.ask().isPresent()) {
            return withdrawDescribed();
        }
        return row.reference().isEmpty() ? Stream.of(withdraw(Place.namedBy(row))) : withdrawByReference();
    }

    /** It "stops unless the name fits exactly one standing bid", which "keeps its line and its reference, and its deposit". */
    private Course replace() {
        Map<Place, Bid> found = find(View::standing);
        if (found.size() != 1) {
            return Stop.MISFIT;
        }
        Place line = found.keySet().iterator().next();
        Bid old = found.get(line);
        return reading.sets(
                line, new Bid(row.ask(), old.reference(), row.deposit() > 0 ? row.deposit() : old.deposit()));
    }

    /** "It exits with 1 if you have never had a bid there." The manual does not say whether void bids, refused ones or an unconfirmed book's rows count. */
    private Send withdraw(Place place) {
        boolean had = reading.hoped().lines().stream()
                .filter(place::covers)
                .anyMatch(line -> reading.hoped().history(line).stream()
                        .anyMatch(it -> it.bids().containsKey(line)
                                && !reading.terms().voids(it, line.lot())
                                && (!it.isBook() || reading.world().hasArrived(it))));
        boolean mayHaveHad = reading.hoped().lines().stream().anyMatch(place::covers)
                || reading.world()
                        .such((it, _) -> it.isBook() || it.kind() == Instruction.Kind.STOPPED)
                        .anyMatch(it -> it.bids().keySet().stream().anyMatch(place::covers));
        return reading.ends(place).warning(had ? Warning.NEVER : mayHaveHad ? Warning.MAYBE : Warning.ALWAYS);
    }

    /** It "ends the line on which it finds that bid", and "can be repeated until the line has another bid". */
    private Stream<Course> withdrawByReference() {
        Map<Place, Bid> found = find(View::standingOrWaiting);
        if (found.size() > 1) {
            return Stream.of(Stop.MISFIT);
        } else if (found.size() == 1) {
            return found.keySet().stream().map(reading::ends);
        }
        Map<Place, Bid> withdrawn = fitting(reading.hoped().withdrawn());
        if (hasMoved(withdrawn)) {
            return Stream.of(Stop.MISFIT);
        }
        Stream<Course> repeats = withdrawn.keySet().stream().map(reading::ends);
        if (reading.given().command().namesLotOf(row) && Place.isNamed(row) && row.line() == 0) {
            return Stream.concat(repeats, Stream.of(withdraw(Place.named(row))));
        }
        return withdrawn.size() == 1 && !isVoid(withdrawn) ? repeats : Stream.concat(repeats, Stream.of(Stop.MISFIT));
    }

    /** It "stops unless the row names one bid and is true of it, or was when it was withdrawn". */
    private Stream<Course> withdrawDescribed() {
        Map<Place, Bid> found = find(View::standingOrWaiting);
        if (beneath) {
            // The old amount "may still win" while its change is pending, so it is true of the bid too.
            found.putAll(fitting(reading.firm().standingOrWaiting()));
        }
        Map<Place, Bid> named = found.isEmpty() ? fitting(reading.hoped().withdrawn()) : found;
        if (found.isEmpty() && hasMoved(named)) {
            return Stream.of(Stop.MISFIT);
        }
        Stream<Course> ends = named.keySet().stream()
                .filter(line -> found.size() <= 1 && named.get(line).ask().equals(row.ask()))
                .map(reading::ends);
        boolean isClear = named.size() == 1
                && (!found.isEmpty() || !isVoid(named))
                && named.values().stream().allMatch(bid -> bid.ask().equals(row.ask()));
        return isClear ? ends : Stream.concat(ends, Stream.of(Stop.MISFIT));
    }

    /** The manual does not say whether a withdrawal can be repeated once the exchange has withdrawn its lot. */
    private boolean isVoid(Map<Place, Bid> withdrawn) {
        return withdrawn.keySet().stream()
                .anyMatch(line -> reading.hoped().history(line).stream()
                        .filter(it -> it.bids().containsKey(line))
                        .allMatch(it -> reading.terms().voids(it, line.lot())));
    }

    /** It stops "if a book ended it and another line has its amount and quantity". */
    private boolean hasMoved(Map<Place, Bid> withdrawn) {
        return withdrawn.entrySet().stream()
                .filter(old -> reading.hoped().last(old.getKey()).orElseThrow().isBook())
                .anyMatch(old -> reading.hoped().standingOrWaiting().entrySet().stream()
                        .anyMatch(bid -> bid.getKey().lot().equals(row.lot())
                                && bid.getValue().ask().equals(old.getValue().ask())));
    }

    private Map<Place, Bid> find(Function<View, Map<Place, Bid>> kind) {
        Map<Place, Bid> found = fitting(beneath ? kind.apply(reading.firm()) : Map.of());
        found.putAll(fitting(reading.mayWin(kind)));
        return found;
    }

    private Map<Place, Bid> fitting(Map<Place, Bid> bids) {
        Map<Place, Bid> fitting = new HashMap<>(bids);
        fitting.entrySet()
                .removeIf(bid -> !Place.namedBy(row).covers(bid.getKey())
                        || !(row.reference().isEmpty() || bid.getValue().hasReferenceOf(row)));
        return fitting;
    }
}
