package gavel.core.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/** A queue that serves its senders in turn, one item each, so that a burst waits behind nobody but its own. */
public final class RoundRobin<K, T> {
    private record Line<K, T>(K sender, Queue<T> items) {}

    private final Map<K, Line<K, T>> lines = new HashMap<>();
    private final Deque<Line<K, T>> turns = new ArrayDeque<>();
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

    /** What {@link #remove} would give. */
    public T element() {
        return turns.element().items().element();
    }

    /** It must not be empty. */
    public T remove() {
        return remove(false);
    }

    /** Takes the next item. If its sender {@code keepsItsTurn}, any further item of that sender's comes next. */
    public T remove(boolean keepsItsTurn) {
        Line<K, T> line = turns.remove();
        T item = line.items().remove();
        if (line.items().isEmpty()) {
            lines.remove(line.sender());
        } else if (keepsItsTurn) {
            turns.addFirst(line);
        } else {
            turns.add(line);
        }
        size--;
        return item;
    }

    void drain(Consumer<T> each) {
        while (!isEmpty()) {
            each.accept(remove());
        }
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }
}
