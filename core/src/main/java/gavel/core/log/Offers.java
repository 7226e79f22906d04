package gavel.core.log;

import gavel.core.Peer;
import gavel.core.Self;
import gavel.core.message.LogMessage;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Predicate;

/**
 * Fetches the large commands that peers offer, so that each crosses to this process about once although every peer has
 * its own copy. Those who offer one subject are asked in turn, so a liar cannot keep the place.
 */
final class Offers {
    private static final long PATIENCE_NS = Duration.ofMillis(200).toNanos();
    private static final int MAX_PER_PEER = 128;

    /** More than the cuts and settlements of all unsettled auctions. */
    private static final int REMEMBERED = 1024;

    private static final class Hunt {
        final SequencedSet<Peer> unasked = new LinkedHashSet<>();
        long askedNs;
    }

    private final Self self;
    private final Predicate<Digest> waiting;
    private final Map<Digest, Hunt> hunts = new LinkedHashMap<>();
    private final Map<Peer, Integer> open = new HashMap<>();

    /** A subject does not say whether the ledger wants it, and peers that are a block behind still offer these. */
    private final SequencedSet<Digest> logged = new LinkedHashSet<>();

    /** @param waiting whether the pool has a verified command of this subject */
    Offers(Self self, Predicate<Digest> waiting) {
        this.self = self;
        this.waiting = waiting;
    }

    void onOffer(Peer from, Digest subject) {
        if (!lacks(subject) || open.getOrDefault(from, 0) >= MAX_PER_PEER) {
            return;
        }
        boolean first = !hunts.containsKey(subject);
        Hunt hunt = hunts.computeIfAbsent(subject, _ -> new Hunt());
        if (hunt.unasked.add(from)) {
            open.merge(from, 1, Integer::sum);
        }
        if (first) {
            ask(subject, hunt);
        }
    }

    /** The ledger no longer wants this subject. */
    void onLogged(Digest subject) {
        if (logged.add(subject) && logged.size() > REMEMBERED) {
            logged.removeFirst();
        }
    }

    void tick() {
        long nowNs = self.host().monotonicNs();
        for (var each = hunts.entrySet().iterator(); each.hasNext(); ) {
            Map.Entry<Digest, Hunt> next = each.next();
            Hunt hunt = next.getValue();
            if (nowNs - hunt.askedNs < PATIENCE_NS) {
                continue;
            }
            if (lacks(next.getKey()) && !hunt.unasked.isEmpty()) {
                ask(next.getKey(), hunt);
            } else {
                hunt.unasked.forEach(this::release);
                each.remove();
            }
        }
    }

    private void ask(Digest subject, Hunt hunt) {
        Peer next = hunt.unasked.removeFirst();
        release(next);
        hunt.askedNs = self.host().monotonicNs();
        self.send(next, new LogMessage.FetchCommand(subject));
    }

    private void release(Peer peer) {
        open.merge(peer, -1, Integer::sum);
    }

    private boolean lacks(Digest subject) {
        return !waiting.test(subject) && !logged.contains(subject);
    }
}
