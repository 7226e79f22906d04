package gavel.rehearsal.load;

import gavel.crypto.group.Group;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Measures how many bids a second this machine seals. */
public final class SealingRate {
    private static final Duration WARM_UP = Duration.ofMillis(700);
    private static final Duration MEASURE = Duration.ofMillis(500);

    private SealingRate() {}

    public static double measure(Cluster cluster) {
        Group.warmUp();
        Sealer sealer = new Sealer(cluster, Digest.ZERO);
        Sealer.Bidder bidder = new Sealer.Bidder(SigningKey.generate(new SecureRandom()), 0);
        List<Sealer.Value> values = Collections.nCopies(
                128, Sealer.Value.bid(bidder, 0, Line.FIRST, Revision.at(0), Entries.NO_MARK, Money.ZERO, Money.ZERO));
        sealFor(WARM_UP, sealer, values);
        long startNs = System.nanoTime();
        return sealFor(MEASURE, sealer, values) * 1e9 / (System.nanoTime() - startNs);
    }

    private static long sealFor(Duration time, Sealer sealer, List<Sealer.Value> values) {
        long endNs = System.nanoTime() + time.toNanos();
        return IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .mapToLong(_ -> {
                    SecureRandom random = new SecureRandom();
                    long sealed = 0;
                    do {
                        sealed += sealer.seal(values, random).count();
                    } while (System.nanoTime() - endNs < 0);
                    return sealed;
                })
                .sum();
    }
}
