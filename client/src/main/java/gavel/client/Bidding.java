package gavel.client;

import gavel.client.ask.Inquiry;
import gavel.client.ask.Paging;
import gavel.client.bidding.HttpErrands;
import gavel.client.bidding.LinkedSends;
import gavel.client.net.Call;
import gavel.client.net.Links;
import gavel.client.policy.Delivery;
import gavel.client.policy.Parcel;
import gavel.client.read.Revealed;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Prepared;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.roll.Hush;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** Sends entries to one auction and shard until each has a verified receipt, or cannot get one. Thread-safe. */
public final class Bidding {
    /**
     * Small enough that a burst spreads over many validators and leaves room in their batches for others, and that a
     * client can ask for all their receipts at once.
     */
    private static final int REQUEST_ENTRIES = Limits.SLOTS;

    /** A request costs a validator more than the bid in it does, so a busy sender's entries wait this long to share one. */
    private static final long SPACING_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Client client;
    private final Digest auction;
    private final int shard;
    private final Links links;
    private final HttpErrands errands;
    private final LinkedSends linked = new LinkedSends();
    private final AtomicBoolean flushIsDue = new AtomicBoolean();

    /** What was sent since the last request, and so no more than the caller already holds in memory. */
    private List<Parcel> queued = new ArrayList<>();

    private long flushedNs = System.nanoTime() - SPACING_NS;

    Bidding(Client client, Digest auction, long closeNs, int shard) {
        this.client = client;
        this.auction = auction;
        this.shard = shard;
        this.links = client.links(shard);
        this.errands = new HttpErrands(client, auction, closeNs, shard);
        links.loop().execute(() -> links.expect(closeNs));
    }

    /**
     * Seals on this machine. Store what it makes before sending it, and after a crash send the same bytes. Give the values
     * of lines a {@link #revision}.
     */
    public Sealer sealer() {
        return new Sealer(client.cluster(), auction);
    }

    /**
     * The revision for an instruction that is given now, by the validators' time. Raise it {@link Revision#above above}
     * those that its line already has. It asks a quorum, and fails without one.
     */
    public CompletableFuture<Revision> revision() {
        return Futures.map(client.clock().readNs(), Revision::at);
    }

    /**
     * Returns a fate for each entry, in order. None fails, and each completes within 14 s of the close.
     * Sending the same bytes again is harmless, and gives a receipt again.
     */
    public List<CompletableFuture<Fate>> send(Entries entries) {
        return send(entries, false);
    }

    /** The same for new values of lines that have a bid. These take turns with the account's first bids, however many wait. */
    public List<CompletableFuture<Fate>> sendChanges(Entries entries) {
        return send(entries, true);
    }

    /**
     * Sends entries from {@link Sealer#prepare}. Each bid that is not signed yet gets a link to an earlier one that was sent
     * this way and has its receipt, which spares the validators most of its opening. So keep one of these for a whole auction.
     */
    public List<CompletableFuture<Fate>> send(List<Prepared> entries) {
        return sendLinked(entries, this::send);
    }

    public List<CompletableFuture<Fate>> sendChanges(List<Prepared> entries) {
        return sendLinked(entries, this::sendChanges);
    }

    /** Links and signs them now, and gives the bytes that {@link #send(List)} will send, so that they can be stored first. */
    public Entries sign(List<Prepared> entries) {
        return linked.sign(entries);
    }

    /** Entries that share a request are signed together, as it leaves. */
    private List<CompletableFuture<Fate>> sendLinked(List<Prepared> entries, LinkedSends.Sender sender) {
        List<CompletableFuture<Fate>> fates = linked.send(entries, sender);
        if (entries.size() >= Delivery.BURST) {
            links.loop().execute(linked::signAndSend);
        } else {
            planFlush();
        }
        return fates;
    }

    private List<CompletableFuture<Fate>> send(Entries entries, boolean changes) {
        List<Parcel> parcels = new ArrayList<>(entries.count());
        List<CompletableFuture<Fate>> fates = new ArrayList<>(entries.count());
        for (int i = 0; i < entries.count(); i++) {
            parcels.add(new Parcel(entries, i, changes));
            fates.add(parcels.getLast().fate());
        }
        if (parcels.size() >= Delivery.BURST) {
            links.loop().execute(() -> deliver(parcels));
        } else {
            enqueue(parcels);
            planFlush();
        }
        return fates;
    }

