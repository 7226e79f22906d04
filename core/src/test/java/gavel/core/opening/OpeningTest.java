package gavel.core.opening;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.core.NetworkedHost;
import gavel.core.Peer;
import gavel.core.message.OpeningMessage;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.Confirm;
import gavel.core.message.OpeningMessage.Keys;
import gavel.core.message.OpeningMessage.OfChunk;
import gavel.core.message.OpeningMessage.Propose;
import gavel.core.message.OpeningMessage.Proved;
import gavel.core.message.OpeningMessage.Release;
import gavel.core.message.OpeningMessage.Shared;
import gavel.core.message.OpeningMessage.Unsealed;
import gavel.core.message.OpeningMessage.WantRelease;
import gavel.core.message.OpeningMessage.Whole;
import gavel.core.message.OpeningMessage.Witnessed;
import gavel.core.opening.Openings.Sent;
import gavel.crypto.group.Element;
import gavel.crypto.sign.Signature;
import gavel.crypto.tdh2.Claim;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.ProvedShares;
import gavel.crypto.tdh2.ShareProof;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.opening.Cents;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Combination;
import gavel.protocol.opening.Endorsement;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.Openable;
import gavel.protocol.opening.Opened;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.opening.Testimony;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are virtual, so a limit here counts rounds and timeouts, not the speed of the machine. */
class OpeningTest {
    static final Day DAY = new Day(5, 7, 75);

    private static final Signature NO_SIGNATURE = Signature.fromBytes(new byte[Signature.SIZE]);

    private final Openings all = new Openings(DAY, 1);

    @Test
    void opensEverythingWithOneOpenerForEachChunk() {
        all.close();
        all.assertOpensWithin(ofMillis(400));
        assertThat(onceForEachSender(Proved.class).map(message -> ((Proved) message).chunk()))
                .hasSize(6)
                .doesNotHaveDuplicates();
    }

    @Test
    void openersDoNotPileUpWhenEveryMachineIsStarved() {
        all.living().forEach(member -> member.host.starve(200));
        all.close();
        all.assertOpensWithin(ofSeconds(30));
        assertThat(onceForEachSender(Propose.class)).hasSizeLessThanOrEqualTo(7);
    }

    @Test
    void oneStarvedMachineHoldsNobodyUp() {
        all.member(3).host.starve(1000);
        all.close();
        all.assertOpensWithin(ofSeconds(1), 1, 2, 4, 5, 6, 7);
    }

    @Test
    void aValidatorThatIsFarBehindIsGivenNoWorkAndHoldsNobodyUp() {
        all.member(4).feignedBacklog = ofSeconds(5);
        all.runToClose();
        all.traffic.clear();
        all.logCut();
        all.assertOpensWithin(ofMillis(400));
        assertThat(all.traffic)
                .filteredOn(sent -> sent.from() == 4)
                .extracting(sent -> sent.message().getClass().getSimpleName())
                .containsOnly("Held", "Release");
    }

    @Test
    void liarsWhoFeignABacklogAndStallAreWaitedForOnlySoLong() {
        List.of(2, 3, 4).forEach(liar -> all.member(liar).feignedBacklog = ofMillis(200));
        all.tamper = sent -> sent.from() == 3 ? null : sent;
        all.close();
        all.assertOpensWithin(ofSeconds(7), 1, 5, 6, 7);
    }

    @Test
    void theEndsOfLanesThatWentQuietLongAgoAreOpenedAtOnce() {
        Openings quiet = new Openings(new Day(5, 7, 75, Duration.ZERO), 1);
        quiet.close();
        quiet.assertOpensWithin(ofMillis(400));
    }

    @Test
    void openersDoNotPileUpWhileThereIsNoQuorum() {
        all.runToClose();
        all.crash(5, 6, 7);
        all.agenda.runFor(ofSeconds(1));
        all.traffic.clear();
        all.logCut();
        all.assertSealedAfter(ofSeconds(10));
        all.member(5).start();
        all.assertOpensWithin(ofSeconds(1));
        assertThat(onceForEachSender(Proved.class)).hasSize(3);
    }

