package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.client.Doubt;
import gavel.client.Futures;
import gavel.client.Moment;
import gavel.client.SlowLine;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads all that an answer about one auction rests on: the account, and its entries in that auction's listings and in every
 * other that is unsettled. Callers share a read, but never one that began before they asked. A whole read also dates the words
 * that were waiting for one when it began. Thread-safe.
 */
final class Survey {
    /**
     * How a read went. What it found is in the stores.
     *
     * @param shortfall present unless a quorum has shown everything
     * @param unseen what validators say is held, if an unsettled auction cannot be read with the folder's keys
     * @param hidesExposure whether such an auction has a credit limit, so that validators cannot tell
     */
    record Reading(Optional<ClusterException> shortfall, Money unseen, boolean hidesExposure) {
        private static final Reading LATE = failed("too few validators have answered so far");

        Reading(Optional<ClusterException> shortfall) {
            this(shortfall, Money.ZERO, false);
        }

        static Reading failed(String why) {
            return new Reading(Optional.of(new ClusterException(false, why)));
        }

        /** As for a revoked key, a suspended account or an archived auction, where asking again cannot help. */
        Optional<ClusterException> refusal() {
            return shortfall.filter(ClusterException::isRefusal);
        }

        Optional<String> doubt() {
            return shortfall.map(ClusterException::getMessage);
        }
    }

    static final Duration NO_LIMIT = ChronoUnit.DAYS.getDuration();

    private final Trader trader;
    private final Digest auction;
    private @Nullable CompletableFuture<Reading> next;
    private boolean busy;
    private volatile Reading last = Reading.failed("the cluster has not been asked yet");
    private volatile boolean everWhole;

    /** The most entries that one answer has had, of the reads under way. */
    private final AtomicInteger largestPage = new AtomicInteger();

    Survey(Trader trader, Digest auction) {
        this.trader = trader;
        this.auction = auction;
    }

    Reading last() {
        return last;
    }

    /** Whether this process has ever read a quorum. */
    boolean wasEverWhole() {
        return everWhole;
    }

    synchronized CompletableFuture<Reading> start() {
        if (next == null) {
            next = new CompletableFuture<>();
        }
        if (!busy) {
            busy = true;
            Thread.startVirtualThread(this::serve);
        }
        return next;
    }

    /** Waits for as long as it takes. Every question of a read has its own limit. */
    static Reading await(CompletableFuture<Reading> read) {
        return await(read, NO_LIMIT);
    }

    /** Waits only if an answer has had so many entries. */
    Reading awaitIfItBrings(int entries, CompletableFuture<Reading> read, Duration patience) {
        return await(read, largestPage.get() >= entries ? patience : Duration.ZERO);
    }

    /** The time starts anew while the line holds up an honest validator's answer. */
    static Reading awaitOnAnyLine(CompletableFuture<Reading> read, Duration patience) {
        return await(SlowLine.orTimeout(read.copy(), patience));
    }

