package gavel.client.policy;

import java.util.concurrent.TimeUnit;

/**
 * All that a read sends beyond its first requests passes here, with any dial that it takes. One rule spaces them: after a few tries the
 * gap doubles, so a crowd asks less as it waits longer. See journal/pace-of-reads.md. For the client's loop.
 */
public final class ReadPace {
    /** A gap grows no further, unless the first is over half of this. */
    private static final long LONGEST_GAP_MS = 2_400;

    /** Why a read wants to send more. */
    public enum Why {
        /** A request has ended in vain, and another takes its place. That adds no load. */
        ENDED(0, 1),
        /** A handshake is overdue. With a third of the validators gone, four in a row are seldom theirs. */
        NO_HANDSHAKE(150, 3),
        /** A validator has neither answered a question, nor said that it is at work. */
        NO_WORD(250, 3),
        /** Either of those after a close. All traders wait at once, and each has about five connections. */
        NO_NOTICE(400, 4),
        /** Validators were busy or disagreed. */
        AGAIN(200, 2),
        /** Validators are at work, or may be. */
        SLOW(600, 1),
        /** A watch has lost its validator, and has itself chosen a random moment to begin anew. No bid waits for it. */
        UNWATCHED(0, 1),
        /** Validators are at work during an opening, when no bid depends on the answer. */
        OPENING(3_000, 1);

        private final long firstGapMs;

        /** So many tries wait only the first gap. */
        public final int steadyTries;

        Why(long firstGapMs, int steadyTries) {
            this.firstGapMs = firstGapMs;
            this.steadyTries = steadyTries;
        }
    }

    private final Transport transport;
    private final Budget budget;

    public ReadPace(Routes routes) {
        this.transport = routes.transport();
        this.budget = routes.budget;
    }

    /**
     * Runs {@code request} when its turn has come, and never before this has returned. The read cancels it if an answer comes first.
     *
     * @param earlier how often the read has already sent more for such a reason
     */
    public Timer further(Why why, int earlier, Runnable request) {
        int doublings = Math.clamp(earlier + 1 - why.steadyTries, 0, 8);
        long gapNs = TimeUnit.MILLISECONDS.toNanos(
                Math.min(why.firstGapMs << doublings, Math.max(LONGEST_GAP_MS, 2 * why.firstGapMs)));
        long spreadNs = doublings == 0 ? 0 : gapNs / 8;
        gapNs += transport.random().nextLong(-spreadNs, spreadNs + 1);
        return why == Why.ENDED ? transport.after(gapNs, request) : budget.readAfter(gapNs, request);
    }
}
