package gavel.core.opening;

import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.opening.ChunkState.Uncombined;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Stage;
import gavel.protocol.opening.ChunkId;
import gavel.wire.Domain;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Whose turn it is to combine a chunk, or to compute its keys. Each chunk has its own order of validators, so the chunks
 * of one that fails spread over all the rest. Two who do one chunk's work waste time and nothing else.
 *
 * <p>There is one rule. A validator starts when each willing one before it has had a turn, counted from when the work
 * became possible. Any sign that the work has begun elsewhere adds one turn, once. No message moves that deadline again.
 * Time in which every quorum has a backlog is not counted, up to a limit that is in proportion to the backlog.
 */
final class Turns {
    private static final Domain ORDER = new Domain("opener-order");

    /** A chunk takes so many jobs, one after another. */
    private static final int JOBS_IN_A_TURN = 5;

    /** A backlog shows only the chunks that openers have started, and each of those queues several times. */
    private static final int PAUSE_IN_BACKLOGS = 8;

    /** When this validator is behind, the others most likely are too, and doing their work again only adds to it. */
    private static final int BUSY_FACTOR = 3;

    private final Self self;
    private final Auction auction;
    private final PeerHealth peers;
    private final Jobs jobs;

    /** A lane's chunks have neighbours for openers. With steps of one those would all ask the same few, and leave others idle. */
    private final int stride;

    private long sinceNs;
    private long backloggedNs = Long.MIN_VALUE;
    private long longestBacklogNs;

    Turns(Self self, Auction auction, PeerHealth peers, Jobs jobs) {
        this.self = self;
        this.auction = auction;
        this.peers = peers;
        this.jobs = jobs;
        int size = self.cluster().size();
        this.stride = IntStream.iterate(Math.ceilDiv(size, 3), steps -> steps + 1)
                .filter(steps ->
                        BigInteger.valueOf(steps).gcd(BigInteger.valueOf(size)).equals(BigInteger.ONE))
                .findFirst()
                .orElseThrow();
        restart();
    }

    /** Every validator once. First turns go round evenly, and the rest are by hash. */
    List<Integer> order(ChunkId id) {
        int size = self.cluster().size();
        int first = Math.floorMod(id.lane().map(LaneId::owner).orElse(0) + id.index(), size) + 1;
        long[] lots = IntStream.rangeClosed(1, size)
                .mapToLong(validator -> validator == first
                        ? Long.MIN_VALUE
                        : ORDER.hash(id, validator).w0())
                .toArray();
        return IntStream.rangeClosed(1, size)
                .boxed()
                .sorted(Comparator.comparingLong(validator -> lots[validator - 1]))
                .toList();
    }

    /**
     * Every validator once, in the order in which they are asked for shares. It goes round from the chunk's opener. So each
     * opener's chunks have one quorum and one blind, and their keys cost less to check.
     */
    List<Integer> members(List<Integer> order) {
        int size = self.cluster().size();
        int first = order.stream().filter(peers::isWilling).findFirst().orElse(self.validator());
        return IntStream.range(0, size)
                .mapToObj(step -> (first - 1 + step * stride) % size + 1)
                .toList();
    }

    /** Takes in the latest heartbeats. */
    void refresh() {
        peers.refresh();
        if (peers.quorumBacklogNs() > 0) {
            backloggedNs = self.host().monotonicNs();
            longestBacklogNs = Math.max(longestBacklogNs, peers.quorumBacklogNs());
        }
    }

    /** Starts every chunk's clock again, because what can be done has changed. */
    void restart() {
        sinceNs = self.host().monotonicNs();
        longestBacklogNs = 0;
    }

    /** How many turns come before this validator's. If it is overloaded, it lets the next one go first. */
    int place(ChunkState state) {
        return Long.bitCount(state.ahead & peers.willing()) + (peers.isOverloaded(self.validator()) ? 1 : 0);
    }

    /** Whether this validator should now do the chunk's next step, if a turn at that is so long. */
    boolean isDue(ChunkState state, long turnNs) {
        int place = place(state);
        int turns = place + (state.stage() instanceof Uncombined chunk && chunk.begunElsewhere ? 1 : 0);
        long waitedNs = place == 0 ? self.host().monotonicNs() - readyNs(state) : waitedNs(readyNs(state));
        return waitedNs >= turns * turnNs * busyFactor();
    }

    /** Notes that this validator is about to do a chunk's work, so the one whose turn it was has left it undone. */
    void take(ChunkState state) {
        state.order.stream()
                .filter(validator -> (state.ahead & peers.willing() & 1L << validator) != 0)
                .findFirst()
                .ifPresent(peers::wasSlow);
    }

    /** Since when the chunk could have been worked on. */
    long readyNs(ChunkState state) {
        return Math.max(sinceNs, state.foundNs);
    }

    /** How much of a wait counts. While all have a backlog, doing work twice is no help. */
    long waitedNs(long beganNs) {
        long longestPauseNs = Math.min(PAUSE_IN_BACKLOGS * longestBacklogNs, Timer.LONGEST_TURN_PAUSE.ns());
        return self.host().monotonicNs() - Math.clamp(backloggedNs, beganNs, beganNs + longestPauseNs);
    }

    /** How long an opener has for a chunk. */
    long turnNs() {
        return Math.clamp(JOBS_IN_A_TURN * jobs.longJobNs(), retryNs(), Timer.LONGEST_TURN.ns());
    }

    /** How long a member has for an answer. That is short before an opener's turn is, since a spare costs little. */
    long answerNs() {
        return Math.clamp(JOBS_IN_A_TURN * jobs.longJobNs(), leastAnswerNs(), Timer.LONGEST_TURN.ns());
    }

    long leastAnswerNs() {
        return closing() || closed() ? Timer.TURN.ns() : Timer.EARLY_TURN.ns();
    }

    /** How long to wait for an answer before asking again, which costs next to nothing. */
    long retryNs() {
        return hurried() ? Timer.TURN.ns() : Timer.EARLY_TURN.ns();
    }

    /** What to multiply a wait by before doing or asking for any work twice. */
    int busyFactor() {
        return jobs.busy() ? BUSY_FACTOR : 1;
    }

    /** Whether bidding has ended, by this validator's clock or by the log. */
    boolean closed() {
        return hurried() || self.host().wallNs() >= auction.listing().closeNs();
    }

    /** Whether bidding is in its last seconds, when share work must both hurry and give way to receipts. */
    boolean closing() {
        return !closed() && self.host().wallNs() >= auction.listing().closeNs() - Timer.LAST_SECONDS.ns();
    }

    /** Whether someone is waiting for the result, as opposed to working ahead of the close. */
    boolean hurried() {
        return auction.cut(self.shard()).isPresent();
    }

    /** Whether a quorum of every shard has long had all the amounts. */
    boolean settled() {
        return auction.stage() == Stage.SETTLED;
    }
}
