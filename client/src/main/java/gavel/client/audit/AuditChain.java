package gavel.client.audit;

import gavel.protocol.Cluster;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Presence;
import gavel.protocol.ledger.Checkpoint;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An auditor's own record of the audits that passed. A quorum can sign any checkpoint and any result, so an audit
 * believes those in its export only if they are here. It is as trustworthy as the place where it is kept.
 */
public record AuditChain(Digest cluster, List<Link> links) {
    private static final FileFormat<AuditChain> FORMAT = new FileFormat<>("audit-chain", 1, AuditChain.class, false);

    /**
     * One audit that passed.
     *
     * @param block the digest of the block that settled the auction, which covers the whole log before it
     * @param checkpoint the one after that block as the audit worked it out, if the log has one there
     * @param trusted the checkpoints that this audit, or one that it follows from, was told to take on trust
     */
    public record Link(String name, long height, Digest block, Optional<Digest> checkpoint, List<Digest> trusted) {
        /** The height of the link that proves what the cluster inherited. */
        static final long HANDOVER = 0;

        static Link ofHandover(Checkpoint last, List<Digest> trusted) {
            return new Link("the handover", HANDOVER, last.block(), Optional.of(last.statement()), trusted);
        }
    }

    public static AuditChain empty(Cluster cluster) {
        return new AuditChain(cluster.id(), List.of());
    }

    /** A file that does not exist yet is an empty chain. */
    public static AuditChain read(Cluster cluster, Path file) {
        return read(cluster.id(), file);
    }

    public static AuditChain read(Digest cluster, Path file) {
        AuditChain chain = Presence.exists(file) ? FORMAT.read(file) : new AuditChain(cluster, List.of());
        if (!chain.cluster.equals(cluster)) {
            throw new IllegalArgumentException(
                    "%s has the audits of cluster %s. Each key ceremony starts a chain of its own"
                            .formatted(file, chain.cluster));
        }
        return chain;
    }

    public void write(Path file) {
        FORMAT.write(file, this);
    }

    /** An auction that was audited again keeps only its latest link. */
    public AuditChain with(Link link) {
        return new AuditChain(
                cluster,
                Stream.concat(links.stream().filter(old -> old.height != link.height), Stream.of(link))
                        .sorted(Comparator.comparingLong(Link::height))
                        .toList());
    }

    Optional<Link> at(long height) {
        return links.stream().filter(link -> link.height == height).findFirst();
    }
}
