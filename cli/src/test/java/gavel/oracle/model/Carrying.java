package gavel.oracle.model;

import gavel.oracle.history.Row;
import gavel.oracle.model.Course.Send;
import gavel.oracle.model.Course.Stop;
import gavel.oracle.model.Course.Warning;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The manual's {@code bid again}. It "copies the last word on each line of the cancelled listings, if you have given nothing for
 * that line in the new listing. Of withdrawals it copies only its folder's unconfirmed ones."
 */
record Carrying(Reading reading) {
    Stream<Course> courses() {
        Terms terms = reading.terms();
        Stream<Place> withdrawn = reading.world()
                .pending(reading.given().machine())
                .filter(it -> terms.isCancelled(it) && it.bids().isEmpty() && !it.isBook())
                .map(Instruction::place);
        List<Instruction> earlierCopies = reading.world()
                .such((it, at) -> terms.takes(it)
                        && (at.arrived()
                                || at.folders().contains(reading.given().machine())))
                .filter(it -> it.isCopy()
                        && reading.hoped().last(it.place()).orElseThrow().equals(it))
                .toList();
        // It "names void bids without placing them, and exits with 1".
        Course rest =
                Send.NOTHING.resending(earlierCopies).warning(reading.voidBids(reading.hoped(), terms::isCancelled));
        Stream<Course> courses = Course.together(Stream.concat(
                Stream.concat(reading.hoped().lines().stream(), withdrawn)
                        .distinct()
                        .map(this::courses),
                Stream.of(Stream.of(rest))));
        if (booksInDoubt().anyMatch(this::isSureToEndAWaitingBid)) {
            return Stream.of(Stop.MISFIT);
        }
        boolean hasCutOffBook =
                reading.world().pending(reading.given().machine()).anyMatch(it -> it.isBook() && terms.isCancelled(it));
        return hasCutOffBook
                        || booksInDoubt().findAny().isPresent()
                        || Row.LOTS.stream().anyMatch(reading::awaitsBook)
                ? Stream.concat(courses, Stream.of(Stop.MISFIT))
                : courses;
    }

    /** It stops "if a book from any machine was unconfirmed". Other machines cannot tell one that was given up from such a book. */
    private Stream<Instruction> booksInDoubt() {
        return reading.world()
                .such((it, at) ->
                        it.isBook() && !at.arrived() && reading.terms().isCancelled(it))
                .filter(book -> !reading.terms().isBarred(book))
                .filter(book -> reading.world()
                        .such((it, at) -> at.arrived() && it.place().equals(Place.BOOK))
                        .noneMatch(it -> it.isLaterThan(book)));
    }

    /** Only a book whose commit was sent is sure to have left its rows with the validators. */
    private boolean isSureToEndAWaitingBid(Instruction book) {
        return book.kind() == Instruction.Kind.GIVEN
                && book.date().leftInDoubt()
                && reading.hoped().waiting().keySet().stream()
                        .anyMatch(line -> book.place().covers(line)
                                && book.isLaterThan(reading.hoped().last(line).orElseThrow()));
    }

    /** The references of the bids that were given on the lot's other lines in the new listing, and may stand. */
    private Stream<String> referencesBeside(Place line, View view) {
        return view.standing().entrySet().stream()
                .filter(it ->
                        it.getKey().lot().equals(line.lot()) && !it.getKey().equals(line))
                .filter(it -> !view.last(it.getKey()).orElseThrow().isCopy())
                .map(it -> it.getValue().reference())
                .filter(reference -> !reference.isEmpty());
    }

    private boolean lacksTextOf(String reference) {
        return reading.world()
                .such(reading.given()::isOwn)
                .noneMatch(it -> !it.isCopy()
                        && it.date().references().contains(reference)
                        && it.bids().values().stream()
                                .anyMatch(bid -> bid.reference().equals(reference)));
    }

    private Stream<Course> courses(Place place) {
        Instruction word = reading.hoped().lastCancelled(place).orElse(null);
        if (word == null
                || reading.terms().voids(word, place.lot())
                || (!word.bids().containsKey(place) && reading.world().hasArrived(word))) {
            return Stream.of(Send.NOTHING);
        }
        List<Instruction> since = reading.hoped().history(place).stream()
                .filter(it -> !reading.terms().isCancelled(it))
                .toList();
        // An older copy does not count as given.
        if (since.stream().anyMatch(it -> !it.isCopy() || !word.isLaterThan(it))) {
            return Stream.of(Send.NOTHING);
        }
        if (word.isBook() && !reading.world().hasArrived(word)) {
            // It "stops if a book from its folder was unconfirmed at the cancellation".
            // One for a border stops it "only for a waiting bid that it was to change".
            return Stream.of(
                    word.place().isBorder() && !reading.firm().waiting().containsKey(place)
                            ? Send.NOTHING
                            : Stop.MISFIT);
        }
        Instruction copy = word.copied(reading.given().step(), reading.terms(), place);
        if (copy.bids().values().stream()
                .anyMatch(bid -> bid.ask().price() > reading.terms().highestPrice())) {
            return Stream.of(Stop.MISFIT);
        }
        // It stops "if a reference would stand twice", or may, for all that a folder without the texts can tell.
        String reference = copy.bids().getOrDefault(place, Bid.NONE).reference();
        if (referencesBeside(place, reading.hoped()).anyMatch(reference::equals)) {
            return Stream.of(Stop.MISFIT);
        } else if (!reference.isEmpty()
                && reading.views()
                        .flatMap(view -> referencesBeside(place, view))
                        .anyMatch(other -> other.equals(reference) || (lacksTextOf(reference) && lacksTextOf(other)))) {
            return Stream.of(Send.of(copy), Stop.MISFIT);
        }
        boolean isBid = !copy.bids().isEmpty();
        Course copied = isBid ? Send.of(copy) : new Send(List.of(copy), List.of(), Map.of(), Warning.NEVER);
        // The manual does not say whether a lot's withdrawal is copied whole, or for each line.
        boolean hasGivenALine = reading.pending().anyMatch(it -> !it.isCopy() && place.covers(it.place()));
        boolean isSure = isBid || (word.place().equals(place) && !hasGivenALine);
        return isSure ? Stream.of(copied) : Stream.of(copied, Send.NOTHING);
    }
}
