package gavel.core.opening;

import gavel.core.fetch.Fetcher;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.Invite;
import gavel.core.message.OpeningMessage.Propose;
import gavel.core.message.OpeningMessage.Proved;
import gavel.core.message.OpeningMessage.Want;
import gavel.core.message.OpeningMessage.Whole;
import gavel.core.opening.ChunkState.Locked;
import gavel.core.opening.ChunkState.Offer;
import gavel.core.opening.ChunkState.Stage;
import gavel.core.opening.ChunkState.Uncombined;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.crypto.group.Element;
import gavel.protocol.opening.Chunk;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Combination;
import gavel.protocol.opening.Openable;
import gavel.protocol.opening.Places;
import gavel.protocol.opening.Testimony;
import gavel.wire.Digest;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Verifies and stores each chunk's combination, fetches those that did not arrive, and hands them on. */
final class CombinationStore {
    private static final int MAX_WANTED = 64;
    private static final int MISSES_IN_VAIN = 3;
    private static final int WANTED_IN_VAIN = 2;
    private static final int MOST_IN_A_JOB = 16;

    private record Pending(ChunkState state, int sender) {}

    private record Offered(ChunkState state, int sender, Whole whole, IntFunction<Element> shareKeys) {}

    private record Task() {}

    private final Parts parts;
    private final Self self;
    private final Inbox inbox;
    private final Consumer<ChunkState> review;
    private final Fetcher<ChunkId> fetcher;

    /** The combinations stay in the inbox. One job runs at a time, and verifies together those that came while it waited. */
    private final SequencedSet<Pending> pending = new LinkedHashSet<>();

    /** The chunks that were found so late that the others have had time to combine them. */
    private final Set<ChunkId> foundLate = new HashSet<>();

    /**
     * Whether nobody seems to have what is missing here, as when all wait for one slow member. Questions about every chunk
     * would then take much of that member's time.
     */
    private boolean inVain;

    CombinationStore(Parts parts, Consumer<ChunkState> review) {
        this.parts = parts;
        this.self = parts.self();
        this.inbox = parts.inbox();
        this.review = review;
        this.fetcher = new Fetcher<>(
                self,
                Timer.COMBINATION_FETCH.duration(),
                () -> self.holders().stream()
                        .filter(peer -> !parts.peers().isLiar(peer.validator()))
                        .toList(),
                chunk -> new Want(parts.auction(), chunk));
    }

    static void serve(Self self, int to, Digest auction, ChunkId chunk) {
        stored(self, auction, chunk).ifPresent(whole -> self.send(to, whole));
    }

    /** Takes up what an earlier boot stored, which it had verified. Without testimony it needs a job, like anyone's. */
    void load(ChunkState state, long longAgoNs) {
        Optional<Whole> stored = stored(self, parts.auction(), state.id);
        stored.ifPresent(whole -> whole.testimony()
                .filter(_ -> isUsable(whole.combination()))
                .ifPresentOrElse(
                        word -> parts.chunks().move(state, new Locked(whole.combination(), word.openable())),
                        () -> inbox.put(self.validator(), whole)));
        if (stored.isEmpty() && state.source.stampNs() < longAgoNs && state.stage() instanceof Uncombined chunk) {
            foundLate.add(state.id);
            chunk.begunElsewhere = true;
        }
    }

    private static Optional<Whole> stored(Self self, Digest auction, ChunkId chunk) {
        return Tables.COMBINATIONS
                .get(self.store(), auction, chunk)
                .map(combination -> new Whole(
                        auction,
                        combination,
                        Tables.TESTIMONIES.get(self.store(), auction, chunk, combination.digest())));
    }

    /** Does what is now possible about a sender's messages for a chunk. */
    void review(ChunkState state, int sender) {
        if (!(state.stage() instanceof Uncombined chunk)) {
            List.of(Invite.class, Proved.class, Whole.class).forEach(kind -> inbox.take(sender, state.id, kind));
            Optional<Ask> asked = inbox.take(sender, state.id, Ask.class);
            asked.ifPresent(ask -> inbox.setAside(sender, ask));
            boolean proposed = inbox.take(sender, state.id, Propose.class).isPresent();
            if ((asked.isPresent() || proposed) && sender != self.validator()) {
                serve(self, sender, parts.auction(), state.id);
            }
            return;
        }
        if (!parts.jobs().isRunning(Step.FOLD, sender, state.id)) {
            inbox.take(sender, state.id, Proved.class).ifPresent(proved -> join(state.id, chunk, sender, proved));
        }
        if (inbox.peek(sender, state.id, Whole.class).isPresent()) {
            chunk.begunElsewhere = true;
            pending.add(new Pending(state, sender));
            queue();
        }
    }

    /** Asks for the combinations that are overdue, the oldest first. */
    void fetchOverdue() {
        Turns turns = parts.turns();
        List<ChunkId> overdue = parts.chunks().uncombined().stream()
                .limit(MAX_WANTED)
                .filter(state ->
                        foundLate.contains(state.id) || turns.waitedNs(turns.readyNs(state)) >= turns.retryNs())
                .map(state -> state.id)
                .toList();
        inVain |= !overdue.isEmpty() && fetcher.misses(overdue.getFirst()) >= MISSES_IN_VAIN;
        for (int at = 0; at < overdue.size(); at++) {
            if (!inVain || at < WANTED_IN_VAIN) {
                fetcher.want(overdue.get(at));
            } else {
                fetcher.pause(overdue.get(at));
            }
        }
    }

