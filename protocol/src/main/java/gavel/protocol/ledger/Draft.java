package gavel.protocol.ledger;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An order that collects signatures, which takes no network. They all sign the same, so they can come in any order.
 *
 * @param proof only for its signers. With a height that the log has yet to reach, the order would not lapse until then
 */
public record Draft(
        Digest cluster, long issuedNs, Order.Content content, List<Approval> approvals, Optional<HeightProof> proof) {
    private static final Domain CONTENT = new Domain("order-content");
    private static final Domain APPROVED = new Domain("order-approval");

    public record Approval(VerifyingKey key, Signature signature) {}

    /** It has the whole cluster, since an offline signer has no cluster file. */
    public record HeightProof(Roster roster, ThresholdKey key, List<SignedHeight> heights) {
        public HeightProof {
            heights = List.copyOf(heights);
        }

        private boolean proves(Digest id, long height) {
            Cluster cluster = new Cluster(roster, key);
            long witnesses = heights.stream()
                    .filter(it -> it.height() >= height && it.verify(cluster))
                    .map(SignedHeight::validator)
                    .distinct()
                    .count();
            return cluster.id().equals(id) && witnesses >= cluster.overlap();
        }
    }

    /** Only the first of each key's approvals is kept. */
    public Draft {
        List<Approval> given = approvals;
        approvals = given.stream()
                .map(Approval::key)
                .distinct()
                .flatMap(
                        key -> given.stream().filter(it -> it.key().equals(key)).limit(1))
                .toList();
    }

    public Draft(Digest cluster, long issuedNs, Order.Content content, List<Approval> approvals) {
        this(cluster, issuedNs, content, approvals, Optional.empty());
    }

    public Draft provedBy(HeightProof heights) {
        return new Draft(cluster, issuedNs, content, approvals, Optional.of(heights));
    }

    /** Whether an honest validator has seen the log reach its height. Sign no other draft that somebody else has written. */
    public boolean isProved() {
        return content instanceof Order.After after
                && proof.filter(it -> it.proves(cluster, after.height())).isPresent();
    }

    public Draft signedBy(SigningKey key) {
        return with(List.of(new Approval(key.verifyingKey(), key.sign(statement(cluster, issuedNs, digest())))));
    }

    /** It adds those of a copy that was signed elsewhere. */
    public Draft with(List<Approval> more) {
        return new Draft(
                cluster,
                issuedNs,
                content,
                Stream.concat(approvals.stream(), more.stream()).toList(),
                proof);
    }

    /** False once anything in it has been edited since somebody signed. */
    public boolean verify() {
        Digest statement = statement(cluster, issuedNs, digest());
        return approvals.stream().allMatch(approval -> approval.key().verify(statement, approval.signature()));
    }

    /** It needs at least one approval. */
    public Order order() {
        Approval last = approvals.getLast();
        Order.Signers signers = new Order.Signers(digest(), last.key(), approvals.subList(0, approvals.size() - 1));
        return new Order(issuedNs, Optional.of(signers), content, last.signature());
    }

    private Digest digest() {
        return digest(Wire.encode(Order.Content.class, content));
    }

    static Digest digest(byte[] content) {
        return CONTENT.hash(content);
    }

    static Digest statement(Digest cluster, long issuedNs, Digest content) {
        return APPROVED.hash(cluster, issuedNs, content);
    }
}