    static Reading await(CompletableFuture<Reading> read, Duration patience) {
        try {
            return read.get(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
            return Reading.LATE;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return Reading.failed("the wait for the validators was interrupted");
        } catch (ExecutionException e) {
            return e.getCause() instanceof TimeoutException ? Reading.LATE : Futures.join(read);
        }
    }

    private void serve() {
        for (var read = take(); read.isPresent(); read = take()) {
            try {
                OwnAuction own = trader.auction(auction);
                List<Word> undated = own.untimed();
                Caller asker = Caller.direct(Moment.now());
                last = read();
                if (last.shortfall().isEmpty() && !trader.focus.isNarrow()) {
                    own.date(undated, last, asker);
                }
                everWhole |= last.shortfall().isEmpty();
                read.get().complete(last);
            } catch (RuntimeException | Error e) {
                read.get().completeExceptionally(e);
            }
        }
    }

    private synchronized Optional<CompletableFuture<Reading>> take() {
        Optional<CompletableFuture<Reading>> taken = Optional.ofNullable(next);
        next = null;
        busy = taken.isPresent();
        if (!busy) {
            largestPage.set(0);
        }
        return taken;
    }

    private Reading read() {
        trader.keys.reload();
        Doubt doubt = new Doubt();
        Map<AuctionInfo, CompletableFuture<Optional<ClusterException>>> reads = new HashMap<>();
        try {
            Reading reading = read(reads, doubt);
            return doubt.isRaised() && reading.shortfall().isEmpty() ? new Reading(doubt.failure()) : reading;
        } catch (ClusterException e) {
            reads.values().forEach(Futures::join);
            return new Reading(Optional.of(e));
        }
    }

    /** What is known says where to start. The account's answer then says whether there is more to read. */
    private Reading read(Map<AuctionInfo, CompletableFuture<Optional<ClusterException>>> reads, Doubt doubt) {
        var _ = startDue(reads);
        Optional<ClusterException> shortfall = info().hasEnded() ? Optional.empty() : accountRefusal(doubt);
        // They bring the time, which says whether the close has passed.
        reads.values().forEach(Futures::join);
        if (shortfall.isPresent() || mayHaveNews()) {
            var _ = trader.auctions(doubt);
        }
        if (info().stage() == Stage.CANCELLED) {
            // Its entries may need no reading, and a change that is kept for its next listing still needs the time.
            var _ = Futures.await(trader.client.clock().readNs().exceptionally(_ -> 0L));
        }
        List<AuctionInfo> unseen = new ArrayList<>();
        for (AuctionInfo listing : startDue(reads)) {
            Optional<ClusterException> failure = Futures.join(Objects.requireNonNull(reads.get(listing)));
            // An earlier listing may be archived, and another auction may take a key that the folder lacks.
            boolean own = listing.id().equals(auction);
            shortfall = shortfall.or(() -> failure.filter(it -> own || !it.isRefusal()));
            if (!own
                    && !listing.hasEnded()
                    && (failure.isPresent() || trader.auction(listing.id()).isOld())) {
                unseen.add(listing);
            }
        }
        boolean counted = !unseen.isEmpty() && shortfall.isEmpty();
        return new Reading(
                shortfall,
                counted ? trader.countedAccount(doubt).balance().held() : Money.ZERO,
                counted
                        && unseen.stream()
                                .anyMatch(listing ->
                                        new ListingRead(trader, listing).terms().hasLimit()));
    }

    private Optional<ClusterException> accountRefusal(Doubt doubt) {
        try {
            var _ = trader.account(doubt);
            return Optional.empty();
        } catch (ClusterException e) {
            if (!e.isRefusal()) {
                throw e;
            }
            return Optional.of(e);
        }
    }

    private boolean mayHaveNews() {
        Catalogue catalogue = trader.catalogue;
        AuctionInfo info = info();
        if (!catalogue.hasPosition(auction) || info.hasEnded()) {
            return !catalogue.hasPosition(auction) || catalogue.present(auction).stage() == Stage.CANCELLED;
        }
        Fact.Admitted admitted = catalogue.admitted();
        return admitted.to(auction).isEmpty()
                || !admitted.admissions().stream()
                        .allMatch(it -> catalogue.hasPosition(it.auction())
                                && catalogue
                                                .auction(it.auction())
                                                .withdrawnLots()
                                                .size()
                                        >= it.withdrawnLots().orElse(0))
                || trader.client.clock().passedNs().orElse(0) >= info.closeNs();
    }

    private List<AuctionInfo> startDue(Map<AuctionInfo, CompletableFuture<Optional<ClusterException>>> reads) {
        Catalogue catalogue = trader.catalogue;
        Stream<AuctionInfo> unsettled = catalogue.admitted().admissions().stream()
                .map(AccountInfo.Admission::auction)
                .filter(other -> !info().hasEnded() && catalogue.hasPosition(other))
                .map(catalogue::auction);
        List<AuctionInfo> due = Stream.concat(catalogue.lineage(auction).reversed().stream(), unsettled)
                .distinct()
                .toList();
        due.forEach(listing -> reads.computeIfAbsent(
                listing,
                _ -> CompletableFuture.supplyAsync(
                        () -> new ListingRead(
                                        trader, listing, entries -> largestPage.accumulateAndGet(entries, Math::max))
                                .read(Progress.NONE),
                        Thread::startVirtualThread)));
        return due;
    }

    private AuctionInfo info() {
        return trader.catalogue.auction(auction);
    }
}
