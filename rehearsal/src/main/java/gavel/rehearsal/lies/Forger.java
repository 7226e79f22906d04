package gavel.rehearsal.lies;

import gavel.core.Host;
import gavel.core.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** What a lie has to work with: the validator's identity key, and its honest host. */
record Forger(Cluster cluster, Peer peer, SigningKey identity, Host host) {
    private static final int OFFERS = 5;
    private static final Duration OFFER_AGAIN = Duration.ofMillis(400);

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

    /** A proposal of other entries for the place of this batch, which must have some. */
    Message rival(Batch batch) {
        BatchHeader header = batch.header();
        Entries entries = Entries.concat(List.of(
                batch.entries().only(header.count() - 1), batch.entries().only(0)));
        Batch.Place place = new Batch.Place(header.auction(), header.shard(), header.lane());
        return new LaneMessage.Propose(Batch.next(cluster, place, batch.previous(), entries, entries.tree(), identity));
    }

    /** Sends it to all a few times over, in the hope of voters that have by then forgotten their votes. */
    void keepOffering(Message rival) {
        for (int offer = 1; offer <= OFFERS; offer++) {
            host.after(OFFER_AGAIN.multipliedBy(offer), () -> broadcast(rival));
        }
    }
}
