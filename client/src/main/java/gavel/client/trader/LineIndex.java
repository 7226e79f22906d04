package gavel.client.trader;

import gavel.protocol.bid.Line;
import gavel.protocol.bid.Scope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Words by lot and line, highest first. A sweep is also put on every other line where it ends a word, so whatever reads a line
 * sees it as a withdrawal there. A conditional change that has lapsed is on no line.
 */
final class LineIndex {
    private final Comparator<Word> highestFirst;
    private final BiPredicate<Word, Word> binds;
    private final Map<String, Map<Line, List<Word>>> byLot = new LinkedHashMap<>();
    private final List<Word> books = new ArrayList<>();
    private final Map<String, List<Word>> sweepsByLot = new HashMap<>();
    private final Set<String> lotsWithConditions = new HashSet<>();

    /** @param binds whether a conditional change, the first word, has to reckon with the second */
    LineIndex(Comparator<Word> lowestFirst, BiPredicate<Word, Word> binds) {
        this.highestFirst = lowestFirst.reversed();
        this.binds = binds;
    }

    Set<String> lots() {
        return byLot.keySet();
    }

    /** Their commits. */
    List<Word> books() {
        return books;
    }

    /** The lot's own words, lapsed ones too. */
    Stream<Word> words(String lot) {
        return byLot.getOrDefault(lot, Map.of()).values().stream()
                .flatMap(line -> line.stream().filter(word -> word.id.equals(line.getLast().id)));
    }

    /** The changes that would be their lines' last words, had they not lapsed. */
    Stream<Word> lapsed() {
        return lotsWithConditions.stream()
                .sorted()
                .flatMap(lot -> byLot.getOrDefault(lot, Map.of()).values().stream())
                .filter(line -> line.getFirst().scope() instanceof Scope.Conditional
                        && !withoutLapsed(line).contains(line.getFirst()))
                .map(List::getFirst);
    }

    List<Word> withLapsed(LineId id) {
        return byLot.getOrDefault(id.lot(), Map.of()).getOrDefault(id.line(), List.of());
    }

    Stream<Word> sweeps(String lot) {
        return Stream.concat(books.stream(), sweepsByLot.getOrDefault(lot, List.of()).stream());
    }

    Map<Line, List<Word>> on(String lot) {
        Map<Line, List<Word>> lines = byLot.getOrDefault(lot, Map.of());
        if (!lotsWithConditions.contains(lot)) {
            return lines;
        }
        Map<Line, List<Word>> left = new LinkedHashMap<>(lines);
        left.replaceAll((_, line) -> withoutLapsed(line));
        left.values().removeIf(List::isEmpty);
        return left;
    }

    /** Takes a book's commit after its members. */
    void add(Word word) {
        if (word.isCommit()) {
            books.add(word);
            byLot.values().forEach(lines -> lines.values().forEach(line -> sweep(line, word)));
            return;
        }
        String lot = word.id.lot();
        Map<Line, List<Word>> lines = byLot.computeIfAbsent(lot, _ -> new LinkedHashMap<>(2));
        List<Word> line = lines.computeIfAbsent(word.id.line(), _ -> new ArrayList<>(1));
        insert(line, word);
        if (lowestDated(line).equals(word)) {
            sweeps(lot).forEach(sweep -> sweep(line, sweep));
        }
        if (word.sweeps()) {
            sweepsByLot.computeIfAbsent(lot, _ -> new ArrayList<>(1)).add(word);
            lines.values().forEach(other -> sweep(other, word));
        } else if (word.scope() instanceof Scope.Conditional) {
            lotsWithConditions.add(lot);
        }
    }

    /** Not for a commit. */
    void remove(Word word) {
        String lot = word.id.lot();
        Map<Line, List<Word>> lines = byLot.getOrDefault(lot, new HashMap<>());
        sweepsByLot.getOrDefault(lot, new ArrayList<>()).remove(word);
        for (Line number : word.sweeps() ? List.copyOf(lines.keySet()) : List.of(word.id.line())) {
            lines.computeIfPresent(number, (_, line) -> {
                line.remove(word);
                while (!line.isEmpty() && !line.getLast().id.equals(new LineId(lot, number))) {
                    line.removeLast();
                }
                return line.isEmpty() ? null : line;
            });
        }
    }

    private void sweep(List<Word> line, Word sweep) {
        if (line.stream().noneMatch(sweep::isInSetOf)
                && lowestDated(line).precedence.revision() > 0
                && sweep.precedence
                        .date()
                        .overrides(lowestDated(line).precedence.date())) {
            insert(line, sweep);
        }
    }

    /** Or else the plain bid, which no sweep ends. */
    private static Word lowestDated(List<Word> line) {
        return line.getLast().precedence.revision() > 0 ? line.getLast() : line.get(Math.max(0, line.size() - 2));
    }

    private void insert(List<Word> line, Word word) {
        LineId id = line.isEmpty() ? word.id : line.getLast().id;
        // A sweep ends nothing of its own date on another line.
        Comparator<Word> order = (one, other) -> one.id.equals(id) != other.id.equals(id)
                        && one.precedence.date().equals(other.precedence.date())
                ? Boolean.compare(other.id.equals(id), one.id.equals(id))
                : highestFirst.compare(one, other);
        boolean onTop = line.isEmpty() || order.compare(word, line.getFirst()) < 0;
        int position = onTop ? -1 : Collections.binarySearch(line, word, order);
        if (position < 0) {
            line.add(-position - 1, word);
        }
    }

    private List<Word> withoutLapsed(List<Word> line) {
        List<Word> upwards = new ArrayList<>();
        for (Word word : line.reversed()) {
            // A sweep from elsewhere stays only if a dated word is left for it to end.
            boolean endsAny = !upwards.isEmpty() && upwards.getLast().precedence.revision() > 0;
            if (!hasLapsed(word, upwards) && (endsAny || word.id.equals(line.getLast().id))) {
                upwards.add(word);
            }
        }
        return upwards.reversed();
    }

    private boolean hasLapsed(Word word, List<Word> below) {
        if (!(word.scope() instanceof Scope.Conditional(long seen, boolean isSuccessor))) {
            return false;
        }
        Stream<Word> sweeps =
                sweeps(word.id.lot()).filter(sweep -> below.stream().noneMatch(sweep::isInSetOf));
        return Stream.concat(below.stream(), sweeps)
                .filter(other -> other.precedence.revision() > seen && highestFirst.compare(word, other) < 0)
                // A copy for a new listing does not lapse for its original.
                .filter(other -> other.listing.equals(word.listing)
                        || !other.scope().equals(word.scope())
                        || !other.saysTheSame(word))
                .anyMatch(
                        other -> (isSuccessor ? breaks(other, below) : other.isWithdrawal() || other.mark != word.mark)
                                && binds.test(word, other));
    }

    /** Whether it is unconditional, and more than a new price. */
    private static boolean breaks(Word word, List<Word> upwards) {
        int at = upwards.indexOf(word);
        return !(word.scope() instanceof Scope.Conditional)
                && (at <= 0
                        || word.isWithdrawal()
                        || upwards.get(at - 1).isWithdrawal()
                        || upwards.get(at - 1).mark != word.mark);
    }
}
