package gavel.core.receipt;

import gavel.protocol.api.Answers;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Counts the slots or entries whose replies are held back. Strangers share one part, so they cannot take a trader's. */
final class WaitingRoom {
    static final int FOR_STRANGERS = 16_384;
    static final int FOR_A_CONNECTION = 2_048;

    private static final long STRANGERS = -1;

    private final Map<Long, Integer> heldFor = new HashMap<>();
    private int held;

    int held() {
        return held;
    }

    /** Takes room for a request, if its sender has any. The reply that it returns gives the room back. */
    Optional<Consumer<Answers>> enter(int count, Sender sender, Consumer<Answers> reply) {
        long holder = sender.known() ? sender.connection() : STRANGERS;
        if (heldFor.getOrDefault(holder, 0) + count > (sender.known() ? FOR_A_CONNECTION : FOR_STRANGERS)) {
            return Optional.empty();
        }
        heldFor.merge(holder, count, Integer::sum);
        held += count;
        return Optional.of(answers -> {
            heldFor.computeIfPresent(holder, (_, before) -> before > count ? before - count : null);
            held -= count;
            reply.accept(answers);
        });
    }
}
