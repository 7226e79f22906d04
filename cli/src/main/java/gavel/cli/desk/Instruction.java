package gavel.cli.desk;

import gavel.client.clock.Moment;
import gavel.client.trader.Arrival;
import gavel.client.trader.Caller;
import gavel.client.trader.NotSent;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One call that may send bids, from when it came until its entries are stored. Until then it is only in memory, and can be dropped.
 * Exactly one of {@link #drop} and {@link #goesAhead} succeeds, so whoever hears that it was dropped knows that it is never sent.
 * Thread-safe.
 */
final class Instruction implements Caller {
    /** No instruction takes so long to be read while validators answer. */
    private static final Duration USUAL = Duration.ofSeconds(2);

    /** How long one that waited may keep the next from being read, so that its answer does not take the next for a stranger's. */
    private static final Duration LEAD = Duration.ofSeconds(1);

    private enum State {
        WAITING,
        DROPPED,
        GONE_AHEAD,
        /** It was stopped before it came so far, as by the close. */
        STOPPED
    }

    /** Completes with whether it succeeded. */
    final CompletableFuture<Boolean> end;

    private final Arrival arrival;
    private final Moment came;
    private volatile BooleanSupplier callerIsThere;
    private volatile Consumer<Answer> answering;
    private final CompletableFuture<Boolean> turn = new CompletableFuture<>();
    private State state = State.WAITING;
    private boolean wasSlow;
    private volatile String user = User.OWNER.name();
    private volatile BooleanSupplier isPermitted = () -> true;
    private volatile List<Digest> slots = List.of();

    /**
     * @param answer whoever completes it ends the instruction
     * @param callerIsThere may block
     */
    Instruction(Arrival arrival, BooleanSupplier callerIsThere, CompletableFuture<Answer> answer) {
        this.arrival = arrival;
        this.came = arrival.given();
        this.callerIsThere = callerIsThere;
        this.answering = answer::complete;
        this.end = answer.thenApply(Answer::isSuccess);
        var _ = end.thenRun(() -> {
            // It may be remembered for long, and neither the call nor its answer need be small.
            this.callerIsThere = () -> false;
            answering = _ -> {};
            var _ = leave(State.STOPPED);
            arrival.close();
            turn.complete(true);
        });
    }

    @Override
    public Arrival arrival() {
        return arrival;
    }

    @Override
    public boolean goesAhead() {
        dropUnlessPermitted();
        return callerIsThere.getAsBoolean() && leave(State.GONE_AHEAD);
    }

    @Override
    public boolean commits() {
        return isPermitted.getAsBoolean();
    }

    /** It never counts if its user's rights change before it is stored, or for a book before that is committed. */
    void isBy(String name, BooleanSupplier hasSameRights) {
        user = name;
        isPermitted = hasSameRights;
    }

    String user() {
        return user;
    }

    private void dropUnlessPermitted() {
        if (!isPermitted.getAsBoolean()) {
            var _ = drop(user + " was removed or given other rights first");
        }
    }

    @Override
    public void stored(List<Digest> stored) {
        slots = stored;
        if (!hasWaited()) {
            turn.complete(true);
        } else {
            var _ = turn.completeOnTimeout(true, LEAD.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    /** The entries that it has stored. */
    List<Digest> slots() {
        return slots;
    }

    /** Completes when the next instruction may be read and planned. */
    CompletableFuture<Boolean> turn() {
        return turn;
    }

    synchronized boolean isWaiting() {
        return state == State.WAITING;
    }

    boolean hasFailed() {
        return !end.getNow(true);
    }

    /** Whether it waits, or did, for longer than its trader can be expected to watch. */
    synchronized boolean hasWaited() {
        return isWaiting() ? came.until(Moment.now()).compareTo(USUAL) > 0 : wasSlow;
    }

    /** Returns whether it has been dropped, now or before. It has not if it was being sent, or had its answer. */
    boolean drop(String why) {
        if (leave(State.DROPPED)) {
            answering.accept(Answer.problem(409, "nothing was sent or stored: " + why));
        }
        synchronized (this) {
            return state == State.DROPPED;
        }
    }

    void dropAfter(Duration left, String why) {
        var _ = turn.copy().orTimeout(left.toNanos(), TimeUnit.NANOSECONDS).exceptionally(_ -> drop(why));
    }

    /** Waits for the earlier instructions' turns, and then tries until a quorum has been read. No try begins after the patience. */
    <T> T persist(CompletableFuture<?> earlier, Duration patience, Supplier<T> attempt) {
        var _ = CompletableFuture.anyOf(earlier, end).join();
        return NotSent.retrying(
                _ -> isWaiting() && came.until(Moment.now()).compareTo(patience) <= 0 && callerIsThere.getAsBoolean(),
                () -> {
                    dropUnlessPermitted();
                    if (isWaiting()) {
                        return attempt.get();
                    }
                    // Whoever dropped it gives the answer.
                    var _ = end.join();
                    throw new CancellationException();
                });
    }

    private synchronized boolean leave(State next) {
        if (!isWaiting()) {
            return false;
        }
        wasSlow = hasWaited();
        state = next;
        return true;
    }
}
