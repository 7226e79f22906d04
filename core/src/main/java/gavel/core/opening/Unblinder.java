package gavel.core.opening;

import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.ShardLimits;
import gavel.core.message.OpeningMessage.Keys;
import gavel.core.opening.ChunkState.Locked;
import gavel.core.opening.ChunkState.Open;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.Unblinding;
import gavel.protocol.opening.Bodies;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.OpenBlinds;
import gavel.protocol.opening.OpenedBundle;
import gavel.protocol.opening.OpenedHeads;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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
    private record Ready(LockedChunk from, Unblinding unblinding) {}

    private record Unblinded(Keys keys, Witnesses.Endorsed endorsed) {}

    private final Parts parts;
    private final Self self;
    private final Witnesses witnesses;
    private final boolean wanted;
    private final AmountsVerifier verifier;
    private final KeyChecker checker;
    private final Runnable onProgress;
    private final Map<ChunkId, Ready> prepared = new HashMap<>();

    private long able;
    private int mostPrepared;

    /** @param wanted false if nobody needs the amounts */
    Unblinder(Parts parts, Witnesses witnesses, boolean wanted, Runnable onProgress) {
        this.wanted = wanted;
        this.parts = parts;
        this.self = parts.self();
        this.witnesses = witnesses;
        this.verifier = new AmountsVerifier(parts, this::open);
        this.checker = new KeyChecker(parts, witnesses, this::open);
        this.onProgress = onProgress;
        this.mostPrepared = ShardLimits.preparedChunksIn(self.heapSpace().cacheBytes());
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
        List<ChunkState> own = new ArrayList<>();
        for (ChunkState state : states) {
            if (!state.isLocked()) {
                prepared.remove(state.id);
            } else if (!mayOpen()) {
                parts.jobs().addOptional(new Preparation(state.id), () -> prepare(state));
            } else if (parts.turns().place(state) == 0 && !state.isAdvancing()) {
                own.add(state);
            }
        }
        own.sort(Comparator.comparingLong(state -> ((Locked) state.stage()).quorum()));
        bundles(own)
                .forEach(bundle ->
                        parts.jobs().add(Step.UNBLIND, self.validator(), bundle.getFirst().id, () -> unblind(bundle)));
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
        List<ChunkState> due = parts.chunks().locked().stream()
                .filter(state -> !state.isAdvancing())
                .filter(state -> turns.isDue(state, Timer.KEYS_TURN.ns())
                        || (turns.place(state) == 1 && parts.nowNs() - turns.readyNs(state) >= Timer.KEYS_TURN.ns()))
                .sorted(Comparator.comparingInt(turns::place).reversed())
                .toList();
        bundles(due).forEach(bundle -> parts.jobs().addOptional(bundle.getFirst().id, () -> unblind(bundle)));
    }

    /** Looks at a sender's keys or amounts for a chunk that has a combination here. */
    void review(ChunkState state, int sender) {
        if (mayOpen()) {
            verifier.review(state.id, sender);
            checker.review(state.id, sender);
        }
    }

    private List<List<ChunkState>> bundles(List<ChunkState> states) {
        List<List<ChunkState>> bundles = new ArrayList<>();
        int heads = 0;
        for (ChunkState state : states) {
            int more = state.headCount(parts.heads());
            if (bundles.isEmpty()
                    || heads + more > ChunkId.MAX_SIZE
                    || bundles.getLast().size() == OpenedBundle.MAX_CHUNKS) {
                bundles.add(new ArrayList<>());
                heads = 0;
            }
            bundles.getLast().add(state);
            heads += more;
        }
        return bundles;
    }

    /** Witnesses sign exactly the final heads, so that all sign the same whichever combination each holds. */
    private boolean mayOpen() {
        return wanted && parts.finder().isFinal() && parts.blinds().open().isPresent();
    }

    private Optional<Unblinding> ready(ChunkState state) {
        return Optional.ofNullable(prepared.get(state.id))
                .filter(ready -> ready.from().equals(LockedChunk.of(parts, state)))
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
        LockedChunk chunk = LockedChunk.of(parts, state);
        return Jobs.job(
                () -> {
                    Bodies bodies = chunk.bodies();
                    return new Unblinding(bodies.u(), bodies.blinded());
                },
                made -> {
                    if (state.stage().equals(locked)) {
                        prepared.put(state.id, new Ready(chunk, made));
                    }
                });
    }

    private Optional<Job<?>> unblind(List<ChunkState> bundle) {
        List<ChunkState> states = bundle.stream()
                .filter(state -> state.isLocked() && !state.isAdvancing())
                .toList();
        if (states.isEmpty()) {
            return Optional.empty();
        }
        OpenBlinds blinds = parts.blinds().open().orElseThrow();
        List<ChunkId> ids = states.stream().map(state -> state.id).toList();
        List<LockedChunk> chunks =
                states.stream().map(state -> LockedChunk.of(parts, state)).toList();
        List<Optional<Unblinding>> ready = states.stream().map(this::ready).toList();
        boolean sends = states.stream().anyMatch(state -> parts.turns().place(state) <= LAST_PLACE_TO_SEND);
        states.forEach(parts.turns()::take);
        return ChunkState.advancingJob(states, () -> unblind(ids, chunks, ready, blinds), done -> {
            if (sends
                    && states.stream().anyMatch(ChunkState::isLocked)
                    && self.active()
                    && !parts.turns().settled()) {
                witnesses.call(states.getFirst(), done.keys(), done.endorsed());
            }
            open(done.endorsed().opened());
        });
    }

    private Unblinded unblind(
            List<ChunkId> ids, List<LockedChunk> chunks, List<Optional<Unblinding>> ready, OpenBlinds blinds) {
        List<Elements> keys = new ArrayList<>();
        List<OpenedHeads> heads = new ArrayList<>();
        for (LockedChunk chunk : chunks) {
            Bodies bodies = chunk.bodies();
            Scalar blind = chunk.blind(self.cluster().key(), blinds);
            keys.add(ready.get(keys.size())
                    .map(unblinding -> unblinding.keys(blind))
                    .orElseGet(() -> Unblinding.keys(bodies.u(), bodies.blinded(), blind)));
            heads.add(bodies.open(keys.getLast()));
        }
        return new Unblinded(new Keys(parts.auction(), ids, keys), witnesses.endorse(new OpenedBundle(ids, heads)));
    }

    private void open(OpenedBundle opened) {
        for (int i = 0; i < opened.chunks().size(); i++) {
            Open next = new Open(opened.heads().get(i));
            prepared.remove(opened.chunks().get(i));
            parts.chunks()
                    .get(opened.chunks().get(i))
                    .filter(ChunkState::isLocked)
                    .ifPresent(state -> parts.chunks().move(state, next));
        }
        onProgress.run();
    }
}
