package gavel.core.opening;

import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.Confirm;
import gavel.core.message.OpeningMessage.Enough;
import gavel.core.message.OpeningMessage.Invite;
import gavel.core.message.OpeningMessage.Propose;
import gavel.core.message.OpeningMessage.Proved;
import gavel.core.message.OpeningMessage.Shared;
import gavel.core.message.OpeningMessage.Whole;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.crypto.tdh2.Fold;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.opening.Endorsement;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.Openable;
import gavel.protocol.opening.Places;
import gavel.protocol.opening.Testimony;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * This validator as the opener of one chunk. It asks only a quorum, and spares in place of those who fail it.
 * After the close it invites those of the rest that have no backlog, and takes the quickest, so idle machines relieve those that are behind.
 *
 * <pre>
 * collecting -> proposed     a quorum's shares have come, and are combined
 * proposed   -> proved       those same validators have confirmed, and their proofs and signatures hold
 * proposed   -> collecting   one of them lied
 * proposed   -> proposed     one of them is slow, and a spare has shared and confirmed before it
 * </pre>
 *
 * <p>Liars could take turns at withholding their confirmation, and have it combine for ever. So it hears only those
 * whom it has asked, and a member that was replaced is asked again only after all who were replaced less often.
 */
final class Attempt {
    /** So many heads cost a quorum more than a round of messages does. */
    private static final int WORTH_ASKING_AGAIN = 4;

    private final ChunkState state;
    private final Places skipped;
    private final Form form;
    private final Parts parts;
    private final Self self;
    private final Consumer<ChunkState> review;
    private final Map<Integer, Shared> shares = new HashMap<>();
    private final Map<Integer, Confirm> confirmations = new HashMap<>();
    private final Map<Integer, Integer> timesReplaced = new HashMap<>();
    private final Set<Integer> invited = new HashSet<>();
    private @Nullable Proposal proposal;
    private AnswerCollector answers;
    /** Each proposal waits longer, so that in the end no honest member is replaced. */
    private int proposals;

    private boolean proved;

    /** It does nothing until {@link #step} is called. */
    Attempt(Parts parts, ChunkState state, Consumer<ChunkState> review) {
        this.parts = parts;
        this.self = parts.self();
        this.state = state;
        this.form = parts.blinds().form();
        this.skipped = parts.heads().needless(state.id);
        this.review = review;
        this.answers = collect(state.formerMembers());
    }

    ChunkState state() {
        return state;
    }

    /** Whether its chunk has a combination, or since it began the blinds have opened or one of its bids was barred. */
    boolean isOver() {
        return state.isCombined()
                || form != parts.blinds().form()
                || !skipped.hasAll(parts.heads().forbidden(state.id));
    }

    /**
     * Whether links have taken enough of its heads away to ask again, which costs a trip and no share twice. Until the heads
     * are final that could happen many times, so it takes more.
     */
    boolean isStale() {
        if (proposals > 0 || !parts.turns().closed()) {
            return false;
        }
        int asked = state.source.size() - skipped.count();
        int needless = asked - state.headCount(parts.heads());
        return parts.finder().isFinal()
                ? shares.size() < self.cluster().quorum() && needless > Math.max(WORTH_ASKING_AGAIN, asked / 16)
                : 2 * shares.size() < self.cluster().quorum() && needless > asked / 5;
    }

    void onShared(int sender, Shared shared) {
        if (expects(sender) && shared.skipped().equals(skipped)) {
            shares.putIfAbsent(sender, shared);
            step();
        }
    }

    void onConfirm(int sender, Confirm confirm) {
        if (proposal != null
                && answers.hasAsked(sender)
                && confirm.form() == form
                && confirm.claim().equals(proposal.digest())
                && confirm.proof().validator() == sender) {
            confirmations.putIfAbsent(sender, confirm);
            step();
        }
    }

    /** Does whatever the answers so far, or their absence, call for. */
    void step() {
        if (proved || isOver() || isRunning(Step.COMBINE) || isRunning(Step.JUDGE)) {
            return;
        }
        if (proposal != null && proposal.members().keySet().stream().anyMatch(parts.peers()::isLiar)) {
            beginRound(null);
        }
        answers.advance();
        if (proposal == null && answers.outcome().isEmpty() && parts.turns().closed()) {
            invite();
        }
        if (isConfirmed()) {
            parts.jobs().add(Step.JUDGE, self.validator(), state.id, this::judge);
        } else if (answers.outcome().isPresent()) {
            parts.jobs().add(Step.COMBINE, self.validator(), state.id, this::combine);
        }
    }

    private void invite() {
        for (int spare : state.order) {
            if (!answers.hasAsked(spare)
                    && parts.peers().isWilling(spare)
                    && !parts.peers().isQueued(spare, 0)
                    && parts.blinds().admit(spare, form)
                    && invited.add(spare)) {
                self.send(spare, new Invite(parts.auction(), state.id, skipped, form));
            }
        }
    }

    private boolean expects(int validator) {
        return answers.hasAsked(validator) || invited.contains(validator);
    }

    private AnswerCollector collect(Collection<Integer> members) {
        List<Integer> order = parts.peers().prefer(parts.turns().members(state.order)).stream()
                .sorted(Comparator.<Integer, Boolean>comparing(validator -> !members.contains(validator))
                        .thenComparingInt(validator -> timesReplaced.getOrDefault(validator, 0)))
                .toList();
        return new AnswerCollector(
                parts,
                order,
                self.cluster().quorum(),
                1 + proposals,
                new AnswerCollector.Question(
                        validator -> parts.blinds().admit(validator, form), this::ask, this::hasAnswered));
    }

