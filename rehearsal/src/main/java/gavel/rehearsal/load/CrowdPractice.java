package gavel.rehearsal.load;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Rank;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.ProvedLots;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import gavel.wire.Wire;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Has the JVM compile a reader's code before the crowd needs it. Real readers each have a machine. Thousands in
 * one cold process would time its compiler and not the cluster.
 */
final class CrowdPractice {
    private static final int LOTS = 2_000;
    private static final int READINGS = 3_000;

    private static final int AT_ONCE = 100;

    private CrowdPractice() {}

    /** The listing is about as large as a reply with lots, and comes the same way. */
    static void fetch(List<Client> clients, Digest auction) {
        clients.stream()
                .limit(READINGS)
                .gather(Gatherers.windowFixed(AT_ONCE))
                .forEach(some -> Futures.await(Futures.all(some.stream()
                        .map(client -> client.reader().listing(auction))
                        .toList())));
    }

    static void verify(Cluster real, int lotsEach) {
        SecureRandom random = new SecureRandom();
        List<SigningKey> keys = Stream.generate(() -> SigningKey.generate(random))
                .limit(real.size())
                .toList();
        Cluster cluster = withIdentities(real, keys);
        byte[] reply = Wire.encode(madeUp(cluster, keys, Math.min(lotsEach, LOTS)));
        for (int reading = 0; reading < READINGS; reading++) {
            if (!Wire.decode(ProvedLots.class, reply).verify(cluster, Digest.ZERO)) {
                throw new IllegalStateException("the practice result does not verify");
            }
        }
    }

    private static Cluster withIdentities(Cluster real, List<SigningKey> keys) {
        Roster roster = real.roster();
        List<Roster.Member> members = IntStream.range(0, keys.size())
                .mapToObj(i -> {
                    Roster.Member member = roster.members().get(i);
                    return new Roster.Member(
                            member.name(), keys.get(i).verifyingKey(), member.tlsPin(), member.endpoints());
                })
                .toList();
        return new Cluster(
                new Roster("practice", 1, roster.threshold(), roster.shards(), roster.exchange(), members), real.key());
    }

    private static ProvedLots madeUp(Cluster cluster, List<SigningKey> keys, int lots) {
        Offer offer = new Offer(Digest.ZERO, "account", Money.ZERO, new Rank(0, 0, new LaneId(1, 1), 1, 0));
        List<LotResult> all = IntStream.range(0, LOTS)
                .mapToObj(lot -> new LotResult(
                        "lot-" + lot,
                        Optional.of(Money.ZERO),
                        1,
                        Optional.of(offer).filter(_ -> lot % 2 == 0)))
                .toList();
        Result result = new Result(Digest.ZERO, List.of(Digest.ZERO), all);
        MerkleTree tree = result.tree();
        Summary summary = result.summary(tree);
        Certificate certificate = Certificate.of(IntStream.rangeClosed(1, cluster.quorum())
                .mapToObj(v ->
                        Vote.cast(cluster, 0, summary.statement(), v, 1, Boots.none(cluster.size()), keys.get(v - 1)))
                .toList());
        return new ProvedLots(
                summary,
                certificate,
                IntStream.range(0, lots)
                        .map(i -> LOTS - 1 - i * (LOTS / lots))
                        .mapToObj(lot -> new ProvedLots.Lot(all.get(lot), tree.path(lot)))
                        .toList());
    }
}
