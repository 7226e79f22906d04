package gavel.core.opening;

import gavel.core.Self;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.Propose;
import gavel.core.message.OpeningMessage.Proved;
import gavel.core.message.OpeningMessage.Want;
import gavel.core.message.OpeningMessage.Whole;
import gavel.core.opening.ChunkState.Offer;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.Fold;
import gavel.protocol.opening.Chunk;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Combination;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Verifies and stores each chunk's combination, fetches those that did not arrive, and hands them on. */
final class Keeper {
    private static final int MAX_WANTED = 64;

    private final Parts parts;
    private final Self self;
    private final Inbox inbox;
    private final Consumer<ChunkState> review;

    Keeper(Parts parts, Consumer<ChunkState> review) {
        this.parts = parts;
        this.self = parts.self();
        this.inbox = parts.inbox();
        this.review = review;
    }

    static void serve(Self self, int to, Digest auction, ChunkId chunk) {
        Tables.COMBINATIONS
                .get(self.store(), auction, chunk)
                .ifPresent(stored -> self.send(to, new Whole(auction, stored)));
    }

    /** Takes up what an earlier boot stored. It is verified again, like anyone's. */
    void load(ChunkState state) {
        Tables.COMBINATIONS
                .get(self.store(), parts.auction(), state.id)
                .ifPresent(stored -> inbox.put(self.validator(), new Whole(parts.auction(), stored)));
    }

    /** Does what is now possible about a sender's messages for a chunk. */
    void review(ChunkState state, int sender) {
        if (state.held) {
            List.of(Propose.class, Proved.class, Whole.class).forEach(kind -> inbox.take(sender, state.id, kind));
            inbox.take(sender, state.id, Ask.class)
                    .filter(_ -> sender != self.validator())
                    .ifPresent(_ -> serve(self, sender, parts.auction(), state.id));
            return;
        }
        if (!parts.jobs().isRunning(Step.FOLD, sender, state.id)) {
            inbox.take(sender, state.id, Proved.class).ifPresent(proved -> join(state, sender, proved));
        }
        if (inbox.peek(sender, state.id, Whole.class).isPresent()) {
            state.attend(sender, Whole.class, parts.nowNs());
            parts.jobs().add(Step.ACCEPT, sender, state.id, () -> accept(state, sender));
        }
    }

    /** Asks one peer after another for each combination that is overdue, the oldest first. */
    void fetchOverdue() {
        long longAgoNs = parts.nowNs() - parts.turns().patienceNs();
        parts.chunks().unheld().stream()
                .filter(state -> parts.turns().readyNs(state) <= longAgoNs)
                .limit(MAX_WANTED)
                .filter(state -> Math.max(state.wantedNs, state.attendedNs) <= longAgoNs)
                .forEach(state -> want(state, self.liveness().nextOther()));
    }

    private void want(ChunkState state, int peer) {
        state.wantedNs = parts.nowNs();
        self.send(peer, new Want(parts.auction(), state.id));
    }

    /** Puts an opener's proofs together with its proposal, or asks for both if that was lost. */
    private void join(ChunkState state, int opener, Proved proved) {
        Optional<Elements> elements = inbox.take(opener, state.id, Propose.class)
                .map(Propose::elements)
                .or(() -> Optional.ofNullable(state.offers.get(opener)).map(Offer::elements))
                .filter(proposed -> proposed.digest().equals(proved.proposal()));
        if (elements.isPresent()) {
            inbox.put(opener, new Whole(parts.auction(), new Combination(state.id, elements.get(), proved.proofs())));
        } else {
            self.send(opener, new Want(parts.auction(), state.id));
        }
    }

    private Optional<Job<?>> accept(ChunkState state, int sender) {
        if (state.held || state.accepting) {
            return Optional.empty();
        }
        return inbox.take(sender, state.id, Whole.class).map(Whole::combination).flatMap(combination -> {
            Optional<Fold> folded = Optional.ofNullable(state.offers.get(sender))
                    .filter(offer -> offer.elements().equals(combination.elements()))
                    .map(Offer::fold);
            state.accepting = true;
            return Jobs.job(() -> verify(state.chunk, combination, folded), amounts -> {
                state.accepting = false;
                amounts.ifPresentOrElse(
                        cents -> keep(state, combination, cents),
                        () -> parts.turns().caught(sender));
                review.accept(state);
            });
        });
    }

    private static Optional<long[]> verify(Chunk chunk, Combination combination, Optional<Fold> folded) {
        return folded.or(() -> chunk.ciphertexts().fold(combination.elements()))
                .filter(fold -> fold.provesKeys(combination.proofs()))
                .map(_ -> chunk.amounts(combination.elements()));
    }

    private void keep(ChunkState state, Combination combination, long[] amounts) {
        Tables.COMBINATIONS.put(self.store(), combination, parts.auction(), state.id);
        // Peers are served from the store, which need not show a write before it is synced.
        self.store().afterSync(() -> {});
        parts.chunks().hold(state);
        parts.chunks().open(state, amounts);
    }
}
