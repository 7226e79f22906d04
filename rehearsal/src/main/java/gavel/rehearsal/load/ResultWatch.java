package gavel.rehearsal.load;

import gavel.client.Client;
import gavel.client.Reader;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.LotResult;
import gavel.rehearsal.record.ResultRow;
import gavel.rehearsal.record.ResultRow.Sale;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Waits at each of some validators for an auction's result, and notes when a reader has verified it there. */
final class ResultWatch implements AutoCloseable {
    private static final long SECOND_CHANCE_MS = 5_000;

    private final Reader reader;
    private final Listing listing;
    private final Digest auction;
    private final DayClock clock;
    private final Map<Integer, CompletableFuture<CertifiedResult>> polls = new TreeMap<>();
    private final Map<Integer, CompletableFuture<Seen>> seen = new TreeMap<>();

    private record Seen(CertifiedResult result, long atUs) {}

    ResultWatch(Client client, Listing listing, DayClock clock) {
        reader = client.reader();
        this.listing = listing;
        auction = listing.id(client.cluster());
        this.clock = clock;
    }

    void watch(int validator) {
        CompletableFuture<CertifiedResult> poll =
                polls.computeIfAbsent(validator, _ -> reader.resultFrom(validator, auction));
        seen.computeIfAbsent(validator, _ -> poll.thenApply(result -> new Seen(result, clock.nowUs())));
    }

    /** Waits as a trader does, for one lot from any validator. */
    void awaitOneLot(long endsMs) {
        CompletableFuture<?> lot = reader.lot(auction, 0);
        lot.handle((_, _) -> true)
                .completeOnTimeout(false, endsMs - clock.nowMs(), TimeUnit.MILLISECONDS)
                .join();
        lot.cancel(false);
    }

    /** Waits until each watched validator that is running has served the result, or until {@code endsMs}. */
    List<ResultRow> await(Set<Integer> running, long endsMs) {
        close(validator -> !running.contains(validator));
        waitFor(CompletableFuture::allOf, endsMs);
        if (result().isEmpty() && !seen.keySet().containsAll(running)) {
            // This load host's own validators have nothing to check its rows against, but others may.
            running.forEach(this::watch);
            waitFor(CompletableFuture::anyOf, Math.max(endsMs, clock.nowMs() + SECOND_CHANCE_MS));
            close(validator -> result().isPresent()
                    && !Objects.requireNonNull(seen.get(validator)).isDone());
        }
        List<ResultRow> rows = new ArrayList<>();
        seen.forEach((validator, future) -> {
            if (future.isDone()) {
                Seen served = future.join();
                served.result().result().lots().forEach(lot -> rows.add(row(validator, lot, served.atUs())));
            } else {
                Objects.requireNonNull(polls.get(validator)).cancel(false);
                listing.lots().forEach(lot -> rows.add(ResultRow.sealed(validator, lot.name())));
            }
        });
        return rows;
    }

    Optional<CertifiedResult> result() {
        return seen.values().stream()
                .filter(future -> future.state() == Future.State.SUCCESS)
                .map(future -> future.join().result())
                .findFirst();
    }

    @Override
    public void close() {
        close(_ -> true);
    }

    private void close(Predicate<Integer> which) {
        for (int validator : polls.keySet().stream().filter(which).toList()) {
            seen.remove(validator);
            Objects.requireNonNull(polls.remove(validator)).cancel(false);
        }
    }

    private void waitFor(Function<CompletableFuture<?>[], CompletableFuture<?>> combine, long untilMs) {
        combine.apply(seen.values().toArray(CompletableFuture[]::new))
                .thenApply(_ -> true)
                .completeOnTimeout(false, untilMs - clock.nowMs(), TimeUnit.MILLISECONDS)
                .join();
    }

    private static ResultRow row(int validator, LotResult lot, long seenUs) {
        return lot.cleared()
                .map(totals -> ResultRow.cleared(
                        validator,
                        lot.lot(),
                        seenUs,
                        new ResultRow.Megawatts(
                                totals.askedMw(),
                                totals.soldMw(),
                                totals.price().orElse(Money.ZERO).cents())))
                .orElseGet(() -> ResultRow.opened(validator, lot.lot(), seenUs, sale(lot)));
    }

    private static @Nullable Sale sale(LotResult lot) {
        return lot.winner()
                .map(offer ->
                        new Sale(offer.slot(), offer.account(), offer.amount().cents()))
                .orElse(null);
    }
}
