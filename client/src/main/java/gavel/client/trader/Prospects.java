package gavel.client.trader;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import gavel.client.trader.Holdings.Stake;
import gavel.protocol.bid.Line;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What one listing's bids may come to hold, whichever of its books without a commit count. Validators hold nothing for such a book,
 * so the trader's machine must. A book takes the place of every earlier word on its lots.
 */
final class Prospects {
    /**
     * The most that is held without and with an instruction, if one whole book is the last to count, or none does.
     *
     * @param restsOnABook whether it is one of the former
     */
    record Prospect(BigInteger beforeCents, BigInteger afterCents, boolean restsOnABook) {
        BigInteger riseCents() {
            return afterCents.subtract(beforeCents);
        }
    }

    /** @param member any of them, unless the book is only planned */
    private record Book(Optional<Word> member, Map<String, Map<Line, List<Stake>>> rows) {
        boolean isBelow(Word word) {
            return member.filter(it -> word.precedence.date().overrides(it.precedence.date()))
                    .isPresent();
        }
    }

    private final Words listing;
    private final Holdings held;

    /** The empty one stands for the bids as they are. */
    private final List<Optional<Book>> wholes = new ArrayList<>(List.of(Optional.empty()));

    private final List<Book> parts = new ArrayList<>();

    Prospects(Words listing) {
        this.listing = listing;
        this.held = listing.holdings();
        listing.sets()
                .uncommitted()
                .filter(members -> !isSwept(members.getFirst(), listing.lines().books().stream()))
                .forEach(members -> {
                    if (members.getFirst().isInAPart()) {
                        parts.add(book(members));
                    } else {
                        wholes.add(Optional.of(book(members)));
                    }
                });
    }

    /** Beyond what the listing's bids hold now. */
    BigInteger keptCents() {
        return wholes.stream()
                .map(whole -> mostCents(whole, parts, List.of()))
                .reduce(held.cents(), BigInteger::max)
                .subtract(held.cents());
    }

    /** Any of these may count without the others. */
    List<Prospect> ofSingles(List<Draft> drafts) {
        return with(whole -> mostCents(whole, parts, drafts));
    }

    /** Of a book for some borders. */
    List<Prospect> ofAPart(List<Draft> drafts) {
        List<Book> all = new ArrayList<>(parts);
        all.add(new Book(Optional.empty(), stakes(drafts)));
        return with(whole -> mostCents(whole, all, List.of()));
    }

    private List<Prospect> with(Function<Optional<Book>, BigInteger> after) {
        return wholes.stream()
                .map(whole -> new Prospect(
                        mostCents(whole, parts, List.of()), after.apply(whole), whole.isPresent() || !parts.isEmpty()))
                .toList();
    }

    private BigInteger mostCents(Optional<Book> whole, List<Book> ofBorders, List<Draft> singles) {
        Map<String, Map<Line, List<Stake>>> later = stakes(singles);
        BigInteger base = whole.isEmpty()
                ? held.cents().add(held.rise(singles, false))
                : sum(Stream.of(listing.lines().lots(), whole.get().rows().keySet(), later.keySet())
                        .flatMap(Collection::stream)
                        .distinct()
                        .map(lot -> cents(lot, whole, later)));
        // Of the books for the same borders only the last matters, and the others can stand side by side.
        Map<Set<String>, List<Book>> rivals = ofBorders.stream()
                .filter(part -> whole.flatMap(Book::member).stream().noneMatch(part::isBelow))
                .collect(groupingBy(part -> byBorder(part).keySet()));
        // What a book frees on a border pays for nothing else, if one for other borders may take it again.
        Predicate<String> isShared = border ->
                rivals.keySet().stream().filter(it -> it.contains(border)).count() > 1;
        Function<Book, BigInteger> rise =
                part -> sum(byBorder(part).entrySet().stream().map(border -> {
                    BigInteger cents = sum(border.getValue().stream()
                            .map(lot -> cents(lot, Optional.of(part), later).subtract(cents(lot, whole, later))));
                    return isShared.test(border.getKey()) ? cents.max(BigInteger.ZERO) : cents;
                }));
        return base.add(sum(rivals.values().stream()
                .map(books -> books.stream().map(rise).reduce(BigInteger.ZERO, BigInteger::max))));
    }

    /** The most that the lot holds if this is the last book to count there. */
    private BigInteger cents(String lot, Optional<Book> book, Map<String, Map<Line, List<Stake>>> singles) {
        Map<Line, List<Stake>> lines =
                new HashMap<>(book.map(it -> it.rows().get(lot)).orElse(Map.of()));
        for (Line line : listing.on(lot).keySet()) {
            List<Word> later = held.possibleTops(new LineId(lot, line)).stream()
                    .filter(word -> book.isEmpty() || book.get().isBelow(word))
                    .toList();
            if (later.stream().anyMatch(Word::isProven)) {
                lines.remove(line);
            }
            lines.merge(line, later.stream().map(Stake::of).toList(), Holdings::either);
        }
        singles.getOrDefault(lot, Map.of()).forEach((line, stakes) -> lines.merge(line, stakes, Holdings::either));
        return held.mostCents(lot, lines.values());
    }

    private Book book(List<Word> members) {
        Map<String, Map<Line, List<Stake>>> rows = new HashMap<>();
        for (Word member : members) {
            Map<Line, List<Stake>> lot = rows.computeIfAbsent(member.id.lot(), _ -> new HashMap<>());
            if (!member.isVoided() && !isSwept(member, listing.lines().sweeps(member.id.lot()))) {
                lot.merge(member.id.line(), List.of(Stake.of(member)), Holdings::either);
            }
        }
        return new Book(Optional.of(members.getFirst()), rows);
    }

    private static Map<String, Map<Line, List<Stake>>> stakes(List<Draft> drafts) {
        Map<String, Map<Line, List<Stake>>> stakes = new HashMap<>();
        drafts.forEach(draft -> stakes.computeIfAbsent(draft.id().lot(), _ -> new HashMap<>())
                .merge(draft.id().line(), List.of(Stake.of(draft)), Holdings::either));
        return stakes;
    }

    private Map<String, Set<String>> byBorder(Book part) {
        Terms terms = listing.terms().orElseThrow();
        return part.rows().keySet().stream()
                .collect(groupingBy(lot -> terms.border(lot).orElse(""), toSet()));
    }

    private static BigInteger sum(Stream<BigInteger> cents) {
        return cents.reduce(BigInteger.ZERO, BigInteger::add);
    }

    private static boolean isSwept(Word member, Stream<Word> sweeps) {
        return sweeps.anyMatch(
                sweep -> sweep.isProven() && !sweep.isVoided() && sweep.precedence.overrides(member.precedence));
    }
}
