package gavel.node;

import gavel.core.host.Peer;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.KeyShare;
import gavel.node.keys.Certificates;
import gavel.node.keys.KeyFolder;
import gavel.node.net.Site;
import gavel.node.net.TlsIdentity;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;
import gavel.wire.Digest;
import java.io.UncheckedIOException;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One process's place in a cluster, with the keys to it.
 *
 * @param successors the ids of the clusters that its administrator lets take over
 */
public record Seat(Cluster cluster, Site site, SigningKey identity, KeyShare share, Predicate<Digest> successors) {
    static Seat read(NodeConfig config) {
        Cluster cluster = ClusterFile.read(config.cluster());
        KeyFolder keys = KeyFolder.open(config.keys());
        KeyShare share = keys.share(cluster);
        Peer self = config.peerIn(cluster, keys);
        TlsIdentity tls = Certificates.naming(
                Stream.concat(
                                cluster.roster().member(self.validator()).endpoints().stream(),
                                config.endpoint().stream())
                        .toList(),
                keys.tls());
        Site site =
                new Site(cluster.roster(), self, tls, cluster.id(), config.listen()).at(new Address(config.endpoint()));
        return new Seat(cluster, site, keys.signingKey(), share, next -> {
            try {
                return keys.accepts(cluster.roster().epoch() + 1, next);
            } catch (IllegalArgumentException | UncheckedIOException e) {
                // A damaged file of another cluster is no reason to stop voting in this one.
                site.log(Seat.class).warn("no vote for a handover to {}: {}", next, e.getMessage());
                return false;
            }
        });
    }
}
