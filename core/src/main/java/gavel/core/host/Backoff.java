package gavel.core.host;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * When to send something again. Links seldom lose a message, so one that has had no effect is most likely waiting at a slow
 * peer, and each repeat doubles the wait for the next.
 *
 * <p>The wait is the first again whenever a loss is likely: while no quorum is heard, and once a peer has restarted or has a new
 * link. So a liar can bring back the first wait, and can never lengthen one.
 */
public final class Backoff {
    private static final int MOST_DOUBLINGS = 3;

    private final Self self;
    private final Repeat kind;
    private @Nullable Object subject;
    private boolean isRepeat;
    private int doublings;
    private long losses;
    private long sentNs;

    /** It is due at once. */
    public Backoff(Self self, Repeat kind) {
        this.self = self;
        this.kind = kind;
        this.sentNs = self.host().monotonicNs() - Timer.LONGEST_RETRY.ns();
    }

    /** It has just been sent for the first time. */
    public void restart() {
        relax();
        isRepeat = true;
        sentNs = self.host().monotonicNs();
    }

    /** The last one has had its effect, so the next is no repeat. */
    public void relax() {
        isRepeat = false;
        doublings = 0;
    }

    /** Whether to send it now, which the caller must then do. */
    public boolean isDue(long firstWaitNs) {
        boolean isDue = self.host().monotonicNs() - sentNs >= waitNs(firstWaitNs);
        if (isDue) {
            onSent();
        }
        return isDue;
    }

    /** The same for a message that changes. It is a repeat only while {@code about} stays equal. */
    public boolean isDue(long firstWaitNs, Object about) {
        if (!Objects.equals(subject, about)) {
            subject = about;
            relax();
        }
        return isDue(firstWaitNs);
    }

    /** For a caller with a timer of its own, as is the next. */
    public void onSent() {
        if (isRepeat) {
            doublings = Math.min(doublings + 1, MOST_DOUBLINGS);
            self.host().meter().repeated(kind);
        }
        isRepeat = true;
        sentNs = self.host().monotonicNs();
    }

    public long waitNs(long firstWaitNs) {
        if (doublings > 0 && (losses != self.likelyLosses() || !self.liveness().hasQuorum())) {
            doublings = 0;
        }
        losses = self.likelyLosses();
        return Math.max(firstWaitNs, Math.min(firstWaitNs << doublings, Timer.LONGEST_RETRY.ns()));
    }
}
