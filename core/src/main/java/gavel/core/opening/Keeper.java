package gavel.core.opening;

import gavel.core.Self;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.Propose;
import gavel.core.message.OpeningMessage.Proved;
import gavel.core.message.OpeningMessage.Want;
import gavel.core.message.OpeningMessage.Whole;
import gavel.core.opening.ChunkState.Locked;
import gavel.core.opening.ChunkState.Offer;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.Fold;
import gavel.crypto.tdh2.Unblinding;
import gavel.protocol.opening.Chunk;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Combination;
import gavel.protocol.opening.Form;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Verifies and stores each chunk's combination, fetches those that did not arrive, and hands them on. */
final class Keeper {
    private static final int MAX_WANTED = 64;

    private sealed interface Verdict {
        record Forged() implements Verdict {}

        record Blinded(Unblinding unblinding) implements Verdict {}

        record Plain(long[] amounts) implements Verdict {}
    }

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
        long longAgoNs = parts.nowNs() - parts.turns().retryNs();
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
        inbox.take(opener, state.id, Propose.class)
                .or(() -> Optional.ofNullable(state.offers.get(opener)).map(Offer::proposal))
                .map(Propose::claim)
                .filter(claim -> claim.digest().equals(proved.claim()))
                .map(claim ->
                        new Whole(parts.auction(), new Combination(state.id, proved.form(), claim, proved.proofs())))
                .ifPresentOrElse(
                        whole -> inbox.put(opener, whole),
                        () -> self.send(opener, new Want(parts.auction(), state.id)));
    }

    private Optional<Job<?>> accept(ChunkState state, int sender) {
        Optional<Combination> offered =
                inbox.peek(sender, state.id, Whole.class).map(Whole::combination);
        if (state.held || state.accepting || offered.filter(this::isUsable).isEmpty()) {
            return Optional.empty();
        }
        inbox.take(sender, state.id, Whole.class);
        Combination combination = offered.orElseThrow();
        Optional<Fold> folded = Optional.ofNullable(state.offers.get(sender))
                .filter(offer -> offer.proposal().claim().equals(combination.claim()))
                .map(Offer::fold);
        IntFunction<Element> shareKeys = parts.blinds().shareKeys(combination.form());
        state.accepting = true;
        return Jobs.job(() -> verify(state.chunk, combination, folded, shareKeys), verdict -> {
            state.accepting = false;
            switch (verdict) {
                case Verdict.Forged _ -> parts.turns().caught(sender);
                case Verdict.Blinded(Unblinding unblinding) ->
                    keep(state, combination, () -> parts.chunks().lock(state, new Locked(combination, unblinding)));
                case Verdict.Plain(long[] amounts) ->
                    keep(state, combination, () -> parts.chunks().open(state, amounts));
            }
            review.accept(state);
        });
    }

    /** Whether every blind in it is in the log here, and none is known to be wrong. */
    private boolean isUsable(Combination combination) {
        return combination.form() == Form.PLAIN
                || combination.members().stream()
                        .allMatch(member -> parts.blinds().admit(member, Form.BLINDED));
    }

    private Verdict verify(
            Chunk chunk, Combination combination, Optional<Fold> folded, IntFunction<Element> shareKeys) {
        if (folded.or(() -> chunk.ciphertexts().fold(combination.claim()))
                .filter(fold -> fold.provesCombination(combination.proofs(), shareKeys))
                .isEmpty()) {
            return new Verdict.Forged();
        }
        Elements elements = combination.claim().elements();
        return combination.form() == Form.PLAIN
                ? new Verdict.Plain(chunk.amounts(elements))
                : new Verdict.Blinded(new Unblinding(
                        chunk.ciphertexts(), elements, self.host().random()));
    }

    /** The blinds may have opened while it was being verified, so it is judged once more. */
    private void keep(ChunkState state, Combination combination, Runnable hold) {
        if (isUsable(combination)) {
            Tables.keep(self.store(), Tables.COMBINATIONS, combination, parts.auction(), state.id);
            hold.run();
        }
    }
}
