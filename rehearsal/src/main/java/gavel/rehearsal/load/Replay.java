package gavel.rehearsal.load;

import gavel.client.Bidding;
import gavel.client.Fate;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.Receipt;
import gavel.rehearsal.files.Words;
import gavel.rehearsal.record.HistoryRow;
import gavel.rehearsal.record.HistoryRow.Answer;
import gavel.rehearsal.workload.BidRow;
import gavel.wire.Digest;
import java.util.List;
import java.util.Objects;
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

    private final List<BidRow> bids;
    private final SealedRows sealed;
    private final IntFunction<Bidding> biddingOfAccount;
    private final int validators;
    private final DayClock clock;
    private final long[] sentUs;
    private final AtomicReferenceArray<@Nullable HistoryRow> answered;
    private final CountDownLatch unanswered;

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
    List<HistoryRow> run(long endsMs) throws InterruptedException {
        for (int i = 0; i < bids.size() && bids.get(i).atMs() <= endsMs; i++) {
            clock.sleepUntilMs(bids.get(i).atMs());
            send(i);
        }
        var _ = unanswered.await(endsMs - clock.nowMs(), TimeUnit.MILLISECONDS);
        return IntStream.range(0, bids.size())
                .mapToObj(i -> Objects.requireNonNullElseGet(answered.get(i), () -> row(i, new Fate.Unknown())))
                .toList();
    }

    private void send(int position) {
        BidRow bid = bids.get(position);
        Entries entry = sealed.entry(position);
        Bidding bidding = biddingOfAccount.apply(bid.account());
        sentUs[position] = clock.nowUs();
        var _ = bidding.send(entry).getFirst().thenAccept(fate -> {
            answered.set(position, row(position, fate));
            unanswered.countDown();
        });
        if (bid.flaw() == BidRow.Flaw.RESEND) {
            int first = 1 + ThreadLocalRandom.current().nextInt(validators);
            var _ = bidding.post(first, entry);
            CompletableFuture.delayedExecutor(RESEND_AFTER_MS, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> {
                        var _ = bidding.post(first % validators + 1, entry);
                    });
        }
    }

    private HistoryRow row(int position, Fate fate) {
        long nowUs = clock.nowUs();
        int row = bids.get(position).row();
        Digest slot = sealed.slot(position);
        return switch (fate) {
            case Fate.Acknowledged(Receipt receipt) -> {
                Rank rank = receipt.rank();
                yield new HistoryRow(
                        row,
                        slot,
                        sentUs[position],
                        nowUs,
                        Answer.ACKNOWLEDGED,
                        "",
                        clock.stampUs(rank.stampNs()),
                        rank.toString());
            }
            case Fate.Refused(Reason reason) ->
                new HistoryRow(row, slot, sentUs[position], nowUs, Answer.REFUSED, Words.of(reason), 0, "");
            default -> new HistoryRow(row, slot, sentUs[position], 0, Answer.UNKNOWN, "", 0, "");
        };
    }
}
