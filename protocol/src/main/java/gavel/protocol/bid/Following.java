package gavel.protocol.bid;

import gavel.wire.Digest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the line on which each {@link Scope.Tied tied} change of one key on one lot acts, by the rule in docs/results.md. The tally
 * and the trader both ask it. No entry is looked at more than a few times.
 */
public final class Following {
    /**
     * All that the rule reads of an entry.
     *
     * @param line the one in its header
     * @param mark read only of a tied change and of a set's member
     */
    public record Said(Line line, Precedence precedence, Scope scope, long mark, Content content) {
        private boolean isNamed() {
            return KeySecrets.isOfAReference(mark);
        }
    }

    /** How a change names its bid. */
    private record Name(Line line, long revision) {}

    /** A bid, and the line on which it acts. */
    private record Placed(Line line, Content content) {}

    /** Rows are looked up by their mark alone, by their content alone, and by their content and the lack of a reference. */
    private record Likeness(long mark, Content content) {
        private static final long ANY = 1;
    }

    /** One book, and what came after it until the next. */
    private static final class Era {
        private final Map<Line, Said> rows = new TreeMap<>();
        private Map<Line, Content> bids = new TreeMap<>();
        private final Map<Likeness, Deque<Line>> alike = new HashMap<>();
        private final Map<Name, Line> found = new HashMap<>();
        private final Set<Line> taken = new HashSet<>();
        private final Map<Content, Set<Line>> lastAsked = new HashMap<>();

        /** Call it once it has all its rows. */
        private Optional<Line> firstFree(Likeness likeness) {
            if (alike.isEmpty()) {
                rows.forEach((line, row) -> Stream.of(
                                new Likeness(Likeness.ANY, row.content),
                                row.isNamed()
                                        ? new Likeness(row.mark, Content.NONE)
                                        : new Likeness(Entries.NO_MARK, row.content))
                        .forEach(key -> alike.computeIfAbsent(key, _ -> new ArrayDeque<>(1))
                                .add(line)));
            }
            Deque<Line> lines = alike.getOrDefault(likeness, new ArrayDeque<>(0));
            while (!lines.isEmpty() && taken.contains(lines.getFirst())) {
                lines.removeFirst();
            }
            return Optional.ofNullable(lines.peekFirst());
        }

        /** Call it once it is over. */
        private boolean endedWithAnother(Content content, Line than) {
            if (lastAsked.isEmpty()) {
                bids.forEach((line, asked) ->
                        lastAsked.computeIfAbsent(asked, _ -> new HashSet<>(2)).add(line));
            }
            return content.isOpen()
                    && lastAsked.getOrDefault(content, Set.of()).stream().anyMatch(line -> !line.equals(than));
        }
    }

    private static final Precedence NO_BOOK = new Precedence(0, false, Digest.ZERO);

    private final NavigableSet<Precedence> books;
    private final NavigableSet<Precedence> booksOfTheLot = new TreeSet<>(Set.of(NO_BOOK));
    private final Map<Precedence, Era> eras = new TreeMap<>();
    private final Map<Name, Placed> placed = new HashMap<>();

    private Following(NavigableSet<Precedence> books) {
        this.books = books;
    }

    /**
     * Each entry's line, in their order.
     *
     * @param upwards the entries that count, by rising {@link Precedence} and without commits
     * @param books the {@link Precedence#date dates} of the key's whole books
     */
    public static List<Line> lines(List<Said> upwards, NavigableSet<Precedence> books) {
        Following rule = new Following(books);
        upwards.stream()
                .filter(said -> said.scope.equals(Scope.SWEEP) && said.precedence.tag() != Entries.NO_TAG)
                .forEach(sweep -> rule.booksOfTheLot.add(sweep.precedence.date()));
        return upwards.stream().map(rule::take).toList();
    }

    private Line take(Said said) {
        Precedence book = lastBook(said.precedence.date());
        Line line = said.scope instanceof Scope.Tied(long seen) ? follow(said, seen, book) : said.line;
        Era era = era(book);
        if (said.scope.equals(Scope.SWEEP) && !said.precedence.date().equals(book)) {
            era.bids = new TreeMap<>();
        } else if (said.precedence.withdrawal()) {
            era.bids.remove(line);
        } else {
            era.bids.put(line, said.content);
            placed.put(new Name(said.line, said.precedence.revision()), new Placed(line, said.content));
            if (said.precedence.date().equals(book)) {
                era.rows.put(line, said);
            }
        }
        return line;
    }

    private Line follow(Said change, long seen, Precedence book) {
        Name name = new Name(change.line, seen);
        Placed bid = placed.getOrDefault(name, new Placed(change.line, Content.NONE));
        if (book.revision() <= seen) {
            return bid.line;
        }
        Era then = era(lastBook(new Precedence(seen, false, Digest.ZERO)));
        Era now = era(book);
        return now.found.computeIfAbsent(name, _ -> {
            Line line = rowLike(change, bid, now)
                    .orElseGet(() -> isAnothers(change, bid.line, then, now)
                            ? Line.startOf(change.precedence.slot())
                            : bid.line);
            now.taken.add(line);
            return line;
        });
    }

    private static Optional<Line> rowLike(Said change, Placed bid, Era now) {
        Optional<Line> named =
                change.isNamed() ? now.firstFree(new Likeness(change.mark, Content.NONE)) : Optional.empty();
        if (named.isPresent() || !bid.content.isOpen()) {
            return named;
        }
        return Optional.ofNullable(now.rows.get(bid.line))
                .filter(row -> row.content.equals(bid.content) && !(row.isNamed() && change.isNamed()))
                .map(Said::line)
                .filter(line -> !now.taken.contains(line))
                .or(() -> now.firstFree(new Likeness(change.isNamed() ? Entries.NO_MARK : Likeness.ANY, bid.content)));
    }

    /** Otherwise the row on that line is taken for the bid at a new price. */
    private static boolean isAnothers(Said change, Line line, Era then, Era now) {
        Said row = now.rows.get(line);
        return row != null
                && (row.isNamed() && change.isNamed()
                        ? row.mark != change.mark
                        : then.endedWithAnother(row.content, line));
    }

    private Precedence lastBook(Precedence date) {
        return Stream.concat(Stream.ofNullable(books.floor(date)), Stream.ofNullable(booksOfTheLot.floor(date)))
                .reduce(NO_BOOK, (one, other) -> other.overrides(one) ? other : one);
    }

    private Era era(Precedence book) {
        return eras.computeIfAbsent(book, _ -> new Era());
    }
}
