package gavel.core;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.log.Verified;
import gavel.crypto.dkg.Ceremony;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.KeyShare;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Roster;
import gavel.protocol.ledger.Order;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** A cluster with all of its secrets, so that a test can speak as any validator. */
public record TestCluster(Cluster cluster, List<SigningKey> identities, List<KeyShare> shares, SigningKey exchange) {
    public Verified<Order> verified(Order order) {
        return Verified.check(cluster, order).orElseThrow();
    }

    public static TestCluster of(int validators, int quorum, int shards) {
        return of(validators, quorum, shards, Edition.NEWEST);
    }

    public static TestCluster of(int validators, int quorum, int shards, Edition rules) {
        Random random = new Random(validators);
        List<SigningKey> keys = IntStream.range(0, validators)
                .mapToObj(_ -> SigningKey.generate(random))
                .toList();
        SigningKey exchange = SigningKey.generate(random);
        List<Roster.Endpoint> endpoints = IntStream.range(0, shards)
                .mapToObj(_ -> new Roster.Endpoint("localhost", 1, 2))
                .toList();
        List<Roster.Member> members = IntStream.range(0, validators)
                .mapToObj(
                        i -> new Roster.Member("v" + i, keys.get(i).verifyingKey(), new Digest(i, 0, 0, 0), endpoints))
                .toList();
        Roster roster = new Roster("test", 1, quorum, shards, exchange.verifyingKey(), members).under(rules);
        var done = Ceremony.runInMemory(roster.id(), quorum, keys, random);
        return new TestCluster(
                new Cluster(roster, done.getFirst().key()),
                keys,
                done.stream().map(one -> one.share()).toList(),
                exchange);
    }

    public SigningKey identity(int validator) {
        return identities.get(validator - 1);
    }

    public Self self(int validator, Host host) {
        return new Self(cluster, new Peer(validator, 0), identity(validator), host);
    }

    public Vote vote(int validator, Digest statement, long timeNs) {
        return vote(validator, statement, timeNs, Boots.none(cluster.size()));
    }

    public Vote vote(int validator, Digest statement, long timeNs, Boots boots) {
        return Vote.cast(cluster, 0, statement, validator, timeNs, boots, identity(validator));
    }

    /** The votes of the last q validators, all at one time. */
    public Certificate certify(Digest statement, long timeNs) {
        return Certificate.of(IntStream.rangeClosed(cluster.size() - cluster.quorum() + 1, cluster.size())
                .mapToObj(validator -> vote(validator, statement, timeNs))
                .toList());
    }
}
