package gavel.node.peer;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What one validator has sent that the receiver is not yet done with, by the heap that it takes. When it is full its connections stop reading, and
 * TCP slows the sender. It holds the receiver's thread for one short turn at a time, so a flood delays only itself.
 * A thread that is short of time comes round seldom, so a turn grows with the wait for it. Otherwise a peer's messages would
 * come faster than its turns, and its batches would get their votes seconds late.
 */
final class Inbox {
    static final int MAX_BYTES = 4 << 20;
    /** What a decoded message is taken to cost beyond its bytes, so that tiny ones are bounded too. */
    private static final int OVERHEAD_BYTES = 256;

    private static final long TURN_NS = 500_000;

    /** Gives a message to the receiver. */
    interface Delivery {
        /** It runs {@code done} once nothing has the message in hand. */
        void run(Runnable done);
    }

    private record Letter(int bytes, Delivery delivery) {}

    private final Executor receiverThread;
    private final double partOfTheWait;
    private final Queue<Letter> letters = new ArrayDeque<>();
    private final Set<Runnable> waitingForRoom = new LinkedHashSet<>();
    private long reservedBytes;
    private boolean turnQueued;

    /** @param partOfTheWait a turn may last so much of the time that it has waited for the thread */
    Inbox(Executor receiverThread, double partOfTheWait) {
        this.partOfTheWait = partOfTheWait;
        this.receiverThread = receiverThread;
    }

    /** Makes room for a frame before it is read. If there is none, {@code onRoom} runs later, on any thread. */
    synchronized boolean reserve(int bytes, Runnable onRoom) {
        if (reservedBytes >= MAX_BYTES) {
            waitingForRoom.add(onRoom);
            return false;
        }
        reservedBytes += bytes + OVERHEAD_BYTES;
        return true;
    }

    synchronized void release(int bytes) {
        reservedBytes -= bytes + OVERHEAD_BYTES;
        if (reservedBytes < MAX_BYTES && !waitingForRoom.isEmpty()) {
            waitingForRoom.forEach(Runnable::run);
            waitingForRoom.clear();
        }
    }

    synchronized void forget(Runnable onRoom) {
        waitingForRoom.remove(onRoom);
    }

    /** Changes what is reserved for a frame, whether or not there is room. */
    synchronized void grow(int fromBytes, int toBytes) {
        reservedBytes += toBytes - fromBytes;
    }

    /** Adds a frame that was reserved. */
    void add(int bytes, Delivery delivery) {
        synchronized (this) {
            letters.add(new Letter(bytes, delivery));
            if (turnQueued) {
                return;
            }
            turnQueued = true;
        }
        queueTurn();
    }

    private void queueTurn() {
        long queuedNs = System.nanoTime();
        receiverThread.execute(() -> takeTurn(queuedNs));
    }

    private void takeTurn(long queuedNs) {
        long startNs = System.nanoTime();
        double turnNs = Math.max(TURN_NS, (startNs - queuedNs) * partOfTheWait);
        for (Letter letter = next(); letter != null; letter = next()) {
            int bytes = letter.bytes();
            letter.delivery().run(() -> release(bytes));
            if (System.nanoTime() - startNs > turnNs) {
                queueTurn();
                return;
            }
        }
    }

    private synchronized @Nullable Letter next() {
        turnQueued = !letters.isEmpty();
        return letters.poll();
    }
}