    /**
     * Asks 2q - n validators for receipts, without sending the entries. Each is Acknowledged with the earliest, or else Unknown.
     * Around the close a bid may be waiting, and so many handshakes can take seconds. One validator that has all the receipts
     * then suffices, although they may be those of later copies, as for entries that are sent.
     */
    public CompletableFuture<List<Fate>> lookUp(Entries entries) {
        return Paging.inRuns(entries.count(), Limits.SLOTS, (from, to) -> {
            Entries run = entries.slice(from, to);
            Call call = Call.post(Urls.receipts(auction), errands.slots(run))
                    .answeredIn(HttpErrands.mostBytes(run.count()));
            Inquiry<List<Fate>> inquiry =
                    new Inquiry<>(client, shard, call, reply -> errands.receipts(run, reply.as(Answers.class)));
            if (Hush.PROGRAMS.covers(errands.closeNs(), links.wallNs())) {
                inquiry.orProvenBy(fates -> fates.stream().allMatch(Fate.Acknowledged.class::isInstance));
            }
            return Futures.map(
                    inquiry.agreed(_ -> true),
                    views -> IntStream.range(0, run.count())
                            .mapToObj(i -> views.stream()
                                    .map(view -> view.get(i))
                                    .filter(Fate.Acknowledged.class::isInstance)
                                    .min(Comparator.comparing(
                                            fate -> fate.rank().orElseThrow()))
                                    .orElseGet(Fate.Unknown::new))
                            .toList());
        });
    }

    /**
     * The same for a caller that can leave them in doubt. In the last seconds of bidding, when its next bid may be waiting, they are
     * Unknown unless the answer is quick.
     */
    public CompletableFuture<List<Fate>> lookUpIfThereIsTime(Entries entries) {
        CompletableFuture<List<Fate>> fates = lookUp(entries);
        long nowNs = links.wallNs();
        return nowNs < errands.closeNs() && Hush.ALL.covers(errands.closeNs(), nowNs)
                ? fates.completeOnTimeout(
                        Collections.nCopies(entries.count(), new Fate.Unknown()),
                        Inquiry.PATIENCE.toMillis(),
                        TimeUnit.MILLISECONDS)
                : fates;
    }

    /** The final word on each entry, Revealed or Excluded, given a verified result's summary. */
    public CompletableFuture<List<Fate>> fates(Summary trusted, Entries entries) {
        return fates(new Revealed(client, trusted, new Credential.None()), entries);
    }

    /** The same for one account's entries, with its key, which a confidential auction asks for. */
    public CompletableFuture<List<Fate>> fates(Summary trusted, Entries entries, SigningKey key) {
        return fates(new Revealed(client, trusted, new Credential.Key(key)), entries);
    }

    private CompletableFuture<List<Fate>> fates(Revealed revealed, Entries entries) {
        return revealed.fates(
                shard,
                IntStream.range(0, entries.count())
                        .mapToObj(i -> entries.slot(auction, shard, i))
                        .toList());
    }

    /** One request to one validator, with no retry. The answers are that validator's word, unverified. */
    public CompletableFuture<Answers> post(int validator, Entries entries) {
        return client.call(
                        validator,
                        shard,
                        Call.post(Urls.entries(auction), entries.bytes())
                                .answeredIn(HttpErrands.mostBytes(entries.count())))
                .thenApply(reply -> reply.as(Answers.class));
    }

    private synchronized void enqueue(List<Parcel> parcels) {
        queued.addAll(parcels);
    }

    private void planFlush() {
        if (!flushIsDue.getAndSet(true)) {
            links.loop().execute(this::flushSoon);
        }
    }

    private void flushSoon() {
        long earlyNs = flushedNs + SPACING_NS - System.nanoTime();
        if (earlyNs > 0) {
            var _ = links.loop().after(earlyNs, this::flush);
        } else {
            flush();
        }
    }

    private void flush() {
        flushedNs = System.nanoTime();
        linked.signAndSend();
        flushIsDue.set(false);
        // What came during the signing has planned no flush of its own.
        if (linked.hasWaiting()) {
            planFlush();
        }
        List<Parcel> parcels;
        synchronized (this) {
            parcels = queued;
            queued = new ArrayList<>(1);
        }
        deliver(parcels);
    }

    private void deliver(List<Parcel> parcels) {
        for (int from = 0; from < parcels.size(); from += REQUEST_ENTRIES) {
            Delivery.start(
                    links.routes(), errands, parcels.subList(from, Math.min(parcels.size(), from + REQUEST_ENTRIES)));
        }
    }
}
