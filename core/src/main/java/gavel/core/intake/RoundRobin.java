package gavel.core.intake;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A queue that serves its senders in turn, one item each, so that a burst waits behind nobody but its own. The senders of one
 * <i>party</i> share a turn, so further connections gain it nothing.
 */
public final class RoundRobin<K, T> {
    private final Function<K, ?> partyOf;

    /** Both maps are in the order of their turns. */
    private final SequencedMap<Object, SequencedMap<K, Deque<T>>> parties = new LinkedHashMap<>();

    private int size;

    public RoundRobin(Function<K, ?> partyOf) {
        this.partyOf = partyOf;
    }

    public void add(K sender, T item) {
        itemsOf(sender).addLast(item);
        size++;
    }

    /** Adds it ahead of its sender's other items. */
    public void addFirst(K sender, T item) {
        itemsOf(sender).addFirst(item);
        size++;
    }

    private Deque<T> itemsOf(K sender) {
        return parties.computeIfAbsent(partyOf.apply(sender), _ -> new LinkedHashMap<>(2))
                .computeIfAbsent(sender, _ -> new ArrayDeque<>(2));
    }

    /** What {@link #remove} would give. */
    public T element() {
        return parties.firstEntry().getValue().firstEntry().getValue().element();
    }

    /** It must not be empty. */
    public T remove() {
        return remove(false);
    }

    /** Takes the next item. If its party {@code keepsItsTurn}, any further item of that party's comes next. */
    public T remove(boolean keepsItsTurn) {
        SequencedMap<K, Deque<T>> senders = parties.firstEntry().getValue();
        Queue<T> items = senders.firstEntry().getValue();
        T item = items.remove();
        endTurn(senders, items.isEmpty(), keepsItsTurn);
        endTurn(parties, senders.isEmpty(), keepsItsTurn);
        size--;
        return item;
    }

    private static <A, B> void endTurn(SequencedMap<A, B> turns, boolean isDone, boolean keepsItsTurn) {
        if (isDone) {
            turns.pollFirstEntry();
        } else if (!keepsItsTurn) {
            Map.Entry<A, B> first = turns.firstEntry();
            turns.putLast(first.getKey(), first.getValue());
        }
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
