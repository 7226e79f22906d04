package gavel.client.read;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Extent;
import gavel.client.FoundEntries;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.ask.Inquiry;
import gavel.client.ask.SlowLine;
import gavel.client.clock.ClockReading.Sample;
import gavel.client.clock.Moment;
import gavel.client.net.Call;
import gavel.client.net.Links;
import gavel.client.net.Reply;
import gavel.client.policy.ReadPace.Why;
import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Replies;
import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.api.Urls;
import gavel.wire.Wire;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Finds an account's entries that the caller does not know, and reads the validators' clocks on the way. An entry with a
 * receipt is on q disks, so any q validators include an honest one that holds it: the search unites their answers.
 */
public final class EntrySearch {
    /** So few prefixes are listed at once, which saves the round trip that compares sums. */
    private static final int FEW_PREFIXES = 400;

    /** The least wait before it wants to ask the rest too, or one that has shown nothing new. */
    private static final Duration PAUSE = Duration.ofMillis(100);

    private static final Duration LONGEST_STALL = Duration.ofSeconds(8);

    /** Even if no quorum can be had, the rest may show an entry. */
    private static final Duration EVERYONE_AFTER = LONGEST_STALL.dividedBy(2);

    /** How long it waits for the rest once too many have failed, since they may yet show an entry or refuse. */
    private static final Duration LAST_CHANCE = Duration.ofSeconds(1);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Client client;
    private final Cluster cluster;
    private final AuctionInfo auction;
    private final int shard;
    private final SigningKey key;
    private final Extent extent;
    private final Findings findings;
    private final Moment began = Moment.now();

    /** The clock of each validator that has listed all it holds. */
    private final List<Sample> finished = new ArrayList<>();

    private final List<Throwable> failures = new ArrayList<>();
    private volatile String trouble = "the others did not answer in time";
    private volatile long advancedNs = began.stopwatchNs();

    /** When it began, or last had an honest validator's page held up by the line. */
    private volatile long freshNs = began.stopwatchNs();

    public EntrySearch(
            Client client, AuctionInfo auction, int shard, SigningKey key, SlotPrefixes knownSlots, Extent extent) {
        this.extent = extent;
        this.client = client;
        this.cluster = client.cluster();
        this.auction = auction;
        this.shard = shard;
        this.key = key;
        this.findings = new Findings(auction.id(), shard, cluster.overlap(), key.verifyingKey(), knownSlots);
    }

    public CompletableFuture<FoundEntries> start(Duration patience) {
        Links links = client.links(shard);
        return CompletableFuture.supplyAsync(links::preference, links.loop())
                .thenApplyAsync(
                        order -> {
                            ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                            try {
                                search(order, patience, new ExecutorCompletionService<>(threads));
                                return outcome();
                            } catch (InterruptedException e) {
                                throw new CompletionException(e);
                            } finally {
                                threads.shutdownNow();
                            }
                        },
                        Thread::startVirtualThread);
    }

    /**
     * Asks a quorum, and another for each that fails. The rest can make up a quorum only once 2q - n have finished. If the
     * others then take as long again, it asks two more for each that is missing, and after twice that time it asks everyone.
     * When all are slow, more questions and handshakes would slow them further.
     */
    private void search(List<Integer> order, Duration patience, CompletionService<Sample> listings)
            throws InterruptedException {
        List<Signature> signatures = signatures();
        Duration restAfter = EVERYONE_AFTER;
        int asked = 0;
        int spares = 0;
        while (!isOver() && leftNs(patience, freshNs) > 0) {
            if (spares == 0 && leftNs(restAfter, began.stopwatchNs()) <= 0) {
                spares = 2 * (cluster.quorum() - finished.size());
            }
            Duration moreAfter = spares == 0 ? restAfter : shorter(restAfter.multipliedBy(2), EVERYONE_AFTER);
            if (spares > 0 && leftNs(moreAfter, began.stopwatchNs()) <= 0) {
                spares = order.size();
            }
            int wanted = cluster.quorum() + failures.size() + spares;
            while (asked < Math.min(wanted, order.size())) {
                boolean isFirst = asked < cluster.quorum();
                Why why = asked < cluster.quorum() + failures.size() ? Why.ENDED : Why.NO_WORD;
                int validator = order.get(asked++);
                var _ = listings.submit(() -> {
                    if (!isFirst) {
                        awaitTurn(why, 0);
                    }
                    return list(validator, signatures);
                });
            }
            awaitHonestReplies(order.subList(0, asked));
            long waitNs = Math.min(PAUSE.toNanos(), leftNs(patience, freshNs));
            if (asked < order.size()) {
                waitNs = Math.min(waitNs, leftNs(moreAfter, began.stopwatchNs()));
            }
            Future<Sample> listing = listings.poll(waitNs, TimeUnit.NANOSECONDS);
            if (listing != null) {
                count(listing);
            }
            if (finished.size() >= cluster.overlap()) {
                Duration taken = Duration.ofNanos(System.nanoTime() - began.stopwatchNs());
                restAfter = shorter(restAfter, taken.multipliedBy(2).plus(PAUSE));
            }
        }
    }

    private void awaitTurn(Why why, int earlier) throws InterruptedException {
        Links links = client.links(shard);
        CountDownLatch turn = new CountDownLatch(1);
        links.loop().execute(() -> links.reads().further(why, earlier, turn::countDown));
        turn.await();
    }

