package gavel.core.opening;

import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.ShardLimits;
import gavel.core.message.OpeningMessage.Keys;
import gavel.core.message.OpeningMessage.Unsealed;
import gavel.core.message.OpeningMessage.Witnessed;
import gavel.core.opening.ChunkState.Locked;
import gavel.core.opening.ChunkState.Open;
import gavel.core.opening.ChunkState.Uncombined;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.Signature;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.KeyCheck;
import gavel.crypto.tdh2.Unblinding;
import gavel.protocol.opening.Bodies;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.OpenBlinds;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.opening.OpenedHeads;
import gavel.protocol.opening.Places;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Turns W into amounts once the blinds are open. Computing K costs several times as much as checking it, so each
 * validator computes its own part, checks the keys for which it is one of the {@link Witnesses}, and takes their word
 * for the rest. It needs nobody: whatever does not come, it computes itself.
 */
final class Unblinder {

    /** From a later place, the chunk is most likely missing only here. */
    private static final int LAST_PLACE_TO_SEND = 2;

    private record Preparation(ChunkId chunk) {}

    /** Made for the combination and the heads that the chunk had then. A bar can change the first alone. */
    private record Ready(Locked locked, Places needless, Unblinding unblinding) {}

    private record Unblinded(Elements keys, OpenedHeads heads, Signature endorsement) {}

    private final Parts parts;
    private final Self self;
    private final Witnesses witnesses;
    private final boolean wanted;
    private final AmountsVerifier verifier;
    private final Consumer<ChunkState> onProgress;
    private final Map<ChunkId, Ready> prepared = new HashMap<>();

    /** Kept so that asking again makes no job, and cannot keep the workers from taking over. */
    private final Map<ChunkId, Signature> endorsed = new HashMap<>();

    private long able;
    private int mostPrepared;

    /** @param wanted false if nobody needs the amounts */
    Unblinder(Parts parts, Witnesses witnesses, boolean wanted, Consumer<ChunkState> onProgress) {
        this.wanted = wanted;
        this.parts = parts;
        this.self = parts.self();
        this.witnesses = witnesses;
        this.verifier = new AmountsVerifier(parts, onProgress);
        this.onProgress = onProgress;
        this.mostPrepared = ShardLimits.preparedChunksIn(self.host().heapBytes());
    }

    void prepareAtMost(int chunks) {
        if (chunks != mostPrepared && parts.blinds().open().isEmpty()) {
            mostPrepared = chunks;
            if (prepared.size() > chunks) {
                prepared.clear();
            }
            start(List.copyOf(parts.chunks().locked()));
        }
    }

    /** When validators fail, their chunks fall to others. */
    void advance() {
        long before = able;
        able = parts.peers().able();
        if (able != before) {
            start(List.copyOf(parts.chunks().locked()));
        }
    }

    /** Queues the chunks whose first turn this validator has. Until the blinds are open, idle workers prepare them. */
    void start(List<ChunkState> states) {
        for (ChunkState state : states) {
            if (!state.isLocked()) {
                prepared.remove(state.id);
            } else if (!mayOpen()) {
                parts.jobs().addOptional(new Preparation(state.id), () -> prepare(state));
            } else if (parts.turns().place(state) == 0) {
                parts.jobs().add(Step.UNBLIND, self.validator(), state.id, () -> unblind(state));
            }
        }
    }

    /**
     * Gives idle workers the chunks that others have not delivered, from the end that they reach last. They do not wait
     * out a backlog to help the one validator before this one: that is how faster machines come to do more.
     */
    void takeOver() {
        if (!mayOpen() || parts.jobs().busy()) {
            return;
        }
        Turns turns = parts.turns();
        parts.chunks().locked().stream()
                .filter(state -> turns.isDue(state, Timer.KEYS_TURN.ns())
                        || (turns.place(state) == 1 && parts.nowNs() - turns.readyNs(state) >= Timer.KEYS_TURN.ns()))
                .sorted(Comparator.comparingInt(turns::place).reversed())
                .forEachOrdered(state -> parts.jobs().addOptional(state.id, () -> unblind(state)));
    }

    /** Looks at a sender's keys or amounts for a chunk that has a combination here. */
    void review(ChunkState state, int sender) {
        if (!mayOpen()) {
            return;
        }
        if (!state.isLocked()) {
            parts.inbox().take(sender, state.id, Unsealed.class);
        } else if (parts.inbox().peek(sender, state.id, Unsealed.class).isPresent()) {
            verifier.add(state, sender);
        }
        Signature endorsement = endorsed.get(state.id);
        if (endorsement != null) {
            parts.inbox().take(sender, state.id, Keys.class).ifPresent(_ -> answer(state, sender, endorsement));
        } else if (parts.inbox().peek(sender, state.id, Keys.class).isPresent()) {
            parts.jobs().add(Step.WITNESS, sender, state.id, () -> witness(state, sender));
        }
    }

    /** Witnesses sign exactly the final heads, so that all sign the same whichever combination each holds. */
    private boolean mayOpen() {
        return wanted && parts.finder().isFinal() && parts.blinds().open().isPresent();
    }

