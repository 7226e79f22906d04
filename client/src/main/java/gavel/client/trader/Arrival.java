package gavel.client.trader;

import gavel.client.clock.Moment;
import gavel.wire.Digest;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An instruction's place in its folder's one order. Later ones wait a little while it is under way, and if one of them goes first,
 * this one overrides nothing of it. Whoever {@link AccountFolder#arrive took} it closes it. Thread-safe.
 */
public final class Arrival implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(10);

    private final Optional<Arrivals> folder;
    private final long number;
    private final Moment given;
    private final Duration heldUp;
    private final @Nullable UncheckedIOException failure;
    private volatile Optional<Digest> auction = Optional.empty();

    /** Nothing that the process stores from then on can pass it. */
    private final CountDownLatch queued = new CountDownLatch(1);

    /** The same, and a book's commit has its answer. */
    private final CountDownLatch settled = new CountDownLatch(1);

    Arrival(
            Optional<Arrivals> folder,
            long number,
            Moment given,
            Duration heldUp,
            @Nullable UncheckedIOException failure) {
        this.folder = folder;
        this.number = number;
        this.given = given;
        this.heldUp = heldUp;
        this.failure = failure;
    }

    /** It comes after all that the folder has. With a failure, nothing can be sealed for it. */
    static Arrival unnumbered(Moment given, @Nullable UncheckedIOException failure) {
        return new Arrival(Optional.empty(), Long.MAX_VALUE, given, Duration.ZERO, failure);
    }

    /** Its start. */
    public Moment given() {
        return given;
    }

    /** How long it may have been on its way before that. That never dates it, and can only stop it. */
    Duration heldUp() {
        return heldUp;
    }

    long number() {
        return number;
    }

    Origin origin() {
        if (failure != null) {
            throw failure;
        }
        return new Origin(given, Optional.of(number), Optional.empty());
    }

    /** Whether that instruction of this folder's came before this one, or is this one. */
    boolean follows(Origin other, Moment now) {
        // A power cut or a restored backup can set the counter back. What it has yet to reach again is from before
        // that.
        boolean hasLaterNumber = other.number()
                .filter(it -> it > number && folder.stream().allMatch(counter -> it < counter.count()))
                .isPresent();
        // It may have stood still on its way to the counter.
        Moment made = given.minus(heldUp);
        boolean cameMeanwhile = !other.given().equals(given)
                && made.runsTo(other.given())
                && made.until(other.given()).isPositive()
                && other.given().runsTo(now);
        return !hasLaterNumber && !cameMeanwhile;
    }

    /** Instructions for other auctions need not wait for it. */
    void isFor(Digest listing) {
        auction = Optional.of(listing);
    }

    /** It is among the process's writes. Only what depends on the bids has to wait for a book's commit too. */
    void queued(boolean isABook) {
        queued.countDown();
        if (!isABook) {
            settled.countDown();
        }
    }

    /**
     * Waits for the earlier instructions. Any that outlast the patience may be paused, and are not waited for again.
     *
     * @param isBlind whether it is sealed the same whatever the bids are
     * @param isUrgent ends the wait
     */
    void awaitTurn(boolean isBlind, Duration patience, BooleanSupplier isUrgent) {
        Predicate<Arrival> isAhead = other -> isAhead(other, isBlind);
        long endNs = System.nanoTime() + patience.toNanos();
        try {
            while (folder.isPresent()) {
                Optional<Arrival> ahead = folder.get().lastOwn(-1, number, isAhead);
                if ((ahead.isEmpty() && !folder.get().hasOthers(number)) || isUrgent.getAsBoolean()) {
                    return;
                } else if (System.nanoTime() - endNs >= 0) {
                    folder.get().pass(number, isAhead);
                } else if (ahead.isPresent()) {
                    var _ = ahead.get().gate(isBlind).await(POLL.toNanos(), TimeUnit.NANOSECONDS);
                } else {
                    Thread.sleep(POLL);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Whether this process has nothing between the two that a blind instruction would wait for. */
    boolean isNextAfter(Arrival earlier) {
        return earlier.number >= number
                || folder.flatMap(it -> it.lastOwn(earlier.number, number, other -> isAhead(other, true)))
                        .isEmpty();
    }

    private boolean isAhead(Arrival other, boolean isBlind) {
        return (other.auction.isEmpty() || other.auction.equals(auction))
                && other.gate(isBlind).getCount() > 0;
    }

    private CountDownLatch gate(boolean ofABlindOne) {
        return ofABlindOne ? queued : settled;
    }

    @Override
    public void close() {
        folder.ifPresent(it -> it.remove(number));
        queued(false);
    }
}
