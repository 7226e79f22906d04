package gavel.core.lane;

import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sets aside each change that has no revision until the book is up to date. Such a change would be void beside any other
 * to the same bid, and its sender takes a receipt for success, so it may go in only if there is no other.
 */
final class UnrevisedChanges {
    /** Past this many, an account may have only a few waiting. */
    private static final int MANY = 8_192;

    private static final int FEW = 16;

    private final BookBarrier barrier;
    private final Consumer<EntryQueue.Sound> onCurrent;
    private final Map<Integer, Integer> waitingByAccount = new HashMap<>();
    private int waiting;

    UnrevisedChanges(BookBarrier barrier, Consumer<EntryQueue.Sound> onCurrent) {
        this.barrier = barrier;
        this.onCurrent = onCurrent;
    }

    static boolean isUnrevised(Entries entry) {
        return entry.revision(0) == 0 && entry.replaces(0).isPresent();
    }

    /** Says whether it has taken the entry. */
    boolean setAside(EntryQueue.Sound sound) {
        if (sound.bookIsCurrent() || !isUnrevised(sound.arrival().entry())) {
            return false;
        }
        int account = sound.arrival().source().account();
        if (waiting >= MANY && waitingByAccount.getOrDefault(account, 0) >= FEW) {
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