    /** One that holds another opener's combination answers either message with that. */
    private void ask(int validator) {
        if (!shares.containsKey(validator)) {
            self.send(validator, new Ask(parts.auction(), state.id, skipped, form));
        }
        if (proposal != null) {
            self.send(validator, new Propose(parts.auction(), state.id, skipped, form, proposal.claim()));
        }
    }

    private boolean hasAnswered(int validator) {
        Shared shared = shares.get(validator);
        return shared != null
                && parts.blinds().admit(validator, shared.form())
                && (proposal == null || confirmations.containsKey(validator));
    }

    private boolean isRunning(Step step) {
        return parts.jobs().isRunning(step, self.validator(), state.id);
    }

    private boolean isConfirmed() {
        return proposal != null
                && confirmations.keySet().containsAll(proposal.members().keySet());
    }

    private Optional<Job<?>> combine() {
        if (isOver() || proved || isConfirmed() || isRunning(Step.JUDGE)) {
            return Optional.empty();
        }
        return answers.outcome().flatMap(chosen -> {
            SortedMap<Integer, Proposal.Member> members = new TreeMap<>();
            chosen.forEach(validator -> members.put(validator, member(validator)));
            state.order.stream()
                    .filter(validator -> expects(validator) && !shares.containsKey(validator))
                    .forEach(validator -> self.send(validator, new Enough(parts.auction(), state.id, form)));
            return Jobs.job(
                    () -> Proposal.combine(
                            skipped, state.source.checked(skipped).ciphertexts(), members),
                    this::propose);
        });
    }

    private Proposal.Member member(int validator) {
        Shared shared = Objects.requireNonNull(shares.get(validator));
        return new Proposal.Member(
                shared.shares(),
                parts.blinds().toRemove(validator, shared.form()),
                parts.blinds().shareKeys(form).apply(validator));
    }

    private void propose(Proposal.Outcome outcome) {
        switch (outcome) {
            case Proposal.Liars(List<Integer> liars) -> {
                liars.forEach(parts.peers()::caught);
                beginRound(null);
            }
            case Proposal.Combined(Proposal made) when !isOver() && !isConfirmed() -> beginRound(made);
            case Proposal.Combined _ -> {}
        }
        step();
    }

    private record Judgement(Proved proved, List<Integer> liars) {}

    private Optional<Job<?>> judge() {
        Proposal judged = proposal;
        if (isOver() || judged == null || !isConfirmed()) {
            return Optional.empty();
        }
        List<Confirm> confirms =
                judged.members().keySet().stream().map(confirmations::get).toList();
        Optional<Fold> folded = state.confirmed(skipped, judged.claim()).map(ChunkState.Offer::fold);
        return Jobs.job(() -> judge(judged, folded, confirms), judgement -> {
            judgement.liars().forEach(parts.peers()::caught);
            if (judgement.liars().isEmpty()) {
                announce(judged, judgement.proved());
            }
            step();
        });
    }

    private Judgement judge(Proposal judged, Optional<Fold> folded, List<Confirm> confirms) {
        List<ShareProof> proofs = confirms.stream().map(Confirm::proof).toList();
        List<Endorsement> endorsements = confirms.stream()
                .map(confirm -> new Endorsement(confirm.proof().validator(), confirm.endorsement()))
                .toList();
        Openable openable = state.source.checked(skipped).openable();
        Fold fold = folded.or(() -> state.source.checked(skipped).ciphertexts().fold(judged.claim()))
                .orElseThrow();
        Fold.Sums sums = fold.sums();
        Digest statement =
                Testimony.statement(parts.auction(), self.shard(), state.id, judged.digest(), openable, sums);
        List<Integer> liars = new ArrayList<>(judged.liars(fold, proofs));
        liars.addAll(Endorsement.forged(self.cluster(), statement, endorsements));
        Testimony testimony = new Testimony(openable, sums, endorsements);
        return new Judgement(new Proved(parts.auction(), state.id, form, judged.digest(), proofs, testimony), liars);
    }

    /** Those who confirmed have the claim, and need only the rest. */
    private void announce(Proposal made, Proved proofs) {
        proved = true;
        Whole whole = proofs.with(skipped, made.claim());
        Map<Boolean, List<Peer>> byClaim = self.shardPeers().stream()
                .collect(Collectors.partitioningBy(peer -> confirmations.containsKey(peer.validator())));
        byClaim.forEach((hasClaim, peers) -> self.host().send(peers, hasClaim ? proofs : whole));
        // Even a message to itself can be lost.
        parts.inbox().put(self.validator(), whole);
        review.accept(state);
    }

    private void beginRound(@Nullable Proposal made) {
        if (proposal != null && made != null) {
            proposal.members().keySet().stream()
                    .filter(member -> !made.members().containsKey(member))
                    .forEach(member -> {
                        timesReplaced.merge(member, 1, Integer::sum);
                        shares.remove(member);
                    });
        }
        proposal = made;
        proposals += made == null ? 0 : 1;
        confirmations.clear();
        invited.clear();
        answers = collect(made == null ? shares.keySet() : made.members().keySet());
    }
}
