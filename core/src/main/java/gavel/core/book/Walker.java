package gavel.core.book;

import gavel.core.host.Host;
import gavel.core.host.Timer;
import gavel.crypto.sign.VerifyingKey;
import java.util.Optional;

/** Carries on a book's {@link PendingWalks} on the core's thread, and rests after each slice. */
public final class Walker {
    /** About a sixth of a millisecond. */
    static final int TURNS_IN_A_SLICE = 32;

    private final Host host;
    private final BookLock lock;
    private final Book book;
    private boolean isDue;

    public Walker(Host host, BookLock lock, Book book) {
        this.host = host;
        this.lock = lock;
        this.book = book;
    }

    /** See {@link Book#afterWalks}. */
    public void afterWalks(Optional<VerifyingKey> key, Runnable then) {
        lock.takeForTheCore();
        book.afterWalks(key, then);
        wake();
    }

    /** Call it when entries have been counted. */
    public void wake() {
        if (!isDue && !book.walks().isEmpty()) {
            isDue = true;
            host.after(Timer.BETWEEN_WALKS.duration(), () -> {
                isDue = false;
                lock.takeForTheCore();
                book.walks().takeTurns(TURNS_IN_A_SLICE);
                wake();
            });
        }
    }
}
