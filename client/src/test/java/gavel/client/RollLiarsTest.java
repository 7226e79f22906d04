package gavel.client;

import static gavel.client.ScriptedCluster.LIARS;
import static gavel.client.ScriptedCluster.QUORUM;
import static gavel.client.ScriptedCluster.SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.ScriptedCluster.Asked;
import gavel.client.clock.Times;
import gavel.client.net.Frames;
import gavel.client.read.RollReader;
import gavel.client.read.Watch;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Replies;
import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.AuctionKeys;
import gavel.protocol.ledger.Stage;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.RollQuestion;
import gavel.protocol.roll.Schedule;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import gavel.wire.Wire;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What liars can make a client believe by extracts and pushes. The simulator shows what they can get signed. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RollLiarsTest {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final SigningKey KEY = SigningKey.generate(RANDOM);
    private static final Digest AUCTION = new Digest(1, 2, 3, 4);
    private static final Schedule TRUE = new Schedule(0, List.of(), Optional.empty());
    private static final Schedule FALSE = new Schedule(0, List.of(), Optional.of(Digest.ZERO));
    private static final long HOUR_NS = Duration.ofHours(1).toNanos();
    private static final Duration PATIENCE = Duration.ofMillis(250);

    private final BlockingQueue<Extract> kept = new LinkedBlockingQueue<>();
    private ScriptedCluster servers;
    private Network network;
    private Client client;

    @BeforeEach
    void start() throws Exception {
        servers = new ScriptedCluster();
        network = new Network(servers.cluster);
        client = network.client();
    }

    @AfterEach
    void stop() {
        network.close();
        servers.close();
    }

    @Test
    void oneValidatorSuffices() throws Exception {
        servers.script = asked -> {
            if (asked.turn() == 0) {
                asked.reply(extract(question(asked), 0, TRUE, now(0)));
            }
        };
        long beganNs = System.nanoTime();
        assertThat(client.reader().successor().join()).isEmpty();
        assertOneQuestionForEachWaitSince(beganNs);
        assertThat(client.clock().readings()).hasSize(1);
        assertThat(servers.heard).extracting(Asked::path).containsOnly(Urls.ROLL);
    }

    @Test
    void slowHandshakesCostFurtherDialsButNoFurtherQuestion() throws Exception {
        servers.script = asked -> {
            asked.notice();
            asked.reply(extract(question(asked), 0, TRUE, now(0)));
        };
        servers.setAccepting(false);
        CompletableFuture<Optional<Schedule>> schedule = client.rolls().schedule();
        while (client.links(0).connections() <= LIARS) {
            Thread.sleep(10);
        }
        long beganNs = System.nanoTime();
        servers.setAccepting(true);

        assertThat(schedule.join()).contains(TRUE);
        assertOneQuestionForEachWaitSince(beganNs);
    }

    /** A client rightly asks another validator if this machine is so slow that an answer takes that long. */
    private void assertOneQuestionForEachWaitSince(long beganNs) throws InterruptedException {
        int waits = (int) ((System.nanoTime() - beganNs) / PATIENCE.toNanos());
        Thread.sleep(200);
        assertThat(servers.heard).hasSizeBetween(1, 1 + waits);
    }

    @Test
    void afterEveryoneHasBeenBusyOneIsAskedAgain() {
        servers.script = asked -> {
            if (servers.heard.size() <= SIZE - QUORUM + 1) {
                asked.fail(503, "no quorum has signed its roll");
            } else {
                asked.reply(extract(question(asked), 0, TRUE, now(0)));
            }
        };

        assertThat(client.rolls().schedule().join()).contains(TRUE);
    }

    @Test
    void aStoppedValidatorHoldsNoReadOnceTheOthersHaveTheirQuorumAgain() {
        Set<Integer> askedBefore = ConcurrentHashMap.newKeySet();
        servers.script = asked -> {
            if (asked.turn() == 0) {
                asked.notice();
            } else if (askedBefore.add(asked.validator())) {
                asked.send(503, new byte[0], true);
            } else {
                asked.reply(extract(question(asked), 0, TRUE, now(0)));
            }
        };

        assertThat(client.rolls().schedule().join()).contains(TRUE);
    }

    @Test
    void oneBusyValidatorInAnOutageDoesNotHaveTheOthersAskedWithoutAPause() {
        servers.script = asked -> {
            if (asked.turn() == 0) {
                asked.fail(503, "busy");
            } else {
                var _ = asked.channel()
                        .eventLoop()
                        .schedule(() -> asked.send(503, new byte[0], true), 10, TimeUnit.MILLISECONDS);
            }
        };
        long beganNs = System.nanoTime();

        client.rolls()
                .schedule()
                .completeOnTimeout(Optional.empty(), 4, TimeUnit.SECONDS)
                .join();

        int questions = servers.heard.size();
        long waits = (System.nanoTime() - beganNs) / PATIENCE.toNanos();
        assertThat((long) questions).isLessThanOrEqualTo((SIZE - QUORUM + 1) * (1 + waits));
    }

    @Test
    void anExtractForAnotherQuestionOrWithTooFewVotesIsPassedOver() {
        servers.script = asked -> asked.reply(
                switch (asked.turn()) {
                    case 0 -> extract(RollQuestion.anonymous(Digest.ZERO), 0, FALSE, now(0));
                    case 1 -> extract(question(asked), 0, FALSE, now(0).subList(0, QUORUM - 1));
                    default -> extract(question(asked), 0, TRUE, now(0));
                });
        assertThat(client.reader().successor().join()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void liarsAmongTheSignersCannotMoveTheTime(int hours) {
        long beforeNs = Times.nowNs();
        servers.script = asked -> asked.reply(extract(question(asked), 0, TRUE, now(hours * HOUR_NS)));
        assertThat(client.clock().readNs().join()).isBetween(beforeNs - 1_000_000_000L, Times.nowNs());
    }

    @Test
    void aWatchLeavesAValidatorThatPushesAFalseExtract() throws Exception {
        servers.script = onWatch(asked -> {
            push(asked, extract(question(asked), 0, TRUE, now(0)));
            if (asked.turn() == 0) {
                push(asked, extract(question(asked), 1, FALSE, now(0).subList(0, LIARS)));
            }
        });
        try (Watch _ = watch()) {
            assertThat(List.of(kept.take(), kept.take()))
                    .extracting(Extract::schedule)
                    .containsOnly(TRUE);
            assertThat(servers.validatorsAsked()).hasSize(2);
        }
    }

    @Test
    void aWatchLeavesAValidatorThatPushesAnOldExtractAgain() throws Exception {
        servers.script = onWatch(asked -> {
            List<Long> later = now(0).stream().map(ns -> ns + 10_000_000_000L).toList();
            Extract old = extract(question(asked), 0, asked.turn() == 0 ? FALSE : TRUE, now(0));
            push(asked, old);
            if (asked.turn() == 0) {
                push(asked, extract(question(asked), 1, TRUE, later));
                push(asked, old);
            }
        });
        try (Watch _ = watch()) {
            assertThat(List.of(kept.take(), kept.take(), kept.take()))
                    .extracting(Extract::schedule)
                    .containsExactly(FALSE, TRUE, TRUE);
        }
    }

    @Test
    void aPushThatWasHeldBackIsNotCurrentThoughLiarsDateItAhead() throws Exception {
        servers.script = onWatch(asked -> {
            Extract first = extract(question(asked), 0, TRUE, now(HOUR_NS));
            Extract second = extract(question(asked), 1, TRUE, now(HOUR_NS));
            CompletableFuture.delayedExecutor(18, TimeUnit.SECONDS).execute(() -> {
                push(asked, first);
                push(asked, second);
            });
        });
        try (Watch watch = watch()) {
            kept.take();
            kept.take();
            assertThat(watch.witness()).isEmpty();
            assertThat(watch.current()).isEmpty();
        }
    }

    @Test
    void aWaitForALateResultStaysWithOneValidatorThatProvesTheDelay() throws Exception {
        awaitWins(() -> extract(RollQuestion.SHARED, 0, scheduled(Stage.CLOSED), now(0)));
        assertThat(servers.validatorsAsked()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"old", "settled", "another auction", "too few votes"})
    void aFalseProofOfADelayKeepsNobodyWaiting(String flaw) throws Exception {
        List<Long> old = now(HOUR_NS).stream().map(ns -> ns - 6_000_000_000L).toList();
        awaitWins(() -> switch (flaw) {
            case "old" -> extract(RollQuestion.SHARED, 0, scheduled(Stage.CLOSED), old);
            case "settled" -> extract(RollQuestion.SHARED, 0, scheduled(Stage.SETTLED), now(0));
            case "another auction" -> extract(RollQuestion.SHARED, 0, TRUE, now(0));
            default -> extract(RollQuestion.SHARED, 0, scheduled(Stage.CLOSED), now(0).subList(0, QUORUM - 1));
        });
        assertThat(servers.validatorsAsked()).hasSizeGreaterThan(LIARS);
    }

    @Test
    void aReadDuringAnOpeningWaitsForABusyValidatorAndAsksNoQuorum() throws Exception {
        AuctionInfo closed = new AuctionInfo(AUCTION, "day", Times.nowNs(), 1, Stage.OPEN, Optional.empty());
        client.rolls().expect(List.of(closed));
        servers.script = asked -> asked.fail(503, "no quorum has signed its roll");
        var read = client.reader().auction("day");
        Thread.sleep(12_000);
        assertThat(servers.heard)
                .extracting(Asked::path)
                .containsOnly(Urls.ROLL)
                .hasSize(3);

        servers.script = asked -> asked.reply(extract(question(asked), 0, scheduled(Stage.CLOSED), now(0)));
        assertThat(read.join().stage()).isEqualTo(Stage.CLOSED);
    }

    @Test
    void aPageSoonLeavesAValidatorThatFallsSilentAtAClose() throws Exception {
        Schedule schedule = closingNow();
        servers.script = asked -> {
            if (asked.path().equals(Urls.WATCH)) {
                push(asked, extract(question(asked), 0, schedule, now(0)));
            } else if (asked.turn() > 0) {
                asked.reply(new Replies.Wins(Optional.empty()));
            }
        };
        try (Watch watch = watch()) {
            kept.take();
            assertThat(kept.poll(10, TimeUnit.SECONDS)).isNotNull();
            assertThat(watch.witness())
                    .isPresent()
                    .isNotEqualTo(Optional.of(servers.heard.element().validator()));
        }
    }

    @Test
    @ExpectedToFail(
            value = "all pages of a dead validator would ask anew during a slow opening",
            withExceptions = AssertionError.class)
    void aPageSoonLeavesAValidatorThatFallsSilentAtACloseWhoseResultIsLate() throws Exception {
        Schedule schedule = closingNow();
        servers.script = onWatch(asked -> push(asked, extract(question(asked), 0, schedule, now(0))));
        try (Watch _ = watch()) {
            kept.take();
            servers.forgetConnections(false);
            assertThat(kept.poll(10, TimeUnit.SECONDS)).isNotNull();
        }
    }

    @Test
    void aPageThatLosesItsValidatorAtACloseMakesOneLongPollAndWatchesAgainOnceThereIsAResult() throws Exception {
        Schedule schedule = closingNow();
        CompletableFuture<Asked> poll = new CompletableFuture<>();
        servers.script = asked -> {
            if (asked.path().equals(Urls.WATCH)) {
                push(asked, extract(question(asked), 0, schedule, now(0)));
            } else {
                asked.notice();
                poll.complete(asked);
            }
        };
        try (Watch watch = watch()) {
            kept.take();
            servers.stop(watch.witness().orElseThrow());
            poll.join();
            assertThat(kept.poll(2, TimeUnit.SECONDS)).isNull();
            assertThat(servers.heard)
                    .filteredOn(it -> it.path().equals(Urls.WATCH))
                    .hasSize(1);

            poll.join().reply(new Replies.Wins(Optional.empty()));
            kept.take();
            assertThat(watch.witness()).contains(poll.join().validator());
        }
    }

    @Test
    void aProgramThatLosesItsValidatorBeforeACloseAsksNothingUntilAfterIt() throws Exception {
        long closeNs = Times.nowNs() + Duration.ofSeconds(3).toNanos();
        AuctionInfo closing = new AuctionInfo(AUCTION, "day", closeNs, 1, Stage.OPEN, Optional.empty());
        Schedule schedule = new Schedule(0, List.of(closing), Optional.empty());
        servers.script = onWatch(asked -> push(asked, extract(question(asked), 0, schedule, now(0))));
        try (Watch watch = watch(false)) {
            kept.take();
            servers.stop(watch.witness().orElseThrow());

            assertThat(kept.take().throughNs()).isGreaterThan(closeNs);
            assertThat(servers.heard).extracting(Asked::path).containsExactly(Urls.WATCH, Urls.WATCH);
        }
    }

    @Test
    @ExpectedToFail(
            value = "all pages would ask anew whenever a settlement is slow",
            withExceptions = AssertionError.class)
    void aPageSoonLeavesAValidatorThatBringsTheResultAndWithholdsPushes() throws Exception {
        Schedule schedule = closingNow();
        servers.script = asked -> {
            if (asked.path().equals(Urls.WATCH)) {
                push(asked, extract(question(asked), 0, schedule, now(0)));
            } else {
                asked.reply(new Replies.Wins(Optional.empty()));
            }
        };
        try (Watch _ = watch()) {
            kept.take();
            assertThat(kept.poll(10, TimeUnit.SECONDS)).isNotNull();
        }
    }

    private static Schedule closingNow() {
        AuctionInfo closing = new AuctionInfo(AUCTION, "day", Times.nowNs(), 1, Stage.OPEN, Optional.empty());
        return new Schedule(0, List.of(closing), Optional.empty());
    }

    /** For twenty polls, an hour after the close. */
    private void awaitWins(Supplier<Extract> proof) throws InterruptedException {
        CountDownLatch polls = new CountDownLatch(20);
        servers.script = asked -> {
            asked.send(Frames.NOTICE, Wire.encode(proof.get()));
            asked.send(204, new byte[0]);
            polls.countDown();
        };
        var wins = client.reader().wins(scheduled(Stage.CLOSED).auctions().getFirst(), "anna");
        polls.await();
        wins.cancel(false);
    }

    private static Schedule scheduled(Stage stage) {
        AuctionInfo auction = new AuctionInfo(AUCTION, "day", Times.nowNs() - HOUR_NS, 1, stage, Optional.empty());
        return new Schedule(0, List.of(auction), Optional.empty());
    }

    @Test
    void aForgedCopyDoesNotHideItsEntry() {
        Sealer.Value value = Sealer.Value.withdrawal(
                new Sealer.Bidder(KEY, 0), 0, Line.FIRST, Revision.at(Times.nowNs()), Entries.NO_MARK);
        Entries entry = new Sealer(servers.cluster, AUCTION).seal(List.of(value), RANDOM);
        byte[] forged = entry.bytes().clone();
        forged[Entries.SIGNATURE_AT]++;

        FoundEntries found = FoundEntries.of(
                AUCTION,
                0,
                new AuctionKeys(KEY.verifyingKey(), List.of(), false),
                Entries.concat(List.of(new Entries(forged), entry, entry)),
                SlotPrefixes.NONE,
                0);
        assertThat(found.entries()).isEqualTo(entry);
    }

    private Watch watch() {
        return watch(true);
    }

    private Watch watch(boolean prompt) {
        return new Watch(client, 0, prompt, new Watch.Keeper() {
                    @Override
                    public RollReader.Holder holder() {
                        return new RollReader.Holder("anna", KEY, List.of(), 1);
                    }

                    @Override
                    public Watch.Kept keep(Extract extract, RollQuestion question) {
                        kept.add(extract);
                        return Watch.Kept.ALL;
                    }
                })
                .start();
    }

    private static ScriptedCluster.Script onWatch(ScriptedCluster.Script script) {
        return asked -> {
            if (asked.path().equals(Urls.WATCH)) {
                script.answer(asked);
            } else {
                asked.send(204, new byte[0]);
            }
        };
    }

    private static void push(Asked asked, Extract extract) {
        asked.send(Frames.PART, Wire.encode(extract));
    }

    private static RollQuestion question(Asked asked) {
        return Wire.decode(RollQuestion.class, asked.body());
    }

    /** A quorum's clocks, of which the liars' are so far ahead. */
    private static List<Long> now(long liarsAheadNs) {
        return IntStream.range(0, QUORUM)
                .mapToObj(i -> Times.nowNs() + (i < LIARS ? liarsAheadNs : 0))
                .toList();
    }

    private Extract extract(RollQuestion question, long serial, Schedule schedule, List<Long> timesNs) {
        MerkleTree tree = MerkleTree.of(List.of(question.asker(serial).leaf(Optional.empty())));
        Digest statement = schedule.statement(tree.root());
        Boots boots = Boots.none(servers.cluster.size());
        List<Vote> votes = IntStream.range(0, timesNs.size())
                .mapToObj(i -> Vote.cast(
                        servers.cluster, 0, statement, i + 1, timesNs.get(i), boots, servers.identities.get(i)))
                .toList();
        return new Extract(serial, schedule, Optional.empty(), List.of(), tree.path(0), Certificate.of(votes));
    }
}
