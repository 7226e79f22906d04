package gavel.core.opening;

import gavel.core.host.Self;
import gavel.core.message.OpeningMessage.Keys;
import gavel.core.message.OpeningMessage.Witnessed;
import gavel.core.opening.ChunkState.Open;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.KeyCheck;
import gavel.protocol.opening.Bodies;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.OpenBlinds;
import gavel.protocol.opening.OpenedBundle;
import gavel.protocol.opening.OpenedHeads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** This validator as one of the {@link Witnesses}: it checks another's keys, and signs what they open. */
final class KeyChecker {
    private record Question(int sender, ChunkId first) {}

    private final Parts parts;
    private final Self self;
    private final Witnesses witnesses;
    private final Consumer<OpenedBundle> onOpen;

    /** Kept so that asking again makes no job, and cannot keep the workers from taking over. */
    private final Map<Question, Witnessed> answers = new HashMap<>();

    KeyChecker(Parts parts, Witnesses witnesses, Consumer<OpenedBundle> onOpen) {
        this.parts = parts;
        this.self = parts.self();
        this.witnesses = witnesses;
        this.onOpen = onOpen;
    }

    /** Looks for a sender's keys under this chunk. */
    void review(ChunkId first, int sender) {
        Question question = new Question(sender, first);
        Witnessed answer = answers.get(question);
        if (answer != null) {
            parts.inbox().take(sender, first, Keys.class).ifPresent(_ -> self.send(sender, answer));
        } else if (parts.inbox()
                .peek(sender, first, Keys.class)
                .filter(this::canCheck)
                .isPresent()) {
            parts.jobs()
                    .add(
                            Step.WITNESS,
                            sender,
                            first,
                            () -> parts.inbox()
                                    .take(sender, first, Keys.class)
                                    .filter(keys ->
                                            canCheck(keys) && !parts.peers().isLiar(sender))
                                    .flatMap(keys -> witness(question, keys)));
        }
    }

    private boolean canCheck(Keys keys) {
        return keys.chunks().stream()
                .allMatch(id ->
                        parts.chunks().get(id).filter(ChunkState::isCombined).isPresent());
    }

    /** A chunk that is already open here needs no look at its keys: the signature is on the amounts. */
    private Optional<Job<?>> witness(Question question, Keys keys) {
        List<ChunkState> states = keys.chunks().stream()
                .map(id -> parts.chunks().get(id).orElseThrow())
                .toList();
        if (states.stream().mapToInt(state -> state.headCount(parts.heads())).sum() > ChunkId.MAX_SIZE) {
            parts.peers().caught(question.sender());
            return Optional.empty();
        }
        Map<ChunkId, OpenedHeads> open = new HashMap<>();
        Map<ChunkId, LockedChunk> locked = new HashMap<>();
        for (ChunkState state : states) {
            if (state.stage() instanceof Open(OpenedHeads heads)) {
                open.put(state.id, heads);
            } else {
                locked.put(state.id, LockedChunk.of(parts, state));
            }
        }
        OpenBlinds blinds = parts.blinds().open().orElseThrow();
        return Jobs.job(
                () -> check(keys, open, locked, blinds).map(witnesses::endorse),
                right -> right.ifPresentOrElse(
                        endorsed -> {
                            Witnessed answer = new Witnessed(parts.auction(), keys.chunks(), endorsed.signature());
                            answers.put(question, answer);
                            self.send(question.sender(), answer);
                            onOpen.accept(endorsed.opened());
                        },
                        () -> parts.peers().caught(question.sender())));
    }

    private Optional<OpenedBundle> check(
            Keys given, Map<ChunkId, OpenedHeads> open, Map<ChunkId, LockedChunk> locked, OpenBlinds blinds) {
        List<OpenedHeads> heads = new ArrayList<>();
        List<KeyCheck.Run> runs = new ArrayList<>();
        for (ChunkId id : given.chunks()) {
            LockedChunk chunk = locked.get(id);
            if (chunk == null) {
                heads.add(Objects.requireNonNull(open.get(id)));
                continue;
            }
            Elements keys = given.keys().get(heads.size());
            Bodies bodies = chunk.bodies();
            if (keys.size() != bodies.validCount()) {
                return Optional.empty();
            }
            runs.add(new KeyCheck.Run(
                    bodies.u(), bodies.blinded(), chunk.blind(self.cluster().key(), blinds), keys));
            heads.add(bodies.open(keys));
        }
        return Optional.of(new OpenedBundle(given.chunks(), heads))
                .filter(_ ->
                        runs.isEmpty() || KeyCheck.allPass(runs, self.host().random()));
    }
}
