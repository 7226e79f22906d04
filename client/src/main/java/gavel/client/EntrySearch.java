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
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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

    /** Then it asks the rest too, or a busy one again. It is short because a bid may be waiting for the search. */
    private static final Duration PATIENCE = Duration.ofMillis(100);

    private static final Duration LONGEST_STALL = Duration.ofSeconds(8);

    /** How long it waits for the rest once too many have failed, since they may yet show an entry or refuse. */
    private static final Duration LAST_CHANCE = Duration.ofSeconds(1);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Client client;
    private final Cluster cluster;
    private final Digest auction;
    private final int shard;
    private final SigningKey key;
    private final Map<Digest, Entries> found = new LinkedHashMap<>();
    private volatile SlotMarks known;
    private volatile long advancedNs = System.nanoTime();

    EntrySearch(Client client, Digest auction, int shard, SigningKey key, Collection<Digest> knownSlots) {
        this.client = client;
        this.cluster = client.cluster();
        this.auction = auction;
        this.shard = shard;
        this.key = key;
        this.known = new SlotMarks(knownSlots.stream().mapToLong(SlotMarks::mark));
    }

    CompletableFuture<FoundEntries> start() {
        Links links = client.links(shard);
        return CompletableFuture.supplyAsync(links::preference, links.loop())
                .thenApplyAsync(
                        order -> {
                            ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                            try {
                                return search(order, new ExecutorCompletionService<>(threads));
                            } catch (InterruptedException e) {
                                throw new CompletionException(e);
                            } finally {
                                threads.shutdownNow();
                            }
                        },
                        Thread::startVirtualThread);
    }

    CompletableFuture<Boolean> findsAnyAt(int validator) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor()) {
                        var _ = thread.<Integer>invokeAll(
                                List.of(() -> list(validator)), LONGEST_STALL.toNanos(), TimeUnit.NANOSECONDS);
                    } catch (InterruptedException e) {
                        throw new CompletionException(e);
                    }
                    synchronized (found) {
                        return !found.isEmpty();
                    }
                },
                Thread::startVirtualThread);
    }

    private FoundEntries search(List<Integer> order, CompletionService<Integer> listings) throws InterruptedException {
        long startNs = System.nanoTime();
        List<Throwable> failures = new ArrayList<>();
        int asked = 0;
        int finished = 0;
        while (finished < cluster.quorum()
                && finished + failures.size() < order.size()
                && !(isHopeless(failures) && refusals(failures).size() >= cluster.overlap())
                && !hasPassed(isHopeless(failures) ? LAST_CHANCE : LONGEST_STALL, advancedNs)) {
            while (asked
                    < (hasPassed(PATIENCE, startNs)
                            ? order.size()
                            : Math.min(order.size(), cluster.quorum() + failures.size()))) {
                int validator = order.get(asked++);
                var _ = listings.submit(() -> list(validator));
            }
            Future<Integer> listing = listings.poll(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
            if (listing != null && listing.state() == Future.State.SUCCESS) {
                finished++;
                advancedNs = System.nanoTime();
            } else if (listing != null) {
                failures.add(listing.exceptionNow());
                advancedNs = System.nanoTime();
            }
        }
        synchronized (found) {
            return new FoundEntries(
                    Entries.concat(List.copyOf(found.values())),
                    finished < cluster.quorum() ? Optional.of(tooFew(finished, failures)) : Optional.empty());
        }
    }

    private boolean isHopeless(List<Throwable> failures) {
        return failures.size() > cluster.size() - cluster.quorum();
    }

    private static List<Throwable> refusals(List<Throwable> failures) {
        return failures.stream()
                .filter(failure -> failure instanceof ClusterException it && it.isRefusal())
                .toList();
    }

    /** Takes all that one validator holds, and returns its number. */
    private int list(int validator) throws InterruptedException, ExecutionException {
        // Those in which this validator may hold more, or none while its sums are wanted.
        BitSet groups = new BitSet();
        groups.set(0, known.size() <= FEW_MARKS ? SlotMarks.GROUPS : 0);
        while (true) {
            SlotMarks knownThen = known;
            EntryQuestion.Body body = question(validator, knownThen, (BitSet) groups.clone());
            byte[] signed = Wire.encode(EntryQuestion.sign(cluster, auction, key, body));
            Reply reply = client.call(validator, shard, Call.post(Urls.ownEntries(auction), signed))
                    .get();
            if (reply.blamesRequest()) {
                throw new ClusterException(!reply.isUnsureOfAbsence(), reply.problem());
            }
            if (reply.isBusy()) {
                Thread.sleep(PATIENCE);
                continue;
            }
            Replies.OwnEntries answer = reply.as(Replies.OwnEntries.class);
            boolean news = take(answer.entries());
            if (groups.isEmpty()) {
                groups.or(knownThen.differingGroups(answer.sums(), body.salt()));
            } else if (!answer.more()) {
                groups.andNot(BitSet.valueOf(body.groups()));
            } else if (!news) {
                Thread.sleep(PATIENCE);
            }
            if (groups.isEmpty()) {
                return validator;
            }
        }
    }

    /** About as many of the groups as fit one request. */
    private static EntryQuestion.Body question(int validator, SlotMarks known, BitSet groups) {
        SlotMarks marks = known.within(groups);
        while (marks.size() > Limits.KNOWN_MARKS) {
            groups.clear(groups.length() - 1);
            marks = marks.within(groups);
        }
        return new EntryQuestion.Body(
                validator, Times.nowNs(), RANDOM.nextLong(), groups.toByteArray(), marks.encode());
    }

    /** Says whether any was new, and throws if one of those is not the account's. */
    private boolean take(Entries entries) {
        Reader.verified(entries, entries.count() <= Limits.OWN_ENTRIES);
        Map<Digest, Entries> news = new LinkedHashMap<>();
        IntStream.range(0, entries.count()).forEach(i -> news.put(entries.slot(auction, shard, i), entries.only(i)));
        news.keySet().removeIf(slot -> known.has(SlotMarks.mark(slot)));
        if (news.isEmpty()) {
            return false;
        }
        Entries all = Entries.concat(List.copyOf(news.values()));
        Reader.verified(
                all,
                news.values().stream().allMatch(entry -> entry.key(0).equals(key.verifyingKey()))
                        && all.wellSigned(auction, shard).cardinality() == all.count());
        synchronized (found) {
            found.putAll(news);
            known = known.plus(news.keySet().stream().mapToLong(SlotMarks::mark));
        }
        advancedNs = System.nanoTime();
        return true;
    }

    private ClusterException tooFew(int finished, List<Throwable> failures) {
        List<Throwable> refusals = refusals(failures);
        if (refusals.size() >= cluster.overlap()) {
            return new ClusterException(true, String.valueOf(refusals.getLast().getMessage()));
        }
        String trouble = failures.isEmpty()
                ? "the others did not answer in time"
                : Futures.cause(failures.getLast()).getMessage();
        return new ClusterException(
                false,
                "%d validators must list the account's entries, and %d did (%s)"
                        .formatted(cluster.quorum(), finished, trouble));
    }

    private static boolean hasPassed(Duration time, long sinceNs) {
        return System.nanoTime() - sinceNs >= time.toNanos();
    }
}
