package gavel.rehearsal.lies;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Acks;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.lane.Stamp;
import gavel.protocol.lane.Votes;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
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
        return voteAt(statement, random().nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE);
    }

    Vote voteAt(Digest statement, long timeNs) {
        Boots boots = Boots.none(cluster.size()).with(peer.validator(), Integer.MAX_VALUE);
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

    /** A tick that has only this batch. */
    Message propose(Batch batch) {
        return new LaneMessage.Tick(batch.header().auction(), 0, Optional.of(batch), List.of(), Optional.empty());
    }

    /** A tick that votes for this batch and acks its aim, with no check of either. */
    Message voteFor(Batch batch) {
        BatchHeader header = batch.header();
        BatchId id = batch.id();
        Votes.Batches batches = new Votes.Batches(List.of(id));
        Vote ack = vote(
                ReceiptHeader.acknowledging(header, id.digest(), header.aimNs()).digest());
        Claim claim = new Claim(id.lane(), id.number(), header.aimNs());
        return new LaneMessage.Tick(
                header.auction(),
                Long.MAX_VALUE,
                Optional.empty(),
                List.of(new Votes(batches, vote(batches.statement(header.auction())))),
                Optional.of(new Acks(ack.timeNs(), ack.boots(), List.of(new Acks.Ack(claim, ack.signature())))));
    }

    /** The batch after {@code below} in a lane of the liar's own. */
    Batch extend(Digest auction, LaneId lane, Optional<Batch> below, Entries entries, long aimNs, List<Stamp> records) {
        return Batch.sign(
                new BatchHeader(
                        auction,
                        peer.shard(),
                        lane,
                        below.map(it -> it.header().number()).orElse(0) + 1,
                        below.map(it -> it.header().end()).orElse(0),
                        entries.count(),
                        entries.tree().root(),
                        below.map(it -> it.id().digest()).orElse(Digest.ZERO),
                        aimNs,
                        records),
                entries,
                identity);
    }

    /** Other entries for the place of this batch, which must have some. */
    Batch rival(Batch batch) {
        BatchHeader header = batch.header();
        Entries entries = Entries.concat(List.of(
                batch.entries().only(header.count() - 1), batch.entries().only(0)));
        return Batch.sign(
                new BatchHeader(
                        header.auction(),
                        header.shard(),
                        header.lane(),
                        header.number(),
                        header.first(),
                        entries.count(),
                        entries.tree().root(),
                        header.parent(),
                        header.aimNs(),
                        header.records()),
                entries,
                identity);
    }

    /** The batch that this message proposes. */
    static Optional<Batch> proposed(Message message) {
        return message instanceof LaneMessage.Tick tick ? tick.batch() : Optional.empty();
    }

    /** Sends it to all a few times over, in the hope of voters that have by then forgotten their votes. */
    void keepOffering(Message rival) {
        for (int offer = 1; offer <= OFFERS; offer++) {
            host.after(OFFER_AGAIN.multipliedBy(offer), () -> broadcast(rival));
        }
    }
}
