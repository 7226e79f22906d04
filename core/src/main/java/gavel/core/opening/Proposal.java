package gavel.core.opening;

import gavel.core.message.OpeningMessage.Shared;
import gavel.crypto.group.Points;
import gavel.crypto.tdh2.CheckedCiphertexts;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.Fold;
import gavel.crypto.tdh2.Quorum;
import gavel.crypto.tdh2.ShareProof;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;

/** A quorum's shares of a chunk and what they combine to. This is the opener's arithmetic, for a worker to run. */
record Proposal(
        CheckedCiphertexts ciphertexts,
        SortedMap<Integer, Shared> members,
        Elements elements,
        Digest digest,
        Fold fold) {
    sealed interface Outcome {}

    record Combined(Proposal proposal) implements Outcome {}

    record Liars(List<Integer> validators) implements Outcome {}

    static Outcome combine(CheckedCiphertexts ciphertexts, SortedMap<Integer, Shared> members) {
        List<Points> shares = new ArrayList<>();
        List<Integer> liars = new ArrayList<>();
        members.forEach((validator, shared) -> shared.shares()
                .decode(ciphertexts.validCount())
                .ifPresentOrElse(shares::add, () -> liars.add(validator)));
        if (!liars.isEmpty()) {
            return new Liars(liars);
        }
        Elements elements = Elements.of(new Quorum(ciphertexts.key(), List.copyOf(members.keySet())).combine(shares));
        Fold fold = ciphertexts.fold(elements).orElseThrow();
        return new Combined(new Proposal(ciphertexts, members, elements, elements.digest(), fold));
    }

    /**
     * Who lied, given each member's proof. If nobody did, the proofs prove this proposal. Single validators' shares
     * are looked at only when the combination is wrong, which a liar can cause once for each opener.
     */
    List<Integer> liars(List<ShareProof> proofs) {
        if (fold.provesKeys(proofs)) {
            return List.of();
        }
        List<Integer> liars = proofs.stream()
                .filter(proof -> !isHonest(proof))
                .map(ShareProof::validator)
                .toList();
        if (liars.isEmpty()) {
            throw new IllegalStateException("right shares gave a wrong combination");
        }
        return liars;
    }

    private boolean isHonest(ShareProof proof) {
        Shared shared = Objects.requireNonNull(members.get(proof.validator()));
        return fold.isShare(proof, ciphertexts.key().shareKey(proof.validator()))
                && fold.agrees(shared.shares(), proof);
    }
}
