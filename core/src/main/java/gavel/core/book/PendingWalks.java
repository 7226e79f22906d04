package gavel.core.book;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Spliterator;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The work that entries have left for later in the {@link Book}. One sweep or commit can reach millions of lines, and every receipt
 * would wait while they were visited. So a long walk goes on in slices, in which keys take turns.
 */
final class PendingWalks {
    /** The steps that an entry may take at once, and a key in one turn. They cost less than its signature. */
    static final int TURN = 32;

    /** Visits some numbers, which it asks for only at its first step. */
    static final class Walk {
        private final Supplier<IntStream> numbers;
        private final IntConsumer visit;
        private Spliterator.@Nullable OfInt left;

        Walk(Supplier<IntStream> numbers, IntConsumer visit) {
            this.numbers = numbers;
            this.visit = visit;
        }

        /** Returns whether there may be more. */
        private boolean takeTurn() {
            Spliterator.OfInt rest = left == null ? numbers.get().spliterator() : left;
            left = rest;
            int steps = 0;
            while (steps < TURN && rest.tryAdvance(visit)) {
                steps++;
            }
            return steps == TURN;
        }
    }

    private final SequencedMap<Integer, Queue<Walk>> byKey = new LinkedHashMap<>();

    /** The core asks after every filing, and should not need the {@link BookLock} for that. */
    private volatile boolean isEmpty = true;

    /** Gives the walk a turn now, and keeps what is left of it. */
    void begin(int key, Walk walk) {
        if (walk.takeTurn()) {
            add(key, walk);
        }
    }

    /** The walk begins when the key's earlier ones have ended. */
    void add(int key, Walk walk) {
        byKey.computeIfAbsent(key, _ -> new ArrayDeque<>(1)).add(walk);
        isEmpty = false;
    }

    boolean has(int key) {
        return !isEmpty && byKey.containsKey(key);
    }

    List<Integer> keys() {
        return List.copyOf(byKey.keySet());
    }

    /** For any thread. */
    boolean isEmpty() {
        return isEmpty;
    }

    /** Runs {@code then} once the walks that these keys have now have ended, whatever is added meanwhile. */
    void after(List<Integer> keys, Runnable then) {
        int[] left = {1};
        IntConsumer arrive = _ -> {
            if (--left[0] == 0) {
                then.run();
            }
        };
        for (int key : keys) {
            if (has(key)) {
                left[0]++;
                add(key, new Walk(() -> IntStream.of(key), arrive));
            }
        }
        arrive.accept(0);
    }

    void takeTurns(int turns) {
        for (int turn = 0; turn < turns && !byKey.isEmpty(); turn++) {
            Map.Entry<Integer, Queue<Walk>> next = byKey.firstEntry();
            Queue<Walk> walks = next.getValue();
            if (!walks.element().takeTurn()) {
                walks.remove();
            }
            if (walks.isEmpty()) {
                byKey.remove(next.getKey());
            } else {
                byKey.putLast(next.getKey(), walks);
            }
        }
        isEmpty = byKey.isEmpty();
    }
}
