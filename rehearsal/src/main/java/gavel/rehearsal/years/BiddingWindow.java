package gavel.rehearsal.years;

import gavel.client.Fate;
import gavel.client.Times;
import gavel.protocol.api.Reason;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The time in which an auction is listed and takes its bids. It is short, since the run then waits for the close. A cold
 * or busy machine may need more, which is no fault, so the auction is then held again with a longer one.
 */
record BiddingWindow(int attempt, Duration length, long closeNs) {
    private static final int ATTEMPTS = 3;
    private static final int GROWTH = 4;

    /** @param auction is empty only if the window was {@link #missedBy missed} */
    static <T> T widenUntilMet(
            String name, Duration first, Consumer<String> note, Function<BiddingWindow, Optional<T>> auction) {
        Duration length = first;
        for (int attempt = 1; attempt <= ATTEMPTS; attempt++, length = length.multipliedBy(GROWTH)) {
            Optional<T> held = auction.apply(new BiddingWindow(attempt, length, Times.nowNs() + length.toNanos()));
            if (held.isPresent()) {
                return held.get();
            }
            note.accept("Bids of %s missed a close that was %d s away.".formatted(name, length.toSeconds()));
        }
        throw new IllegalStateException("bids of %s missed the close %d times".formatted(name, ATTEMPTS));
    }

    BiddingWindow fromNow() {
        return new BiddingWindow(attempt, length, Times.nowNs() + length.toNanos());
    }

    /** Whether the close explains a fate that has just come. It explains none that came before it. */
    boolean missedBy(Fate fate) {
        return Times.nowNs() >= closeNs
                && (fate instanceof Fate.Unknown || fate.equals(new Fate.Refused(Reason.CLOSED)));
    }
}
