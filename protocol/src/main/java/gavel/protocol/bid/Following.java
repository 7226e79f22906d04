package gavel.protocol.bid;

import gavel.wire.Digest;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Finds the line on which each {@link Scope.Tied tied} change of one key on one lot acts, by the rule in docs/results.md. The tally
 * and the trader both ask it. It keeps something for each bid, which an allowance bounds, and nothing for a withdrawal. A sender
 * chooses what is looked up, so nothing is hashed.
 */
public final class Following {
    /** In place of a book's date. */
    public static final Precedence NO_BOOK = new Precedence(0, false, Digest.ZERO);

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
    private record Name(Line line, long revision) {
        static final Comparator<Name> ORDER = Comparator.comparing(Name::line).thenComparingLong(Name::revision);
    }

    /** A bid, and the line on which it acts. */
    private record Placed(Line line, Content content) {}

    /** Rows are looked up by their mark alone, by their content alone, and by their content and the lack of a reference. */
    private record Likeness(long mark, Content content) {
        static final long ANY = 1;
        static final Comparator<Likeness> ORDER =
                Comparator.comparingLong(Likeness::mark).thenComparing(Likeness::content, BY_CONTENT);
    }

    private static final Comparator<Content> BY_CONTENT =
            Comparator.comparingLong(Content::cents).thenComparingInt(Content::megawatts);

    /** The latest book, and which of its rows changes have found. */
    private static final class Book {
        final Precedence date;
        final Map<Line, Said> rows = new TreeMap<>();
        final Map<Name, Line> found = new TreeMap<>(Name.ORDER);
        final Set<Line> taken = new TreeSet<>();
        private final Map<Likeness, Deque<Line>> alike = new TreeMap<>(Likeness.ORDER);

        Book(Precedence date) {
            this.date = date;
        }

        /** Call it once it has all its rows. */
        Optional<Line> firstFree(Likeness likeness) {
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
    }

    /** A bid that a book has ended, with the date of the book before that one. */
    private record Ended(Precedence since, Content content, Line line) {
        static final Comparator<Ended> BUT_FOR_ITS_LINE =
                Comparator.comparing(Ended::since).thenComparing(Ended::content, BY_CONTENT);
    }

    private final UnaryOperator<Precedence> lastBook;
    private final Map<Name, Placed> placed = new TreeMap<>(Name.ORDER);
    private final Map<Line, Content> standing = new TreeMap<>();
    private final NavigableSet<Ended> ended = new TreeSet<>(Ended.BUT_FOR_ITS_LINE.thenComparing(Ended::line));
    private Book book = new Book(NO_BOOK);

    /** @param lastBook gives the {@link Precedence#date date} of the last book that covers the lot, up to and with a date */
    public Following(UnaryOperator<Precedence> lastBook) {
        this.lastBook = lastBook;
    }

    /** Takes the entries that count, by rising {@link Precedence} and without commits, and returns the line of each. */
    public Line take(Said said) {
        Precedence last = lastBook.apply(said.precedence.date());
        if (!last.equals(book.date)) {
            standing.forEach((line, content) -> ended.add(new Ended(book.date, content, line)));
            standing.clear();
            book = new Book(last);
        }
        boolean isInTheBook = said.precedence.date().equals(last);
        Line line = said.scope instanceof Scope.Tied(long seen) ? follow(said, new Name(said.line, seen)) : said.line;
        if (said.scope.equals(Scope.SWEEP) && !isInTheBook) {
            standing.clear();
        } else if (said.precedence.withdrawal()) {
            standing.remove(line);
        } else {
            standing.put(line, said.content);
            placed.put(new Name(said.line, said.precedence.revision()), new Placed(line, said.content));
            if (isInTheBook) {
                book.rows.put(line, said);
            }
        }
        return line;
    }

    private Line follow(Said change, Name name) {
        Placed bid = placed.getOrDefault(name, new Placed(name.line, Content.NONE));
        if (book.date.revision() <= name.revision) {
            return bid.line;
        }
        Optional<Line> row = Optional.ofNullable(book.found.get(name)).or(() -> rowLike(change, bid));
        row.ifPresent(line -> {
            book.found.put(name, line);
            book.taken.add(line);
        });
        return row.orElseGet(() -> isAnothers(change, name, bid.line)
                ? new Line(name.line.high() ^ name.revision, name.line.low())
                : bid.line);
    }

    private Optional<Line> rowLike(Said change, Placed bid) {
        Optional<Line> named =
                change.isNamed() ? book.firstFree(new Likeness(change.mark, Content.NONE)) : Optional.empty();
        if (named.isPresent() || !bid.content.isOpen()) {
            return named;
        }
        return Optional.ofNullable(book.rows.get(bid.line))
                .filter(row -> row.content.equals(bid.content) && !(row.isNamed() && change.isNamed()))
                .map(Said::line)
                .filter(line -> !book.taken.contains(line))
                .or(() -> book.firstFree(new Likeness(change.isNamed() ? Entries.NO_MARK : Likeness.ANY, bid.content)));
    }

    /** Otherwise the row on that line is taken for the bid at a new price. */
    private boolean isAnothers(Said change, Name name, Line line) {
        Said row = book.rows.get(line);
        if (row == null || (row.isNamed() && change.isNamed())) {
            return row != null && row.mark != change.mark;
        }
        Ended like = new Ended(lastBook.apply(new Precedence(name.revision, false, Digest.ZERO)), row.content, line);
        return row.content.isOpen()
                && Stream.of(ended.lower(like), ended.higher(like))
                        .anyMatch(other -> other != null && Ended.BUT_FOR_ITS_LINE.compare(other, like) == 0);
    }
}
