package gavel.client.trader;

import gavel.client.FoundEntries;
import gavel.protocol.api.Limits;
import java.util.List;
import java.util.Optional;

/**
 * Lets a folder that is far behind leave the rows of swept books unread. The folder chooses where to begin, and trusts that choice
 * only once it has the whole of a book there, with its commit's receipt. So no validator can make it miss a bid that stands.
 * It is guarded as words are.
 */
final class Skipping {
    /** So many entries are read in no time. */
    static final int FEW = Limits.OWN_ENTRIES;

    private final Words words;
    private boolean isAllowed = true;
    private long below;

    Skipping(Words words) {
        this.words = words;
    }

    /** Not while a new bid waits to be compared with all that came before it. */
    boolean isAllowed() {
        return isAllowed && words.untimed().stream().noneMatch(word -> word.reaches(Origin.Reach.NOTHING));
    }

    /** From now on this process reads everything. */
    void forbid() {
        isAllowed = false;
    }

    /** The revision below which the last read left out the members of sets, or 0. */
    long below() {
        return below;
    }

    /** The same revision if the read that began there has shown all that stands. Otherwise the lower one to try next. */
    long afterReading(long since, FoundEntries found) {
        List<Word> books = words.sets().commits().stream()
                .filter(commit -> commit.sweeps()
                        && found.taken().equals(Optional.of(commit.entry.key(0)))
                        && revision(commit) <= words.leastSeen())
                .toList();
        if (since == 0 || books.stream().anyMatch(book -> revision(book) >= since && counts(book))) {
            below = since;
            return since;
        }
        long lower = books.stream()
                .mapToLong(Skipping::revision)
                .filter(it -> it < since)
                .max()
                .orElse(0);
        long members = words.sets().commits().stream()
                .filter(commit -> revision(commit) < lower)
                .mapToLong(commit -> commit.entry.commit(0).count())
                .sum();
        return members > words.slots().size() + FEW ? lower : 0;
    }

    private boolean counts(Word commit) {
        return commit.isProven() && !words.sets().membersOf(commit.slot).isEmpty();
    }

    private static long revision(Word word) {
        return word.precedence.revision();
    }
}