    /** On a slow line a quorum's pages take long, and that is no stall. */
    private void awaitHonestReplies(List<Integer> asked) {
        Links links = client.links(shard);
        links.loop().execute(() -> {
            if (links.awaitHonestReplies(asked) > 0) {
                advancedNs = System.nanoTime();
                if (leftNs(Inquiry.PATIENCE, began.stopwatchNs()) < 0) {
                    freshNs = advancedNs;
                    SlowLine.seen();
                }
            }
        });
    }

    private List<Signature> signatures() {
        return client.questionSignatures.of(cluster, auction.id(), key);
    }

    private void count(Future<Sample> listing) {
        advancedNs = System.nanoTime();
        if (listing.state() == Future.State.SUCCESS) {
            finished.add(listing.resultNow());
        } else {
            failures.add(Futures.cause(listing.exceptionNow()));
            trouble = String.valueOf(failures.getLast().getMessage());
        }
    }

    private boolean isOver() {
        boolean hopeless = failures.size() > cluster.size() - cluster.quorum();
        return finished.size() >= cluster.quorum()
                || finished.size() + failures.size() == cluster.size()
                || findings.count() >= extent.most()
                || (hopeless && refusal().isPresent())
                || leftNs(hopeless ? LAST_CHANCE : LONGEST_STALL, advancedNs) <= 0;
    }

    /** Takes all that one validator holds, and returns its clock. */
    private Sample list(int validator, List<Signature> signatures) throws InterruptedException, ExecutionException {
        // Those in which this validator may hold more, or none while its sums are wanted.
        BitSet groups = new BitSet();
        groups.set(0, findings.known().size() <= FEW_PREFIXES ? SlotPrefixes.GROUPS : 0);
        boolean checked = false;
        int refusals = 0;
        while (true) {
            SlotPrefixes known = findings.known();
            EntryQuestion.Body body = question(validator, checked, known, (BitSet) groups.clone());
            byte[] signed = Wire.encode(new EntryQuestion(key.verifyingKey(), body, signatures.get(validator - 1)));
            long askedNs = System.nanoTime();
            Reply reply = client.call(
                            validator,
                            shard,
                            Call.post(Urls.withEdition(Urls.ownEntries(auction.id(), extent.omission())), signed))
                    .get();
            long answeredNs = System.nanoTime();
            if (reply.status() == Urls.ARCHIVED_STATUS) {
                throw new ClusterException.Archived();
            }
            if (reply.blamesRequest()) {
                throw new ClusterException(!reply.withoutQuorum(), reply.problem());
            }
            if (reply.isBusy()) {
                trouble = "validator " + validator + ": " + reply.problem();
                awaitTurn(Why.AGAIN, refusals++);
                continue;
            }
            Replies.OwnEntries answer = reply.as(Replies.OwnEntries.class);

            Findings.Shown shown = findings.take(validator, answer);
            if (shown == Findings.Shown.FORGERY) {
                // A liar's lane can put one on an honest validator's disk, so it is a lie only once it has been
                // checked.
                Reader.verified(answer.entries(), !checked);
                checked = true;
                continue;
            }
            if (findings.count() >= extent.most()) {
                // The search looks at the count only now and then, and further pages would come meanwhile.
                throw new ClusterException(false, "there are more entries than were asked for");
            }
            boolean news = shown == Findings.Shown.NEW_ENTRIES;
            if (news) {
                advancedNs = System.nanoTime();
            }
            if (groups.isEmpty()) {
                groups.or(known.differingGroups(answer.sums(), body.salt()));
            } else if (!answer.more()) {
                groups.andNot(BitSet.valueOf(body.groups()));
            } else if (!news) {
                Thread.sleep(PAUSE);
            }
            if (groups.isEmpty()) {
                return new Sample(validator, answer.clockNs(), askedNs, answeredNs);
            }
        }
    }

    /** About as many of the groups as fit one request. */
    private EntryQuestion.Body question(int validator, boolean checked, SlotPrefixes known, BitSet groups) {
        SlotPrefixes prefixes = known.within(groups);
        while (prefixes.size() > Limits.KNOWN_PREFIXES) {
            groups.clear(groups.length() - 1);
            prefixes = prefixes.within(groups);
        }
        return new EntryQuestion.Body(
                validator, auction.hasEnded(), checked, RANDOM.nextLong(), groups.toByteArray(), prefixes.encode());
    }

    private FoundEntries outcome() {
        if (finished.size() < cluster.quorum()) {
            ClusterException shortfall = refusal()
                    .or(() -> Optional.of(new ClusterException.Archived())
                            .filter(_ -> Inquiry.isTakenAway(client, shard, finished.size())))
                    .orElseGet(() -> new ClusterException(
                            false,
                            "%d validators must list the account's entries, and %d did (%s)"
                                    .formatted(cluster.quorum(), finished.size(), trouble)));
            return findings.report(OptionalLong.empty(), Optional.of(shortfall));
        }
        long timeNs = client.clock().take(finished, began).passedNs(Moment.now());
        return findings.report(OptionalLong.of(timeNs), Optional.empty());
    }

    /** One that more validators have given, in the same words, than may lie. */
    private Optional<ClusterException> refusal() {
        return failures.stream()
                .filter(failure -> failure instanceof ClusterException it && it.isRefusal())
                .collect(Collectors.groupingBy(failure -> String.valueOf(failure.getMessage())))
                .values()
                .stream()
                .filter(alike -> alike.size() >= cluster.overlap())
                .map(alike -> (ClusterException) alike.getFirst())
                .findFirst();
    }

    private static Duration shorter(Duration one, Duration other) {
        return one.compareTo(other) < 0 ? one : other;
    }

    private static long leftNs(Duration time, long sinceNs) {
        return time.toNanos() - (System.nanoTime() - sinceNs);
    }
}
