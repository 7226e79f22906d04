package gavel.protocol.file;

import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.Cluster;
import gavel.protocol.Placement;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The cluster file, which is public and is the only thing that a client trusts.
 *
 * @param id the cluster's fingerprint. It covers everything but the addresses, which may be edited
 * @param placement the latest that an administrator has consented to, for its shards alone. Clients ask the cluster instead
 */
public record ClusterFile(Digest id, Roster roster, ThresholdKey key, Optional<Placement> placement) {
    public static final FileFormat<ClusterFile> FORMAT = new FileFormat<>(
            "cluster",
            1,
            2,
            file -> file.placement().isPresent() ? 2 : version(file.roster()),
            ClusterFile.class,
            false);
    /** What the cluster file is made from: the roster, before the ceremony has given it a key. */
    public static final FileFormat<Roster> ROSTER =
            new FileFormat<>("roster", 1, 2, ClusterFile::version, Roster.class, false);

    /** One organisation's line of the roster. */
    public static final FileFormat<Roster.Member> MEMBER = new FileFormat<>("member", 1, Roster.Member.class, false);

    public ClusterFile {
        if (!new Cluster(roster, key).id().equals(id)) {
            throw new IllegalArgumentException("its content does not match its id: only addresses may be edited");
        }
    }

    public static ClusterFile of(Cluster cluster) {
        Placement it = cluster.placement();
        return new ClusterFile(
                cluster.id(),
                cluster.roster(),
                cluster.key(),
                cluster.placementId()
                        .map(_ -> new Placement(it.number(), it.shards(), it.auctions(), it.added(), List.of())));
    }

    public static Cluster read(Path file) {
        return FORMAT.read(file).cluster();
    }

    public static void write(Path file, Cluster cluster) {
        FORMAT.write(file, of(cluster));
    }

    public Cluster cluster() {
        Cluster first = new Cluster(roster, key);
        return placement.map(first::under).orElse(first);
    }

    /** So a release that lacks the roster's rules says that the file is too new for it, and not that it is damaged. */
    private static int version(Roster roster) {
        return roster.edition().isPresent() ? 2 : 1;
    }
}
