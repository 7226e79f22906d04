package gavel.core.opening;

import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.OfChunk;
import gavel.protocol.opening.ChunkId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Messages that wait for their chunk to be checked, for the rules to allow an answer, or for a worker. It keeps each
 * sender's latest of each kind for each chunk. Whatever it drops is asked for again.
 */
final class Inbox {
    /** More than one opener's part of a day of 1.5 million bids, and at most 12 MB. */
    private static final int MAX_PER_SENDER = 384;

    private record Key(ChunkId chunk, Class<?> kind) {}

    private final List<SequencedMap<Key, OfChunk>> bySender;
    private final Predicate<OfChunk> ready;

    /** By sender, the latest requests that got a combination for an answer. Their sender may have heard of a bar first. */
    private final Map<Integer, SequencedMap<Key, OfChunk>> setAside = new TreeMap<>();

    /** {@code ready} says which messages can be seen yet. */
    Inbox(int validators, Predicate<OfChunk> ready) {
        this.ready = ready;
        bySender = Stream.<SequencedMap<Key, OfChunk>>generate(LinkedHashMap::new)
                .limit(validators)
                .toList();
    }

    void put(int sender, OfChunk message) {
        put(bySender.get(sender - 1), message);
    }

    void setAside(int sender, Ask ask) {
        put(setAside.computeIfAbsent(sender, _ -> new LinkedHashMap<>()), ask);
    }

    /** Lets those requests wait again that were set aside, and whose answer has turned out to be of no use. */
    void bringBack(Predicate<Ask> isUnanswered) {
        setAside.forEach((sender, asks) -> asks.entrySet().removeIf(ask -> {
            boolean returns = isUnanswered.test((Ask) ask.getValue());
            if (returns && !bySender.get(sender - 1).containsKey(ask.getKey())) {
                put(sender, ask.getValue());
            }
            return returns;
        }));
    }

    private static void put(SequencedMap<Key, OfChunk> messages, OfChunk message) {
        messages.putLast(new Key(message.chunk(), message.getClass()), message);
        if (messages.size() > MAX_PER_SENDER) {
            messages.pollFirstEntry();
        }
    }

    <T extends OfChunk> Optional<T> peek(int sender, ChunkId chunk, Class<T> kind) {
        return Optional.ofNullable(bySender.get(sender - 1).get(new Key(chunk, kind)))
                .filter(ready)
                .map(kind::cast);
    }

    <T extends OfChunk> Optional<T> take(int sender, ChunkId chunk, Class<T> kind) {
        Optional<T> message = peek(sender, chunk, kind);
        message.ifPresent(_ -> bySender.get(sender - 1).remove(new Key(chunk, kind)));
        return message;
    }

    /** The chunks about which something from this sender is waiting. */
    List<ChunkId> chunks(int sender) {
        return bySender.get(sender - 1).keySet().stream()
                .map(Key::chunk)
                .distinct()
                .toList();
    }
}
