package gavel.node.peer;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The frames of one link that its peer has not yet confirmed, so that a new connection can carry on where a dead one
 * stopped. It is bounded, and counts whatever it drops. Safe for any thread.
 */
final class Outbox {
    private static final int OVERHEAD_BYTES = 32;

    record Frame(long number, byte[] bytes) {}

    private final long maxBytes;
    private final Traffic traffic;
    private final Deque<byte[]> written = new ArrayDeque<>();
    private final Deque<byte[]> unwritten = new ArrayDeque<>();
    /** It starts at random, so that the numbers of a restarted process are not taken for repeats. */
    private long oldestNumber = ThreadLocalRandom.current().nextLong();

    private long bytes;
    private boolean dropped;

    Outbox(long maxBytes, Traffic traffic) {
        this.maxBytes = maxBytes;
        this.traffic = traffic;
    }

    synchronized void offer(byte[] frame) {
        if (bytes < maxBytes) {
            unwritten.add(frame);
            bytes += frame.length + OVERHEAD_BYTES;
        } else {
            traffic.dropped.increment();
            dropped = true;
        }
    }

    synchronized @Nullable Frame nextToWrite() {
        byte[] frame = unwritten.poll();
        if (frame == null) {
            return null;
        }
        written.add(frame);
        traffic.sentBytes.add(frame.length);
        return new Frame(oldestNumber + written.size() - 1, frame);
    }

    /** Forgets the frames before {@code number}. Returns whether there were any. */
    synchronized boolean confirm(long number) {
        long count = number - oldestNumber;
        if (count <= 0 || count > written.size() + unwritten.size()) {
            return false;
        }
        for (; oldestNumber != number; oldestNumber++) {
            bytes -= (written.isEmpty() ? unwritten : written).remove().length + OVERHEAD_BYTES;
        }
        return true;
    }

    /** Makes all unconfirmed frames due to be written again. */
    synchronized void rewind() {
        while (!written.isEmpty()) {
            unwritten.addFirst(written.removeLast());
        }
    }

    synchronized void dropAll() {
        int count = written.size() + unwritten.size();
        traffic.dropped.add(count);
        dropped |= confirm(oldestNumber + count);
    }

    /** True once after frames were dropped, as soon as there is room for the sender to repeat itself. */
    synchronized boolean hasRecoveredFromDrops() {
        boolean recovered = dropped && bytes < maxBytes / 2;
        dropped &= !recovered;
        return recovered;
    }

    synchronized boolean awaitsConfirmation() {
        return !written.isEmpty();
    }

    synchronized long bytes() {
        return bytes;
    }
}
