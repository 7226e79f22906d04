package gavel.node.peer;

import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.protocol.Address;
import gavel.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * An ordered stream of frames each way between two processes, over whichever connection works. Either end dials when it
 * has something to send. If both do at once, both connections stay and are read, and each end writes on its newest.
 *
 * <p>A connection is judged only by what arrives on it, since TCP cannot see past a proxy and takes a slow reader for a
 * dead one. What a lost connection had not delivered is written again on the next.
 *
 * <p>Any thread may queue. All else runs on the link's {@link LinkThread}.
 */
final class Link {
    /** Waits are counted in checks and not by the clock, so that a pause of this process is not blamed on its peers. */
    static final Duration CHECK_EVERY = Duration.ofMillis(250);

    /** A working peer confirms within two checks, and says that it is there even while it has no room to read. */
    private static final int CHECKS_FOR_AN_ANSWER = 4;

    private static final int CHECKS_FOR_ANY_SIGN = 3 * Connection.CHECKS_BETWEEN_SIGNS;

    /** So that every link of a shard, all full of different frames, takes under a third of the heap. */
    private static final long MAX_QUEUED_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 64, 8 << 20, 64 << 20);

    /** A number this far behind is a repeat. One that is further off is from another life of the peer. */
    private static final long REPEAT_WINDOW = 1L << 32;

    /**
     * Where a link's news goes.
     *
     * @param scale says how much heap a frame would take once decoded, and refuses one that would take too much
     * @param decoder turns a frame into its delivery
     * @param renewed told of a new connection or of dropped frames, at most once between two checks
     */
    record Receiver(
            Inbox inbox,
            HeavyFrames heavy,
            ToIntFunction<ByteBuffer> scale,
            Function<ByteBuffer, Inbox.Delivery> decoder,
            Runnable renewed) {}

    record Route(Peer peer, Address address, boolean bulk) {}

    private final Logger log;
    private final Peer peer;
    private final Address address;
    private final BooleanSupplier mayDial;
    private final boolean bulk;
    private final LinkThread thread;
    private final Traffic traffic;
    private final Receiver receiver;
    private final Outbox outbox;
    private final Redialler redialler;
    private final AtomicBoolean flushDue = new AtomicBoolean();
    private final AtomicBoolean sentMalformed = new AtomicBoolean();

    /** At most two, the newest last. */
    private final List<Connection> connections = new ArrayList<>();

    private volatile @Nullable String problem;
    private long expectedNumber;
    private int checksUnconfirmed;
    private long checksSinceFrame;
    private boolean forgotten;
    private boolean renewalDue;
    private boolean renewedSinceCheck;

    /** @param mayDial false while the other end is a guest, which does not run its process and has to dial for itself */
    Link(Route route, BooleanSupplier mayDial, Sockets sockets, Traffic traffic, Receiver receiver) {
        this.log = sockets.site().log(Link.class);
        this.peer = route.peer();
        this.address = route.address();
        this.mayDial = mayDial;
        this.bulk = route.bulk();
        this.thread = sockets.thread(bulk);
        this.traffic = traffic;
        this.receiver = receiver;
        this.outbox = new Outbox(bulk ? MAX_QUEUED_BYTES : MAX_QUEUED_BYTES / 4, traffic);
        this.redialler = new Redialler(this, sockets);
    }

    Peer peer() {
        return peer;
    }

    Address address() {
        return address;
    }

    boolean bulk() {
        return bulk;
    }

    LinkThread thread() {
        return thread;
    }

    /** A long frame would keep votes waiting, so it goes with the bulk. */
    static int longestFrame(boolean bulk) {
        return bulk ? Message.MAX_BYTES : HeavyFrames.LIGHT_BYTES;
    }

    int longestFrame() {
        return longestFrame(bulk);
    }

    Inbox inbox() {
        return receiver.inbox();
    }

    /** Queues a frame, or drops it if the queue is full. Returns whether the link has just come to need a flush. */
    boolean offer(byte[] frame) {
        outbox.offer(frame);
        return !flushDue.getAndSet(true);
    }

    /** The next frame, if there is one and it is this connection's to write. */
    Outbox.@Nullable Frame next(Connection asking) {
        Outbox.Frame frame = isNewest(asking) ? outbox.nextToWrite() : null;
        if (frame != null) {
            checksSinceFrame = 0;
        }
        return frame;
    }

    /** The number of the peer's next frame, which confirms all before it. */
    long expectedNumber() {
        return expectedNumber;
    }

    void flush() {
        flushDue.set(false);
        if (!connections.isEmpty()) {
            connections.getLast().write();
        } else if (outbox.bytes() > 0) {
            dial();
        }
    }

    void dial() {
        if (!connections.isEmpty()) {
            return;
        }
        if (!forgotten && mayDial.getAsBoolean()) {
            redialler.dial();
        } else {
            outbox.dropAll();
        }
    }

    /** Ends it for good. */
    void forget() {
        forgotten = true;
        List.copyOf(connections).forEach(connection -> connection.close("it is not on that machine"));
    }

    void check() {
        checksUnconfirmed = outbox.awaitsConfirmation() ? checksUnconfirmed + 1 : 0;
        checksSinceFrame++;
        int unconfirmed = checksUnconfirmed;
        // Newest first, so that an older one that has been as silent goes with it and is not waited on afresh.
        for (Connection connection : List.copyOf(connections).reversed()) {
            int silentChecks = connection.check();
            int unansweredChecks = isNewest(connection) ? Math.min(silentChecks, unconfirmed) : 0;
            if (silentChecks > CHECKS_FOR_ANY_SIGN
                    || unansweredChecks > CHECKS_FOR_AN_ANSWER + connection.roundTripChecks()) {
                traffic.givenUp.increment();
                connection.close("nothing arrives from it");
                dial();
            }
        }
        redialler.check(connections.isEmpty());
        renewedSinceCheck = false;
        renewalDue |= !connections.isEmpty() && outbox.hasRecoveredFromDrops();
        renewIfDue();
    }

    /** What was queued for a peer that is out of reach would be stale by its return, so it is dropped. */
    void dialFailed(String why) {
        if (connections.isEmpty()) {
            outbox.dropAll();
            report(why);
        }
    }

    void connected(Connection connection) {
        connections.add(connection);
        if (forgotten) {
            forget();
            return;
        }
        if (connections.size() > 2) {
            connections.getFirst().close("a newer connection has replaced it");
        }
        if (problem != null && !bulk) {
            log.info("validator {} is connected", peer);
        }
        problem = null;
        writeAgain();
        var _ = outbox.hasRecoveredFromDrops();
        renewalDue = true;
        renewIfDue();
    }

    void closed(Connection connection, String why) {
        boolean wasNewest = isNewest(connection);
        connections.remove(connection);
        if (wasNewest) {
            if (connections.isEmpty()) {
                report(why);
            }
            writeAgain();
        }
    }

    void confirmed(long number) {
        if (outbox.confirm(number)) {
            checksUnconfirmed = 0;
            if (!outbox.awaitsConfirmation()) {
                connections.forEach(connection -> connection.answeredWithin(checksSinceFrame));
            }
        }
    }

    /** Takes and releases a whole frame, for which the inbox has room. */
    void received(long number, ByteBuf frame) {
        long behind = expectedNumber - number;
        if (behind > 0 && behind < REPEAT_WINDOW) {
            discard(frame);
            return;
        }
        expectedNumber = number + 1;
        int length = frame.readableBytes();
        traffic.receivedBytes.add(length);
        int bytes;
        try {
            bytes = Math.max(length, receiver.scale().applyAsInt(frame.nioBuffer()));
        } catch (RuntimeException e) {
            discard(frame);
            countMalformed(e);
            return;
        }
        if (bytes <= HeavyFrames.LIGHT_BYTES) {
            inbox().grow(length, bytes);
            inbox().add(bytes, decode(frame));
            return;
        }
        // It fills the inbox, so that no later frame overtakes it.
        int filling = Math.max(bytes, Inbox.MAX_BYTES);
        inbox().grow(length, filling);
        receiver.heavy().add(next -> {
            Inbox.Delivery delivery = decode(frame);
            inbox().add(
                            filling,
                            done -> delivery.run(() -> {
                                done.run();
                                next.run();
                            }));
        });
    }

    Optional<String> problem() {
        return Optional.ofNullable(problem);
    }

    long queuedBytes() {
        return outbox.bytes();
    }

    private Inbox.Delivery decode(ByteBuf frame) {
        try {
            return receiver.decoder().apply(frame.nioBuffer());
        } catch (RuntimeException e) {
            countMalformed(e);
            return Runnable::run;
        } finally {
            frame.release();
        }
    }

    private void discard(ByteBuf frame) {
        inbox().release(frame.readableBytes());
        frame.release();
    }

    private void countMalformed(RuntimeException cause) {
        traffic.malformed.increment();
        if (!sentMalformed.getAndSet(true)) {
            String kind = cause instanceof MalformedException ? "malformed" : "undecodable";
            log.warn("validator {} sent a {} message; any more are only counted", peer, kind);
        }
    }

    private boolean isNewest(Connection connection) {
        return !connections.isEmpty() && connections.getLast().equals(connection);
    }

    private void writeAgain() {
        checksUnconfirmed = 0;
        outbox.rewind();
        flush();
    }

    private void renewIfDue() {
        if (renewalDue && !renewedSinceCheck) {
            renewalDue = false;
            renewedSinceCheck = true;
            receiver.renewed().run();
        }
    }

    private void report(String why) {
        if (!bulk && !why.equals(problem) && !thread.isClosed()) {
            log.info("validator {} is out of reach: {}", peer, why);
        }
        problem = why;
    }
}
