package gavel.oracle.model;

import gavel.oracle.model.Course.Send;
import gavel.oracle.model.Course.Stop;
import gavel.oracle.model.Course.Warning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A command at the moment of its read, with all that it can know. */
record Reading(Given given, World world, Terms terms, View firm, View hoped) {
    Reading(Given given, World world, Terms terms) {
        this(given, world, terms, world.firm(terms), world.hoped(terms, given.machine()));
    }

    /** The folder's instructions that may yet count in this listing. */
    Stream<Instruction> pending() {
        return world.pending(given.machine()).filter(terms::takes);
    }

    /** Whether a program on this machine may still be sending an earlier instruction. */
    boolean isAnyProgramSending() {
        return world.such((_, at) -> at.senders() > 0 && at.folders().contains(given.machine()))
                .findAny()
                .isPresent();
    }

    /** This, and the same where an instruction that has arrived is still unconfirmed, since its receipt is on its way. */
    Stream<Reading> withOrWithoutReceipts() {
        List<Instruction> receipted = world.such((it, at) -> at.arrived()
                        && (it.isBook() || at.senders() == 0 || !at.folders().contains(given.machine())))
                .toList();
        World cutOff = world.change(
                world.such(this::wasCutOffFromItsReceipt).toList(),
                at -> new Instruction.Whereabouts(false, at.folders(), at.senders()));
        return Stream.of(
                        Stream.of(this),
                        Stream.of(new Reading(given, world, terms, new View(terms, receipted), hoped))
                                .filter(_ -> isAnyProgramSending()),
                        Stream.of(new Reading(given, world, terms, cutOff.firm(terms), hoped))
                                .filter(_ -> !cutOff.equals(world)))
                .flatMap(readings -> readings);
    }

    /** After a postponement "that folder lists a bid whose withdrawal had no receipt as unconfirmed", even if it has arrived. */
    boolean wasCutOffFromItsReceipt(Instruction it, Instruction.Whereabouts at) {
        return at.folders().contains(given.machine())
                && it.date().leftInDoubt()
                && it.bids().isEmpty()
                && terms.isCancelled(it);
    }

    /** The same, if the rows of some of the folder's unconfirmed books are no bids. */
    Reading withoutBooks(Predicate<Instruction> which) {
        World rest = world.without(it -> it.isBook() && !world.hasArrived(it) && which.test(it));
        return new Reading(given, world, terms, firm, rest.hoped(terms, given.machine()));
    }

    /** "While a book from your folder may yet count, bid place, bid send and bid again stop on the lots that it would change." */
    boolean bookWouldChange(String lot) {
        List<Instruction> books = pending().filter(Instruction::isBook).toList();
        Map<Place, Bid> now = withoutBooks(_ -> true).hoped.standing();
        return hoped.lines().stream()
                .filter(line -> line.lot().equals(lot)
                        && books.contains(hoped.last(line).orElseThrow()))
                .anyMatch(
                        line -> !Objects.equals(now.get(line), hoped.standing().get(line)));
    }

    /** Whether such a book has a row on the lot or would end a bid there, even if that changes nothing that stands. */
    boolean awaitsBook(String lot) {
        return pending()
                .filter(Instruction::isBook)
                .flatMap(book -> book.place().isBorder()
                        ? Stream.of(book.place())
                        : Stream.concat(book.bids().keySet().stream(), firm.standingOrWaiting().keySet().stream()))
                .anyMatch(Place.lot(lot)::covers);
    }

    /** "A new key gives a step's reference another line, so a folder that lacks that reference" may still tell of its void bid. */
    Warning voidBids(View view, Predicate<Instruction> among) {
        boolean lacksOne = view.rekeyed()
                .anyMatch(line -> world.such((_, at) -> at.folders().contains(given.machine()))
                        .noneMatch(it -> it.bids().containsKey(line)
                                && it.date().references().contains(line.line())));
        Warning warning = view.voidBids(among);
        return warning == Warning.NEVER && lacksOne ? Warning.MAYBE : warning;
    }

    /** The books that a read may show without their commits. */
    Stream<Instruction> uncommittedBooks() {
        return world.such((it, at) -> it.isBook() && !at.arrived() && !terms.isCancelled(it) && !terms.isBarred(it));
    }

    /** The rows of another machine's books that "may yet count", leaving out those which a later instruction has overridden. */
    Stream<Map.Entry<Place, Bid>> foreignRows() {
        return uncommittedBooks()
                .filter(book -> terms.takes(book) && pending().noneMatch(book::equals))
                // Until its command ends, the rows may be on their way too.
                .filter(book -> book.date().latestNs() <= given.played().startedNs())
                .flatMap(book -> book.bids().entrySet().stream()
                        .filter(row -> !terms.lacks(row.getKey().lot()))
                        .filter(row -> hoped.last(row.getKey())
                                .filter(last -> last.isLaterThan(book))
                                .isEmpty()));
    }

    /** What an answer may go by: what has arrived, or that with the folder's unconfirmed instructions, be it without its books. */
    Stream<View> views() {
        return Stream.concat(
                withOrWithoutReceipts().map(Reading::firm), Stream.of(hoped, withoutBooks(_ -> true).hoped));
    }

    /** The bids of a kind as the folder has given them, and those whose withdrawal is unconfirmed, which "may yet win". */
    Map<Place, Bid> mayWin(Function<View, Map<Place, Bid>> kind) {
        Map<Place, Bid> bids = new HashMap<>(kind.apply(firm));
        World unwithdrawn = world.without(it -> (it.bids().isEmpty() || it.isBook()) && !world.hasArrived(it));
        bids.putAll(kind.apply(unwithdrawn.hoped(terms, given.machine())));
        bids.putAll(kind.apply(hoped));
        return bids;
    }

    /** Whether "Deposits and slips" stops a bid. */
    boolean stops(Bid bid) {
        // "Unless another row has that deposit well above its own amount."
        boolean isCovered =
                given.rows().stream().map(Bid::of).anyMatch(it -> it.deposit() == bid.deposit() && !it.isGivenAway());
        return bid.exceedsItsDeposit()
                || (bid.isGivenAway() && !isCovered)
                || bid.ask().price() > terms.highestPrice();
    }

    /** The same, unless the bid stands unchanged on its line. */
    boolean stops(Place line, Bid bid) {
        Bid old = hoped.standing().get(line);
        return stops(bid) && !(old != null && old.ask().equals(bid.ask()) && old.deposit() == bid.deposit());
    }

    Course sets(Place line, Bid bid) {
        return stops(line, bid) ? Stop.MISFIT : Send.of(given.seals(terms, line, Map.of(line, bid)));
    }

    Send ends(Place place) {
        return Send.of(given.seals(terms, place, Map.of()));
    }
}
