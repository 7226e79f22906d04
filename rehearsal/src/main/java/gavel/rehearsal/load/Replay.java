package gavel.rehearsal.load;

import gavel.client.Bidding;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Prepared;
import gavel.protocol.lane.Rank;
import gavel.rehearsal.files.Spellings;
import gavel.rehearsal.record.HistoryRow;
import gavel.rehearsal.record.HistoryRow.Answer;
import gavel.rehearsal.workload.BidRow;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends each row at its time, whatever has become of earlier ones, and notes the answers. */
final class Replay {
    private static final long RESEND_AFTER_MS = 500;
    private static final int LONGEST_RUN = 1024;

    /** All that is kept of a fate while the day runs. A receipt is large, and making its row takes time. */
    private record Outcome(
            long atUs, @Nullable Rank rank, @Nullable Reason refusal) {
        static Outcome of(Fate fate, long atUs) {
            return new Outcome(atUs, fate.rank().orElse(null), fate.against().orElse(null));
        }
    }

    private final List<BidRow> bids;
    private final SealedRows sealed;
    private final IntFunction<Bidding> biddingOfAccount;
    private final int validators;
    private final DayClock clock;
    private final long[] sentUs;
    private final AtomicReferenceArray<@Nullable Outcome> answered;
    private final CountDownLatch unanswered;

    /** The fates of the rows of each set that is partly sent. */
    private final Map<BidRow.SetId, List<CompletableFuture<Fate>>> staged = new HashMap<>();

    Replay(
            List<BidRow> bids,
            SealedRows sealed,
            IntFunction<Bidding> biddingOfAccount,
            int validators,
            DayClock clock) {
        this.bids = bids;
        this.sealed = sealed;
        this.biddingOfAccount = biddingOfAccount;
        this.validators = validators;
        this.clock = clock;
        sentUs = bids.stream().mapToLong(BidRow::atUs).toArray();
        answered = new AtomicReferenceArray<>(bids.size());
        unanswered = new CountDownLatch(bids.size());
    }

    /** Returns once every row has its answer, or at {@code endsMs}. */
    void run(long endsMs) throws InterruptedException {
        for (int from = 0, to; from < bids.size() && bids.get(from).atMs() <= endsMs; from = to) {
            to = endOfRun(from);
            clock.sleepUntilMs(bids.get(from).atMs());
            send(from, to);
        }
        var _ = unanswered.await(endsMs - clock.nowMs(), TimeUnit.MILLISECONDS);
    }

    /** The answers so far. This takes every core, so it must not run while validators on this machine open the bids. */
    List<HistoryRow> history() {
        return IntStream.range(0, bids.size()).parallel().mapToObj(this::row).toList();
    }

    /** What one account sends in one instant, it sends in one call. */
    private int endOfRun(int from) {
        BidRow first = bids.get(from);
        int to = from + 1;
        while (to < Math.min(bids.size(), from + LONGEST_RUN)
                && bids.get(to).account() == first.account()
                && bids.get(to).atMs() == first.atMs()) {
            to++;
        }
        return to;
    }

    private void send(int from, int to) {
        Bidding bidding = biddingOfAccount.apply(bids.get(from).account());
        List<Prepared> sound = IntStream.range(from, to)
                .filter(sealed::mayLink)
                .mapToObj(sealed::prepared)
                .toList();
        List<Entries> others = IntStream.range(from, to)
                .filter(i -> !sealed.mayLink(i))
                .mapToObj(sealed::entry)
                .toList();
        Arrays.fill(sentUs, from, to, clock.nowUs());
        Iterator<CompletableFuture<Fate>> linked = sound.isEmpty()
                ? Collections.emptyIterator()
                : bidding.send(sound).iterator();
        Iterator<CompletableFuture<Fate>> alone = others.isEmpty()
                ? Collections.emptyIterator()
                : bidding.send(Entries.concat(others)).iterator();
        List<CompletableFuture<Fate>> fates = IntStream.range(from, to)
                .mapToObj(i -> (sealed.mayLink(i) ? linked : alone).next())
                .toList();
        for (int i = from; i < to; i++) {
            int position = i;
            if (bids.get(i).inSet()) {
                stage(bidding, bids.get(i).setId(), fates.get(i - from));
            } else {
                var _ = fates.get(i - from).thenAccept(fate -> answer(position, Outcome.of(fate, clock.nowUs())));
            }
            if (bids.get(i).flaw() == BidRow.Flaw.RESEND) {
                resend(bidding, sealed.entry(i));
            }
        }
    }

    /** Commits a set once all its rows have receipts. If one gets none, the whole set is refused. */
    private void stage(Bidding bidding, BidRow.SetId set, CompletableFuture<Fate> fate) {
        List<CompletableFuture<Fate>> sent = staged.computeIfAbsent(set, _ -> new ArrayList<>());
        sent.add(fate);
        if (sent.size() == sealed.members(set).size()) {
            staged.remove(set);
            var _ = Futures.all(sent).thenAccept(fates -> {
                Optional<Fate> failed = fates.stream()
                        .filter(one -> !(one instanceof Fate.Acknowledged))
                        .findFirst();
                if (failed.isPresent()) {
                    answer(
                            set,
                            new Outcome(
                                    clock.nowUs(), null, failed.get().against().orElse(Reason.CLOSED)));
                } else {
                    var _ = bidding.send(sealed.commit(set))
                            .getFirst()
                            .thenAccept(commit -> answer(set, Outcome.of(commit, clock.nowUs())));
                }
            });
        }
    }

    private void answer(BidRow.SetId set, Outcome outcome) {
        List<Integer> members = sealed.members(set);
        Rank rank = outcome.rank;
        for (int index = 0; index < members.size(); index++) {
            answer(
                    members.get(index),
                    new Outcome(outcome.atUs, rank == null ? null : rank.ofMember(index), outcome.refusal));
        }
    }

    private void answer(int position, Outcome outcome) {
        answered.set(position, outcome);
        unanswered.countDown();
    }

    private void resend(Bidding bidding, Entries entry) {
        int first = 1 + ThreadLocalRandom.current().nextInt(validators);
        var _ = bidding.post(first, entry);
        CompletableFuture.delayedExecutor(RESEND_AFTER_MS, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> {
                    var _ = bidding.post(first % validators + 1, entry);
                });
    }

    private HistoryRow row(int position) {
        int row = bids.get(position).row();
        Digest slot = sealed.slot(position);
        long sent = sentUs[position];
        return switch (answered.get(position)) {
            case Outcome(long atUs, Rank rank, var _)
            when rank != null ->
                new HistoryRow(
                        row, slot, sent, atUs, Answer.ACKNOWLEDGED, "", clock.stampUs(rank.stampNs()), rank.toString());
            case Outcome(long atUs, var _, Reason reason)
            when reason != null -> new HistoryRow(row, slot, sent, atUs, Answer.REFUSED, Spellings.of(reason), 0, "");
            case null, default -> new HistoryRow(row, slot, sent, 0, Answer.UNKNOWN, "", 0, "");
        };
    }
}
