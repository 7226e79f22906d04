package gavel.core.lane;

import gavel.protocol.api.Reason;
import gavel.protocol.bid.Change;
import gavel.protocol.bid.Entries;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Sets aside each change that has no date until the book is up to date, since its sender takes a receipt for success. One
 * with no revision would be void beside any other change to the same bid, and a counted one beside a dated one.
 *
 * <p>A counted change is nearly always its bid's only sender's, and must not miss the close for this. So it goes by the
 * book as it is if the close is near, or if there is no room to wait.
 */
final class UndatedChanges {
    /** Longer than a {@link BookBarrier} can take. */
    private static final long NEAR_NS = Duration.ofSeconds(10).toNanos();

    /** Past this many, an account may have only a few waiting. */
    private static final int MANY = 8_192;

    private static final int FEW = 16;

    private final BookBarrier barrier;
    private final Consumer<EntryQueue.Sound> onCurrent;
    private final Map<Integer, Integer> waitingByAccount = new HashMap<>();
    private int waiting;

    UndatedChanges(BookBarrier barrier, Consumer<EntryQueue.Sound> onCurrent) {
        this.barrier = barrier;
        this.onCurrent = onCurrent;
    }

    /** Whether it is such a change, and the book has one that is in its way. */
    static boolean isInVain(Book book, int account, Entries entry) {
        return undated(entry)
                .filter(change ->
                        book.isChanged(account, change.original(), change.revision() == 0 ? 0 : Change.MAX_COUNTED + 1))
                .isPresent();
    }

    private static Optional<Change> undated(Entries entry) {
        return entry.change(0).filter(change -> !Change.isDate(change.revision()));
    }

    /** Says whether it has taken the entry. */
    boolean setAside(EntryQueue.Sound sound, long untilCloseNs) {
        Change change = undated(sound.arrival().entry()).orElse(null);
        if (sound.bookIsCurrent() || change == null) {
            return false;
        }
        int account = sound.arrival().source().account();
        boolean crowded = waiting >= MANY && waitingByAccount.getOrDefault(account, 0) >= FEW;
        if (change.revision() > 0 && (crowded || untilCloseNs < NEAR_NS)) {
            return false;
        }
        if (crowded) {
            sound.arrival().seat().refuse(Reason.BUSY);
            return true;
        }
        waiting++;
        waitingByAccount.merge(account, 1, Integer::sum);
        barrier.await(current -> {
            waiting--;
            waitingByAccount.computeIfPresent(account, (_, count) -> count > 1 ? count - 1 : null);
            if (current) {
                onCurrent.accept(sound);
            } else {
                sound.arrival().seat().refuse(Reason.BUSY);
            }
        });
        return true;
    }
}
