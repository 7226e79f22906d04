package gavel.client.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out that one connection has died with no word to either end, as when a router forgets it. No timer can tell that
 * from a slow validator or a slow line, but those delay a new connection too. So when an answer is late it pings, when the
 * pong is late it dials the same validator, and only a new connection that opens first replaces the old one.
 */
public final class SilenceWatch {
    /** For an answer, and then for a pong. */
    private static final long PATIENCE_NS = MILLISECONDS.toNanos(500);

    /** The wait for a connection that has worked since it was asked. It bounds the pings in an overload. */
    private static final long BETWEEN_PINGS_NS = MILLISECONDS.toNanos(1_250);

    /** A validator that was paused answers on both connections at about the same time. */
    private static final long HEAD_START_NS = MILLISECONDS.toNanos(200);

    /** In a slow cluster, a connection that has worked so lately is not tested. */
    private static final long SILENCE_WHILE_SLOW_NS = MILLISECONDS.toNanos(20_000);

    private static final long RETRY_NS = MILLISECONDS.toNanos(1_000);

    /** A ping would wait behind a longer body, so one goes ahead of it. */
    private static final int SHORT_BODY_BYTES = 1_024;

    /** The time to send a byte at 256 kbit/s. */
    private static final long BYTE_NS = 32_000;

    /**
     * A request that has no answer yet.
     *
     * @param holdNs how long it lets the validator wait for news
     */
    public record Wait(long askedNs, long holdNs, int bodyBytes) {}

    /** A second connection to the same validator. */
    public interface Rival {
        void takeOver();

        void close();
    }

    public interface Connection {
        /** Pings are not among them. */
        List<Wait> waits();

        /** Whether honest replies fill the line, so that this connection may only be starved. */
        boolean isCrowdedOut();

        /** The bodies of the unanswered requests on all the client's connections, which share its line. */
        long bytesOnTheirWay();

        /** Whether the whole cluster seems short of time, so that silence is no news. */
        boolean isClusterSlow();

        /** An answer is overdue or a pong was late, though the connection works. */
        void onOverdue();

        /** Pays for a ping, if the client's budget can. */
        boolean mayPing();

        void ping();

        /** Completes on the client's thread. */
        CompletableFuture<Rival> dialRival();
    }

    private final Transport transport;
    private final Redials redials;
    private final Connection connection;
    private Timer timer = Timer.NONE;
    private long lookNs;
    private long heardNs;
    private long datagramNs;
    private long pingedNs;
    private boolean pinged;
    private boolean dialling;
    private boolean stopped;

    /** How long a pong has lately taken, or was awaited in vain on the connection before this one. */
    private long lagNs;

    private long lagAtNs;

    /** For a connection that has just opened. */
    public SilenceWatch(Transport transport, Redials redials, Connection connection) {
        this.transport = transport;
        this.redials = redials;
        this.connection = connection;
        this.heardNs = transport.monotonicNs();
        this.datagramNs = heardNs;
    }

    /** The other may only have been slow. Each replacement doubles the patience, so that a long transfer ends at last. */
    public void succeed(SilenceWatch replaced) {
        lagNs = replaced.pongPatienceNs();
        lagAtNs = transport.monotonicNs();
    }

    /** A request is about to be made, while no other is waiting. */
    public void beforeFirst(int bodyBytes) {
        if (!pinged && bodyBytes > SHORT_BODY_BYTES) {
            ping();
        }
    }

    /** A request was made, which is the {@code first} if no other is waiting. */
    public void onAsked(boolean first) {
        long nowNs = transport.monotonicNs();
        if (first && nowNs - lagAtNs > Patience.MEMORY_NS) {
            lagNs = 0;
        }
        lookBy(pinged ? nowNs : nowNs + PATIENCE_NS);
    }

    /** Any bytes have arrived. */
    public void onHeard() {
        heardNs = transport.monotonicNs();
        if (pinged) {
            pinged = false;
            lagNs = Math.max(lagNs, heardNs - pingedNs);
            if (heardNs - pingedNs > PATIENCE_NS) {
                connection.onOverdue();
            }
            lagAtNs = heardNs;
            lookBy(heardNs);
        }
    }

