package gavel.core.opening;

import gavel.crypto.group.Element;
import gavel.crypto.group.Points;
import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.CheckedCiphertexts;
import gavel.crypto.tdh2.Claim;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.Fold;
import gavel.crypto.tdh2.Quorum;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.opening.Combination;
import gavel.protocol.opening.Places;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;

/** A quorum's shares of a chunk and what they combine to. This is the opener's arithmetic, for a worker to run. */
record Proposal(SortedMap<Integer, Member> members, Claim claim, Digest digest) {
    /**
     * One validator's part.
     *
     * @param blind what to take off its shares, if they are blinded and the combination is to be plain
     * @param shareKey what it confirms under
     */
    record Member(Elements shares, Scalar blind, Element shareKey) {}

    sealed interface Outcome {}

    record Combined(Proposal proposal) implements Outcome {}

    record Liars(List<Integer> validators) implements Outcome {}

    static Outcome combine(Places skipped, CheckedCiphertexts ciphertexts, SortedMap<Integer, Member> members) {
        List<Points> shares = new ArrayList<>();
        List<Integer> liars = new ArrayList<>();
        members.forEach((validator, member) -> member.shares()
                .decode(ciphertexts.validCount())
                .ifPresentOrElse(shares::add, () -> liars.add(validator)));
        if (!liars.isEmpty()) {
            return new Liars(liars);
        }
        Quorum quorum = new Quorum(ciphertexts.key(), List.copyOf(members.keySet()));
        Scalar blind = quorum.combineScalars(
                members.values().stream().map(Member::blind).toList());
        Claim claim = new Claim(
                quorum.combineElements(
                        members.values().stream().map(Member::shareKey).toList()),
                Elements.of(ciphertexts.unblind(quorum.combine(shares), blind)));
        return new Combined(new Proposal(members, claim, Combination.digest(skipped, claim)));
    }

    /**
     * Who lied, given each member's proof. If nobody did, the proofs prove this proposal. Single validators' shares
     * are looked at only when the combination is wrong, and a liar that is caught is not used again.
     */
    List<Integer> liars(Fold fold, List<ShareProof> proofs) {
        if (fold.provesCombination(proofs, validator -> member(validator).shareKey())) {
            return List.of();
        }
        List<Integer> liars = proofs.stream()
                .filter(proof -> !isHonest(fold, proof))
                .map(ShareProof::validator)
                .toList();
        if (liars.isEmpty()) {
            throw new IllegalStateException("right shares gave a wrong combination");
        }
        return liars;
    }

    private boolean isHonest(Fold fold, ShareProof proof) {
        Member member = member(proof.validator());
        return fold.isShare(proof, member.shareKey()) && fold.agrees(member.shares(), member.blind(), proof);
    }

    private Member member(int validator) {
        return Objects.requireNonNull(members.get(validator));
    }
}
