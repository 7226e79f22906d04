package gavel.client.audit;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Credential;
import gavel.client.exchange.Handover;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Ended;
import gavel.protocol.log.History;
import gavel.wire.Digest;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What an audit of a cluster's log found, from its last settlement to its handover. It proves the balances and keys that
 * the next cluster inherits, and so begins that cluster's chain.
 *
 * @param successor the next cluster's id
 * @param link what to add to that cluster's chain, if it passed
 */
public record HandoverAudit(
        Digest successor,
        Audit.Verdict verdict,
        boolean passed,
        List<SignedOrder> orders,
        List<Finding> findings,
        List<String> gaps,
        Optional<AuditChain.Link> link) {
    /**
     * Blocks while it reads the log from the old cluster. It throws ClusterException, perhaps as the cause of a
     * CompletionException, if no validator gives some piece.
     *
     * @param chain the old cluster's
     */
    public static HandoverAudit of(
            Client old, Credential credential, AuditChain chain, Set<Digest> trusted, Progress progress) {
        Checkpoint last = Handover.finalState(old)
                .join()
                .orElseThrow(() -> new ClusterException(false, "no validator shows that this cluster has handed over"))
                .checkpoint();
        LogReader log = new LogReader(old.auditReader(), credential);
        Findings findings = new Findings();
        Optional<Stretch> stretch = findings.attempt(() -> {
            long base = LogReader.snapshot(log.pages(last)).ended().stream()
                    .filter(ended -> ended.cancelled().isEmpty())
                    .max(Comparator.comparingLong(Ended::endedAt))
                    .map(Ended::base)
                    .orElse(0L);
            return replay(old.cluster(), log.extend(log.startAt(base), last.height(), progress), last);
        });
        Optional<Ancestry> ancestry = stretch.map(it -> new Ancestry(it, chain, trusted, findings));
        List<Finding> found = findings.sorted();
        List<String> gaps = ancestry.map(Ancestry::gaps).orElse(List.of());
        Optional<AuditChain.Link> link = ancestry.filter(_ -> found.isEmpty() && gaps.isEmpty())
                .map(proved -> AuditChain.Link.ofHandover(last, proved.trusted()));
        return new HandoverAudit(
                last.successor().orElseThrow(),
                Audit.Verdict.of(found.isEmpty(), link),
                link.isPresent(),
                stretch.map(it -> it.orders(old.cluster())).orElse(List.of()),
                found,
                gaps,
                link);
    }

    /** Throws {@link Fault} unless the blocks lead to the final state that was signed. */
    static Stretch replay(Cluster cluster, History history, Checkpoint last) {
        Stretch stretch = Stretch.replay(cluster, history);
        Fault.unless(
                stretch.end().equals(Optional.of(last)),
                Finding.Kind.MONEY,
                "the final state that a quorum signed does not follow from the log");
        return stretch;
    }
}
