package gavel.client.trader;

import gavel.client.FoundEntries;
import gavel.protocol.api.Limits;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lets a folder that is far behind leave the rows of swept books unread. The folder chooses where to begin, and trusts that choice
 * only once it has the whole of a book there, with its commit's receipt. So no validator can make it miss a bid that stands.
 * It is guarded as words are.
 */
final class Skipping {
    /** So many entries are read in no time. */
    static final int FEW = Limits.OWN_ENTRIES;

    private final Words words;
    private final Set<String> askedLots = new HashSet<>();
    private Set<String> readLots = Set.of();
    private long below;

    Skipping(Words words) {
        this.words = words;
    }

    /** The lots that are read whole, since a new bid there must be compared with all that came before it. */
    Set<String> wholeLots() {
        return Set.copyOf(askedLots);
    }

    /** From now on this process reads all that was said on these lots. */
    void readWhole(Collection<String> lots) {
        askedLots.addAll(lots);
    }

    /** Whether the folder may lack rows of a lot that is to be read whole. */
    boolean mayLackRows() {
        return words.sets().lacksMembers() && !readLots.containsAll(wholeLots());
    }

    /** The revision below which the last read left out the members of sets, or 0. */
    long below() {
        return below;
    }

    /** The same revision if the read that began there has shown all that stands. Otherwise the lower one to try next. */
    long afterReading(long since, Set<String> wholeLots, FoundEntries found, boolean isCancelled) {
        List<Word> books = books(found).toList();
        List<Word> whole = books.stream()
                .filter(book -> revision(book) >= since && isWhole(book))
                .toList();
        // A cancelled listing gives no receipts, and other machines may not see its last commit.
        if (since == 0 || whole.stream().anyMatch(this::counts) || (isCancelled && whole.size() > 1)) {
            readLots = wholeLots;
            below = since;
            return since;
        }
        return books.stream()
                .mapToLong(Skipping::revision)
                .filter(it -> it < since)
                .max()
                .orElse(0);
    }

    /** Whether the last read left out fewer rows than this, as far as commits tell. */
    boolean mayHaveSkippedUnder(int rows) {
        return below > 0
                && words.sets().commits().stream()
                                .filter(commit -> revision(commit) < below)
                                .mapToLong(commit -> commit.entry.commit(0).count())
                                .sum()
                        < rows;
    }

    /** The revision of the latest book that is whole and counts, and below which nothing bears on what stands. It is 0 for none. */
    long lastBook(FoundEntries found) {
        return books(found)
                .filter(book -> isWhole(book) && counts(book))
                .mapToLong(Skipping::revision)
                .max()
                .orElse(0);
    }

    /** The revisions of the committed sets from that book on that are not whole. The latest book, which may spare the rest, is first. */
    Stream<Long> lackedSets(FoundEntries found) {
        long book = lastBook(found);
        Comparator<Word> latestFirst =
                Comparator.comparingLong(Skipping::revision).reversed();
        return Stream.concat(books(found).sorted(latestFirst), commits(found).sorted(latestFirst))
                .filter(commit -> revision(commit) >= book && !isWhole(commit))
                .map(Skipping::revision)
                .distinct();
    }

    private Stream<Word> books(FoundEntries found) {
        return commits(found).filter(commit -> commit.sweeps() && !words.looksBelow(commit));
    }

    private Stream<Word> commits(FoundEntries found) {
        return words.sets().commits().stream().filter(commit -> found.taken().equals(Optional.of(commit.entry.key(0))));
    }

    private boolean isWhole(Word commit) {
        return !words.sets().membersOf(commit.slot).isEmpty();
    }

    /** After the settlement there are no receipts, and its members' rows show that a book counts. */
    private boolean counts(Word book) {
        return book.isProven() || words.sets().membersOf(book.slot).stream().allMatch(Word::isProven);
    }

    private static long revision(Word word) {
        return word.precedence.revision();
    }
}
