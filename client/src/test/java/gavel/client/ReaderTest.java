package gavel.client;

import static gavel.client.ScriptedCluster.LIARS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.ask.Inquiry;
import gavel.client.clock.Times;
import gavel.client.net.Links;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Balance;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Stage;
import gavel.protocol.tally.SlotFate;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReaderTest extends OnScriptedCluster {
    private static final SigningKey KEY = SigningKey.generate(new Random(1));
    private static final Duration SOON = Duration.ofSeconds(60);
    private static final AuctionInfo TRUE = info(Stage.CLOSED);
    private static final Listing LISTING = new Listing("day", 1, List.of(Listing.Lot.named("a")));

    private Client client;
    private Reader reader;

    @BeforeEach
    void connect() {
        client = network.client();
        reader = client.reader();
    }

    @Test
    void liarsWhoAgreeAreOutvoted() {
        lieFirst(asked -> asked.reply(info(Stage.SETTLED)), asked -> asked.reply(TRUE));
        assertThat(reader.auction("day")).succeedsWithin(SOON).isEqualTo(TRUE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aCancellationTakesAQuorumsWord(int missing) {
        AuctionInfo cancelled = info(Stage.CANCELLED);
        servers.script = asked ->
                asked.reply(asked.validator() <= servers.cluster.quorum() - missing ? cancelled : info(Stage.SETTLED));

        assertThat(reader.cancellation(cancelled).handle((_, failure) -> failure == null))
                .succeedsWithin(SOON)
                .isEqualTo(missing == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void liarsCannotMakeARightClockSeemWrong(int hours) {
        servers.script = asked -> {
            long aheadNs = asked.turn() < LIARS ? Duration.ofHours(hours).toNanos() : 0;
            asked.reply(new Status(servers.cluster.id(), 1, 0, Times.nowNs() + aheadNs, true, List.of(), 0, 0));
        };
        assertThat(Duration.ofNanos(reader.clockNs().join() - Times.nowNs()).abs())
                .isLessThan(Duration.ofMinutes(30));
    }

    @Test
    void norSayThatThereIsNoQuorum() {
        lieFirst(asked -> asked.replyWithoutQuorum(TRUE), asked -> asked.reply(TRUE));
        Doubt doubt = new Doubt();
        assertThat(reader.despite(doubt).auction("day")).succeedsWithin(SOON).isEqualTo(TRUE);
        assertThat(doubt.isRaised()).isFalse();
    }

    /** Each claims to be validator 1. */
    @Test
    void soAreTheirRefusalsAndTheirSilence() {
        lieFirst(
                asked -> {
                    if (asked.turn() > 0) {
                        asked.fail(404, "no such auction");
                    }
                },
                asked -> asked.reply(TRUE));
        assertThat(reader.auction("day")).succeedsWithin(SOON).isEqualTo(TRUE);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1_000})
    void liarsCannotSkewWhatAnAccountHolds(long lie) {
        servers.script = asked -> asked.reply(new AccountInfo(viewOf(asked, lie), List.of()));
        assertThat(reader.account("anna", KEY).join().balance().held().cents()).isBetween(100L, 110L);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1_000})
    void norWhatTheExchangeSeesHeld(long lie) {
        servers.script = asked ->
                asked.reply(new Replies.Balances(Optional.empty(), List.of(viewOf(asked, lie)), Optional.empty()));
        assertThat(reader.balances(KEY, Optional.empty()).join())
                .singleElement()
                .satisfies(balance -> assertThat(balance.held().cents()).isBetween(100L, 110L));
    }

    @Test
    @ExpectedToFail(
            value = "the balances need equal pages, from validators whose heights keep moving",
            withExceptions = AssertionError.class)
    void theExchangeIsShownBalancesThoughACreditComesBetweenAnyTwoAnswers() {
        AtomicLong cents = new AtomicLong(1_000);
        servers.script = asked -> asked.reply(new Replies.Balances(
                Optional.empty(), List.of(balance(new Money(cents.incrementAndGet()), Money.ZERO)), Optional.empty()));
        List<Balance> shown = reader.balances(KEY, Optional.empty())
                .exceptionallyCompose(failure -> failure.toString().contains("gave the same answer")
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure))
                .join();
        assertThat(shown).hasSize(1);
    }

    @Test
    void withTooFewToOutvoteLiarsATraderIsShownNoMoreHeldAndTheExchangeNoFigure() {
        IntStream.rangeClosed(ScriptedCluster.LIARS + 3, ScriptedCluster.SIZE).forEach(servers::stop);
        servers.script = asked -> asked.reply(
                asked.path().equals(Urls.ACCOUNTS)
                        ? new Replies.Balances(Optional.empty(), List.of(viewOf(asked, 1_000)), Optional.empty())
                        : new AccountInfo(viewOf(asked, 1_000), List.of()));
        assertThat(reader.account("anna", KEY).join().balance().held().cents()).isLessThanOrEqualTo(110);
        assertThatThrownBy(reader.balances(KEY, Optional.empty())::join)
                .hasMessageContaining("no 4 validators gave the same answer");
    }

    /** A bid that is stuck in the lanes of half the survivors splits them for as long as the quorum is away. */
    @Test
    void survivorsWithoutAQuorumWhoDifferOnWhatIsHeldStillGiveBalances() {
        IntStream.rangeClosed(ScriptedCluster.QUORUM, ScriptedCluster.SIZE).forEach(servers::stop);
        servers.script = asked -> {
            Balance view = viewOf(asked, 0).withHeld(new Money(asked.validator() % 2 == 0 ? 100 : 150));
            asked.replyWithoutQuorum(new Replies.Balances(Optional.empty(), List.of(view), Optional.empty()));
        };
        Doubt doubt = new Doubt();
        assertThat(reader.despite(doubt).balances(KEY, Optional.empty()).join())
                .extracting(Balance::held)
                .containsExactly(new Money(100));
        assertThat(doubt.isRaised()).isTrue();
    }

    /** The first to be asked lie, and no two of the honest agree, as while bids arrive. */
    private static Balance viewOf(ScriptedCluster.Asked asked, long lie) {
        return balance(
                new Money(1_000), new Money(asked.turn() < ScriptedCluster.LIARS ? lie : 100 + asked.validator()));
    }

    private static Balance balance(Money funds, Money held) {
        return new Balance(
                "anna", KEY.verifyingKey(), false, Optional.empty(), funds, held, Money.ZERO, Money.ZERO, Money.ZERO);
    }

    @Test
    void anAgreedRefusalGivesItsReasonWithoutControlCharacters() {
        servers.script = asked -> asked.fail(404, "no such\u001b auction");
        assertThat(reader.auction("day"))
                .failsWithin(SOON)
                .withThrowableThat()
                .havingCause()
                .withMessage("no such? auction")
                .matches(error -> ((ClusterException) error).isRefusal());
    }

    @Test
    void aPollThatIsNeverAnsweredIsRenewedOnAConnectionThatStaysInUse() throws InterruptedException {
        CountDownLatch polls = new CountDownLatch(2);
        servers.script = asked -> {
            if (asked.path().equals(Urls.STATUS)) {
                asked.fail(503, "not scripted");
            } else {
                polls.countDown();
            }
        };
        var result = reader.resultFrom(1, Digest.ZERO);
        for (int second = 0; second < 40 && !polls.await(1, TimeUnit.SECONDS); second++) {
            var _ = reader.status(1, 0);
        }
        result.cancel(false);
        assertThat(polls.getCount()).isZero();
    }

    @Test
    void aWaitForWinsLeavesSilentValidatorsLongBeforeAPollEndsAndStaysWithOneThatGivesNotice()
            throws InterruptedException {
        CompletableFuture<ScriptedCluster.Asked> held = new CompletableFuture<>();
        servers.script = asked -> {
            if (asked.turn() == 2) {
                asked.notice();
                held.complete(asked);
            }
        };
        var wins = reader.wins(TRUE, "ann");
        assertThat(held).succeedsWithin(Inquiry.POLL);
        Thread.sleep(1_000);
        assertThat(servers.validatorsAsked()).hasSize(3);

        held.join().reply(new Replies.Wins(Optional.empty()));
        assertThat(wins).succeedsWithin(SOON).isEqualTo(Optional.empty());
    }

    /** Receipts are slow whenever a third of the validators are gone. */
    @Test
    void aWaitForAResultLeavesSilentValidatorsAlsoWhileTheClusterIsSlow() {
        Links links = client.links(0);
        links.loop().execute(() -> {
            links.expect(Times.nowNs());
            links.routes().budget().onSlowSign();
        });
        servers.script = asked -> {
            if (asked.turn() == ScriptedCluster.SIZE - ScriptedCluster.QUORUM) {
                asked.reply(new Replies.Wins(Optional.empty()));
            }
        };
        assertThat(reader.wins(TRUE, "ann")).succeedsWithin(Inquiry.POLL);
    }

    @Test
    void aWaitForALotLeavesADeadConnectionLongBeforeAPollEnds() {
        CompletableFuture<Boolean> second = new CompletableFuture<>();
        servers.script = asked -> {
            if (asked.turn() == 1) {
                second.complete(true);
            }
        };
        var lot = reader.lot(TRUE.id(), 0);
        assertThat(second).succeedsWithin(Inquiry.POLL);
        lot.cancel(false);
    }

    @Test
    void aLateNoticeEndsTheSearchForAValidatorThatIsThere() throws InterruptedException {
        servers.script = asked -> {
            if (asked.turn() == 0) {
                var _ = asked.channel().eventLoop().schedule(asked::notice, 500, TimeUnit.MILLISECONDS);
            }
        };
        var wins = reader.wins(TRUE, "ann");
        Thread.sleep(3_500);
        wins.cancel(false);
        assertThat(servers.validatorsAsked()).hasSizeBetween(1, 2);
    }

    @Test
    void ofTwoPollsThatBothHadNoticesOnlyOneIsRenewed() throws InterruptedException {
        BlockingQueue<ScriptedCluster.Asked> polls = new LinkedBlockingQueue<>();
        servers.script = polls::add;
        AuctionInfo closed = new AuctionInfo(TRUE.id(), "day", Times.nowNs(), 1, Stage.CLOSED, Optional.empty());
        var wins = reader.wins(closed, "ann");
        List<ScriptedCluster.Asked> both = List.of(polls.take(), polls.take());
        both.forEach(ScriptedCluster.Asked::notice);
        Thread.sleep(500);
        polls.clear();

        both.getLast().send(204, new byte[0]);

        assertThat(polls.poll(1, TimeUnit.SECONDS)).isNull();
        wins.cancel(false);
    }

    @Test
    void aReaderThatFindsEveryValidatorBusyAsksLessAndLessOften() throws InterruptedException {
        servers.script = asked -> asked.fail(503, "busy");
        var result = reader.result(TRUE.id());
        Thread.sleep(2_000);
        result.cancel(false);

        assertThat(servers.validatorsAsked()).hasSizeBetween(5, 10);
    }

    @Test
    void aWaitingReaderMostlyKeepsItsConnectionsButInTheEndAsksEveryone() {
        servers.script = asked -> {
            if (asked.turn() < ScriptedCluster.LIARS) {
                asked.send(204, new byte[0]);
            } else {
                asked.fail(410, "cancelled");
            }
        };
        assertThat(reader.result(TRUE.id()))
                .failsWithin(SOON)
                .withThrowableThat()
                .withMessageContaining("cancelled");
        assertThat(servers.heard.stream().limit(6).map(ScriptedCluster.Asked::turn))
                .containsExactly(0, 1, 0, 1, 0, 1);
    }

    @Test
    void aReaderWhoseResultIsLateWaitsOnMoreValidatorsThanMayFail() throws InterruptedException {
        serveOpenAuction(LISTING.closeNs());
        Digest auction = reader.auction("day").join().id();
        Set<Integer> holding = ConcurrentHashMap.newKeySet();
        CountDownLatch enough = new CountDownLatch(1);
        servers.script = asked -> {
            holding.add(asked.validator());
            if (holding.size() > ScriptedCluster.SIZE - ScriptedCluster.QUORUM) {
                enough.countDown();
            }
            Runnable notYet = () -> {
                holding.remove(asked.validator());
                asked.send(204, new byte[0]);
            };
            var _ = asked.channel().eventLoop().schedule(notYet, 100, TimeUnit.MILLISECONDS);
        };

        var result = reader.result(auction);
        assertThat(enough.await(SOON.toSeconds(), TimeUnit.SECONDS)).isTrue();
        result.cancel(false);
    }

    @Test
    void tooFewValidatorsGiveNoAnswer() {
        servers.script = asked -> asked.reply(TRUE);
        for (int validator = LIARS + 1; validator <= ScriptedCluster.SIZE; validator++) {
            servers.stop(validator);
        }
        assertThat(reader.auction("day"))
                .failsWithin(SOON)
                .withThrowableThat()
                .withMessageContaining("4 validators must answer, and 3 did");
    }

    @Test
    void aListingMustHashToItsId() {
        lieFirst(asked -> asked.reply(new Listing("day", 2, LISTING.lots())), asked -> asked.reply(LISTING));
        assertThat(reader.listing(LISTING.id(servers.cluster)))
                .succeedsWithin(SOON)
                .isEqualTo(LISTING);
    }

    @Test
    void noNumberOfLiarsCanShowALaterCloseThanTheOneThatBidsAreSealedUntil() {
        AuctionInfo open = serveOpenAuction(LISTING.closeNs());
        assertThat(reader.auction("day")).succeedsWithin(SOON).isEqualTo(open);
        assertThat(reader.auctions()).succeedsWithin(SOON).isEqualTo(List.of(open));

        serveOpenAuction(LISTING.closeNs() + 1);
        for (var asked : List.of(reader.auction("day"), reader.auctions())) {
            assertThat(asked).failsWithin(SOON).withThrowableThat().withMessageContaining("false name or close");
        }
    }

    @Test
    void norCanTheyAnswerWithAnotherAuctionThatOpensSooner() {
        AuctionInfo other = new AuctionInfo(LISTING.id(servers.cluster), "day", 1, 1, Stage.OPEN, Optional.empty());
        servers.script = asked -> asked.reply(asked.path().equals(Urls.listing(other.id())) ? LISTING : other);
        assertThat(reader.auction(other.id().toString())).succeedsWithin(SOON).isEqualTo(other);
        for (String wanted : List.of("next-day", Digest.ZERO.toString())) {
            assertThat(reader.auction(wanted))
                    .failsWithin(SOON)
                    .withThrowableThat()
                    .withMessageContaining("does not verify");
        }
    }

    @Test
    void exclusionNeedsMoreWitnessesThanMayLie() throws InterruptedException {
        Summary summary = new Summary(Digest.ZERO, List.of(Digest.ZERO), Digest.ZERO);
        Replies.Fates excluded = new Replies.Fates(List.of(new SlotFate.Excluded()));
        lieFirst(
                asked -> asked.reply(excluded),
                asked -> asked.reply(new Replies.Fates(List.of(new SlotFate.Unknown()))));
        var fates = reader.fates(summary, 0, List.of(Digest.ZERO));
        while (!fates.isDone() && servers.heard.size() < 3 * ScriptedCluster.SIZE) {
            Thread.sleep(10);
        }
        assertThat(fates).isNotDone();

        servers.script = asked -> asked.reply(excluded);
        assertThat(fates).succeedsWithin(SOON).isEqualTo(List.of(new Fate.Excluded()));
    }

    private AuctionInfo serveOpenAuction(long closeNs) {
        AuctionInfo info =
                new AuctionInfo(LISTING.id(servers.cluster), "day", closeNs, 1, Stage.OPEN, Optional.empty());
        Map<String, Object> replies = Map.of(
                Urls.auction("day"),
                info,
                Urls.listing(info.id()),
                LISTING,
                Urls.AUCTIONS,
                new Replies.Auctions(List.of(info), Optional.empty()));
        servers.script = asked -> asked.reply(replies.get(asked.path()));
        return info;
    }

    private void lieFirst(ScriptedCluster.Script liar, ScriptedCluster.Script honest) {
        servers.script = asked -> (asked.turn() < LIARS ? liar : honest).answer(asked);
    }

    private static AuctionInfo info(Stage stage) {
        return new AuctionInfo(Digest.ZERO, "day", 1, 1, stage, Optional.empty());
    }
}
