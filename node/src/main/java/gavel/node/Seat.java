package gavel.node;

import gavel.core.host.Peer;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.KeyShare;
import gavel.node.keys.Certificates;
import gavel.node.keys.KeyFolder;
import gavel.node.net.Site;
import gavel.node.net.TlsIdentity;
import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;

/** One process's place in a cluster, with the keys to it. */
public record Seat(Cluster cluster, Site site, SigningKey identity, KeyShare share) {
    static Seat read(NodeConfig config) {
        Cluster cluster = ClusterFile.read(config.cluster());
        KeyFolder keys = KeyFolder.open(config.keys());
        KeyShare share = keys.share(cluster);
        Peer self = config.peerIn(cluster, keys);
        TlsIdentity tls = Certificates.naming(cluster.roster().member(self.validator()), keys.tls());
        Site site = new Site(cluster.roster(), self, tls, cluster.id(), config.listen());
        return new Seat(cluster, site, keys.signingKey(), share);
    }
}
