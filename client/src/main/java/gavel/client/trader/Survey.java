package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.client.Doubt;
import gavel.client.Futures;
import gavel.client.ask.SlowLine;
import gavel.client.clock.Moment;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Revision;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads all that an answer about one auction rests on: the validators' time, the account, and its entries in that auction's listings
 * and in every other that is unsettled. Callers share a read, but never one that began before they asked. Thread-safe.
 */
final class Survey {

    /** How much of the entries a read waits for. */
    enum Depth {
        /** None. */
        TIME,
        /** All, but it gives up at once if the folder is far behind. */
        PAGE,
        WHOLE
    }

    /**
     * How a read went. What it found is in the stores.
     *
     * @param shortfall present unless a quorum has shown all that was asked for
     * @param isPartial whether that was less than everything, so that the folder may lack bids that stand
     * @param unseen what validators say is held, if an unsettled auction cannot be read with the folder's keys
     * @param hidesExposure whether such an auction has a credit limit, so that validators cannot tell
     */
    record Reading(Optional<ClusterException> shortfall, boolean isPartial, Money unseen, boolean hidesExposure) {

        private static final Reading LATE = failed("too few validators have answered so far");
        private static final Reading PARTIAL = new Reading(Optional.empty(), true, Money.ZERO, false);

        Reading(ClusterException shortfall) {
            this(Optional.of(shortfall), false, Money.ZERO, false);
        }

        static Reading failed(String why) {
            return new Reading(new ClusterException(false, why));
        }

        /** As for a revoked key, a suspended account or an archived auction, where asking again cannot help. */
        Optional<ClusterException> refusal() {
            return shortfall.filter(ClusterException::isRefusal);
        }

        /** Whether a quorum has answered it, or it was refused. */
        boolean isFinal() {
            return shortfall.isEmpty() || refusal().isPresent();
        }

        Optional<String> doubt() {
            return shortfall.map(ClusterException::getMessage);
        }
    }

    /** How long an answer waits for a read that it can do without. */
    static final Duration BRIEF = Duration.ofSeconds(1);

    private static final Duration SURELY_BEFORE = Duration.ofSeconds(5);
    private static final Duration NO_LIMIT = ChronoUnit.DAYS.getDuration();

    private final Trader trader;
    private final Digest auction;
    private final Map<Depth, Rounds<Reading>> rounds = new EnumMap<>(Depth.class);
    private volatile Reading last = Reading.failed("the cluster has not been asked yet");
    private volatile Set<VerifyingKey> barred = Set.of();

    Survey(Trader trader, Digest auction) {
        this.trader = trader;
        this.auction = auction;
        rounds.put(Depth.TIME, new Rounds<>(() -> read(Depth.TIME)));
        rounds.put(Depth.PAGE, new Rounds<>(() -> last = read(Depth.PAGE)));
        rounds.put(Depth.WHOLE, new Rounds<>(() -> last = read(Depth.WHOLE)));
    }

    /** Of those that asked for all entries. */
    Reading last() {
        return last;
    }

    /** The folder's keys that were found revoked or suspended before the close, while validators refused them. Their bids are void. */
    Set<VerifyingKey> barred() {
        return barred;
    }

    CompletableFuture<Reading> start(Depth depth) {
        return Objects.requireNonNull(rounds.get(depth)).next();
    }

    /** A whole read if that is quick, and otherwise a {@link NarrowRead}. */
    CompletableFuture<Reading> startAround(Set<String> lots, Revision since) {
        return start(Depth.PAGE)
                .thenApplyAsync(
                        page -> page.shortfall()
                                        .filter(ListingRead.FarBehind.class::isInstance)
                                        .isPresent()
                                ? readAround(lots, since)
                                : page,
                        Thread::startVirtualThread);
    }

