package gavel.core.intake;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** What each sender has in a queue. Its parties have equal parts of it, and so do each party's senders. */
public final class EqualParts<K> {
    private final Function<K, ?> partyOf;
    private final Map<K, Long> bySender = new HashMap<>();
    private final Map<Object, Integer> sendersByParty = new HashMap<>();

    public EqualParts(Function<K, ?> partyOf) {
        this.partyOf = partyOf;
    }

    public void add(K sender, long weight) {
        if (!bySender.containsKey(sender)) {
            sendersByParty.merge(partyOf.apply(sender), 1, Integer::sum);
        }
        bySender.merge(sender, weight, Long::sum);
    }

    public void remove(K sender, long weight) {
        if (bySender.containsKey(sender)
                && bySender.computeIfPresent(sender, (_, own) -> own > weight ? own - weight : null) == null) {
            sendersByParty.computeIfPresent(partyOf.apply(sender), (_, count) -> count > 1 ? count - 1 : null);
        }
    }

    public int parties() {
        return sendersByParty.size();
    }

    public boolean hasPartyOf(K sender) {
        return sendersByParty.containsKey(partyOf.apply(sender));
    }

    /** Whether the sender's part of {@code capacity} has room for so much more. One part is left for a newcomer. */
    public boolean hasRoom(K sender, long more, long capacity) {
        long senders = sendersByParty.getOrDefault(partyOf.apply(sender), 0) + (bySender.containsKey(sender) ? 0L : 1L);
        return bySender.getOrDefault(sender, 0L) + more
                <= Math.ceilDiv(capacity, (sendersByParty.size() + 1) * senders);
    }
}
