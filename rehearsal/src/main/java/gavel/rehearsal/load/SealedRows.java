package gavel.rehearsal.load;

import gavel.crypto.group.Element;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.bid.Sealer.Bidder;
import gavel.protocol.bid.Sealer.Value;
import gavel.rehearsal.lies.HandSealer;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.BidRow.Flaw;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A slice's rows as the bytes to send, flaws included. They are sealed in the background on every core, in order. */
final class SealedRows {
    private static final int RUN = 512;

    private final Sealer sealer;
    private final Traders traders;
    private final List<BidRow> bids;
    private final Map<Integer, BidRow> sources;
    private final int[] rows;
    private final Entries[] entries;
    private final Digest[] slots;
    private final List<CompletableFuture<Void>> runs = new ArrayList<>();
    private final Revision[] revisions;

    /** {@code sources} has, for each copied row, the row that it copies. */
    SealedRows(Sealer sealer, long closeNs, Traders traders, List<BidRow> bids, Map<Integer, BidRow> sources) {
        this.sealer = sealer;
        this.traders = traders;
        this.bids = bids;
        this.sources = sources;
        rows = bids.stream().mapToInt(BidRow::row).toArray();
        entries = new Entries[bids.size()];
        slots = new Digest[bids.size()];
        revisions = revisions(bids, closeNs);
        ExecutorService pool = Executors.newFixedThreadPool(
                Runtime.getRuntime().availableProcessors(),
                Thread.ofPlatform().name("sealer").daemon().factory());
        CompletableFuture<Void> previous = CompletableFuture.completedFuture(null);
        for (int start = 0; start < bids.size(); start += RUN) {
            int from = start;
            int to = Math.min(bids.size(), start + RUN);
            previous = CompletableFuture.runAsync(() -> sealAlone(from, to), pool)
                    .runAfterBoth(previous, () -> copyCiphertexts(from, to));
            runs.add(previous);
        }
        pool.shutdown();
    }

    /** Waits if the row at that position in the slice is not sealed yet. */
    Entries entry(int position) {
        runs.get(position / RUN).join();
        return entries[position];
    }

    Digest slot(int position) {
        runs.get(position / RUN).join();
        return slots[position];
    }

    /** Of rows that {@link #entry} has given. */
    List<Digest> slots(int from, int to) {
        return Arrays.asList(slots).subList(from, to);
    }

    /** A row is dated when it falls due, as a trader's is, and above the earlier rows of its line. */
    private static Revision[] revisions(List<BidRow> bids, long closeNs) {
        Map<BidRow.LineId, Revision> latest = new HashMap<>();
        Revision[] revisions = new Revision[bids.size()];
        for (int i = 0; i < revisions.length; i++) {
            BidRow bid = bids.get(i);
            Revision due = Revision.at(closeNs + TimeUnit.MILLISECONDS.toNanos(bid.atMs()));
            revisions[i] = bid.line() == BidRow.OWN_LINE
                    ? due
                    : latest.merge(bid.lineId(), due, (last, _) -> due.above(last.value()));
        }
        return revisions;
    }

    private void sealAlone(int from, int to) {
        SecureRandom random = new SecureRandom();
        Entries sealed = sealer.seal(
                IntStream.range(from, to)
                        .mapToObj(i -> value(bids.get(i), revisions[i]))
                        .toList(),
                random);
        for (int i = from; i < to; i++) {
            BidRow bid = bids.get(i);
            Entries entry = sealed.only(i - from);
            keep(
                    i,
                    switch (bid.flaw()) {
                        case BAD_SIGNATURE -> withBadSignature(entry);
                        case UNOPENABLE -> new HandSealer(sealer, bidder(bid), random).unopenable(entry);
                        case NONE, RESEND, COPIED -> entry;
                    });
        }
    }

    /** Redoes the copied rows, now that every earlier row is sealed. */
    private void copyCiphertexts(int from, int to) {
        SecureRandom random = new SecureRandom();
        for (int i = from; i < to; i++) {
            BidRow bid = bids.get(i);
            if (bid.flaw() == Flaw.COPIED) {
                BidRow source = Objects.requireNonNull(sources.get(bid.row()));
                int position = Arrays.binarySearch(rows, source.row());
                // If another load host has the original, this one copies a twin of it that is never sent.
                Entries original =
                        position >= 0 ? entries[position] : sealer.seal(List.of(value(source, revisions[i])), random);
                keep(i, new HandSealer(sealer, bidder(bid), random).copying(entries[i], original.ciphertext(0)));
            }
        }
    }

    private static Entries withBadSignature(Entries entry) {
        byte[] bytes = entry.bytes().clone();
        // The lowest bit of the scalar: still well formed, so that only the real check can tell.
        bytes[Entries.SIGNATURE_AT + Element.SIZE] ^= 1;
        return new Entries(bytes);
    }

    private Value value(BidRow bid, Revision revision) {
        return new Value(
                bidder(bid),
                bid.lot(),
                new Line(0, bid.lineId().number()),
                revision,
                Entries.NO_MARK,
                bid.withdraws() ? Optional.empty() : Optional.of(new Money(bid.amount())),
                new Money(bid.deposit()));
    }

    private void keep(int position, Entries entry) {
        entries[position] = entry;
        slots[position] =
                entry.slot(sealer.auction(), bidder(bids.get(position)).shard(), 0);
    }

    private Bidder bidder(BidRow bid) {
        return traders.bidder(bid.account());
    }
}
