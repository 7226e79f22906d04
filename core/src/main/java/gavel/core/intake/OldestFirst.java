package gavel.core.intake;

import gavel.core.room.Source;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Entries in the order of their arrival, with one exception, so that a flood delays only itself. The entries of a
 * <i>heavy</i> account, which has many waiting, step aside when they reach the head. There they take turns by account, for a
 * part of the places that grows with their number. While that part is enough for them, nothing is out of order.
 */
final class OldestFirst {
    /** An account is heavy with more than this many waiting. */
    private static final int MOST_OF_A_LIGHT_ACCOUNT = 64;

    /** Each heavy account that is aside has one part of the places, and all other entries together have so many. */
    private static final int PARTS_FOR_THE_LIGHT = 3;

    private static final int MOST_PARTS_FOR_THE_HEAVY = 3 * PARTS_FOR_THE_LIGHT;

    private record Queued(long placeNs, long number, Arrival arrival, boolean heavy) implements Comparable<Queued> {
        @Override
        public int compareTo(Queued other) {
            return Long.signum(placeNs == other.placeNs ? number - other.number : placeNs - other.placeNs);
        }
    }

    /** They are not quite added in order, since connections take turns on the way from the port. */
    private final Queue<Queued> inOrder = new PriorityQueue<>();

    /** Those that were held up before they came here. They say nothing of how far behind this lane is. */
    private final Queue<Queued> heldUp = new PriorityQueue<>();

    /** A forger can make any account heavy, but cannot take the turns of its connections. */
    private final RoundRobin<Source, Arrival> aside = new RoundRobin<>(Source::account);

    private final Map<Integer, Integer> byAccount = new HashMap<>();
    private final EqualParts<Source> parts = new EqualParts<>(Source::account);
    private final Map<Integer, Integer> asideByAccount = new HashMap<>();
    private long added;
    private int owedToTheHeavy;

    void add(Arrival arrival) {
        add(arrival, arrival.arrivedNs());
    }

    /** @param placeNs its arrival, or an earlier time if it was held up on its way */
    void add(Arrival arrival, long placeNs) {
        (placeNs == arrival.arrivedNs() ? inOrder : heldUp)
                .add(new Queued(placeNs, added++, arrival, count(arrival) > MOST_OF_A_LIGHT_ACCOUNT));
    }

    /** For one whose turn has already come in another queue. */
    void addAside(Arrival arrival) {
        count(arrival);
        putAside(arrival);
    }

    /** Takes out the next of those that arrived by then. */
    Optional<Arrival> poll(long untilNs) {
        while (hasHeadBy(untilNs) && earlier().element().heavy()) {
            putAside(earlier().remove().arrival());
        }
        if (hasHeadBy(untilNs) && (aside.isEmpty() || owedToTheHeavy <= 0)) {
            owedToTheHeavy += Math.min(asideByAccount.size(), MOST_PARTS_FOR_THE_HEAVY);
            return Optional.of(forget(earlier().remove().arrival()));
        }
        if (aside.isEmpty()) {
            return Optional.empty();
        }
        owedToTheHeavy = Math.max(owedToTheHeavy, 0) - PARTS_FOR_THE_LIGHT;
        Arrival next = aside.remove();
        lower(asideByAccount, next.source().account());
        return Optional.of(forget(next));
    }

    void drain(Consumer<Arrival> each) {
        asideByAccount.clear();
        aside.drain(arrival -> each.accept(forget(arrival)));
        while (!earlier().isEmpty()) {
            each.accept(forget(earlier().remove().arrival()));
        }
    }

    /** When the head arrived. Those that are aside hold nobody up, so they do not count. */
    OptionalLong headNs() {
        return inOrder.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(inOrder.element().arrival().arrivedNs());
    }

    int size() {
        return inOrder.size() + heldUp.size() + aside.size();
    }

    /** Past {@code capacity}, and up to twice that, there is room only for a sender with less than its equal part of it. */
    boolean hasRoomFor(Source source, int waiting, int capacity) {
        return waiting < capacity || (waiting < 2 * capacity && parts.hasRoom(source, 1, capacity));
    }

    private boolean hasHeadBy(long untilNs) {
        return !earlier().isEmpty() && untilNs - earlier().element().placeNs() >= 0;
    }

    /** The queue whose head is next. */
    private Queue<Queued> earlier() {
        return heldUp.isEmpty() || (!inOrder.isEmpty() && inOrder.element().compareTo(heldUp.element()) < 0)
                ? inOrder
                : heldUp;
    }

    private void putAside(Arrival arrival) {
        asideByAccount.merge(arrival.source().account(), 1, Integer::sum);
        aside.add(arrival.source(), arrival);
    }

    /** Returns how many its account now has waiting. */
    private int count(Arrival arrival) {
        parts.add(arrival.source(), 1);
        return byAccount.merge(arrival.source().account(), 1, Integer::sum);
    }

    private Arrival forget(Arrival arrival) {
        parts.remove(arrival.source(), 1);
        lower(byAccount, arrival.source().account());
        return arrival;
    }

    private static <K> void lower(Map<K, Integer> counts, K key) {
        counts.computeIfPresent(key, (_, count) -> count > 1 ? count - 1 : null);
    }
}
