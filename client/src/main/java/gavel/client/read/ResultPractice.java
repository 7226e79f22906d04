package gavel.client.read;

import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Rank;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.Result;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Decodes and hashes a made-up result while a reader waits for the real one, once in a process. Code that has never run
 * takes ten times as long over it.
 */
public final class ResultPractice {
    /** A result that is already there comes sooner than this, and needs no practice. */
    private static final int AFTER_MS = 500;

    private static final int LOTS = 2_000;
    private static final int ROUNDS = 5;
    private static final AtomicBoolean BEGUN = new AtomicBoolean();

    private ResultPractice() {}

    public static void whileAwaiting(CompletableFuture<CertifiedResult> real, Cluster cluster) {
        CompletableFuture.delayedExecutor(AFTER_MS, TimeUnit.MILLISECONDS).execute(() -> {
            if (!real.isDone() && !BEGUN.getAndSet(true)) {
                byte[] encoded = Wire.encode(madeUp());
                for (int round = 0; round < ROUNDS && !real.isDone(); round++) {
                    Wire.decode(CertifiedResult.class, encoded).verify(cluster);
                }
            }
        });
    }

    private static CertifiedResult madeUp() {
        Offer offer = new Offer(Digest.ZERO, "account", Money.ZERO, new Rank(0, 0, new LaneId(1, 1), 1, 0));
        LotResult lot = new LotResult("lot", Optional.of(Money.ZERO), 1, Optional.of(offer));
        return new CertifiedResult(
                new Result(Digest.ZERO, List.of(Digest.ZERO), Collections.nCopies(LOTS, lot)),
                new Certificate(List.of()));
    }
}