    @Test
    void fallsSilentWhenDone() {
        all.close();
        all.assertOpensWithin(ofSeconds(1));
        all.agenda.runFor(ofSeconds(2));
        all.traffic.clear();
        all.agenda.runFor(ofSeconds(10));
        assertThat(all.traffic).isEmpty();
    }

    @Test
    void fourteenOfTwentyOneOpenAndThirteenDoNot() {
        Openings big = new Openings(new Day(14, 21, 20), 1);
        big.runToClose();
        big.crash(1, 2, 3, 4, 5, 6, 7, 8);
        big.logCut();
        big.assertSealedAfter(ofSeconds(20));
        big.member(8).start();
        big.assertOpensWithin(ofSeconds(5));
    }

    @Test
    void sendsOnlyBlindedSharesOfWholeChunksWithoutTheCloseEntry() {
        all.assertSealedAfter(ofSeconds(50));
        assertOnlyBlinded();
        assertThat(all.sent(Shared.class).stream()
                        .map(sent -> ((Shared) sent.message()).chunk())
                        .distinct())
                .containsExactlyInAnyOrder(
                        new ChunkId(Optional.empty(), 0),
                        new ChunkId(Optional.of(Day.BUSY), 0),
                        new ChunkId(Optional.of(Day.BUSY), 1));
    }

    @Test
    void releasesNothingBeforeItsOwnClockHasPassedTheClose() {
        all.logCut();
        all.assertSealedAfter(Day.CLOSE.minusMillis(1));
        assertThat(all.auction.unlock()).isPresent();
        assertOnlyBlinded();
        all.assertOpensWithin(ofSeconds(1));
    }

    @Test
    void releasesNothingWithoutTheUnlockWhateverItIsAsked() {
        all.tamperLog = (_, command) -> command instanceof Command.HoldShard ? null : command;
        all.close();
        all.agenda.runFor(ofSeconds(1));
        Propose seen = (Propose) all.sent(Propose.class).getFirst().message();
        for (Openings.Member member : all.living()) {
            member.opening.onMessage(new Peer(1, 0), new Ask(DAY.id, seen.chunk(), Form.PLAIN));
            member.opening.onMessage(new Peer(1, 0), new Propose(DAY.id, seen.chunk(), Form.PLAIN, seen.claim()));
            member.opening.onMessage(new Peer(1, 0), new WantRelease(DAY.id));
        }
        all.assertSealedAfter(ofSeconds(20));
        assertOnlyBlinded();
    }

    @Test
    void aHoldThatCameTooEarlyForTheLogIsOfferedAgainAsSoonAsTheLogMoves() {
        List<Integer> offered = new ArrayList<>();
        all.tamperLog = (from, command) -> command instanceof Command.HoldShard && offered.add(from) ? null : command;
        all.close();
        all.agenda.runUntil(ofSeconds(5), () -> offered.contains(1));
        offered.clear();
        all.member(1).opening.advance();
        assertThat(offered).contains(1);
    }

    @Test
    void neverOpensACancelledAuction() {
        all.agenda.runFor(ofSeconds(1));
        all.order(new Instruction.Cancel(DAY.id, "postponed"));
        all.assertSealedAfter(ofSeconds(50));
        assertOnlyBlinded();
    }

    @Test
    void aValidatorWithASlowClockOpensFromTheOthers() {
        all.member(2).host.skewNs = Duration.ofMinutes(-1).toNanos();
        all.close();
        all.assertOpensWithin(ofSeconds(1));
    }

    @Test
    void othersTakeOverFromOpenersThatDieAtTheClose() {
        all.close();
        all.crash(3, 4);
        all.assertOpensWithin(ofSeconds(1));
    }

    @Test
    void othersTakeOverFromOpenersThatAskAndNeverPropose() {
        lie(message -> message instanceof Ask ? message : null);
    }

