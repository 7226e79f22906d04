package gavel.core.receipt;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Shares out among connections the waits for the receipts of old batches. Every peer must sign each of those again, and
 * one trader can name thousands. So only as many are asked for at once as peers answer in a round trip.
 */
final class OldQuestions {
    private static final int MOST_WAITING = 8192;
    private static final int MOST_ASKED = 128;

    /** Connections that are within their equal parts may pass either limit by this factor. */
    private static final int OVERFILL = 2;

    private final Map<Long, Part> parts = new HashMap<>();
    private int waiting;
    private int asked;

    private static final class Part {
        int waiting;
        int asked;
    }

    /** One batch's place. */
    final class Place {
        private final long connection;
        private final Part part;
        private boolean isAsked;

        private Place(long connection, Part part) {
            this.connection = connection;
            this.part = part;
        }

        /** Whether its turn has come, now or earlier. */
        boolean takeTurn() {
            if (!isAsked && fits(asked, part.asked, MOST_ASKED)) {
                isAsked = true;
                part.asked++;
                asked++;
            }
            return isAsked;
        }

        void leave() {
            if (isAsked) {
                part.asked--;
                asked--;
            }
            waiting--;
            if (--part.waiting == 0) {
                parts.remove(connection);
            }
        }
    }

    /** Null if there is no room for this connection. */
    @Nullable
    Place enter(long connection) {
        Part part = parts.getOrDefault(connection, new Part());
        if (!fits(waiting, part.waiting, MOST_WAITING)) {
            return null;
        }
        parts.put(connection, part);
        part.waiting++;
        waiting++;
        return new Place(connection, part);
    }

    int count() {
        return waiting;
    }

    private boolean fits(int all, int own, int most) {
        return all < most || (all < OVERFILL * most && own < Math.ceilDiv(most, parts.size() + 1));
    }
}
