package gavel.core.opening;

import gavel.core.Self;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.Confirm;
import gavel.core.message.OpeningMessage.Propose;
import gavel.core.message.OpeningMessage.Proved;
import gavel.core.message.OpeningMessage.Shared;
import gavel.core.message.OpeningMessage.Want;
import gavel.core.message.OpeningMessage.Whole;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.opening.Combination;
import gavel.protocol.opening.Form;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This validator as the opener of one chunk.
 *
 * <pre>
 * collecting -> proposed     a quorum's shares have come, and are combined
 * proposed   -> proved       those same validators have confirmed, and their proofs hold
 * proposed   -> collecting   one of them lied
 * proposed   -> proposed     one of them is slow, and a quorum of faster ones has confirmed
 * </pre>
 */
final class Attempt {
    private static final long MAX_RETRY_NS = Duration.ofSeconds(2).toNanos();
    /** How long a validator that failed to confirm is passed over where there is a choice. */
    private static final long SUSPICION_NS = Duration.ofSeconds(3).toNanos();

    private static final long NEVER = Long.MAX_VALUE / 2;

    private final ChunkState state;
    private final Form form;
    private final Parts parts;
    private final Self self;
    private final long[] suspectUntilNs;
    private final Consumer<ChunkState> review;
    /** In order of arrival. */
    private final Map<Integer, Shared> shares = new LinkedHashMap<>();

    private final Map<Integer, ShareProof> confirmations = new HashMap<>();
    private @Nullable Proposal proposal;
    private boolean proved;
    private long roundBeganNs;
    /** When a quorum had first answered in this round. */
    private long quorumNs = NEVER;

    private long retryNs;

    /** {@code suspectUntilNs} is by validator, and common to all attempts. */
    Attempt(Parts parts, ChunkState state, long[] suspectUntilNs, Consumer<ChunkState> review) {
        this.parts = parts;
        this.self = parts.self();
        this.state = state;
        this.form = parts.blinds().form();
        this.suspectUntilNs = suspectUntilNs;
        this.review = review;
        beginRound(null);
        self.broadcast(new Ask(parts.auction(), state.id, form));
    }

    /** Whether its chunk has a combination, or the blinds have opened since it began. */
    boolean isOver() {
        return state.held || form != parts.blinds().form();
    }

    void onShared(int sender, Shared shared) {
        shares.putIfAbsent(sender, shared);
        step();
    }

    void onConfirm(int sender, Confirm confirm) {
        if (proposal != null
                && confirm.form() == form
                && confirm.claim().equals(proposal.digest())
                && confirm.proof().validator() == sender) {
            confirmations.putIfAbsent(sender, confirm.proof());
            step();
        }
    }

    void tick() {
        long nowNs = parts.nowNs();
        if (!proved && nowNs >= retryNs) {
            retryNs = nowNs + Math.min(nowNs - roundBeganNs, MAX_RETRY_NS);
            self.liveness().living().forEach(this::remind);
        }
        step();
    }

    private void remind(int validator) {
        if (!shares.containsKey(validator)) {
            self.send(validator, new Ask(parts.auction(), state.id, form));
        }
        if (proposal != null && !confirmations.containsKey(validator)) {
            // One that holds another opener's combination confirms nothing more.
            self.send(validator, new Want(parts.auction(), state.id));
            self.send(validator, new Propose(parts.auction(), state.id, form, proposal.claim()));
        }
    }

    private void step() {
        if (proved || isOver() || isRunning(Step.COMBINE) || isRunning(Step.JUDGE)) {
            return;
        }
        if (proposal != null && proposal.members().keySet().stream().anyMatch(parts.turns()::isLiar)) {
            beginRound(null);
        }
        if (isConfirmed()) {
            parts.jobs().add(Step.JUDGE, self.validator(), state.id, this::judge);
        } else if (choose().isPresent()) {
            parts.jobs().add(Step.COMBINE, self.validator(), state.id, this::combine);
        }
    }

    private boolean isRunning(Step step) {
        return parts.jobs().isRunning(step, self.validator(), state.id);
    }

