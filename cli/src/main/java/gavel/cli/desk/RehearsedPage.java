package gavel.cli.desk;

import gavel.cli.Shifts;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.clock.Times;
import gavel.client.trader.Progress;
import gavel.client.trader.Trader;
import gavel.protocol.api.AuctionInfo;
import gavel.rehearsal.traders.DeskPage;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/** Stands in for the page in a rehearsal. It makes those of the page's calls that reach validators, so keep it in step with web/src/desk. */
public final class RehearsedPage implements DeskPage {
    private static final Duration PULSE = Duration.ofSeconds(2);
    private static final Duration READ = Duration.ofMinutes(1);
    private static final Duration RETRY = Duration.ofSeconds(5);

    @Override
    public void keepOpen(Client client, Trader trader, AuctionInfo auction, LongSupplier changes)
            throws InterruptedException {
        Digest id = auction.id();
        ExecutorService polls = Executors.newVirtualThreadPerTaskExecutor();
        try (PastClusters past = new PastClusters(List.of(), trader.folder())) {
            Desk desk = new Desk(client, trader, past, new Shifts<>());
            Runnable read = () -> desk.pushedStatement(id, desk.bids(id).recent(), Progress.NONE);
            insist(desk::overview);
            insist(read);
            poll(polls, PULSE, () -> desk.pulse(id));
            poll(polls, READ, desk::pushedOverview);
            poll(polls, READ, read);
            poll(polls, PULSE, new Funds(desk, changes));
            Thread.sleep(Duration.ofNanos(auction.closeNs() - Times.nowNs()));
            insist(() -> desk.end(id));
            insist(desk::pushedOverview);
            polls.execute(() -> attempt(read));
            insist(() -> desk.awards(id));
        } finally {
            polls.shutdownNow();
        }
    }

    /** The page reads the overview when the bids have changed, and once more a little later. */
    private static final class Funds implements Runnable {
        private final Desk desk;
        private final LongSupplier changes;
        private long shown;
        private boolean hadChanged;

        Funds(Desk desk, LongSupplier changes) {
            this.desk = desk;
            this.changes = changes;
        }

        @Override
        public void run() {
            long now = changes.getAsLong();
            boolean isDue = hadChanged || now != shown;
            hadChanged = now != shown;
            shown = now;
            if (isDue) {
                var _ = desk.pushedOverview();
            }
        }
    }

    /** Pages were opened at any time, so the first pause is a random part of the others. */
    private static void poll(ExecutorService polls, Duration pause, Runnable call) {
        var _ = polls.submit(() -> {
            Thread.sleep(ThreadLocalRandom.current().nextLong(pause.toMillis()));
            while (!polls.isShutdown()) {
                Thread.sleep(attempt(call) || pause.compareTo(RETRY) < 0 ? pause : RETRY);
            }
            return true;
        });
    }

    private static void insist(Runnable call) throws InterruptedException {
        while (!attempt(call)) {
            Thread.sleep(RETRY);
        }
    }

    private static boolean attempt(Runnable call) {
        try {
            call.run();
            return true;
        } catch (ClusterException _) {
            return false;
        }
    }
}