    /** It says nothing of the stream, but a slow cluster need not be asked about that. */
    public void onDatagram() {
        datagramNs = transport.monotonicNs();
    }

    /** Another of the client's connections has died, and they tend to die together. */
    public void suspect() {
        if (!pinged && !isHeardSince(transport.monotonicNs() - PATIENCE_NS)) {
            ping();
        }
        lookBy(transport.monotonicNs());
    }

    public void stop() {
        stopped = true;
        timer.cancel();
    }

    private boolean isHeardSince(long sinceNs) {
        return heardNs - sinceNs >= 0;
    }

    private void lookBy(long atNs) {
        if (!stopped && (timer.equals(Timer.NONE) || atNs - lookNs < 0)) {
            timer.cancel();
            lookNs = atNs;
            timer = transport.after(Math.max(0, atNs - transport.monotonicNs()), this::look);
        }
    }

    private void look() {
        timer = Timer.NONE;
        List<Wait> waits = connection.waits();
        if (waits.isEmpty() || (pinged && dialling)) {
            return;
        }
        long nowNs = transport.monotonicNs();
        long leftNs = pinged ? untilPongIsLateNs(waits, nowNs) : untilAnswerIsLateNs(waits, nowNs);
        if (leftNs <= 0
                && !pinged
                && waits.stream().anyMatch(wait -> isHeardSince(wait.askedNs()))
                && isHeardSince(nowNs - 2 * BETWEEN_PINGS_NS)) {
            connection.onOverdue();
        }
        if (leftNs > 0) {
            lookBy(nowNs + leftNs);
        } else if (connection.isClusterSlow()
                && (Math.min(nowNs - heardNs, nowNs - datagramNs) <= SILENCE_WHILE_SLOW_NS
                        || (!pinged && !connection.mayPing()))) {
            lookBy(nowNs + BETWEEN_PINGS_NS);
        } else if (!pinged) {
            ping();
            lookBy(nowNs + PATIENCE_NS);
        } else if (connection.isCrowdedOut()) {
            lookBy(nowNs + PATIENCE_NS);
        } else if (redials.takeTurn()) {
            dialRival();
        } else {
            lookBy(redials.nextTurnNs());
        }
    }

    private long untilAnswerIsLateNs(List<Wait> waits, long nowNs) {
        long leftNs = Long.MAX_VALUE;
        for (Wait wait : waits) {
            long ownNs = wait.askedNs() + wait.holdNs() + PATIENCE_NS - nowNs;
            boolean worked = isHeardSince(wait.askedNs());
            leftNs = Math.min(leftNs, worked ? Math.max(ownNs, heardNs + BETWEEN_PINGS_NS - nowNs) : ownNs);
        }
        return leftNs;
    }

    private long untilPongIsLateNs(List<Wait> waits, long nowNs) {
        boolean isBehind =
                waits.stream().anyMatch(wait -> wait.bodyBytes() > SHORT_BODY_BYTES && wait.askedNs() - pingedNs < 0);
        long sendingNs = isBehind ? BYTE_NS * connection.bytesOnTheirWay() : 0;
        return pingedNs + pongPatienceNs() + sendingNs - nowNs;
    }

    private long pongPatienceNs() {
        return Math.max(PATIENCE_NS, 2 * lagNs);
    }

    private void ping() {
        pinged = true;
        pingedNs = transport.monotonicNs();
        connection.ping();
    }

    private void dialRival() {
        dialling = true;
        long dialledNs = transport.monotonicNs();
        var _ = connection.dialRival().whenComplete((rival, failure) -> {
            var _ = transport.after(failure == null ? HEAD_START_NS : RETRY_NS, () -> {
                dialling = false;
                if (failure == null) {
                    judge(rival, dialledNs);
                }
                lookBy(transport.monotonicNs());
            });
        });
    }

    private void judge(Rival rival, long dialledNs) {
        if (stopped || !pinged || pingedNs - dialledNs > 0) {
            rival.close();
        } else {
            redials.onDeath();
            rival.takeOver();
        }
    }
}
