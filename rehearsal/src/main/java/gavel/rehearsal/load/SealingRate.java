package gavel.rehearsal.load;

import gavel.crypto.group.Group;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.protocol.bid.Sealer;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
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
        List<Sealer.Draft> drafts =
                Collections.nCopies(128, new Sealer.Draft(bidder, 0, Money.ZERO, Money.ZERO, Optional.empty()));
        sealFor(WARM_UP, sealer, drafts);
        long startNs = System.nanoTime();
        return sealFor(MEASURE, sealer, drafts) * 1e9 / (System.nanoTime() - startNs);
    }

    private static long sealFor(Duration time, Sealer sealer, List<Sealer.Draft> drafts) {
        long endNs = System.nanoTime() + time.toNanos();
        return IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .mapToLong(_ -> {
                    SecureRandom random = new SecureRandom();
                    long sealed = 0;
                    do {
                        sealed += sealer.bids(drafts, random).count();
                    } while (System.nanoTime() - endNs < 0);
                    return sealed;
                })
                .sum();
    }
}
