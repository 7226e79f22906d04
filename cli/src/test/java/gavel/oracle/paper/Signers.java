package gavel.oracle.paper;

import gavel.crypto.dkg.Ceremony;
import gavel.crypto.group.Group;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.Entries;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The keys of three validators, of which two are a quorum. */
final class Signers {
    private static final int SIZE = 3;
    private static final int QUORUM = 2;

    final Cluster cluster;
    final SigningKey exchange;
    private final List<SigningKey> keys;
    private final Scalar wholeKey;

    Signers() {
        SplittableRandom random = new SplittableRandom(1);
        exchange = SigningKey.generate(random);
        keys = Stream.generate(() -> SigningKey.generate(random)).limit(SIZE).toList();
        List<Roster.Member> members = IntStream.range(0, SIZE)
                .mapToObj(i -> new Roster.Member(
                        "v" + i,
                        keys.get(i).verifyingKey(),
                        new Digest(i, 0, 0, 0),
                        List.of(new Roster.Endpoint("v" + i + ".invalid", 1, 2))))
                .toList();
        Roster roster = new Roster("paper", 1, QUORUM, 1, exchange.verifyingKey(), members);
        var ceremony = Ceremony.runInMemory(roster.id(), QUORUM, keys, random);
        cluster = new Cluster(roster, ceremony.getFirst().key());
        // The shares lie on a line, whose value at 0 is the key.
        Scalar first = ceremony.get(0).share().secret();
        wholeKey = first.add(first).subtract(ceremony.get(1).share().secret());
    }

    Content open(Digest auction, Entries entry) {
        return entry.isSealed(0)
                ? entry.open(
                        auction,
                        0,
                        Group.standard()
                                .decode(entry.ciphertext(0).u().bytes())
                                .multiply(wholeKey)
                                .element())
                : Content.NONE;
    }

    Certificate certify(Digest statement, long timeNs) {
        return Certificate.of(IntStream.rangeClosed(1, QUORUM)
                .mapToObj(v -> Vote.cast(cluster, 0, statement, v, timeNs, Boots.none(SIZE), keys.get(v - 1)))
                .toList());
    }
}
