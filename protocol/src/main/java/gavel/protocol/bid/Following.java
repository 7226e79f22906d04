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
     * @param mark only its first half is read, unless it is a tied change's or a set's member's
     */
    public record Said(Line line, Precedence precedence, Scope scope, long mark, Content content) {
        private boolean isNamed() {
            return KeySecrets.isOfAReference(mark);
        }

        private long label() {
            return mark >>> Integer.SIZE;
        }

        /** What shows that a row is this bid: what it asks, and its reference. */
        private Stream<Likeness> traits() {
            return Stream.concat(
                    Stream.of(new Likeness(Likeness.ANY, content)).filter(_ -> content.isOpen()),
                    Stream.of(new Likeness(label(), Content.NONE)).filter(_ -> isNamed()));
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

        /** Each line's last bid since then that is not tied. */
        final Map<Line, Said> untied = new TreeMap<>();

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

    /** A trait of a bid that a book has ended, with the date of the book before that one. */
    private record Ended(Precedence since, Likeness trait, Line line) {
        static final Comparator<Ended> BUT_FOR_ITS_LINE =
                Comparator.comparing(Ended::since).thenComparing(Ended::trait, Likeness.ORDER);
    }

    private final UnaryOperator<Precedence> lastBook;
    private final Map<Name, Placed> placed = new TreeMap<>(Name.ORDER);
    private final Map<Line, Said> standing = new TreeMap<>();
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
            standing.forEach(
                    (line, bid) -> bid.traits().forEach(trait -> ended.add(new Ended(book.date, trait, line))));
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
            standing.put(line, said);
            placed.put(new Name(said.line, said.precedence.revision()), new Placed(line, said.content));
            if (isInTheBook) {
                book.rows.put(line, said);
            }
            if (!(said.scope instanceof Scope.Tied)) {
                book.untied.put(line, said);
            }
        }
        return line;
    }

    private Line follow(Said change, Name name) {
        return lineOfItsBid(change, name)
                .filter(line -> line.equals(name.line) || !hasGoneToAnother(change, line))
                .orElseGet(() -> new Line(name.line.high() ^ name.revision, name.line.low()));
    }

    private boolean hasGoneToAnother(Said change, Line line) {
        Said last = book.untied.get(line);
        return last != null && last.isNamed() && change.isNamed() && last.label() != change.label();
    }

    /** Empty if the book has left it none. */
    private Optional<Line> lineOfItsBid(Said change, Name name) {
        Placed bid = placed.getOrDefault(name, new Placed(name.line, Content.NONE));
        if (book.date.revision() <= name.revision) {
            return Optional.of(bid.line);
        }
        Optional<Line> row = Optional.ofNullable(book.found.get(name)).or(() -> rowLike(change, bid));
        row.ifPresent(line -> {
            book.found.put(name, line);
            book.taken.add(line);
        });
        return row.or(() -> Optional.of(bid.line).filter(line -> !isAnothers(change, name, line)));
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
        Precedence since = lastBook.apply(new Precedence(name.revision, false, Digest.ZERO));
        return row.traits()
                .map(trait -> new Ended(since, trait, line))
                .anyMatch(like -> Stream.of(ended.lower(like), ended.higher(like))
                        .anyMatch(other -> other != null && Ended.BUT_FOR_ITS_LINE.compare(other, like) == 0));
    }
}
