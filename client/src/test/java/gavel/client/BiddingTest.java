package gavel.client;

import static gavel.client.ScriptedCluster.LIARS;
import static gavel.client.ScriptedCluster.QUORUM;
import static gavel.client.ScriptedCluster.SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.ScriptedCluster.Asked;
import gavel.client.clock.Times;
import gavel.client.net.Frames;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.wire.Digest;
import gavel.wire.Domain;
import io.netty.buffer.Unpooled;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BiddingTest extends OnScriptedCluster {
    private static final Digest AUCTION = new Domain("test").hash("auction");
    private static final Duration LATER = Duration.ofMinutes(1);

    private final SecureRandom random = new SecureRandom();

    enum Lie {
        SILENCE((_, _) -> {}),
        HANGS_UP((_, asked) -> asked.hangUp()),
        ERROR((_, asked) -> asked.fail(400, "no")),
        GARBAGE((_, asked) -> asked.reply("garbage")),
        TOO_FEW_ANSWERS((_, asked) -> asked.reply(Answers.all(0, new Answers.Pending()))),
        PENDING((_, asked) -> asked.reply(Answers.all(asked.entries().count(), new Answers.Pending()))),
        TOO_FEW_VOTES((test, asked) -> asked.reply(test.servers.receipts(AUCTION, 1, asked.entries(), QUORUM - 1))),
        OTHER_AUCTION((test, asked) -> asked.reply(test.servers.receipts(Digest.ZERO, 1, asked.entries(), QUORUM))),
        BROKEN_SIGNATURE((test, asked) -> asked.reply(
                test.servers.receipts(AUCTION, 1, brokenAt(asked.entries(), Entries.SIGNATURE_AT), QUORUM)));

        @SuppressWarnings("ImmutableEnumChecker")
        private final BiConsumer<BiddingTest, Asked> answer;

        Lie(BiConsumer<BiddingTest, Asked> answer) {
            this.answer = answer;
        }
    }

    @ParameterizedTest
    @EnumSource
    void theMostLiarsCannotLoseABid(Lie lie) {
        assertReceiptDespite(asked -> lie.answer.accept(this, asked));
    }

    @Test
    void aReplyThatIsTooLongForItsEntriesIsNotRead() {
        CompletableFuture<Boolean> hungUp = new CompletableFuture<>();
        assertReceiptDespite(asked -> {
            var _ = asked.channel().closeFuture().addListener(_ -> hungUp.complete(true));
            var _ = asked.channel()
                    .writeAndFlush(Unpooled.wrappedBuffer(
                            new Frames.ReplyHead(asked.head().id(), 32 << 20, 200, false).bytes()));
        });
        assertThat(hungUp).succeedsWithin(Duration.ofSeconds(10));
    }

    @ParameterizedTest
    @EnumSource
    void norCanTheirRefusals(Reason reason) {
        assertReceiptDespite(asked -> refuse(asked, reason));
    }

    @ParameterizedTest
    @EnumSource(names = {"CLOSED", "CANCELLED", "UNKNOWN_ACCOUNT"})
    void liarsCannotChooseTheReasonForARefusal(Reason truth) {
        servers.script = asked -> refuse(asked, asked.turn() < LIARS ? Reason.INSUFFICIENT_FUNDS : truth);
        assertThat(send(bids(1), LATER))
                .containsExactly(truth.isFinal() ? new Fate.Refused(truth) : new Fate.Unknown(truth));
    }

    @Test
    void liarsCannotMakeAnEntrySeemLaterWithTheReceiptOfACopy() {
        Entries bid = bids(1);
        Answers first = servers.receipts(AUCTION, 1, bid, QUORUM);
        Answers copy = servers.receipts(AUCTION, 2, bid, QUORUM);
        servers.script = asked -> asked.reply(asked.turn() < LIARS ? copy : first);
        Fate fate = network.client()
                .bidding(AUCTION, Long.MAX_VALUE / 2, 0)
                .lookUp(bid)
                .join()
                .getFirst();
        assertThat(fate.rank().orElseThrow().lane().owner()).isEqualTo(1);
    }

    /** The honest answer late, so that they never win the race by chance. */
    @Test
    @ExpectedToFail(
            value = "around the close a lookup takes the first receipt, which may be a later copy's",
            withExceptions = AssertionError.class)
    void norCanTheyAroundTheClose() {
        Entries bid = bids(1);
        Answers first = servers.receipts(AUCTION, 1, bid, QUORUM);
        Answers copy = servers.receipts(AUCTION, 2, bid, QUORUM);
        servers.script = asked -> {
            if (asked.turn() < LIARS) {
                asked.reply(copy);
            } else {
                CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS).execute(() -> asked.reply(first));
            }
        };
        Fate fate = network.client()
                .bidding(AUCTION, Times.nowNs() + 10_000_000_000L, 0)
                .lookUp(bid)
                .join()
                .getFirst();
        assertThat(fate.rank().orElseThrow().lane().owner()).isEqualTo(1);
    }

    @Test
    void aroundTheCloseOneValidatorsReceiptEndsALookUpAndItsDenialDoesNot() {
        Entries bid = bids(1);
        Answers receipt = servers.receipts(AUCTION, 1, bid, QUORUM);
        Bidding bidding = network.client().bidding(AUCTION, Times.nowNs(), 0);
        servers.script = asked -> {
            if (asked.turn() == 0) {
                asked.reply(receipt);
            }
        };
        assertThat(bidding.lookUp(bid).join()).singleElement().isInstanceOf(Fate.Acknowledged.class);

        Answers denial = new Answers(List.of(), List.of(new Answers.Pending()));
        servers.script = asked -> asked.reply(asked.turn() < LIARS ? denial : receipt);
        assertThat(bidding.lookUp(bid).join()).singleElement().isInstanceOf(Fate.Acknowledged.class);
    }

    @Test
    void inTheLastSecondsALookUpThatNobodyAnswersLeavesItsEntriesInDoubt() {
        Entries bid = bids(1);
        Bidding bidding = network.client().bidding(AUCTION, Times.nowNs() + 4_900_000_000L, 0);
        assertThat(bidding.lookUpIfThereIsTime(bid).join()).containsExactly(new Fate.Unknown());
    }

    @Test
    void oneHonestRefusalDoesNotCompleteTheLiars() {
        servers.script = asked -> {
            if (asked.turn() > LIARS) {
                acknowledge(asked);
            } else {
                refuse(asked, asked.turn() < LIARS ? Reason.INSUFFICIENT_FUNDS : Reason.CLOSED);
            }
        };
        assertThat(send(bids(1), LATER)).singleElement().isInstanceOf(Fate.Acknowledged.class);
    }

    @Test
    void aReasonThatCanPassIsNoRefusalAndNeedsAnHonestValidatorAmongItsAuthors() {
        servers.script = asked -> refuse(asked, Reason.INSUFFICIENT_FUNDS);
        assertThat(send(bids(1), LATER)).containsExactly(new Fate.Unknown(Reason.INSUFFICIENT_FUNDS));
        assertThat(servers.validatorsAsked()).hasSizeGreaterThan(LIARS);
    }

    @Test
    void aBidThatOvertakesItsListingIsSentAgain() {
        servers.script = asked -> {
            if (asked.turn() <= LIARS) {
                refuse(asked, Reason.UNKNOWN_AUCTION);
            } else {
                acknowledge(asked);
            }
        };
        assertThat(send(bids(1), LATER)).singleElement().isInstanceOf(Fate.Acknowledged.class);
    }

    @Test
    void anAuctionThatNeverArrivesIsAnObjection() {
        servers.script = asked -> refuse(asked, Reason.UNKNOWN_AUCTION);
        assertThat(send(bids(1), LATER)).containsExactly(new Fate.Unknown(Reason.UNKNOWN_AUCTION));
    }

    @Test
    void aFlawThatTheClientCanSeeNeedsOneRefusal() {
        servers.script = asked -> {
            if (asked.turn() == 0) {
                refuse(asked, Reason.BAD_SIGNATURE);
            }
        };
        assertThat(send(brokenAt(bids(1), Entries.SIGNATURE_AT + 40), LATER))
                .containsExactly(new Fate.Refused(Reason.BAD_SIGNATURE));
    }

    @Test
    void aBadProofIsNoFinalRefusalSinceALinkCouldStillOpenTheBid() {
        servers.script = asked -> refuse(asked, Reason.BAD_PROOF);
        Sealer sealer = new Sealer(servers.cluster, AUCTION);
        Sealer.Bidder bidder = new Sealer.Bidder(SigningKey.generate(random), 0);
        Entries bid = sealer.seal(
                List.of(Sealer.Value.onNewLine(bidder, 0, Revision.EARLIEST, new Money(5), new Money(9), random)),
                random);
        assertThat(send(sealer.sign(brokenAt(bid, Entries.PROOF_AT).bytes(), List.of(bidder)), LATER))
                .containsExactly(new Fate.Unknown(Reason.BAD_PROOF));
    }

    @Test
    void aFastClockAndTheMostLiarsDoNotStopABid() {
        servers.script = asked -> {
            if (asked.turn() < LIARS) {
                refuse(asked, Reason.CLOSED);
            } else {
                acknowledge(asked);
            }
        };
        assertThat(send(bids(1), LATER.negated())).singleElement().isInstanceOf(Fate.Acknowledged.class);
    }

    @Test
    void silenceUntilAfterTheCloseIsNoRefusal() {
        assertThat(send(bids(1), Duration.ZERO)).containsExactly(new Fate.Unknown());
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENCE", "HANGS_UP", "PENDING"})
    void aBidWhoseEntryValidatorFailsAtTheCloseGetsItsReceiptFromAnother(Lie failure) {
        Entries bid = bids(1);
        servers.script = asked -> {
            if (asked.turn() == 0) {
                failure.answer.accept(this, asked);
            } else {
                asked.reply(servers.receipts(AUCTION, 1, bid, asked.turn() == 1 ? QUORUM - 1 : QUORUM));
            }
        };
        assertThat(send(bid, Duration.ZERO))
                .singleElement()
                .isInstanceOfSatisfying(
                        Fate.Acknowledged.class,
                        fate -> assertThat(fate.receipt().verify(servers.cluster, AUCTION, 0, bid.leaf(0)))
                                .isTrue());
    }

    @Test
    void aBidThatTheCutLacksIsNotCarriedRoundAllValidators() {
        servers.script = asked -> {
            if (asked.turn() > 0) {
                refuse(asked, Reason.CLOSED);
            }
        };
        assertThat(send(bids(1), Duration.ZERO)).containsExactly(new Fate.Refused(Reason.CLOSED));
        assertThat(servers.heard)
                .filteredOn(asked -> asked.path().equals(Urls.entries(AUCTION)))
                .hasSizeLessThan(SIZE);
    }

    @Test
    void aReceiptThatFollowsTheLiarsWordOfTheCloseIsTaken() {
        AtomicInteger lies = new AtomicInteger();
        servers.script = asked -> {
            if (asked.turn() > LIARS) {
                asked.reply(Answers.all(1, new Answers.Pending()));
            } else if (asked.turn() > 0) {
                refuse(asked, Reason.CLOSED);
                if (lies.incrementAndGet() == LIARS) {
                    var _ = asked.channel()
                            .eventLoop()
                            .schedule(() -> acknowledge(servers.heard.element()), 100, TimeUnit.MILLISECONDS);
                }
            }
        };
        assertThat(send(bids(1), Duration.ZERO)).singleElement().isInstanceOf(Fate.Acknowledged.class);
    }

    @Test
    void aReceiptThatFollowsOthersRefusalsIsTaken() {
        assertThat(refusedForFundsBefore(this::acknowledge)).isInstanceOf(Fate.Acknowledged.class);
    }

    @Test
    void anObjectionIsGivenOnceEveryCopyHasBeenTurnedAway() {
        assertThat(refusedForFundsBefore(asked -> refuse(asked, Reason.INSUFFICIENT_FUNDS)))
                .isEqualTo(new Fate.Unknown(Reason.INSUFFICIENT_FUNDS));
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENCE", "HANGS_UP", "PENDING", "TOO_FEW_VOTES"})
    void aLackOfFundsIsNoObjectionWhileACopyMayBeOut(Lie holder) {
        assertThat(refusedForFundsBefore(asked -> holder.answer.accept(this, asked)))
                .isEqualTo(new Fate.Unknown());
    }

    /** The first validator that is asked answers only when enough others have refused the bid to be believed. */
    private Fate refusedForFundsBefore(ScriptedCluster.Script slow) {
        List<Asked> held = new ArrayList<>();
        AtomicInteger refusals = new AtomicInteger();
        servers.script = asked -> {
            if (!asked.path().equals(Urls.entries(AUCTION))) {
                asked.fail(503, "not scripted");
            } else if (held.isEmpty()) {
                held.add(asked);
            } else {
                refuse(asked, Reason.INSUFFICIENT_FUNDS);
                if (refusals.incrementAndGet() == LIARS + 1) {
                    var _ = asked.channel()
                            .eventLoop()
                            .schedule(() -> slow.answer(held.getFirst()), 100, TimeUnit.MILLISECONDS);
                }
            }
        };
        return send(bids(1), Duration.ZERO).getFirst();
    }

    @Test
    void aBidGoesBeyondItsConnectionsWhenTheLastOfThemIsSilent() {
        int connections = SIZE - QUORUM + 1;
        servers.script = asked -> {
            if (asked.turn() >= connections) {
                acknowledge(asked);
            } else if (asked.turn() < connections - 1) {
                asked.reply(Answers.all(1, new Answers.Pending()));
            }
        };
        Client client = network.client(connections);
        client.connect(0).join();
        Bidding bidding = client.bidding(AUCTION, Times.nowNs() + LATER.toNanos(), 0);
        assertThat(bidding.send(bids(1)).getFirst().join()).isInstanceOf(Fate.Acknowledged.class);
    }

    @Test
    void oneLivingValidatorIsFound() {
        servers.script = this::acknowledge;
        for (int validator = 1; validator < SIZE; validator++) {
            servers.stop(validator);
        }
        assertThat(send(bids(1), LATER)).singleElement().isInstanceOf(Fate.Acknowledged.class);
    }

    @Test
    void aBurstGoesInFewRequests() {
        servers.script = this::acknowledge;
        assertThat(send(bids(9000), LATER)).hasSize(9000).hasOnlyElementsOfType(Fate.Acknowledged.class);
        assertThat(servers.heard.stream().map(Asked::entries).distinct()).hasSize(36);
    }

    @Test
    void aBurstSharesNoRequestWithEntriesSentBesideIt() {
        servers.script = this::acknowledge;
        Entries burst = bids(100);
        Entries single = bids(1);
        Client client = network.client();
        Bidding bidding = client.bidding(AUCTION, Times.nowNs() + LATER.toNanos(), 0);
        CompletableFuture.supplyAsync(
                        () -> List.of(bidding.send(single), bidding.send(burst)),
                        client.links(0).loop())
                .join()
                .forEach(fates -> Futures.all(fates).join());
        assertThat(servers.heard.stream().map(Asked::entries).distinct()).containsExactlyInAnyOrder(single, burst);
    }

    @Test
    void validatorsThatAreAlwaysBusyStopGettingBids() {
        int count = 60;
        AtomicInteger refusals = new AtomicInteger();
        servers.script = asked -> {
            if (asked.path().equals(Urls.STATUS)) {
                asked.fail(503, "not scripted");
            } else if (asked.validator() <= LIARS) {
                refusals.incrementAndGet();
                refuse(asked, Reason.BUSY);
            } else {
                acknowledge(asked);
            }
        };
        Client client = network.client(SIZE);
        client.connect(0).join();
        Bidding bidding = client.bidding(AUCTION, Times.nowNs() + LATER.toNanos(), 0);
        for (int i = 0; i < count; i++) {
            assertThat(bidding.send(bids(1)).getFirst().join()).isInstanceOf(Fate.Acknowledged.class);
        }
        assertThat(refusals).hasValueLessThan(count * LIARS / SIZE / 2);
    }

    @Test
    void aForgeryThatNobodyHasTimeForIsNotSentUntilTheClose() {
        servers.script = asked -> refuse(asked, Reason.BUSY);
        assertThat(send(brokenAt(bids(1), Entries.SIGNATURE_AT + 40), LATER))
                .containsExactly(new Fate.Refused(Reason.BAD_SIGNATURE));
    }

    @Test
    void validatorsThatNeverFinishAHandshakeArePassedOver() throws Exception {
        servers.script = this::acknowledge;
        try (ServerSocket paused = new ServerSocket(0, SIZE, InetAddress.getLoopbackAddress());
                Network other = new Network(pausedAfter(QUORUM, paused))) {
            List<CompletableFuture<Fate>> fates = new ArrayList<>();
            for (int i = 0; i < 20; i++) {
                fates.addAll(other.client()
                        .bidding(AUCTION, Times.nowNs() + LATER.toNanos(), 0)
                        .send(bids(1)));
            }
            assertThat(Futures.all(fates).join()).hasOnlyElementsOfType(Fate.Acknowledged.class);
        }
    }

    @Test
    void aValidatorThatHasFailedIsAskedAgainWhileAllOtherHandshakesHang() throws Exception {
        AtomicInteger requests = new AtomicInteger();
        servers.script = asked -> {
            if (asked.path().equals(Urls.STATUS) || requests.getAndIncrement() == 0) {
                asked.fail(503, "not now");
            } else {
                acknowledge(asked);
            }
        };
        try (ServerSocket paused = new ServerSocket(0, SIZE, InetAddress.getLoopbackAddress());
                Network other = new Network(pausedAfter(1, paused))) {
            Client client = other.client();
            // This leaves a connection to the one that lives.
            assertThat(client.reader().status(1, 0)).failsWithin(LATER);
            Entries bid = bids(1);
            Fate fate = client.bidding(AUCTION, Times.nowNs(), 0)
                    .send(bid)
                    .getFirst()
                    .join();
            assertThat(fate).as("after %s requests", requests).isInstanceOf(Fate.Acknowledged.class);
        }
    }

    @Test
    void oneValidatorCannotAnswerForAnother() {
        List<Roster.Member> members = new ArrayList<>(servers.cluster.roster().members());
        members.set(0, movedTo(members.getFirst(), members.get(1).endpoints()));
        try (Network other = new Network(with(members))) {
            assertThat(other.client().reader().status(1, 0))
                    .failsWithin(LATER)
                    .withThrowableThat()
                    .withMessageContaining("another validator answered");
        }
        assertThat(servers.heard).isEmpty();
    }

    @Test
    void aKeyThatIsNotPinnedIsNamedAsTheCause() {
        List<Roster.Member> members = new ArrayList<>(servers.cluster.roster().members());
        Roster.Member first = members.getFirst();
        members.set(0, new Roster.Member(first.name(), first.identity(), Digest.ZERO, first.endpoints()));
        try (Network other = new Network(with(members))) {
            assertThat(other.client().reader().status(1, 0))
                    .failsWithin(LATER)
                    .withThrowableThat()
                    .withMessageContaining("its TLS key is not the one in the cluster file");
        }
        assertThat(servers.heard).isEmpty();
    }

    /** Validators after the first {@code live} accept a connection and say nothing. */
    private Cluster pausedAfter(int live, ServerSocket paused) {
        List<Roster.Member> members = new ArrayList<>(servers.cluster.roster().members());
        for (int i = live; i < SIZE; i++) {
            members.set(
                    i, movedTo(members.get(i), List.of(new Roster.Endpoint("127.0.0.1", 1, paused.getLocalPort()))));
        }
        return with(members);
    }

    private Cluster with(List<Roster.Member> members) {
        Roster roster = servers.cluster.roster();
        return new Cluster(new Roster(roster.name(), 1, QUORUM, 1, roster.exchange(), members), servers.cluster.key());
    }

    private static Roster.Member movedTo(Roster.Member member, List<Roster.Endpoint> endpoints) {
        return new Roster.Member(member.name(), member.identity(), member.tlsPin(), endpoints);
    }

    private void assertReceiptDespite(ScriptedCluster.Script liar) {
        servers.script = asked -> {
            if (asked.turn() < LIARS) {
                liar.answer(asked);
            } else {
                acknowledge(asked);
            }
        };
        Entries bid = bids(1);
        assertThat(send(bid, LATER))
                .singleElement()
                .isInstanceOfSatisfying(
                        Fate.Acknowledged.class,
                        fate -> assertThat(fate.receipt().verify(servers.cluster, AUCTION, 0, bid.leaf(0)))
                                .isTrue());
        assertThat(servers.heard)
                .filteredOn(asked -> asked.path().equals(Urls.entries(AUCTION)))
                .allMatch(asked -> asked.entries().equals(bid));
    }

    private List<Fate> send(Entries entries, Duration untilClose) {
        return Futures.all(network.client()
                        .bidding(AUCTION, Times.nowNs() + untilClose.toNanos(), 0)
                        .send(entries))
                .join();
    }

    private Entries bids(int count) {
        Sealer.Bidder bidder = new Sealer.Bidder(SigningKey.generate(random), 0);
        Supplier<Sealer.Value> draft =
                () -> Sealer.Value.onNewLine(bidder, 0, Revision.EARLIEST, new Money(5), new Money(9), random);
        return new Sealer(servers.cluster, AUCTION)
                .seal(Stream.generate(draft).limit(count).toList(), random);
    }

    private void acknowledge(Asked asked) {
        asked.reply(servers.receipts(AUCTION, asked.validator(), asked.entries(), QUORUM));
    }

    private static void refuse(Asked asked, Reason reason) {
        asked.reply(Answers.all(asked.entries().count(), new Answers.Refused(reason, 10)));
    }

    private static Entries brokenAt(Entries entry, int at) {
        byte[] bytes = entry.bytes().clone();
        bytes[at] ^= 1;
        return new Entries(bytes);
    }
}