    @Test
    void doesNotWaitForMembersThatShareAndNeverConfirm() {
        lie(message -> message instanceof Confirm ? null : message);
    }

    @Test
    void wrongSharesAreFoundOut() {
        lie(message -> message instanceof Shared s
                ? new Shared(s.auction(), s.chunk(), s.form(), wrong(s.shares()))
                : message);
    }

    @Test
    void sharesThatAreNoPointsAreFoundOut() {
        lie(message -> message instanceof Shared s
                ? new Shared(s.auction(), s.chunk(), s.form(), new Elements(new byte[32 * 99]))
                : message);
    }

    @Test
    void wrongProofsAreFoundOut() {
        lie(message -> {
            if (message instanceof Confirm c) {
                ShareProof p = c.proof();
                var forged = new ShareProof(p.validator(), Element.GENERATOR, p.a(), p.b(), p.f());
                return new Confirm(c.auction(), c.chunk(), c.form(), c.claim(), forged, c.endorsement());
            }
            return message;
        });
    }

    @Test
    void aWrongCombinationIsNeverAccepted() {
        lie(message -> switch (message) {
            case Proved p -> p.with(wrong(proposed(p)));
            case Whole w -> new Whole(w.auction(), wrong(w.combination()), w.testimony());
            default -> message;
        });
    }

    @Test
    void aWrongCombinationWithNoTestimonyIsNeverAccepted() {
        lie(message -> message instanceof Whole w
                ? new Whole(w.auction(), wrong(w.combination()), Optional.empty())
                : message);
    }

    @Test
    void combinationsWithNoTestimonyAreCheckedInFull() {
        all.tamper = sent -> sent.message() instanceof Whole w
                ? new Sent(sent.from(), sent.to(), new Whole(w.auction(), w.combination(), Optional.empty()))
                : sent;
        all.close();
        all.assertOpensWithin(ofMillis(400));
    }

    @Test
    void liarsCannotTestifyThatOtherCiphertextsAreValid() {
        lie(message -> {
            if (message instanceof Whole(var auction, var combination, var testimony)) {
                Testimony real = testimony.orElseThrow();
                int size = real.openable().size();
                var moved = new Openable(
                        size,
                        IntStream.range(0, size - real.openable().count())
                                .boxed()
                                .toList());
                Digest statement = Testimony.statement(
                        auction, 0, combination.chunk(), combination.claim().digest(), moved, real.sums());
                return new Whole(
                        auction, combination, Optional.of(new Testimony(moved, real.sums(), byLiars(statement, 5))));
            }
            return message;
        });
    }

    @Test
    void membersWhoSignSomethingElseAreFoundOut() {
        lie(message -> message instanceof Confirm c
                ? new Confirm(c.auction(), c.chunk(), c.form(), c.claim(), c.proof(), NO_SIGNATURE)
                : message);
    }

    @Test
    void witnessesWhoSignSomethingElseAreReplaced() {
        lie(message -> message instanceof Witnessed w ? new Witnessed(w.auction(), w.chunk(), NO_SIGNATURE) : message);
    }