    /** Waits for as long as it takes. Every question of a read has its own limit. */
    static Reading await(CompletableFuture<Reading> read) {
        return await(read, NO_LIMIT);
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

    private Reading readAround(Set<String> lots, Revision since) {
        try {
            NarrowRead narrow = new NarrowRead(new ListingRead(trader, info()), lots, since);
            return Optional.of(Depth.WHOLE)
                    .filter(_ -> trader.keys.withAny(narrow::search))
                    .map(whole -> await(start(whole), Futures.PATIENCE.dividedBy(3)))
                    .filter(Reading::isFinal)
                    .orElse(Reading.PARTIAL);
        } catch (ClusterException e) {
            return new Reading(e);
        }
    }

    /** A whole read that has begun since a request was given, if choosing the auction has brought one. It serves once. */
    Optional<Reading> since(Moment given) {
        return trader.ahead
                .getAndSet(Optional.empty())
                .filter(it -> it.serves(given, auction)
                        && trader.catalogue.lineage(auction).size() == 1)
                .map(it -> take(Optional.of(it.shown())));
    }

    /** A whole read by an extract, or else by asking a quorum. */
    Reading take(Optional<Extracts.Shown> pushed) {
        last = read(Depth.WHOLE, pushed);
        return last;
    }

    private Reading read(Depth depth) {
        trader.keys.reload();
        Optional<Extracts.Shown> shown = info().hasEnded()
                ? Optional.empty()
                : depth == Depth.TIME ? new Extracts(trader).read(0) : new Extracts(trader).read(auction);
        return shown.isPresent() && depth == Depth.TIME ? Reading.PARTIAL : read(depth, shown);
    }

    private Reading read(Depth depth, Optional<Extracts.Shown> shown) {
        Doubt doubt = new Doubt();
        Map<AuctionInfo, CompletableFuture<Optional<ClusterException>>> reads = new HashMap<>();
        try {
            Reading reading = depth == Depth.TIME ? readTime(doubt) : read(depth, shown, reads, doubt);
            return doubt.failure()
                    .filter(_ -> reading.shortfall().isEmpty())
                    .map(Reading::new)
                    .orElse(reading);
        } catch (ClusterException e) {
            reads.values().forEach(Futures::join);
            return new Reading(e);
        }
    }

    private Reading readTime(Doubt doubt) {
        CompletableFuture<Long> time = trader.client.clock().readNs();
        Optional<ClusterException> refusal = accountRefusal(doubt);
        var _ = Futures.await(time);
        if (refusal.isPresent() || mayHaveNews()) {
            var _ = trader.auctions(doubt);
        }
        return refusal.map(Reading::new).orElse(Reading.PARTIAL);
    }

    /** What is known says where to start. The account's answer then says whether there is more to read. Returns its refusal. */
    private Optional<ClusterException> askEach(
            Depth depth, Map<AuctionInfo, CompletableFuture<Optional<ClusterException>>> reads, Doubt doubt) {
        var _ = startDue(depth, Optional.empty(), reads);
        Optional<ClusterException> shortfall = info().hasEnded() ? Optional.empty() : accountRefusal(doubt);
        // They bring the time, which says whether the close has passed.
        reads.values().forEach(Futures::join);
        if (shortfall.isPresent() || mayHaveNews()) {
            var _ = trader.auctions(doubt);
        }
        if (shortfall.filter(ClusterException::isRefusal).isPresent() && info().stage() == Stage.OPEN) {
            findBarredKeys();
        }
        return shortfall;
    }

    private Reading read(
            Depth depth,
            Optional<Extracts.Shown> shown,
            Map<AuctionInfo, CompletableFuture<Optional<ClusterException>>> reads,
            Doubt doubt) {
        Optional<ClusterException> shortfall = shown.isPresent() ? Optional.empty() : askEach(depth, reads, doubt);
        List<AuctionInfo> unseen = new ArrayList<>();
        for (AuctionInfo listing : startDue(depth, shown, reads)) {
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
                false,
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

    private void findBarredKeys() {
        try {
            Set<VerifyingKey> found = trader.keys.all().stream()
                    .map(SigningKey::verifyingKey)
                    .filter(key ->
                            Futures.await(trader.client.reader().barredKey(key)).barred())
                    .collect(Collectors.toSet());
            if (Futures.await(trader.client.clock().readNs()) + SURELY_BEFORE.toNanos() < info().closeNs()) {
                barred = found;
            }
        } catch (ClusterException _) {
            // Its bids then stay in doubt.
        }
    }

    private boolean mayHaveNews() {
        Catalogue catalogue = trader.catalogue;
        AuctionInfo info = info();
        if (!catalogue.hasPosition(auction) || info.hasEnded()) {
            return !catalogue.hasPosition(auction) || info.stage() == Stage.CANCELLED;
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

    private List<AuctionInfo> startDue(
            Depth depth,
            Optional<Extracts.Shown> shown,
            Map<AuctionInfo, CompletableFuture<Optional<ClusterException>>> reads) {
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
                        () -> new ListingRead(trader, listing).read(depth, Progress.NONE, shown),
                        Thread::startVirtualThread)));
        return due;
    }

    private AuctionInfo info() {
        return trader.catalogue.auction(auction);
    }
}
