package gavel.client.trader;

import gavel.protocol.bid.Line;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A lot's bids on the lines that a request does not name, or passes over. They stay, so a numbered row that means one of them would double it. */
final class OtherLines {
    private static final String REMEDY = "To move it, set the whole book, or withdraw it first";

    private final View view;
    private final Map<Long, Line> byMark = new HashMap<>();

    /** Only lines that Gavel may have chosen, since a program may give two of its own lines one amount. */
    private final Map<Ask, Line> byAmount = new HashMap<>();

    /** The steps that Gavel gave lines with no number, if the request numbers a whole curve. */
    private final List<Word> unnumbered = new ArrayList<>();

    /** @param isPassedOver whether a numbered row leaves another bid on its line */
    OtherLines(View view, String lot, List<Wish> rows, Predicate<Wish> isPassedOver) {
        this.view = view;
        Set<String> named = rows.stream()
                .filter(row -> row.line().isEmpty() || !isPassedOver.test(row))
                .map(Wish::line)
                .collect(Collectors.toSet());
        for (LineView other : view.on(lot)) {
            Line line = other.id().line();
            if (other.isWanted() && !named.contains(line.toString())) {
                Word bid = other.top().orElseThrow();
                byMark.put(bid.mark, line);
                Stream<Ask> amounts =
                        Stream.concat(Stream.of(bid), other.firm().stream()).flatMap(it -> it.amount.stream());
                if (line.number().isEmpty()) {
                    amounts.forEach(ask -> byAmount.put(ask, line));
                    if (rows.size() > 1 && !named.contains("")) {
                        unnumbered.add(bid);
                    }
                } else if (line.equals(Line.FIRST)
                        || other.ofPresentBid().stream().anyMatch(Word::isInSet)) {
                    amounts.forEach(ask -> byAmount.putIfAbsent(ask, line));
                }
            }
        }
        unnumbered.sort(Comparator.comparing(Word::isNamed));
    }

    /** A row that opens a line may be meant as a new price of such a step, unless their references tell them apart. */
    Optional<Slip> leftStanding(Wish wish, LineView own) {
        return unnumbered.stream()
                .findFirst()
                .filter(bid -> !own.isWanted() && (wish.reference().isEmpty() || !bid.isNamed()))
                .map(bid -> Planner.slip(
                        Slip.Kind.FURTHER,
                        wish.lot() + " " + wish.line() + " " + bid.id.line() + " " + unnumbered.size(),
                        wish.mistake(
                                "line",
                                "your bid%s on this lot has no line number, and would stand too. To replace it, set the whole book, or withdraw it first"
                                        .formatted(bid.amount
                                                .map(ask -> " of " + ask)
                                                .orElse("")))));
    }

    /** The mistake of a row that brings another line's reference to its own. */
    Optional<String> withItsReference(Wish wish, LineView own) {
        if (wish.reference().isEmpty() || byMark.isEmpty()) {
            return Optional.empty();
        }
        Set<Long> marks = view.marks(wish.lot(), wish.reference());
        if (own.isWanted() && marks.contains(own.top().orElseThrow().mark)) {
            return Optional.empty();
        }
        return marks.stream()
                .filter(byMark::containsKey)
                .findFirst()
                .map(mark -> wish.mistake(
                        "reference",
                        "the bid with this reference is on line %s, and would stand too. %s"
                                .formatted(byMark.get(mark), REMEDY)));
    }

    Optional<Slip> withItsAmount(Wish wish, LineView own) {
        return Optional.ofNullable(byAmount.get(wish.ask()))
                .filter(_ -> wish.reference().isEmpty())
                .map(line -> Planner.slip(
                        Slip.Kind.FURTHER,
                        wish.lot() + " " + wish.line() + " " + line,
                        wish.mistake(
                                "line",
                                "you have the same bid on line %s, and both would stand. %s".formatted(line, REMEDY))));
    }
}
