package gavel.core.lane;

import gavel.core.Self;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Change;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Keeps out the changes that revisions would put in the wrong order, since a sender takes a receipt for success. One with
 * no revision would be void beside any other change to the same bid, and a counted one beside a dated one. A dated one
 * that comes late would override an undated one, which may have been given after it.
 *
 * <p>So it sets those aside until the book is up to date. A counted or dated change nearly never has such a rival, and
 * must not miss the close for this. It goes by the book as it is if the close is near, or if there is no room to wait.
 */
final class RivalChanges {
    /** Longer than a {@link BookBarrier} can take. */
    private static final long NEAR_NS = Duration.ofSeconds(10).toNanos();

    /** A command takes up to about so long to send a change. Those that are younger do not wait. */
    private static final long LATE_NS = Duration.ofSeconds(3).toNanos();

    /** Past this many, an account may have only a few waiting. */
    private static final int MANY = 8_192;

    private static final int FEW = 16;

    private final Self self;
    private final BookBarrier barrier;
    private final Consumer<EntryQueue.Sound> onCurrent;
    private final Map<Integer, Integer> waitingByAccount = new HashMap<>();
    private int waiting;

    RivalChanges(Self self, BookBarrier barrier, Consumer<EntryQueue.Sound> onCurrent) {
        this.self = self;
        this.barrier = barrier;
        this.onCurrent = onCurrent;
    }

    /** Present if the book has a change that is in this one's way. */
    static Optional<Reason> objection(
            Book book, ToLongFunction<Book.Location> stampNs, int account, Change change, boolean withdraws) {
        if (!Change.isDate(change.revision())) {
            // Its sender is of a release that knows no nearer reason.
            return Optional.of(Reason.TOO_MANY_BIDS)
                    .filter(_ -> book.isChanged(
                            account, change.original(), change.revision() == 0 ? 0 : Change.MAX_COUNTED + 1));
        }
        if (!withdraws && book.isChanged(account, change.original(), Change.MAX_REVISION)) {
            // No date outranks that, however late.
            return Optional.of(Reason.OVERTAKEN);
        }
        return Optional.of(Reason.OVERTAKEN)
                .filter(_ -> book.undatedLastChanges(account, change.original())
                        .anyMatch(rival -> Change.revisionAt(stampNs.applyAsLong(rival)) > change.revision()));
    }

    /** Says whether it has taken the entry. */
    boolean setAside(EntryQueue.Sound sound, long wallNs, long closeNs) {
        Change change = sound.arrival().entry().change(0).orElse(null);
        if (sound.bookIsCurrent() || change == null || change.revision() > Change.revisionAt(wallNs - LATE_NS)) {
            return false;
        }
        int account = sound.arrival().source().account();
        boolean crowded = waiting >= MANY && waitingByAccount.getOrDefault(account, 0) >= FEW;
        if (change.revision() > 0 && (crowded || closeNs - wallNs < NEAR_NS)) {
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
            // In an overload every change is late and every book lags, and withdrawals must still get through.
            if (current || (Change.isDate(change.revision()) && self.liveness().hasQuorum())) {
                onCurrent.accept(sound);
            } else {
                sound.arrival().seat().refuse(Reason.BUSY);
            }
        });
        return true;
    }
}
