package gavel.core.roll;

import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.Lane;
import gavel.core.lane.Replica;
import gavel.core.log.ControlLog;
import gavel.core.log.Freshness;
import gavel.core.message.RollMessage;
import gavel.protocol.lane.LaneId;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Vote;
import gavel.protocol.roll.Asker;
import gavel.wire.Digest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Signs for peers' calls. When a call comes, it notes the time and all that it has promised: its tips, which are as high as any
 * batch that it has acked, and the block that it is locked on. Whatever it signs for that call counts at least those, and bears that
 * time. A receipt, or a block's commit, shares an honest process with the signers, so no caller can leave one out.
 */
final class RollSigner {
    /** A caller has no more under way, and so a liar can make it keep no more. */
    static final int CALLS_KEPT = 8;

    /** What a message costs beside its askers, in askers. */
    private static final int ASKERS_PER_MESSAGE = 50;

    /** What a caller may have it work out in the life of a call. That takes a few hundredths of a core. */
    private static final long MOST_ASKERS_AHEAD = 60_000;

    private final class Call {
        final int caller;
        final long number;
        final List<Asker> askers;
        final long cameNs = self.host().monotonicNs();
        final long wallNs = self.host().wallNs();
        final Heights tips = Heights.of(clerk.replicas(), Lane::goal);

        /** The height that the ledger must reach. Outside the first shard it is known only once it has. */
        long block = Long.MAX_VALUE;

        /** Present while the caller waits for a signature. */
        Optional<Heights> wanted;

        Optional<Clerk.Basis> basis = Optional.empty();
        Optional<RollMessage.Signed> signed = Optional.empty();

        Call(int caller, RollMessage.Call message) {
            this.caller = caller;
            this.number = message.number();
            this.askers = message.askers();
            this.wanted = message.atOnce() ? Optional.of(Heights.NONE) : Optional.empty();
        }
    }

    private final Self self;
    private final ControlLog log;
    private final Clerk clerk;
    private final Map<Integer, Deque<Call>> calls = new TreeMap<>();

    /** When what each caller has asked will be within its rate. */
    private final Map<Integer, Long> paidNs = new HashMap<>();

    private boolean looking;

    RollSigner(Self self, ControlLog log, Clerk clerk) {
        this.self = self;
        this.log = log;
        this.clerk = clerk;
    }

    void onCall(int caller, RollMessage.Call message) {
        int askers = message.askers().size();
        if (askers > RollMessage.MOST_ASKERS || !affords(caller, message.atOnce() ? askers : 0)) {
            return;
        }

        Call call = new Call(caller, message);
        Deque<Call> kept = calls.computeIfAbsent(caller, _ -> new ArrayDeque<>());
        kept.addFirst(call);
        if (kept.size() > CALLS_KEPT) {
            kept.removeLast();
        }

        if (self.shard() == 0) {
            call.block = log.promisedHeight();
        } else {
            log.whenCurrent(freshness -> {
                call.block = freshness == Freshness.CURRENT ? 0 : Long.MAX_VALUE;
                answer(call);
            });
        }
        answer(call);
    }

    void onRecall(int caller, RollMessage.Recall message) {
        for (Call call : calls.getOrDefault(caller, new ArrayDeque<>())) {
            if (call.number == message.number() && affords(caller, call.askers.size())) {
                call.wanted = Optional.of(Heights.of(message.frontiers()));
                answer(call);
                return;
            }
        }
    }

    private void answer(Call call) {
        if (!trySigning(call) && !looking) {
            looking = true;
            self.repeat(Timer.ROLL_LOOK.duration(), this::look);
        }
    }

    private boolean look() {
        looking = false;
        for (Deque<Call> kept : calls.values()) {
            for (Call call : kept) {
                looking |= !trySigning(call);
            }
        }
        return looking;
    }

    /** Says whether there is nothing more to wait for. */
    private boolean trySigning(Call call) {
        if (call.wanted.isEmpty() || self.host().monotonicNs() - call.cameNs > Timer.ROLL_LIFE.ns()) {
            return true;
        }
        Optional<Heights> heights =
                call.askers.stream().allMatch(asker -> asker.key().isEmpty())
                        ? Optional.of(Heights.NONE)
                        : heights(call.tips, call.wanted.get());
        if (heights.isEmpty() || log.ledger().height() < call.block) {
            return false;
        }

        call.wanted = Optional.empty();
        Optional<Clerk.Basis> basis = heights.map(clerk::basis);
        if (basis.equals(call.basis)) {
            call.signed.ifPresent(signed -> self.send(call.caller, signed));
            return true;
        }
        call.basis = basis;
        call.signed = Optional.empty();
        Boots boots = self.boots();
        clerk.roll(
                call.askers,
                heights.get(),
                roll -> new RollMessage.Signed(call.number, roll.statement(), vote(roll, call.wallNs, boots)),
                signed -> {
                    call.signed = Optional.of(signed);
                    self.send(call.caller, signed);
                });
        return true;
    }

    private Vote vote(Roll roll, long timeNs, Boots boots) {
        return Vote.cast(
                self.cluster(), self.shard(), roll.statement(), self.validator(), timeNs, boots, self.identity());
    }

    /** How far to count each lane, once all are held that far. A cut has every receipt, so it takes the place of the tips. */
    private Optional<Heights> heights(Heights tips, Heights wanted) {
        Map<Digest, Map<LaneId, Integer>> all = new HashMap<>();
        for (Replica replica : clerk.replicasAnd(wanted::names)) {
            Map<LaneId, Integer> heights = new HashMap<>();
            if (replica.isCut()) {
                replica.lanes().forEach(lane -> heights.put(lane.id(), lane.goal()));
            } else {
                heights.putAll(wanted.in(replica.auction()));
                tips.in(replica.auction()).forEach((lane, tip) -> heights.merge(lane, tip, Math::max));
            }

            for (Map.Entry<LaneId, Integer> lane : heights.entrySet()) {
                if (replica.find(lane.getKey()).map(Lane::held).orElse(0) < lane.getValue()) {
                    return Optional.empty();
                }
            }
            all.put(replica.auction(), heights);
        }
        return Optional.of(new Heights(all));
    }

    private boolean affords(int caller, int askers) {
        long nowNs = self.host().monotonicNs();
        long aheadNs = Math.max(0, paidNs.getOrDefault(caller, nowNs) - nowNs);
        if (aheadNs > Timer.ROLL_LIFE.ns()) {
            return false;
        }
        paidNs.put(caller, nowNs + aheadNs + (askers + ASKERS_PER_MESSAGE) * Timer.ROLL_LIFE.ns() / MOST_ASKERS_AHEAD);
        return true;
    }
}
