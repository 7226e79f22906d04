package gavel.rehearsal.load;

import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Prepared;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A slice's rows as the bytes to send, flaws included. They are sealed in the background on every core, in order. */
final class SealedRows {
    private static final int RUN = 512;

    private final Sealer sealer;
    private final Traders traders;
    private final List<BidRow> bids;
    private final Map<Integer, BidRow> sources;
    private final int[] rows;
    private final boolean linking;
    private final Prepared[] prepared;

    /** Only of the rows that get no link. */
    private final Entries[] entries;

    private final Digest[] slots;
    private final List<CompletableFuture<Void>> runs = new ArrayList<>();
    private final Revision[] revisions;
    private final Map<BidRow.SetId, List<Integer>> sets;
    private final Map<BidRow.SetId, Entries> commits = new ConcurrentHashMap<>();

    /** {@code sources} has, for each copied row, the row that it copies. */
    SealedRows(
            Sealer sealer,
            long closeNs,
            Traders traders,
            List<BidRow> bids,
            Map<Integer, BidRow> sources,
            boolean linking) {
        this.linking = linking;
        this.sealer = sealer;
        this.traders = traders;
        this.bids = bids;
        this.sources = sources;
        rows = bids.stream().mapToInt(BidRow::row).toArray();
        prepared = new Prepared[bids.size()];
        entries = new Entries[bids.size()];
        slots = new Digest[bids.size()];
        sets = IntStream.range(0, bids.size())
                .filter(i -> bids.get(i).inSet())
                .boxed()
                .collect(Collectors.groupingBy(i -> bids.get(i).setId()));
        revisions = revisions(closeNs);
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

    CompletableFuture<Void> done() {
        return CompletableFuture.allOf(runs.toArray(CompletableFuture[]::new));
    }

    /** A row's bytes, once it has been sent. */
    Entries sent(int position) {
        return mayLink(position) ? Prepared.signed(List.of(prepared(position))) : entry(position);
    }

    /** A flawed row neither carries nor gets a link, or it would void sound ones. */
    boolean mayLink(int position) {
        return linking
                && bids.get(position).flaw() == Flaw.NONE
                && !bids.get(position).inSet();
    }

    /** The positions of a set's rows. */
    List<Integer> members(BidRow.SetId set) {
        return Objects.requireNonNull(sets.get(set));
    }

    /** Of a set whose rows {@link #entry} has given. */
    Entries commit(BidRow.SetId set) {
        return Objects.requireNonNull(commits.get(set));
    }

    /** Of a row that may link. It waits if the row at that position in the slice is not sealed yet. */
    Prepared prepared(int position) {
        runs.get(position / RUN).join();
        return prepared[position];
    }

    /** The same for any other row. */
    Entries entry(int position) {
        runs.get(position / RUN).join();
        return entries[position];
    }

    Digest slot(int position) {
        runs.get(position / RUN).join();
        return slots[position];
    }

    /** A row is dated when it falls due, as a trader's is, and above the earlier rows of its line. */
    private Revision[] revisions(long closeNs) {
        Map<BidRow.LineId, Revision> latest = new HashMap<>();
        Revision[] revisions = new Revision[bids.size()];
        for (int i = 0; i < revisions.length; i++) {
            BidRow bid = bids.get(i);
            Revision due = Revision.at(closeNs + TimeUnit.MILLISECONDS.toNanos(bid.atMs()));
            List<Integer> together = bid.inSet() ? members(bid.setId()) : List.of(i);
            if (together.getFirst() == i) {
                for (int position : together) {
                    Revision last = latest.get(bids.get(position).lineId());
                    due = last == null ? due : due.above(last.value());
                }
                for (int position : together) {
                    revisions[position] = due;
                    if (bids.get(position).line() != BidRow.OWN_LINE) {
                        latest.put(bids.get(position).lineId(), due);
                    }
                }
            }
        }
        return revisions;
    }

    private void sealAlone(int from, int to) {
        SecureRandom random = new SecureRandom();
        IntStream.range(from, to)
                .filter(i -> bids.get(i).inSet() && members(bids.get(i).setId()).getFirst() == i)
                .forEach(i -> sealSet(bids.get(i).setId(), random));
        int[] single =
                IntStream.range(from, to).filter(i -> !bids.get(i).inSet()).toArray();
        List<Prepared> sealed = sealer.prepare(
                Arrays.stream(single)
                        .mapToObj(i -> value(bids.get(i), revisions[i]))
                        .toList(),
                false,
                random);
        int[] unlinked = Arrays.stream(single).filter(i -> !mayLink(i)).toArray();
        Entries signed = Prepared.signed(Arrays.stream(unlinked)
                .mapToObj(i -> sealed.get(Arrays.binarySearch(single, i)))
                .toList());
        Arrays.stream(single).filter(this::mayLink).forEach(i -> {
            prepared[i] = sealed.get(Arrays.binarySearch(single, i));
            slots[i] = prepared[i].slot();
        });
        for (int n = 0; n < unlinked.length; n++) {
            int i = unlinked[n];
            BidRow bid = bids.get(i);
            Entries entry = signed.only(n);
            keep(
                    i,
                    switch (bid.flaw()) {
                        case BAD_SIGNATURE -> withBadSignature(entry);
                        case UNOPENABLE -> new HandSealer(sealer, bidder(bid), random).unopenable(entry);
                        case NONE, RESEND, COPIED -> entry;
                    });
        }
    }

    private void sealSet(BidRow.SetId set, SecureRandom random) {
        List<Integer> members = members(set);
        Sealer.SealedSet sealed = sealer.sealSet(
                members.stream().map(i -> value(bids.get(i), revisions[i])).toList(), random);
        for (int n = 0; n < members.size(); n++) {
            Entries entry = sealed.members().only(n);
            keep(
                    members.get(n),
                    bids.get(members.get(n)).flaw() == Flaw.BAD_SIGNATURE ? withBadSignature(entry) : entry);
        }
        commits.put(set, sealed.commit());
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
                Ciphertext original = position < 0
                        ? sealer.seal(List.of(value(source, revisions[i])), random)
                                .ciphertext(0)
                        : mayLink(position) ? prepared[position].ciphertext() : entries[position].ciphertext(0);
                keep(i, new HandSealer(sealer, bidder(bid), random).copying(entries[i], original));
            }
        }
    }

    private static Entries withBadSignature(Entries entry) {
        byte[] bytes = entry.bytes().clone();
        // The lowest bit of the scalar: still well formed, so that only the real check can tell.
        bytes[Entries.SIGNATURE_AT + Element.SIZE] ^= 1;
        return new Entries(bytes);
    }

    /** A bid's rows have one mark. */
    private Value value(BidRow bid, Revision revision) {
        return new Value(
                        bidder(bid),
                        bid.lot(),
                        new Line(0, bid.lineId().number()),
                        revision,
                        bid.lineId().number(),
                        bid.withdraws() ? Optional.empty() : Optional.of(new Money(bid.amount())),
                        new Money(bid.deposit()))
                .withMegawatts(bid.quantity());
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
