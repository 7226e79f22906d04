package gavel.core.opening;

import gavel.core.message.OpeningMessage.Confirm;
import gavel.core.message.OpeningMessage.Propose;
import gavel.core.message.OpeningMessage.Shared;
import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Claim;
import gavel.crypto.tdh2.Fold;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Combination;
import gavel.protocol.opening.Heads;
import gavel.protocol.opening.Openable;
import gavel.protocol.opening.OpenedHeads;
import gavel.protocol.opening.Places;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * How far one chunk has got in this process. {@link Chunks} moves it, and only in these ways:
 *
 * <pre>
 * uncombined -> locked       a combination was verified
 * locked     -> open         its keys were computed or checked, or its amounts came with witnesses
 * locked     -> uncombined   it has a bid of a key that has been barred since, or a wrong blind from a log of version 1
 * </pre>
 */
final class ChunkState {
    sealed interface Stage {}

    /** It has what this validator gave to openers, which {@link Sharer} keeps for when it is asked again. */
    static final class Uncombined implements Stage {
        final Map<Integer, Offer> offers = new HashMap<>();

        /** By the positions that they skip. */
        Map<Places, Shared> shared = Map.of();

        /** Whether there has been any sign of a combination that this validator did not start. */
        boolean begunElsewhere;
    }

    /** An opener's latest proposal, the answer given to it, and the sums that were taken over it. */
    record Offer(Propose proposal, Confirm confirm, Fold fold) {}

    /** A verified combination. */
    record Locked(Combination combination, Openable openable) implements Stage {
        private static final int BYTES_PER_PROOF = 250;

        /** A boxed position, as each withdrawal has. */
        private static final int BYTES_PER_SHUT = 20;

        /** A bit for each member. */
        long quorum() {
            return combination.members().stream()
                    .mapToLong(member -> 1L << member)
                    .sum();
        }

        long heapBytes() {
            return (long) Element.SIZE * combination.claim().elements().size()
                    + (long) BYTES_PER_PROOF * combination.proofs().size()
                    + (long) BYTES_PER_SHUT * openable.shut().size();
        }
    }

    record Open(OpenedHeads heads) implements Stage {}

    final ChunkId id;
    final Source source;

    /** Every validator, in the order in which they open it and are asked to help with it. */
    final List<Integer> order;

    /** A bit for each validator whose turn to open it comes before this one's. */
    final long ahead;

    /** Since when it has been due for a combination. */
    long foundNs;

    private Stage stage = new Uncombined();
    private boolean advancing;
    private List<Integer> formerMembers = List.of();

    ChunkState(ChunkId id, Source source, List<Integer> order, int self, long foundNs) {
        this.id = id;
        this.source = source;
        this.order = order;
        this.ahead = order.stream()
                .takeWhile(other -> other != self)
                .mapToLong(other -> 1L << other)
                .sum();
        this.foundNs = foundNs;
    }

    Stage stage() {
        return stage;
    }

    /** Those of a combination that was dropped. They may still have their shares. */
    List<Integer> formerMembers() {
        return formerMembers;
    }

    int headCount(Heads heads) {
        return source.size() - heads.needlessIn(id);
    }

    /** Where under a quarter of the entries carry a link, few will get one either. */
    boolean expectsLinks(Heads heads) {
        return 4 * heads.linksIn(id) >= source.size();
    }

    boolean isCombined() {
        return !(stage instanceof Uncombined);
    }

    boolean isLocked() {
        return stage instanceof Locked;
    }

    /** What this validator made of a claim, if it has confirmed that and the chunk is still uncombined. */
    Optional<Offer> confirmed(Places skipped, Claim claim) {
        return stage instanceof Uncombined given
                ? given.offers.values().stream()
                        .filter(offer -> offer.proposal().skipped().equals(skipped)
                                && offer.proposal().claim().equals(claim))
                        .findFirst()
                : Optional.empty();
    }

    /** Whether a job is running that would move it on. There is one at a time. */
    boolean isAdvancing() {
        return advancing;
    }

    /** Such a job for these chunks, which must be started at once. */
    static <T> Optional<Jobs.Job<?>> advancingJob(List<ChunkState> states, Supplier<T> work, Consumer<T> then) {
        states.forEach(state -> state.advancing = true);
        return Jobs.job(work, result -> {
            states.forEach(state -> state.advancing = false);
            then.accept(result);
        });
    }

    void moveTo(Stage next) {
        if (stage instanceof Open || stage.getClass() == next.getClass()) {
            throw new IllegalStateException(id + " cannot go from " + stage + " to " + next);
        }
        if (stage instanceof Locked held && next instanceof Uncombined) {
            formerMembers = held.combination().members();
        }
        stage = next;
    }
}
