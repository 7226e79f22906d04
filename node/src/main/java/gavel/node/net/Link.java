package gavel.node.net;

import gavel.core.Peer;
import gavel.core.message.Message;
import gavel.wire.MalformedException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * The bounded queue of frames for one peer, and the connections that carry them. Either end dials when it has something
 * to send. If both do at once, both connections stay and are read, and each end writes on its newest.
 *
 * <p>Any thread may queue. All else runs on the network's thread.
 */
final class Link {
    /** So that every link of a shard, all full of different frames, takes under a third of the heap. */
    private static final long MAX_QUEUED_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 64, 8 << 20, 64 << 20);

    private static final int OVERHEAD_BYTES = 32;
    private static final Duration FIRST_RETRY = Duration.ofMillis(50);
    private static final Duration LAST_RETRY = Duration.ofMillis(500);

    private final Logger log;
    private final Peer peer;
    private final boolean bulk;
    private final Sockets sockets;
    private final Inbox inbox;
    private final Traffic traffic;
    private final Function<byte[], Runnable> decoder;
    private final long maxQueuedBytes;

    private final Queue<byte[]> frames = new ArrayDeque<>();
    private long queuedBytes;
    private boolean flushDue;

    private @Nullable Connection newest;
    private @Nullable Connection older;
    private volatile @Nullable String problem;
    private boolean dialling;
    private Duration retry = FIRST_RETRY;
    private boolean sentMalformed;

    Link(Peer peer, boolean bulk, Sockets sockets, Inbox inbox, Traffic traffic, Function<byte[], Runnable> decoder) {
        this.log = sockets.site().log(Link.class);
        this.peer = peer;
        this.bulk = bulk;
        this.sockets = sockets;
        this.inbox = inbox;
        this.traffic = traffic;
        this.decoder = decoder;
        this.maxQueuedBytes = bulk ? MAX_QUEUED_BYTES : MAX_QUEUED_BYTES / 4;
    }

    Peer peer() {
        return peer;
    }

    boolean bulk() {
        return bulk;
    }

    Inbox inbox() {
        return inbox;
    }

    /** Queues a frame, or drops it if the queue is full. Returns whether the link has just come to need a flush. */
    synchronized boolean offer(byte[] frame) {
        if (frame.length > Message.MAX_BYTES) {
            throw new IllegalArgumentException("a message of " + frame.length + " bytes is too long to send");
        }
        if (queuedBytes < maxQueuedBytes) {
            frames.add(frame);
            queuedBytes += frame.length + OVERHEAD_BYTES;
        } else {
            traffic.dropped.increment();
        }
        boolean first = !flushDue;
        flushDue = true;
        return first;
    }

    /** The next frame, if there is one and it is this connection's to write. */
    synchronized byte @Nullable [] next(Connection asking) {
        byte[] frame = asking.equals(newest) ? frames.poll() : null;
        if (frame != null) {
            queuedBytes -= frame.length + OVERHEAD_BYTES;
            traffic.sentBytes.add(frame.length);
        }
        return frame;
    }

    void flush() {
        boolean empty;
        synchronized (this) {
            flushDue = false;
            empty = frames.isEmpty();
        }
        Connection connection = newest;
        if (connection != null) {
            connection.write();
        } else if (!empty) {
            dial();
        }
    }

    void dial() {
        if (newest == null && !dialling) {
            dialling = true;
            sockets.dial(this);
        }
    }

    /** What was queued for a peer that is out of reach would be stale by its return, so it is dropped. */
    void dialFailed(String why) {
        if (newest == null) {
            synchronized (this) {
                traffic.dropped.add(frames.size());
                frames.clear();
                queuedBytes = 0;
            }
            report(why);
        }
        dialAgainLater();
    }

    void connected(Connection connection, boolean dialled) {
        if (older != null) {
            Connection oldest = older;
            older = null;
            oldest.close();
        }
        older = newest;
        newest = connection;
        dialling &= !dialled;
        retry = FIRST_RETRY;
        if (problem != null && !bulk) {
            log.info("validator {} is connected", peer);
        }
        problem = null;
        connection.write();
    }

    void closed(Connection connection, String why) {
        if (connection.equals(newest)) {
            newest = older;
            older = null;
            if (newest == null) {
                report(why);
            }
            flush();
        } else if (connection.equals(older)) {
            older = null;
        }
    }

    /** Takes a whole frame, for which the inbox has room. */
    void received(byte[] frame) {
        traffic.receivedBytes.add(frame.length);
        try {
            inbox.add(frame.length, decoder.apply(frame));
        } catch (RuntimeException e) {
            inbox.release(frame.length);
            traffic.malformed.increment();
            if (!sentMalformed) {
                sentMalformed = true;
                String kind = e instanceof MalformedException ? "malformed" : "undecodable";
                log.warn("validator {} sent a {} message; any more are only counted", peer, kind);
            }
        }
    }

    Optional<String> problem() {
        return Optional.ofNullable(problem);
    }

    synchronized long queuedBytes() {
        return queuedBytes;
    }

    private void dialAgainLater() {
        sockets.after(retry, () -> {
            dialling = false;
            flush();
        });
        retry = retry.multipliedBy(2).compareTo(LAST_RETRY) < 0 ? retry.multipliedBy(2) : LAST_RETRY;
    }

    private void report(String why) {
        if (!bulk && !why.equals(problem) && !sockets.isClosed()) {
            log.info("validator {} is out of reach: {}", peer, why);
        }
        problem = why;
    }
}
