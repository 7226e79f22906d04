package gavel.core.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;

/** A queue that serves its senders in turn, one item each, so that a burst waits behind nobody but its own. */
public final class RoundRobin<K, T> {
    private record Line<K, T>(K sender, Queue<T> items) {}

    private final Map<K, Line<K, T>> lines = new HashMap<>();
    private final Queue<Line<K, T>> turns = new ArrayDeque<>();
    private int size;

    public void add(K sender, T item) {
        Line<K, T> line = lines.get(sender);
        if (line == null) {
            line = new Line<>(sender, new ArrayDeque<>(2));
            lines.put(sender, line);
            turns.add(line);
        }
        line.items().add(item);
        size++;
    }

    /** It must not be empty. */
    public T remove() {
        Line<K, T> line = turns.remove();
        T item = line.items().remove();
        if (line.items().isEmpty()) {
            lines.remove(line.sender());
        } else {
            turns.add(line);
        }
        size--;
        return item;
    }

    /** Takes out each sender's first items, for as long as they meet the condition. */
    public List<T> removeWhile(Predicate<T> condition) {
        List<T> removed = new ArrayList<>();
        for (Line<K, T> line : turns) {
            while (!line.items().isEmpty() && condition.test(line.items().element())) {
                removed.add(line.items().remove());
            }
        }
        turns.removeIf(line -> line.items().isEmpty());
        lines.values().removeIf(line -> line.items().isEmpty());
        size -= removed.size();
        return removed;
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    /** Whether this sender has less waiting than its equal part of {@code capacity}. */
    public boolean isBelowItsPart(K sender, int capacity) {
        Line<K, T> line = lines.get(sender);
        return line == null || (long) line.items().size() * lines.size() < capacity;
    }
}
