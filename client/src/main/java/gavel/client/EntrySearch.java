package gavel.client;

import gavel.client.net.Call;
import gavel.client.net.Links;
import gavel.client.net.Reply;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Replies;
import gavel.protocol.api.SlotMarks;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Finds an account's entries that the caller does not know. An entry with a receipt is on q disks, so any q validators
 * include an honest one that holds it: the search unites their answers. A liar cannot add one, because each must bear
 * the account's own signature.
 */
final class EntrySearch {
    /** So few marks are listed at once, which saves the round trip that compares sums. */
    private static final int FEW_MARKS = 400;

    /** Then it asks the rest too. It is short because a bid may be waiting for the search. */
    private static final Duration PATIENCE = Duration.ofMillis(100);

    private static final Duration BETWEEN_TRIES = Duration.ofMillis(200);
    private static final Duration LONGEST_STALL = Duration.ofSeconds(8);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Client client;
    private final Cluster cluster;
    private final Links links;
    private final Digest auction;
    private final int shard;
    private final SigningKey key;
    private final CompletableFuture<Entries> result = new CompletableFuture<>();

    // These are under the search's lock. It is never taken on the event loop.
    private final Map<Digest, Entries> found = new LinkedHashMap<>();
    private final Queue<Integer> unasked = new ArrayDeque<>();
    private SlotMarks known;
    private long advancedNs = System.nanoTime();
    private boolean makingDo;
    private int finished;
    private int failed;
    private int refused;
    private String trouble = "the others did not answer in time";

    EntrySearch(Client client, Digest auction, int shard, SigningKey key, Collection<Digest> knownSlots) {
        this.client = client;
        this.cluster = client.cluster();
        this.links = client.links(shard);
        this.auction = auction;
        this.shard = shard;
        this.key = key;
        this.known = new SlotMarks(knownSlots.stream().mapToLong(SlotMarks::mark));
    }

    CompletableFuture<Entries> start() {
        var _ = CompletableFuture.supplyAsync(links::preference, links.loop()).thenAcceptAsync(this::begin);
        later(PATIENCE, this::watch);
        return result;
    }

    synchronized CompletableFuture<Entries> startFor(Duration patience) {
        makingDo = true;
        return start().orTimeout(patience.toNanos(), TimeUnit.NANOSECONDS).exceptionallyAsync(_ -> found());
    }

    private synchronized Entries found() {
        return Entries.concat(List.copyOf(found.values()));
    }

    private synchronized void begin(List<Integer> order) {
        unasked.addAll(order);
        askMore(cluster.quorum());
    }

    private synchronized void watch() {
        if (System.nanoTime() - advancedNs > LONGEST_STALL.toNanos()) {
            giveUp();
        } else {
            askMore(cluster.size());
            later(PATIENCE, this::watch);
        }
    }

    private synchronized void askMore(int count) {
        for (int i = 0; i < count && !unasked.isEmpty(); i++) {
            int validator = unasked.remove();
            BitSet groups = new BitSet();
            groups.set(0, known.size() <= FEW_MARKS ? SlotMarks.GROUPS : 0);
            later(Duration.ZERO, () -> ask(validator, groups));
        }
    }

    /** @param groups those in which this validator may hold more, or none while its sums are wanted */
    private void ask(int validator, BitSet groups) {
        BitSet listed = (BitSet) groups.clone();
        SlotMarks all = known();
        SlotMarks marks = all.within(listed);
        while (marks.size() > Limits.KNOWN_MARKS) {
            listed.clear(listed.length() - 1);
            marks = marks.within(listed);
        }
        var body = new EntryQuestion.Body(
                validator, Times.nowNs(), RANDOM.nextLong(), listed.toByteArray(), marks.encode());
        Call call = Call.post(Urls.ownEntries(auction), Wire.encode(EntryQuestion.sign(cluster, auction, key, body)));
        var _ = client.call(validator, shard, call)
                .thenAcceptAsync(reply -> weigh(body, groups, all, reply))
                .exceptionallyAsync(error -> {
                    fail("validator " + validator + ": " + Futures.cause(error).getMessage(), false);
                    return null;
                });
    }

    private void weigh(EntryQuestion.Body asked, BitSet groups, SlotMarks knownThen, Reply reply) {
        if (reply.blamesRequest()) {
            fail(reply.problem(), true);
            return;
        }
        if (reply.isBusy()) {
            later(BETWEEN_TRIES, () -> ask(asked.validator(), groups));
            return;
        }
        Replies.OwnEntries answer = reply.as(Replies.OwnEntries.class);
        boolean news = take(answer.entries());
        if (groups.isEmpty()) {
            groups.or(knownThen.differingGroups(answer.sums(), asked.salt()));
        } else if (!answer.more()) {
            groups.andNot(BitSet.valueOf(asked.groups()));
        }
        if (groups.isEmpty()) {
            finish();
        } else {
            later(answer.more() && !news ? BETWEEN_TRIES : Duration.ZERO, () -> ask(asked.validator(), groups));
        }
    }

    /** Says whether any was new, and throws if one of those is not the account's. */
    private boolean take(Entries entries) {
        Reader.verified(entries, entries.count() <= Limits.OWN_ENTRIES);
        SlotMarks before = known();
        Entries news = Entries.concat(IntStream.range(0, entries.count())
                .filter(i -> !before.has(SlotMarks.mark(entries.slot(auction, shard, i))))
                .mapToObj(entries::only)
                .toList());
        if (news.count() == 0) {
            return false;
        }
        keep(Reader.verified(
                news,
                IntStream.range(0, news.count()).allMatch(i -> news.key(i).equals(key.verifyingKey()))
                        && news.wellSigned(auction, shard).cardinality() == news.count()));
        return true;
    }

    private synchronized void keep(Entries news) {
        List<Digest> slots = IntStream.range(0, news.count())
                .mapToObj(i -> news.slot(auction, shard, i))
                .toList();
        for (int i = 0; i < slots.size(); i++) {
            found.putIfAbsent(slots.get(i), news.only(i));
        }
        known = known.plus(slots.stream().mapToLong(SlotMarks::mark));
        advancedNs = System.nanoTime();
    }

    private synchronized SlotMarks known() {
        return known;
    }

    private synchronized void finish() {
        advancedNs = System.nanoTime();
        if (++finished == cluster.quorum()) {
            result.complete(found());
        } else if (finished + failed == cluster.size()) {
            giveUp();
        }
    }

    private synchronized void fail(String why, boolean refusal) {
        trouble = why;
        refused += refusal ? 1 : 0;
        if (++failed + (makingDo ? finished : cluster.quorum() - 1) >= cluster.size()) {
            giveUp();
        } else {
            askMore(1);
        }
    }

    private synchronized void giveUp() {
        result.completeExceptionally(new ClusterException(
                refused >= cluster.overlap(),
                "%d validators must list the account's entries, and %d did (%s)"
                        .formatted(cluster.quorum(), finished, trouble)));
    }

    private void later(Duration delay, Runnable step) {
        CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS).execute(() -> {
            try {
                if (!result.isDone()) {
                    step.run();
                }
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
    }
}