    void stop() {
        fetcher.dropIf(_ -> true);
    }

    /** Puts an opener's proofs together with its proposal, or asks for both if that was lost. */
    private void join(ChunkId id, Uncombined chunk, int opener, Proved proved) {
        inbox.take(opener, id, Propose.class)
                .or(() -> Optional.ofNullable(chunk.offers.get(opener)).map(Offer::proposal))
                .filter(propose ->
                        Combination.digest(propose.skipped(), propose.claim()).equals(proved.claim()))
                .map(propose -> proved.with(propose.skipped(), propose.claim()))
                .ifPresentOrElse(
                        whole -> inbox.put(opener, whole), () -> self.send(opener, new Want(parts.auction(), id)));
    }

    private void queue() {
        if (!pending.isEmpty()) {
            parts.jobs().add(Step.ACCEPT, self.validator(), new Task(), this::accept);
        }
    }

    private Optional<Job<?>> accept() {
        Map<ChunkState, Offered> taken = new LinkedHashMap<>();
        while (!pending.isEmpty() && taken.size() < MOST_IN_A_JOB) {
            Pending next = pending.removeFirst();
            ChunkState state = next.state();
            if (!state.isCombined() && !state.isAdvancing() && !taken.containsKey(state)) {
                inbox.peek(next.sender(), state.id, Whole.class)
                        .filter(whole -> isUsable(whole.combination()))
                        .flatMap(_ -> inbox.take(next.sender(), state.id, Whole.class))
                        .ifPresent(whole -> taken.put(
                                state,
                                new Offered(
                                        state,
                                        next.sender(),
                                        whole,
                                        parts.blinds().shareKeys(whole.form()))));
            }
        }
        List<Offered> all = List.copyOf(taken.values());
        if (all.isEmpty()) {
            return Optional.empty();
        }
        return ChunkState.advancingJob(List.copyOf(taken.keySet()), () -> verify(all), verified -> {
            for (int i = 0; i < all.size(); i++) {
                Offered offered = all.get(i);
                verified.get(i)
                        .ifPresentOrElse(
                                openable -> keep(
                                        offered.state(),
                                        offered.sender(),
                                        offered.whole(),
                                        new Locked(offered.whole().combination(), openable)),
                                () -> parts.peers().caught(offered.sender()));
            }
            taken.keySet().forEach(review);
            queue();
        });
    }

    /** Whether it has the right positions, every blind in it is in the log here, and none is known to be wrong. */
    private boolean isUsable(Combination combination) {
        return parts.chunks().fits(combination)
                && combination.members().stream()
                        .allMatch(member -> parts.blinds().admit(member, combination.form()));
    }

    /** Empty for those that are forged. Each is looked at alone only if some is. */
    private List<Optional<Openable>> verify(List<Offered> all) {
        boolean together = all.size() > 1 && areTestified(all);
        return all.stream().map(offered -> openableIfProved(offered, together)).toList();
    }

    /** It passes over those that have no testimony. */
    private boolean areTestified(List<Offered> all) {
        return Testimony.provesAll(
                self.cluster(),
                parts.auction(),
                self.shard(),
                all.stream()
                        .flatMap(one -> one
                                .whole()
                                .testimony()
                                .map(word -> new Testimony.Case(one.whole().combination(), word, one.shareKeys()))
                                .stream())
                        .toList());
    }

    private Optional<Openable> openableIfProved(Offered offered, boolean isTestified) {
        Whole whole = offered.whole();
        Source source = offered.state().source;
        IntFunction<Element> shareKeys = offered.shareKeys();
        Combination combination = whole.combination();
        if (whole.testimony().isPresent()) {
            return whole.testimony()
                    .filter(_ -> isTestified || areTestified(List.of(offered)))
                    .map(Testimony::openable)
                    .filter(openable -> openable.size() == combination.skips().rest(source.size()).length);
        }
        if (!combination.skips().isEmpty()) {
            // Only the testimony says that its members agreed to skip these.
            return Optional.empty();
        }
        Chunk chunk = source.checked(Places.NONE);
        return chunk.ciphertexts()
                .fold(combination.claim())
                .filter(fold -> fold.provesCombination(combination.proofs(), shareKeys))
                .map(_ -> chunk.openable());
    }

    /** The blinds may have opened while it was being verified, so it is judged once more. */
    private void keep(ChunkState state, int sender, Whole whole, Stage next) {
        Combination combination = whole.combination();
        if (isUsable(combination)) {
            whole.testimony()
                    .ifPresent(testimony -> Tables.TESTIMONIES.put(
                            self.store(), testimony, parts.auction(), whole.chunk(), combination.digest()));
            Tables.keep(self.store(), Tables.COMBINATIONS, combination, parts.auction(), whole.chunk());
            inVain &= state.confirmed(combination.skips(), combination.claim()).isPresent();
            parts.chunks().move(state, next);
            // The sender has the combination, so whatever it still asks needs no answer.
            List.of(Ask.class, Propose.class).forEach(kind -> inbox.take(sender, state.id, kind));
            foundLate.remove(state.id);
            fetcher.received(state.id, new Peer(sender, self.shard()));
            fetcher.extendWaits();
        }
    }
}
