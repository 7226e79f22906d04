package gavel.cli;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Doubt;
import gavel.client.Futures;
import gavel.client.Outage;
import gavel.client.clock.Times;
import gavel.protocol.api.AuctionInfo;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Tells a reader which shards a result is waiting for. */
public final class Lateness {
    /** Results are due by then. Sooner, the questions of every waiting reader would slow an opening that is under way. */
    private static final Duration ASK_AFTER = Duration.ofSeconds(30);

    private static final Duration CLOSES_WITHIN = Duration.ofSeconds(3);

    private Lateness() {}

    /** Waits however long it takes, and notes each new reason. */
    public static AuctionInfo awaitEnd(Client client, Doubt doubt, AuctionInfo auction, Consumer<String> note) {
        CompletableFuture<AuctionInfo> end = client.reader().despite(doubt).end(auction.id());
        List<Outage> told = List.of();
        long waitNs = Math.max(auction.closeNs() + ASK_AFTER.toNanos() - Times.nowNs(), ASK_AFTER.toNanos() / 10);
        while (!end.handle((_, _) -> true)
                .completeOnTimeout(false, waitNs, TimeUnit.NANOSECONDS)
                .join()) {
            List<Outage> outages = Outage.find(client);
            if (!outages.equals(told)) {
                outages.forEach(outage -> note.accept("Still waiting, since " + outage + "."));
            }
            told = outages;
            waitNs = ASK_AFTER.toNanos();
        }
        return Futures.join(end);
    }

    /** What to add to the news that an auction is still sealed. */
    static String ofTheClose(Client client, AuctionInfo auction) {
        return Times.nowNs() - auction.closeNs() < CLOSES_WITHIN.toNanos() ? "" : reasons(client);
    }

    public static ClusterException explained(Client client, ClusterException failure) {
        String reasons = failure.isRefusal() ? "" : reasons(client);
        return reasons.isEmpty() ? failure : new ClusterException(false, failure.getMessage() + reasons);
    }

    private static String reasons(Client client) {
        return Outage.find(client).stream().map(outage -> "; " + outage).collect(Collectors.joining());
    }
}
