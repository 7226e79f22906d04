package gavel.sim.cast;

import gavel.core.log.Verified;
import gavel.crypto.dkg.Ceremony;
import gavel.crypto.dkg.Outcome.Done;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.KeyShare;
import gavel.crypto.tdh2.Quorum;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Roster;
import gavel.protocol.ledger.Order;
import gavel.sim.world.Dice;
import gavel.wire.Digest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster with all of its secret keys. */
public record Keys(Cluster cluster, SigningKey exchange, List<SigningKey> identities, List<KeyShare> shares) {
    private record Kind(Size size, Edition rules) {}

    /** A ceremony costs as much as a day, so all days with one kind of cluster share one. */
    private static final Map<Kind, Keys> BY_KIND = new ConcurrentHashMap<>();

    public static Keys of(Size size) {
        return of(size, Edition.NEWEST);
    }

    /** A cluster that starts with these rules. */
    public static Keys of(Size size, Edition rules) {
        return BY_KIND.computeIfAbsent(new Kind(size, rules), _ -> holdCeremony(size, rules));
    }

    public Verified<Order> verified(Order order) {
        return Verified.check(cluster, order).orElseThrow();
    }

    public SigningKey identity(int validator) {
        return identities.get(validator - 1);
    }

    public KeyShare share(int validator) {
        return shares.get(validator - 1);
    }

    /** The decryption key x, which exists nowhere in a real cluster. */
    public Scalar whole() {
        return combine(
                IntStream.rangeClosed(1, cluster.quorum()).boxed().toList(),
                validator -> share(validator).secret());
    }

    /** The Lagrange combination of one scalar from each validator of a quorum. */
    public Scalar combine(List<Integer> quorum, IntFunction<Scalar> scalars) {
        return new Quorum(cluster.key(), quorum)
                .combineScalars(quorum.stream().map(scalars::apply).toList());
    }

    private static Keys holdCeremony(Size size, Edition rules) {
        Dice dice = new Dice(size.validators());
        SigningKey exchange = SigningKey.generate(dice);
        List<SigningKey> identities = Stream.generate(() -> SigningKey.generate(dice))
                .limit(size.validators())
                .toList();
        List<Roster.Endpoint> nowhere = Collections.nCopies(size.shards(), new Roster.Endpoint("simulated", 1, 2));
        List<Roster.Member> members = IntStream.range(0, size.validators())
                .mapToObj(i -> new Roster.Member(
                        "v" + (i + 1), identities.get(i).verifyingKey(), new Digest(0, 0, 0, i), nowhere))
                .toList();
        Roster roster =
                new Roster("simulated", 1, size.quorum(), size.shards(), exchange.verifyingKey(), members).under(rules);
        List<Done> done = Ceremony.runInMemory(roster.id(), size.quorum(), identities, dice);
        return new Keys(
                new Cluster(roster, done.getFirst().key()),
                exchange,
                identities,
                done.stream().map(Done::share).toList());
    }
}
