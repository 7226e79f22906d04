package gavel.rehearsal.load;

import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Tdh2;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Change;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Labels;
import gavel.protocol.bid.Sealer;
import gavel.protocol.bid.Sealer.Bidder;
import gavel.protocol.bid.Sealer.Draft;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.BidRow.Flaw;
import gavel.rehearsal.workload.BidRow.Kind;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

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
    private final Set<Digest> copiedSlots = new HashSet<>();

    /** The latest change to each original row. */
    private final Map<Integer, Change> changes = new HashMap<>();

    /** {@code sources} has, for each copied row, the row that it copies. */
    SealedRows(Sealer sealer, Traders traders, List<BidRow> bids, Map<Integer, BidRow> sources) {
        this.sealer = sealer;
        this.traders = traders;
        this.bids = bids;
        this.sources = sources;
        rows = bids.stream().mapToInt(BidRow::row).toArray();
        entries = new Entries[bids.size()];
        slots = new Digest[bids.size()];
        ExecutorService pool = Executors.newFixedThreadPool(
                Runtime.getRuntime().availableProcessors(),
                Thread.ofPlatform().name("sealer").daemon().factory());
        CompletableFuture<Void> previous = CompletableFuture.completedFuture(null);
        for (int start = 0; start < bids.size(); start += RUN) {
            int from = start;
            int to = Math.min(bids.size(), start + RUN);
            previous = CompletableFuture.runAsync(() -> sealAlone(from, to), pool)
                    .runAfterBoth(previous, () -> sealDependent(from, to));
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

    private void sealAlone(int from, int to) {
        SecureRandom random = new SecureRandom();
        Entries sealed = sealer.bids(
                bids.subList(from, to).stream()
                        .map(bid -> draft(bid, Optional.empty()))
                        .toList(),
                random);
        for (int i = from; i < to; i++) {
            BidRow bid = bids.get(i);
            Entries entry = sealed.only(i - from);
            keep(
                    i,
                    switch (bid.flaw()) {
                        case BAD_SIGNATURE -> withBadSignature(entry);
                        case UNOPENABLE -> withGarbageBody(bid, entry, random);
                        case NONE, RESEND, COPIED -> entry;
                    });
        }
    }

    /** Redoes the rows that are made from an earlier one, now that every earlier row is final. */
    private void sealDependent(int from, int to) {
        for (int i = from; i < to; i++) {
            BidRow bid = bids.get(i);
            if (bid.flaw() == Flaw.COPIED) {
                keep(i, copy(bid, entries[i]));
            } else if (bid.kind() == Kind.REPLACE) {
                keep(i, sealOne(bid, Optional.of(change(bid))));
            } else if (bid.kind() == Kind.WITHDRAW) {
                keep(i, sealer.withdrawal(bidder(bid), bid.lot(), change(bid)));
            }
        }
    }

    private Change change(BidRow bid) {
        // A row is sealed long before it is sent. Its bid has no other sender, so any date serves that is not late.
        Change first = Change.first(slots[position(bid.target())]).at(Long.MAX_VALUE);
        return changes.merge(bid.target(), first, (last, _) -> last.next());
    }

    private Entries copy(BidRow bid, Entries own) {
        BidRow source = Objects.requireNonNull(sources.get(bid.row()));
        int position = position(source.row());
        // Another load host has the original, so this one copies a twin of it that is never sent.
        Entries original = position >= 0 ? entries[position] : sealOne(source, Optional.empty());
        byte[] bytes = own.bytes().clone();
        System.arraycopy(original.bytes(), Entries.U_AT, bytes, Entries.U_AT, Entries.SIGNATURE_AT - Entries.U_AT);
        copiedSlots.add(slot(source, original));
        if (!copiedSlots.add(slot(bid, new Entries(bytes)))) {
            // Under the same header a copy is a resend. Naming a slot that does not exist makes it a bid of its own.
            ByteBuffer.wrap(bytes).putInt(Entries.REPLACES_AT, bid.row());
        }
        return sealer.sign(bytes, List.of(bidder(bid)));
    }

    private static Entries withBadSignature(Entries entry) {
        byte[] bytes = entry.bytes().clone();
        // The lowest bit of the scalar: still well formed, so that only the real check can tell.
        bytes[Entries.SIGNATURE_AT + Element.SIZE] ^= 1;
        return new Entries(bytes);
    }

    private Entries withGarbageBody(BidRow bid, Entries entry, SecureRandom random) {
        ByteBuffer bytes = ByteBuffer.wrap(entry.bytes().clone());
        byte[] garbage = new byte[Amounts.SIZE];
        random.nextBytes(garbage);
        Ciphertext sealed = Tdh2.seal(
                        sealer.cluster().key(),
                        List.of(garbage),
                        (_, u, body) -> {
                            bytes.put(Entries.U_AT, u.bytes()).put(Entries.BODY_AT, body);
                            return Labels.bid(slot(bid, new Entries(bytes.array())));
                        },
                        random)
                .getFirst();
        return sealer.sign(bytes.put(Entries.PROOF_AT, sealed.proof().bytes()).array(), List.of(bidder(bid)));
    }

    private Entries sealOne(BidRow bid, Optional<Change> change) {
        return sealer.bids(List.of(draft(bid, change)), new SecureRandom());
    }

    private Draft draft(BidRow bid, Optional<Change> change) {
        return new Draft(bidder(bid), bid.lot(), new Money(bid.amount()), new Money(bid.deposit()), change);
    }

    private void keep(int position, Entries entry) {
        entries[position] = entry;
        slots[position] = slot(bids.get(position), entry);
    }

    private Digest slot(BidRow bid, Entries entry) {
        return entry.slot(sealer.auction(), bidder(bid).shard(), 0);
    }

    private Bidder bidder(BidRow bid) {
        return traders.bidder(bid.account());
    }

    private int position(int row) {
        return Arrays.binarySearch(rows, row);
    }
}
