package gavel.client.trader;

import gavel.protocol.bid.Content;
import gavel.protocol.bid.Following;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Scope;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** Keeps one listing's tied changes on the lines where the tally will have them, so that nothing else need know of ties. */
final class TiedChanges {
    /** By lot and revision, the lowest revision that such a change has seen. */
    private final Map<String, NavigableMap<Long, Long>> seenByLot = new HashMap<>();

    /** By lot, the revisions of the books that sweep it. Whole books are under the empty name. */
    private final Map<String, NavigableSet<Long>> booksByLot = new HashMap<>();

    /** By lot, the revision of the last change that a book has overtaken. */
    private final Map<String, Long> overtaken = new HashMap<>();

    private final Set<String> changedLots = new HashSet<>();

    /** Takes each word that is put on a line, and each whole book's commit. Returns whether it is a book beneath a tied change. */
    boolean add(Word word) {
        long revision = word.precedence.revision();
        if (word.scope() instanceof Scope.Tied(long seen)) {
            seenByLot.computeIfAbsent(word.id.lot(), _ -> new TreeMap<>()).merge(revision, seen, Math::min);
            if (hasBook("", seen, revision) || hasBook(word.id.lot(), seen, revision)) {
                overtake(word.id.lot(), revision);
            }
        } else if (word.isInSet() && word.sweeps()) {
            booksByLot.computeIfAbsent(word.id.lot(), _ -> new TreeSet<>()).add(revision);
            boolean isBeneath = false;
            for (String lot : word.isCommit() ? seenByLot.keySet() : Set.of(word.id.lot())) {
                Map<Long, Long> later =
                        seenByLot.getOrDefault(lot, new TreeMap<>()).tailMap(revision);
                isBeneath |= !later.isEmpty();
                later.forEach((change, seen) -> overtake(lot, seen < revision ? change : 0));
            }
            return isBeneath;
        }
        return false;
    }

    /** Call it whenever something is learnt of the word. */
    void touch(Word word) {
        if (word.isCommit()) {
            changedLots.addAll(overtaken.keySet());
        } else if (overtaken.containsKey(word.id.lot())) {
            changedLots.add(word.id.lot());
        }
    }

    /** Whether what stands above a book with this revision may rest on what that swept. */
    boolean looksBelow(long book) {
        return overtaken.values().stream().anyMatch(change -> change >= book);
    }

    boolean hasOvertakenChange(String lot) {
        return overtaken.containsKey(lot);
    }

    /** Hands over each change that belongs on another line than it is on, with that line. */
    void follow(LineIndex index, BiConsumer<Word, Line> move) {
        if (!changedLots.isEmpty()) {
            List.copyOf(changedLots).forEach(lot -> follow(index, lot, move));
            changedLots.clear();
        }
    }

    private static void follow(LineIndex index, String lot, BiConsumer<Word, Line> move) {
        List<Word> upwards = index.words(lot)
                .filter(word -> word.isTied() || mayCount(word))
                .sorted(Comparator.comparing(word -> word.precedence))
                .toList();
        NavigableSet<Precedence> books = index.sweeps(lot)
                .filter(sweep -> sweep.isInSet() && mayCount(sweep))
                .map(book -> book.precedence.date())
                .collect(Collectors.toCollection(TreeSet::new));
        Following rule = new Following(date -> Objects.requireNonNullElse(books.floor(date), Following.NO_BOOK));
        for (Word word : upwards) {
            Line line = rule.take(said(word));
            if (!line.equals(word.id.line())) {
                move.accept(word, line);
            }
        }
    }

    private static boolean mayCount(Word word) {
        return word.isShared() && !word.hasFailed() && !word.isVoided();
    }

    private static Following.Said said(Word word) {
        Content content = word.amount
                .map(ask -> new Content(ask.price().cents(), ask.mw()))
                .orElse(Content.NONE);
        return new Following.Said(word.header(), word.precedence, word.scope(), word.sealedMark, content);
    }

    private boolean hasBook(String lot, long after, long upTo) {
        Long book = booksByLot.getOrDefault(lot, new TreeSet<>()).higher(after);
        return book != null && book <= upTo;
    }

    private void overtake(String lot, long change) {
        if (change > 0) {
            overtaken.merge(lot, change, Math::max);
        }
    }
}
