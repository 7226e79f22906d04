package gavel.client.policy;

import gavel.crypto.sign.VerifyingKey;
import gavel.wire.Digest;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * Bounds the entries that one client has on their way in bursts. A passing overload leaves it with many seconds' worth, and
 * if it kept sending them all, the cluster would spend its time on refusing them and never catch up.
 *
 * <p>The rest wait in queues that take turns, so that a large file holds up no other account, auction or change.
 */
final class Window {
    record Queue(Digest auction, Optional<VerifyingKey> key, boolean changes) {}

    /** One delivery's claim to a part of the window. */
    final class Place {
        private final Queue queue;
        private final Runnable onTurn;
        private int entries;
        private boolean held;

        Place(Queue queue, int entries, Runnable onTurn) {
            this.queue = queue;
            this.entries = entries;
            this.onTurn = onTurn;
        }

        /** Says whether it has its part. If not, it joins its queue, and {@code onTurn} runs when it has. */
        boolean take() {
            if (!held && free > 0 && queues.isEmpty()) {
                hold();
            } else if (!held) {
                queues.computeIfAbsent(queue, _ -> new LinkedHashSet<>()).add(this);
            }
            return held;
        }

        /** Gives up its part, or its place in the queue. */
        void leave() {
            if (held) {
                held = false;
                free += entries;
                callNext();
            } else {
                queues.computeIfPresent(queue, (_, places) -> places.remove(this) && places.isEmpty() ? null : places);
            }
        }

        /** Keeps only so much of its part. One entry can take seconds longer than the rest of its request. */
        void shrinkTo(int left) {
            free += held ? entries - left : 0;
            entries = left;
            callNext();
        }

        private void hold() {
            held = true;
            free -= entries;
        }
    }

    /** One full batch that waits for its receipts, and the next. */
    private static final int ENTRIES_PER_VALIDATOR = 2 * Route.FULL_ENTRIES;

    private final SequencedMap<Queue, SequencedSet<Place>> queues = new LinkedHashMap<>();
    private int free;
    private boolean calling;

    Window(int validators) {
        this.free = validators * ENTRIES_PER_VALIDATOR;
    }

    /** One that is called may leave at once, and so call this again. */
    private void callNext() {
        if (calling) {
            return;
        }
        calling = true;
        try {
            while (free > 0 && !queues.isEmpty()) {
                Map.Entry<Queue, SequencedSet<Place>> first = queues.pollFirstEntry();
                Place next = first.getValue().removeFirst();
                if (!first.getValue().isEmpty()) {
                    queues.putLast(first.getKey(), first.getValue());
                }
                next.hold();
                next.onTurn.run();
            }
        } finally {
            calling = false;
        }
    }
}
