package gavel.core.opening;

import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.OpeningMessage.Keys;
import gavel.core.message.OpeningMessage.Unsealed;
import gavel.core.message.OpeningMessage.Witnessed;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.crypto.sign.Signature;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Endorsement;
import gavel.protocol.opening.OpenedBundle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Spares most validators the check of a chunk's keys. Whoever computed them has 2q - n witnesses, itself included, sign
 * the amounts. One of those is honest, so the others check only the signatures.
 *
 * <p>A validator is sent more keys only as it answers, so each machine does as much as it has time for, and a slow one
 * holds only a few bundles. Those go to a second validator once that has nothing else to answer.
 */
final class Witnesses {
    /** With so many bundles from each peer, a witness has work for longer than a round trip. */
    private static final int MAX_UNANSWERED = 3;

    /** Amounts that this validator knows to be right, with its signature. */
    record Endorsed(OpenedBundle opened, Signature signature) {}

    /** The signatures being gathered for keys that were computed here. Each long has a bit for each validator. */
    private final class Hearing {
        final Keys keys;
        final OpenedBundle opened;
        final List<Integer> order;
        final long beganNs = parts.nowNs();
        final long[] askedNs = new long[unanswered.length];
        final List<Endorsement> endorsements = new ArrayList<>();
        long signed;
        long awaited;
        long overdue;

        Hearing(ChunkState state, Keys keys, OpenedBundle opened) {
            this.keys = keys;
            this.opened = opened;
            this.order = state.order;
        }
    }

    private final Parts parts;
    private final Self self;
    /** By validator, the bundles that it has yet to answer for. */
    private final int[] unanswered;

    private final Map<List<ChunkId>, Hearing> hearings = new HashMap<>();
    private final Map<List<ChunkId>, Hearing> unfinished = new LinkedHashMap<>();

    Witnesses(Parts parts) {
        this.parts = parts;
        this.self = parts.self();
        this.unanswered = new int[self.cluster().size() + 1];
    }

    /** Any thread may call it. */
    Endorsed endorse(OpenedBundle opened) {
        return new Endorsed(opened, self.identity().sign(opened.statement(parts.auction(), self.shard())));
    }

    /** Has keys that were computed here checked, by witnesses in their first chunk's order, and then sends their amounts to everyone. */
    void call(ChunkState first, Keys keys, Endorsed own) {
        Hearing hearing = new Hearing(first, keys, own.opened());
        hearings.put(keys.chunks(), hearing);
        unfinished.put(keys.chunks(), hearing);
        onWitnessed(self.validator(), new Witnessed(parts.auction(), keys.chunks(), own.signature()));
    }

    void onWitnessed(int sender, Witnessed witnessed) {
        Hearing hearing = hearings.get(witnessed.chunks());
        if (hearing != null && (hearing.signed & 1L << sender) == 0) {
            stopAwaiting(hearing, sender);
            hearing.signed |= 1L << sender;
            hearing.endorsements.add(new Endorsement(sender, witnessed.endorsement()));
            conclude(hearing);
            unfinished.values().forEach(this::ask);
        }
    }

    boolean isIdle() {
        return unfinished.isEmpty();
    }

    void tick() {
        long nowNs = parts.nowNs();
        long turnNs = parts.turns().turnNs() * parts.turns().busyFactor();
        unfinished.values().removeIf(hearing -> nowNs - hearing.beganNs > Timer.WITNESS_WAIT.ns());
        for (Hearing hearing : hearings.values()) {
            for (long left = hearing.awaited; left != 0; left &= left - 1) {
                int witness = Long.numberOfTrailingZeros(left);
                long waitedNs = nowNs - hearing.askedNs[witness];
                hearing.overdue |= waitedNs > turnNs / 4 ? 1L << witness : 0;
                // The keys or the answer may have been lost.
                if (waitedNs > 4 * turnNs) {
                    stopAwaiting(hearing, witness);
                }
            }
        }
        unfinished.values().forEach(this::ask);
    }

    private void ask(Hearing hearing) {
        while (true) {
            long awaited = hearing.awaited & parts.peers().able();
            int missing = self.cluster().overlap() - hearing.endorsements.size();
            int witness = Long.bitCount(awaited & ~hearing.overdue) >= missing
                    ? 0
                    : leastBusy(hearing, Long.bitCount(awaited) < missing ? MAX_UNANSWERED : 1);
            if (witness == 0) {
                return;
            }
            unanswered[witness]++;
            hearing.awaited |= 1L << witness;
            hearing.askedNs[witness] = parts.nowNs();
            self.send(witness, hearing.keys);
        }
    }

    /** A willing validator with fewer unanswered than {@code limit}, or else anyone with none, or else zero. */
    private int leastBusy(Hearing hearing, int limit) {
        long open = parts.peers().able() & ~hearing.awaited & ~hearing.signed;
        int best = 0;
        int leastLoad = limit + 1;
        for (int validator : hearing.order) {
            boolean isWilling = (parts.peers().willing() & 1L << validator) != 0;
            int load = unanswered[validator] + (isWilling ? 0 : limit);
            if ((open & 1L << validator) != 0 && unanswered[validator] < limit && load < leastLoad) {
                best = validator;
                leastLoad = load;
            }
        }
        return best;
    }

    private void stopAwaiting(Hearing hearing, int witness) {
        unanswered[witness] -= (int) (hearing.awaited >>> witness & 1);
        hearing.awaited &= ~(1L << witness);
        hearing.overdue &= hearing.awaited;
    }

    private void conclude(Hearing hearing) {
        if (unfinished.containsKey(hearing.keys.chunks())
                && hearing.endorsements.size() >= self.cluster().overlap()) {
            parts.jobs().add(Step.SIGNATURES, self.validator(), hearing.keys.chunk(), () -> verify(hearing));
        }
    }

    private Optional<Job<?>> verify(Hearing hearing) {
        List<Endorsement> endorsements =
                List.copyOf(hearing.endorsements.subList(0, self.cluster().overlap()));
        return Jobs.job(
                () -> Endorsement.forged(
                        self.cluster(), hearing.opened.statement(parts.auction(), self.shard()), endorsements),
                liars -> {
                    liars.forEach(parts.peers()::caught);
                    hearing.endorsements.removeIf(endorsement -> liars.contains(endorsement.validator()));
                    if (liars.isEmpty()) {
                        unfinished.remove(hearing.keys.chunks());
                        announce(hearing, endorsements);
                    } else {
                        conclude(hearing);
                        ask(hearing);
                    }
                });
    }

    private void announce(Hearing hearing, List<Endorsement> endorsements) {
        List<Peer> rest = self.shardPeers().stream()
                .filter(peer -> (hearing.signed & 1L << peer.validator()) == 0)
                .toList();
        self.host().send(rest, new Unsealed(parts.auction(), hearing.opened, endorsements));
    }
}
