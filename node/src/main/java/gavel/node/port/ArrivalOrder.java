package gavel.node.port;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A queue in the order of arrival, in which each sender has at most one helping. The rest of a sender's items join the end
 * as its earlier ones leave. So a flood delays others by one helping, and without one nothing overtakes anything.
 */
final class ArrivalOrder<T> {
    private final class Sender {
        long weightInLine;

        @Nullable
        ArrivalOrder<T> rest;
    }

    private final long helping;
    private final ToIntFunction<T> weightOf;
    private final List<Function<T, ?>> senderOf;
    private final Queue<T> line = new ArrayDeque<>();
    private final Map<Object, Sender> senders = new HashMap<>();

    /** @param senderOf the first names an item's sender. Each further one divides a sender's rest in the same way */
    ArrivalOrder(long helping, ToIntFunction<T> weightOf, List<Function<T, ?>> senderOf) {
        this.helping = helping;
        this.weightOf = weightOf;
        this.senderOf = senderOf;
    }

    void add(T item) {
        if (senderOf.isEmpty()) {
            line.add(item);
            return;
        }
        Sender sender = senders.computeIfAbsent(senderOf.getFirst().apply(item), _ -> new Sender());
        if (sender.weightInLine < helping) {
            join(sender, item);
            return;
        }
        if (sender.rest == null) {
            sender.rest = new ArrivalOrder<>(helping, weightOf, senderOf.subList(1, senderOf.size()));
        }
        sender.rest.add(item);
    }

    /** It must not be empty. */
    T remove() {
        T item = line.remove();
        if (!senderOf.isEmpty()) {
            senders.computeIfPresent(senderOf.getFirst().apply(item), (_, sender) -> {
                sender.weightInLine -= weightOf.applyAsInt(item);
                while (sender.weightInLine < helping && sender.rest != null && !sender.rest.isEmpty()) {
                    join(sender, sender.rest.remove());
                }
                return sender.weightInLine > 0 ? sender : null;
            });
        }
        return item;
    }

    boolean isEmpty() {
        return line.isEmpty();
    }

    private void join(Sender sender, T item) {
        sender.weightInLine += weightOf.applyAsInt(item);
        line.add(item);
    }
}
