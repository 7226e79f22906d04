package gavel.core.log;

import gavel.core.fetch.Fetcher;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Joins the log at a certified checkpoint, for a process with no blocks or too old a disk. A jump skips the auctions
 * in between, so it is made only as far as 2q - n peers advise: one of them is honest. So few may still have the log,
 * though, that when no block has come for a while, any one peer's offer will do.
 */
final class SnapshotJoin {

    private final Self self;
    private final StoredLedger replica;
    private final Runnable onInstalled;
    private final Fetcher<LogMessage.FetchPage> fetcher;
    private final NavigableMap<Integer, CertifiedCheckpoint> offers = new TreeMap<>();
    private final List<byte[]> pages = new ArrayList<>();
    private @Nullable CertifiedCheckpoint target;
    private long offeredAtHeight = -1;
    private long progressNs;

    SnapshotJoin(Self self, StoredLedger replica, Runnable onInstalled) {
        this.self = self;
        this.replica = replica;
        this.onInstalled = onInstalled;
        this.fetcher = new Fetcher<>(self, Timer.HISTORY_FETCH.duration(), self::holders, question -> question);
    }

    boolean downloading() {
        return target != null;
    }

    void onOffer(Peer from, CertifiedCheckpoint offer) {
        if (height(offer) <= replica.height()
                || !(offer.equals(offers.get(from.validator())) || offer.verify(self.cluster()))) {
            return;
        }
        offers.put(from.validator(), offer);
        if (from.validator() == self.validator()
                && target != null
                && target.checkpoint().equals(offer.checkpoint())) {
            // In a new shard no peer has it, so a page that was lost must come again from its own validator. A liar
            // would
            // keep the question to itself.
            ask(from, target);
        }
        offers.values().stream()
                .sorted(Comparator.comparingLong(SnapshotJoin::height).reversed())
                .skip(isStranded() ? 0 : self.cluster().overlap() - 1L)
                .findFirst()
                .filter(advised -> height(advised) > (target == null ? replica.height() : height(target)))
                .ifPresent(advised -> {
                    target = advised;
                    pages.clear();
                    fetcher.dropIf(_ -> true);
                    ask(from, advised);
                });
    }

    void tick() {
        if (target != null && height(target) <= replica.height()) {
            finish();
        }
    }

    void onPage(Peer from, LogMessage.SnapshotPage page) {
        CertifiedCheckpoint wanted = target;
        if (wanted != null) {
            fetcher.onReply(
                    new LogMessage.FetchPage(page.height(), page.page()),
                    from,
                    Host.Priority.NORMAL,
                    () -> Optional.of(page.bytes())
                            .filter(bytes -> wanted.checkpoint().hasPage(page.page(), bytes)),
                    bytes -> take(from, wanted, bytes));
        }
    }

    /** Whether offers, and no block or page, have been coming for some time. */
    private boolean isStranded() {
        long nowNs = self.host().monotonicNs();
        if (offeredAtHeight != replica.height()) {
            offeredAtHeight = replica.height();
            progressNs = nowNs;
        }
        return nowNs - progressNs >= Timer.STRANDED.ns();
    }

    private void take(Peer from, CertifiedCheckpoint wanted, byte[] page) {
        pages.add(page);
        progressNs = self.host().monotonicNs();
        if (pages.size() < wanted.checkpoint().pages().size()) {
            ask(from, wanted);
            return;
        }
        List<byte[]> whole = List.copyOf(pages);
        self.host().work(Host.Priority.NORMAL, () -> Snapshot.of(whole), snapshot -> {
            if (wanted.equals(target) && height(wanted) > replica.height()) {
                replica.install(wanted, whole, snapshot);
                finish();
                onInstalled.run();
            }
        });
    }

    private void ask(Peer first, CertifiedCheckpoint wanted) {
        LogMessage.FetchPage next = new LogMessage.FetchPage(height(wanted), pages.size());
        fetcher.offer(next, first);
        fetcher.want(next);
    }

    private void finish() {
        target = null;
        pages.clear();
        offers.clear();
        fetcher.dropIf(_ -> true);
    }

    private static long height(CertifiedCheckpoint certified) {
        return certified.checkpoint().height();
    }
}