    private boolean isConfirmed() {
        return proposal != null
                && confirmations.keySet().containsAll(proposal.members().keySet());
    }

    /** The quorum to combine now, if there is one and waiting no longer promises a better. */
    private Optional<List<Integer>> choose() {
        long nowNs = parts.nowNs();
        List<Integer> chosen = shares.entrySet().stream()
                .filter(entry ->
                        parts.blinds().admit(entry.getKey(), entry.getValue().form()))
                .map(Map.Entry::getKey)
                .filter(validator -> !parts.turns().isLiar(validator))
                .filter(validator -> proposal == null || confirmations.containsKey(validator))
                .sorted(Comparator.comparing(validator -> suspectUntilNs[validator] > nowNs))
                .limit(self.cluster().quorum())
                .toList();
        if (chosen.size() < self.cluster().quorum()) {
            return Optional.empty();
        }
        quorumNs = Math.min(quorumNs, nowNs);
        if (proposal == null && suspectUntilNs[chosen.getLast()] <= nowNs) {
            return Optional.of(chosen);
        }
        // A member is slow only by comparison: it gets at least as long again as the quorum took.
        long graceNs = Math.max(parts.turns().patienceNs() / 2, proposal == null ? 0 : quorumNs - roundBeganNs);

        return nowNs >= quorumNs + graceNs ? Optional.of(chosen) : Optional.empty();
    }

    private Optional<Job<?>> combine() {
        if (isOver() || proved || isConfirmed() || isRunning(Step.JUDGE)) {
            return Optional.empty();
        }
        return choose().flatMap(chosen -> {
            suspectSlowMembers();
            SortedMap<Integer, Proposal.Member> members = new TreeMap<>();
            chosen.forEach(validator -> members.put(validator, member(validator)));
            return Jobs.job(() -> Proposal.combine(state.chunk.ciphertexts(), members), this::propose);
        });
    }

    private Proposal.Member member(int validator) {
        Shared shared = Objects.requireNonNull(shares.get(validator));
        return new Proposal.Member(
                shared.shares(),
                parts.blinds().toRemove(validator, shared.form()),
                parts.blinds().shareKeys(form).apply(validator));
    }

    private void suspectSlowMembers() {
        if (proposal != null) {
            proposal.members().keySet().stream()
                    .filter(member -> !confirmations.containsKey(member))
                    .forEach(member -> suspectUntilNs[member] = parts.nowNs() + SUSPICION_NS);
        }
    }

    private void propose(Proposal.Outcome outcome) {
        switch (outcome) {
            case Proposal.Liars(List<Integer> liars) -> liars.forEach(parts.turns()::caught);
            case Proposal.Combined(Proposal made)
            when !isOver() && !isConfirmed() -> {
                beginRound(made);
                self.broadcast(new Propose(parts.auction(), state.id, form, made.claim()));
            }
            case Proposal.Combined _ -> {}
        }
        step();
    }

    private Optional<Job<?>> judge() {
        Proposal judged = proposal;
        if (isOver() || judged == null || !isConfirmed()) {
            return Optional.empty();
        }
        List<ShareProof> proofs =
                judged.members().keySet().stream().map(confirmations::get).toList();
        return Jobs.job(() -> judged.liars(proofs), liars -> {
            liars.forEach(parts.turns()::caught);
            if (liars.isEmpty()) {
                announce(judged, proofs);
            }
            step();
        });
    }

    private void announce(Proposal made, List<ShareProof> proofs) {
        proved = true;
        self.broadcast(new Proved(parts.auction(), state.id, form, made.digest(), proofs));
        // Even a message to itself can be lost.
        parts.inbox()
                .put(
                        self.validator(),
                        new Whole(parts.auction(), new Combination(state.id, form, made.claim(), proofs)));
        review.accept(state);
    }

    private void beginRound(@Nullable Proposal made) {
        proposal = made;
        confirmations.clear();
        roundBeganNs = parts.nowNs();
        quorumNs = NEVER;
        retryNs = roundBeganNs + 2 * parts.turns().retryNs();
    }
}