    private Optional<Unblinding> ready(ChunkState state) {
        return Optional.ofNullable(prepared.get(state.id))
                .filter(ready -> ready.locked().equals(state.stage())
                        && ready.needless().equals(parts.heads().needless(state.id)))
                .map(Ready::unblinding);
    }

    /** Where bids have links, the heads keep changing until the cut. */
    private Optional<Job<?>> prepare(ChunkState state) {
        if (!(state.stage() instanceof Locked locked)
                || (state.ahead & able) != 0
                || (state.expectsLinks(parts.heads()) && !parts.finder().isFinal())
                || (prepared.size() >= mostPrepared && !prepared.containsKey(state.id))
                || ready(state).isPresent()
                || parts.blinds().open().isPresent()) {
            return Optional.empty();
        }
        Places needless = parts.heads().needless(state.id);
        return Jobs.job(
                () -> {
                    Bodies bodies = state.source.bodies(locked, needless);
                    return new Unblinding(bodies.u(), bodies.blinded());
                },
                made -> {
                    if (state.stage().equals(locked)) {
                        prepared.put(state.id, new Ready(locked, needless, made));
                    }
                });
    }

    private Optional<Job<?>> unblind(ChunkState state) {
        if (!(state.stage() instanceof Locked locked) || state.isAdvancing()) {
            return Optional.empty();
        }
        OpenBlinds blinds = parts.blinds().open().orElseThrow();
        Places needless = parts.heads().needless(state.id);
        Optional<Unblinding> ready = ready(state);
        boolean sends = parts.turns().place(state) <= LAST_PLACE_TO_SEND;
        parts.turns().take(state);
        return state.advancingJob(
                () -> {
                    Bodies bodies = state.source.bodies(locked, needless);
                    Scalar blind = blind(locked, blinds);
                    return unblinded(
                            state,
                            bodies,
                            ready.map(unblinding -> unblinding.keys(blind))
                                    .orElseGet(() -> Unblinding.keys(bodies.u(), bodies.blinded(), blind)));
                },
                done -> {
                    if (sends
                            && state.isLocked()
                            && self.active()
                            && !parts.turns().settled()) {
                        witnesses.call(
                                state, locked.combination().members(), done.keys(), done.heads(), done.endorsement());
                    }
                    endorsed.put(state.id, done.endorsement());
                    parts.chunks().move(state, new Open(done.heads()));
                    onProgress.accept(state);
                });
    }

    /** A chunk that is already open here needs no look at the keys: the signature is on the amounts. */
    private Optional<Job<?>> witness(ChunkState state, int sender) {
        if (state.isAdvancing()) {
            return Optional.empty();
        }
        return parts.inbox()
                .take(sender, state.id, Keys.class)
                .filter(_ -> !parts.peers().isLiar(sender))
                .flatMap(keys -> switch (state.stage()) {
                    case Locked locked -> check(state, sender, locked, keys.keys());
                    case Open(OpenedHeads heads) ->
                        Jobs.job(
                                () -> witnesses.endorse(state.id, heads),
                                endorsement -> answer(state, sender, endorsement));
                    case Uncombined _ -> Optional.empty();
                });
    }

    private Optional<Job<?>> check(ChunkState state, int sender, Locked locked, Elements keys) {
        OpenBlinds blinds = parts.blinds().open().orElseThrow();
        Places needless = parts.heads().needless(state.id);
        return state.advancingJob(
                () -> {
                    Bodies bodies = state.source.bodies(locked, needless);
                    Scalar blind = blind(locked, blinds);
                    return locked.prepared()
                                    .filter(_ -> bodies.areAllCombined())
                                    .map(ready -> ready.check().passes(keys, blind))
                                    .orElseGet(() -> KeyCheck.passes(
                                            bodies.u(),
                                            bodies.blinded(),
                                            keys,
                                            blind,
                                            self.host().random()))
                            ? Optional.of(unblinded(state, bodies, keys))
                            : Optional.<Unblinded>empty();
                },
                right -> {
                    right.ifPresentOrElse(
                            done -> {
                                answer(state, sender, done.endorsement());
                                parts.chunks().move(state, new Open(done.heads()));
                            },
                            () -> parts.peers().caught(sender));
                    onProgress.accept(state);
                });
    }

    private Unblinded unblinded(ChunkState state, Bodies bodies, Elements keys) {
        OpenedHeads heads = bodies.open(keys);
        return new Unblinded(keys, heads, witnesses.endorse(state.id, heads));
    }

    private void answer(ChunkState state, int asker, Signature endorsement) {
        endorsed.put(state.id, endorsement);
        self.send(asker, new Witnessed(parts.auction(), state.id, endorsement));
    }

    private Scalar blind(Locked locked, OpenBlinds blinds) {
        OpenedChunk opened = OpenedChunk.of(locked.combination(), blinds);
        return locked.prepared()
                .map(ready -> ready.members().combineScalars(opened.blinds()))
                .orElseGet(() -> opened.blind(self.cluster().key()));
    }
}
