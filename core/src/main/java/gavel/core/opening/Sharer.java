package gavel.core.opening;

import gavel.core.host.Self;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.Confirm;
import gavel.core.message.OpeningMessage.Invite;
import gavel.core.message.OpeningMessage.Propose;
import gavel.core.message.OpeningMessage.Shared;
import gavel.core.opening.ChunkState.Offer;
import gavel.core.opening.ChunkState.Uncombined;
import gavel.core.opening.Gate.Permit;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.protocol.opening.Chunk;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Combination;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.Places;
import gavel.protocol.opening.Testimony;
import gavel.wire.Digest;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Answers openers: with this validator's shares of a chunk, and then with its proved share of their proposal.
 * A request waits until the heads that are known here allow what it skips, since its opener may have seen more of the lanes.
 */
final class Sharer {
    private final Parts parts;
    private final Inbox inbox;
    private final Consumer<ChunkState> review;

    /** {@code review} looks again at everything that is waiting for a chunk. */
    Sharer(Parts parts, Consumer<ChunkState> review) {
        this.parts = parts;
        this.inbox = parts.inbox();
        this.review = review;
    }

    /** Does what is now possible about an opener's messages for a chunk that has no combination here. */
    void review(ChunkState state, Uncombined given, int opener) {
        wanted(opener, state.id).ifPresent(skipped -> {
            given.begunElsewhere = true;
            Shared shared = given.shared.get(skipped);
            if (shared != null) {
                onEnough(opener, state.id);
                parts.self().send(opener, shared);
            } else if (inbox.peek(opener, state.id, Ask.class).isPresent()) {
                parts.jobs().add(Step.SHARE, parts.self().validator(), state.id, () -> share(state, given));
            } else {
                parts.jobs().addOptional(state.id, () -> share(state, given));
            }
        });
        proposal(opener, state.id).ifPresent(propose -> {
            // With only a quorum up, all who take a chunk over make the same proposal.
            Optional<Offer> offer = given.offers.values().stream()
                    .filter(it -> it.proposal().equals(propose))
                    .findFirst();
            if (offer.isPresent()) {
                inbox.take(opener, state.id, Propose.class);
                answer(state, opener, offer.get());
            } else {
                parts.jobs().add(Step.FOLD, opener, state.id, () -> confirm(state, opener));
            }
        });
    }

    void onEnough(int opener, ChunkId chunk) {
        inbox.take(opener, chunk, Ask.class);
        inbox.take(opener, chunk, Invite.class);
    }

    /** What the opener's request skips. */
    private Optional<Places> wanted(int opener, ChunkId chunk) {
        return inbox.peek(opener, chunk, Ask.class)
                .map(Ask::skipped)
                .or(() -> inbox.peek(opener, chunk, Invite.class).map(Invite::skipped))
                .filter(skipped -> parts.heads().allow(chunk, skipped));
    }

    private Optional<Propose> proposal(int opener, ChunkId chunk) {
        return inbox.peek(opener, chunk, Propose.class)
                .filter(propose -> parts.heads().allow(chunk, propose.skipped()));
    }

    private Optional<Job<?>> share(ChunkState state, Uncombined given) {
        Set<Places> requests = state.order.stream()
                .flatMap(opener -> wanted(opener, state.id).stream())
                .collect(Collectors.toSet());
        if (state.isCombined()
                || parts.jobs().isSharing(state.id)
                || given.shared.keySet().containsAll(requests)) {
            return Optional.empty();
        }
        Form form = parts.gate().ownForm();
        return parts.gate()
                .permit(form)
                .flatMap(permit -> Jobs.job(
                        () -> requests.stream()
                                .collect(Collectors.toMap(
                                        skipped -> skipped,
                                        skipped -> new Shared(
                                                parts.auction(),
                                                state.id,
                                                skipped,
                                                form,
                                                state.source.shares(skipped, permit, form)))),
                        shared -> {
                            given.shared = shared;
                            review.accept(state);
                        }));
    }

    private Optional<Job<?>> confirm(ChunkState state, int opener) {
        Optional<Permit> permit =
                proposal(opener, state.id).flatMap(propose -> parts.gate().permit(propose.form()));
        if (permit.isEmpty() || state.isCombined()) {
            return Optional.empty();
        }
        Propose propose = inbox.take(opener, state.id, Propose.class).orElseThrow();
        return Jobs.job(() -> confirm(state, propose, permit.get()), confirmation -> {
            confirmation.ifPresentOrElse(
                    offer -> answer(state, opener, offer), () -> parts.peers().caught(opener));
            review.accept(state);
        });
    }

    private Optional<Offer> confirm(ChunkState state, Propose propose, Permit permit) {
        Chunk chunk = state.source.checked(propose.skipped());
        Digest claim = Combination.digest(propose.skipped(), propose.claim());
        Self self = parts.self();
        return permit.confirm(chunk, propose.claim()).map(made -> {
            Digest statement = Testimony.statement(
                    parts.auction(),
                    self.shard(),
                    state.id,
                    claim,
                    chunk.openable(),
                    made.fold().sums());
            Confirm confirm = new Confirm(
                    parts.auction(),
                    state.id,
                    propose.form(),
                    claim,
                    made.proof(),
                    self.identity().sign(statement));
            return new Offer(propose, confirm, made.fold());
        });
    }

    private void answer(ChunkState state, int opener, Offer offer) {
        if (state.stage() instanceof Uncombined given) {
            given.offers.put(opener, offer);
            parts.self().send(opener, offer.confirm());
        } else {
            CombinationStore.serve(parts.self(), opener, parts.auction(), state.id);
        }
    }
}
