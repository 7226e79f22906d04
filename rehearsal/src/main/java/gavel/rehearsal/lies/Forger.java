package gavel.rehearsal.lies;

import gavel.core.Host;
import gavel.core.Peer;
import gavel.core.message.Message;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** What a lie has to work with: the validator's identity key, and its honest host. */
record Forger(Cluster cluster, Peer peer, SigningKey identity, Host host) {
    RandomGenerator random() {
        return host.random();
    }

    /** A vote in boots that count together with anyone's, at a time that is either far too early or far too late. */
    Vote vote(Digest statement) {
        Boots boots = Boots.none(cluster.size()).with(peer.validator(), Integer.MAX_VALUE);
        long timeNs = random().nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
        return Vote.cast(cluster, peer.shard(), statement, peer.validator(), timeNs, boots, identity);
    }

    /** Every process of this shard, this one included, in any order. */
    List<Peer> shard() {
        List<Peer> peers = new ArrayList<>();
        IntStream.rangeClosed(1, cluster.size()).forEach(validator -> peers.add(new Peer(validator, peer.shard())));
        Collections.shuffle(peers, random());
        return peers;
    }

    void broadcast(Message message) {
        host.send(shard(), message);
    }
}