    @Test
    void silentWitnessesAreReplaced() {
        lie(message -> message instanceof Witnessed ? null : message);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void amountsThatOnlyLiarsSignedAreNeverAccepted(int signatures) {
        lie(message -> {
            if (message instanceof Unsealed u) {
                Cents zeros = Cents.of(new long[u.cents().amounts().length]);
                return new Unsealed(
                        u.auction(), u.chunk(), zeros, byLiars(zeros.statement(u.auction(), 0, u.chunk()), signatures));
            }
            return message;
        });
    }

    @Test
    void witnessesSignaturesDoNotCoverOtherAmounts() {
        lie(message -> message instanceof Unsealed u
                ? new Unsealed(
                        u.auction(), u.chunk(), Cents.of(new long[u.cents().amounts().length]), u.witnesses())
                : message);
    }

    @Test
    void testimonyHoldsOnlyForItsOwnVerdictsAuctionShardAndChunk() {
        all.close();
        all.assertOpensWithin(ofSeconds(1));
        Whole whole = all.sent(Whole.class).stream()
                .map(sent -> (Whole) sent.message())
                .filter(one -> one.chunk().lane().equals(Optional.of(Day.FLAWED)))
                .findFirst()
                .orElseThrow();
        Testimony real = whole.testimony().orElseThrow();
        var moved = new Testimony(new Openable(6, List.of(0, 1, 2, 3)), real.sums(), real.endorsements());
        Blinds blinds = new Blinds(all.member(1).self, all.auction);
        blinds.refresh();
        IntFunction<Element> keys = blinds.shareKeys(Form.BLINDED);
        Combination right = whole.combination();
        var elsewhere = new Combination(right.chunk().next(), right.form(), right.claim(), right.proofs());

        assertThat(real.proves(DAY.cluster, DAY.id, 0, right, keys)).isTrue();
        assertThat(moved.proves(DAY.cluster, DAY.id, 0, right, keys)).isFalse();
        assertThat(real.proves(DAY.cluster, Digest.ZERO, 0, right, keys)).isFalse();
        assertThat(real.proves(DAY.cluster, DAY.id, 1, right, keys)).isFalse();
        assertThat(real.proves(DAY.cluster, DAY.id, 0, elsewhere, keys)).isFalse();
    }

    @Test
    void onACalmDayOnlyAQuorumSharesAChunkAndOnlyItsWitnessesSeeItsKeys() {
        all.close();
        all.assertOpensWithin(ofMillis(400));
        assertThat(all.sent(Shared.class)).hasSize(6 * DAY.cluster.quorum());
        assertThat(all.sent(Confirm.class)).hasSize(6 * DAY.cluster.quorum());
        assertThat(all.sent(Keys.class)).hasSize(6 * (DAY.cluster.overlap() - 1));
    }

    @Test
    void wrongKeysAreNeverAccepted() {
        lie(message -> message instanceof Keys k ? new Keys(k.auction(), k.chunk(), wrong(k.keys())) : message);
    }

    @Test
    void wrongReleasesAreNeverAccepted() {
        lie(message -> message instanceof Release r
                ? new Release(
                        r.auction(),
                        r.releases().stream()
                                .map(one -> new ProvedShares(wrong(one.shares()), one.proof()))
                                .toList())
                : message);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void survivesLossRepeatsAndRestartsWithAnyDisk(long seed) {
        Openings lossy = new Openings(DAY, seed);
        lossy.loss = 0.2;
        lossy.close();
        for (int fault = 0; fault < 8; fault++) {
            lossy.agenda.runFor(ofMillis(lossy.random.nextInt(300)));
            Openings.Member victim = lossy.member(1 + lossy.random.nextInt(7));
            victim.host.crash();
            victim.disk = lossy.random.nextBoolean() ? NetworkedHost.emptyDisk() : victim.disk;
            victim.start();
        }
        lossy.crash(1, 6);
        lossy.assertOpensWithin(ofSeconds(30));
    }

    @Test
    void aValidatorThatMissedEverythingFinishesFromOnePeersStore() {
        all.crash(7);
        all.close();
        all.assertOpensWithin(ofSeconds(1));
        all.crash(2, 3, 4, 5, 6);
        all.member(1).retire();
        all.member(7).start();
        all.assertOpensWithin(ofSeconds(3), 7);
    }

    @Test
    void aValidatorThatMissedTheBiddingSharesNoChunkThatWasCombinedWithoutIt() {
        Openings run = new Openings(new Day(5, 7, 75, Duration.ZERO), 1);
        run.agenda.runFor(ofMillis(100));
        run.crash(2);
        run.runToClose();
        run.crash(6, 7);
        run.logCut();
        run.traffic.clear();
        run.member(2).start();
        run.assertOpensWithin(ofSeconds(2));
        assertThat(run.sent(Shared.class).stream().map(sent -> ((Shared) sent.message()).chunk()))
                .isNotEmpty()
                .doesNotContain(new ChunkId(Optional.of(Day.BUSY), 0), new ChunkId(Optional.of(Day.BUSY), 1));
    }

    @Test
    void aRestartedValidatorFinishesFromItsOwnStore() {
        all.close();
        all.assertOpensWithin(ofSeconds(1));
        all.crash(1, 2, 3, 4, 5, 6, 7);
        all.member(4).start();
        all.assertOpensWithin(ofSeconds(1));
    }

    @Test
    void anAuditorOpensTheCutFromStoredEvidenceAndFromNothingElse() {
        all.close();
        all.assertOpensWithin(ofSeconds(1));
        List<OpenedChunk> evidence = all.evidence(5);
        DAY.assertRight(audit(evidence));

        Combination first = evidence.getFirst().combination();
        evidence.set(
                0,
                new OpenedChunk(
                        new Combination(first.chunk(), first.form(), wrong(first.claim()), first.proofs()),
                        evidence.getFirst().blinds()));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> audit(evidence))
                .withMessageContaining(first.chunk() + " is not proved");
        evidence.removeFirst();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> audit(evidence))
                .withMessageContaining(first.chunk() + " is missing");
    }

