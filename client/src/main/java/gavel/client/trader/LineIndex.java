package gavel.client.trader;

import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.LotHistory;
import gavel.protocol.bid.LotHistory.Fate;
import gavel.protocol.bid.LotHistory.Said;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Scope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Words by lot and line, highest first. A sweep is also put on every other line where it ends a word, so whatever reads a line
 * sees it as a withdrawal there. Listings from before 6.0.0 need more, which {@link LotHistory} decides: a word that ends a bid by its
 * mark {@link Word#asEnding appears} on that bid's line, and a conditional change that has lapsed is on none.
 */
final class LineIndex {
    /** @param line the first that had the mark */
    private record Uses(Line line, boolean isOnSeveralLines, boolean isOutsideBooks) {
        Uses and(Uses other) {
            return new Uses(line, isOnSeveralLines || !line.equals(other.line), isOutsideBooks || other.isOutsideBooks);
        }
    }

    private final Comparator<Word> highestFirst;
    private final BiPredicate<Word, Word> binds;
    private final Map<String, Map<Line, List<Word>>> byLot = new LinkedHashMap<>();
    private final List<Word> books = new ArrayList<>();
    private final Map<String, List<Word>> sweepsByLot = new HashMap<>();
    private final Set<String> lotsWithConditions = new HashSet<>();
    private final Map<String, Map<Long, Uses>> marksByLot = new HashMap<>();

    /** Where a mark may end a bid on another line, or pass to a bid that has none. */
    private final Set<String> lotsWhereMarksAct = new HashSet<>();

    private final Map<String, Map<Line, List<Word>>> judged = new ConcurrentHashMap<>();
    private boolean hasMarks;
    private int count;

    /** @param binds whether a conditional change, the first word, has to reckon with the second */
    LineIndex(Comparator<Word> lowestFirst, BiPredicate<Word, Word> binds) {
        this.highestFirst = lowestFirst.reversed();
        this.binds = binds;
    }

    /** Whether it follows the rules in which a mark names a bid. */
    boolean hasMarks() {
        return hasMarks;
    }

    void setHasMarks(boolean has) {
        hasMarks = has;
        judged.clear();
    }

    /** The lines that the lot's words were sealed for. */
    Set<Line> numbers(String lot) {
        return byLot.getOrDefault(lot, Map.of()).keySet();
    }

    Set<String> lots() {
        return byLot.keySet();
    }

    /** How many lines have had a word. */
    int count() {
        return count;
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

    /** The lot's words that end the earlier bids with this mark, on any line. */
    Stream<Word> endingMark(String lot, long mark) {
        return hasMarks && marksByLot.getOrDefault(lot, Map.of()).containsKey(mark)
                ? words(lot).filter(word -> word.sealedMark == mark && !word.isInABook())
                : Stream.empty();
    }

    Stream<Word> sweeps(String lot) {
        return Stream.concat(books.stream(), sweepsByLot.getOrDefault(lot, List.of()).stream());
    }

    Map<Line, List<Word>> on(String lot) {
        return needsJudging(lot) ? judged.computeIfAbsent(lot, this::judge) : byLot.getOrDefault(lot, Map.of());
    }

    /** Whether more than a line's own order and the sweeps can decide what stands on the lot. */
    boolean needsJudging(String lot) {
        return lotsWithConditions.contains(lot) || (hasMarks && lotsWhereMarksAct.contains(lot));
    }

    /** Call it whenever something is learnt of the word. */
    void touch(Word word) {
        if (word.isCommit()) {
            judged.clear();
        } else {
            judged.remove(word.id.lot());
        }
    }

    /** Takes a book's commit after its members. */
    void add(Word word) {
        touch(word);
        if (word.isCommit()) {
            books.add(word);
            byLot.values().forEach(lines -> lines.values().forEach(line -> sweep(line, word)));
            return;
        }
        String lot = word.id.lot();
        Map<Line, List<Word>> lines = byLot.computeIfAbsent(lot, _ -> new LinkedHashMap<>(2));
        List<Word> line = lines.computeIfAbsent(word.id.line(), _ -> new ArrayList<>(1));
        count += line.isEmpty() ? 1 : 0;
        insert(line, word);
        noteMark(word);
        if (!word.isWithdrawal() && word.id.line().number().isEmpty() && !word.listing.mayHaveChosenLines()) {
            passOnTheReference(line, word);
        }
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
        touch(word);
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
                && LotHistory.sweeps(
                        sweep.precedence.date(), lowestDated(line).precedence.date())) {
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

    /** A line that follows from a reference has no other, even if a bid came from a folder that had not read the line. */
    private static void passOnTheReference(List<Word> line, Word bid) {
        int at = line.indexOf(bid);
        if (!bid.isNamed()) {
            line.subList(at + 1, line.size()).stream()
                    .filter(below -> !below.isWithdrawal())
                    .findFirst()
                    .ifPresent(below -> bid.mark = below.name());
        }
        line.subList(0, at).reversed().stream()
                .filter(above -> !above.isWithdrawal())
                .takeWhile(above -> bid.isNamed() && !above.isNamed())
                .forEachOrdered(above -> above.mark = bid.mark);
    }

    private void noteMark(Word word) {
        if (word.sealedMark == Entries.NO_MARK && (word.isWithdrawal() || word.isInABook())) {
            return;
        }
        Map<Long, Uses> marks = marksByLot.computeIfAbsent(word.id.lot(), _ -> new HashMap<>(2));
        Uses uses = marks.merge(word.sealedMark, new Uses(word.id.line(), false, !word.isInABook()), Uses::and);
        if ((uses.isOnSeveralLines && uses.isOutsideBooks)
                || (marks.size() > 1 && marks.containsKey(Entries.NO_MARK))) {
            lotsWhereMarksAct.add(word.id.lot());
        }
    }

    private Map<Line, List<Word>> judge(String lot) {
        List<Fate<Word>> fates = fates(lot, _ -> true);
        fates.forEach(fate -> fate.entry().mark = fate.mark());
        // The words in doubt may never arrive, and another may then be the one to end a bid.
        List<Fate<Word>> ofTheProven =
                hasMarks && !Stream.concat(words(lot), sweeps(lot)).allMatch(Word::isProven)
                        ? fates(lot, Word::isProven)
                        : List.of();
        Map<Word, Set<Word>> enders = new HashMap<>();
        Stream.concat(ofTheProven.stream(), fates.stream())
                .forEach(fate -> fate.endedBy()
                        .ifPresent(ender -> enders.computeIfAbsent(fate.entry(), _ -> new TreeSet<>(highestFirst))
                                .add(ender)));
        Set<Word> off = entries(fates, fate -> !fate.isOnItsLine());
        Set<Word> aside = entries(fates, fate -> !fate.isOnItsLine() && !fate.hasLapsed());
        ofTheProven.stream()
                .filter(fate -> aside.contains(fate.entry()))
                .forEach(fate -> fate.replaces()
                        .ifPresent(bid -> enders.computeIfAbsent(bid, _ -> new TreeSet<>(highestFirst))
                                .add(fate.entry())));
        Map<Line, List<Word>> lines = new LinkedHashMap<>(byLot.getOrDefault(lot, Map.of()));
        lines.replaceAll((_, line) -> withEndings(without(off, line), enders));
        lines.values().removeIf(List::isEmpty);
        return lines;
    }

    private static Set<Word> entries(List<Fate<Word>> fates, Predicate<Fate<Word>> such) {
        return fates.stream().filter(such).map(Fate::entry).collect(Collectors.toSet());
    }

    private List<Fate<Word>> fates(String lot, Predicate<Word> inTheCut) {
        NavigableMap<Precedence, Said<Word>> sweeps = new TreeMap<>();
        // Of a sweep's copies, the one that a change is surest to lapse for.
        sweeps(lot)
                .filter(inTheCut)
                .sorted(Comparator.comparing(Word::isProven).thenComparing(highestFirst.reversed()))
                .forEachOrdered(sweep -> sweeps.put(sweep.precedence.date(), said(sweep)));
        return LotHistory.judge(
                words(lot)
                        .filter(inTheCut)
                        .sorted(highestFirst.reversed())
                        .map(LineIndex::said)
                        .toList(),
                LotHistory.Sweeps.of(sweeps),
                hasMarks,
                (change, other) -> !isCopy(change, other) && binds.test(change, other));
    }

    /** As in a book, a mark did nothing beyond its line in a listing whose marks named no bids. */
    private static Said<Word> said(Word word) {
        boolean isInert =
                !word.listing.lines().hasMarks() && !Scope.isByMark(word.scope(), word.isWithdrawal(), word.sealedMark);
        return new Said<>(
                word,
                word.id.line(),
                word.precedence.date(),
                word.isWithdrawal(),
                word.sealedMark,
                word.scope(),
                word.isInABook() || isInert);
    }

    /** A copy for a new listing does not lapse for its original. */
    private static boolean isCopy(Word word, Word other) {
        return !other.listing.equals(word.listing) && other.scope().equals(word.scope()) && other.saysTheSame(word);
    }

    private static List<Word> without(Set<Word> off, List<Word> line) {
        List<Word> upwards = new ArrayList<>();
        for (Word word : line.reversed()) {
            // A sweep from elsewhere stays only if a dated word is left for it to end.
            boolean endsAny = !upwards.isEmpty() && upwards.getLast().precedence.revision() > 0;
            if (word.id.equals(line.getLast().id) ? !off.contains(word) : endsAny) {
                upwards.add(word);
            }
        }
        return upwards.reversed();
    }

    /** An ending lies directly above its bid. It takes that bid's date where its own would put the line out of order. */
    private static List<Word> withEndings(List<Word> line, Map<Word, Set<Word>> enders) {
        List<Word> downwards = new ArrayList<>(line.size());
        for (Word word : line) {
            for (Word ender : enders.getOrDefault(word, Set.of())) {
                Precedence date = ender.precedence.date();
                boolean fits = downwards.isEmpty()
                        || downwards.getLast().precedence.date().overrides(date);
                downwards.add(ender.asEnding(fits ? date : word.precedence));
            }
            downwards.add(word);
        }
        return downwards;
    }
}