    /** Valid points, one of them wrong. */
    static Elements wrong(Elements elements) {
        byte[] packed = elements.size() == 0
                ? new byte[Element.SIZE]
                : elements.packed().clone();
        Element.GENERATOR.write(packed, 0);
        return new Elements(packed);
    }

    private static Combination wrong(Combination right) {
        return new Combination(right.chunk(), right.form(), wrong(right.claim()), right.proofs());
    }

    /** True signatures of the two liars, repeated to make up the number. */
    private static List<Endorsement> byLiars(Digest statement, int count) {
        return IntStream.range(0, count)
                .map(i -> 2 + i % 2)
                .mapToObj(liar ->
                        new Endorsement(liar, DAY.identities.get(liar - 1).sign(statement)))
                .toList();
    }

    private static Claim wrong(Claim claim) {
        return new Claim(claim.key(), wrong(claim.elements()));
    }

    private Stream<OpeningMessage> onceForEachSender(Class<? extends OpeningMessage> kind) {
        return all.sent(kind).stream()
                .map(sent -> new Sent(sent.from(), 0, sent.message()))
                .distinct()
                .map(Sent::message);
    }

    private void assertOnlyBlinded() {
        assertThat(all.traffic)
                .extracting(Sent::message)
                .noneMatch(message ->
                        message instanceof Release || (message instanceof OfChunk of && of.form() == Form.PLAIN));
    }

    private static Opened audit(List<OpenedChunk> evidence) {
        return Opened.verify(DAY.cluster, DAY.id, DAY.lanes, DAY.reserves, evidence);
    }

    private Claim proposed(Proved proved) {
        return all.sent(Propose.class).stream()
                .map(sent -> ((Propose) sent.message()).claim())
                .filter(claim -> claim.digest().equals(proved.claim()))
                .findFirst()
                .orElseThrow();
    }

    /** Validators 2 and 3, who have most first turns, change what they send. The other five must open all the same. */
    private void lie(UnaryOperator<OpeningMessage> change) {
        List<Sent> changed = new ArrayList<>();
        all.tamper = sent -> {
            OpeningMessage message =
                    sent.from() == 2 || sent.from() == 3 ? change.apply(sent.message()) : sent.message();
            if (!sent.message().equals(message)) {
                changed.add(sent);
            }
            return message == null ? null : new Sent(sent.from(), sent.to(), message);
        };
        all.close();
        all.assertOpensWithin(ofSeconds(2), 1, 4, 5, 6, 7);
        assertThat(changed).isNotEmpty();
    }
}
