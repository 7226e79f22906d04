package gavel.core.opening;

import static gavel.core.opening.Openings.DAY;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.OpeningMessage;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.Confirm;
import gavel.core.message.OpeningMessage.Enough;
import gavel.core.message.OpeningMessage.Keys;
import gavel.core.message.OpeningMessage.Propose;
import gavel.core.message.OpeningMessage.Proved;
import gavel.core.message.OpeningMessage.Shared;
import gavel.core.message.OpeningMessage.Whole;
import gavel.core.opening.Openings.Sent;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.opening.Chunk;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.Opened;
import gavel.protocol.opening.Places;
import gavel.protocol.opening.Run;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** All times are virtual, so a limit here counts rounds and timeouts, not the speed of the machine. */
class OpeningTest {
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
        all.assertOpensWithin(ofSeconds(3), 1, 5, 6, 7);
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
    void combinationsWithNoTestimonyAreCheckedInFull() {
        all.tamper = sent -> sent.message() instanceof Whole w
                ? new Sent(sent.from(), sent.to(), new Whole(w.auction(), w.combination(), Optional.empty()))
                : sent;
        all.close();
        all.assertOpensWithin(ofMillis(400));
    }

    @Test
    void onACalmDayOnlyAQuorumSharesAChunkBeforeTheCutAndOnlyItsWitnessesSeeItsKeys() {
        all.runToClose();
        assertThat(all.sent(Shared.class)).hasSize(3 * DAY.cluster.quorum());
        all.logCut();
        all.assertOpensWithin(ofMillis(400));
        assertThat(all.sent(Shared.class)).hasSize(3 * DAY.cluster.quorum() + 3 * DAY.cluster.size());
        assertThat(all.sent(Confirm.class)).hasSize(6 * DAY.cluster.quorum());
        assertThat(all.sent(Keys.class)).flatMap(sent -> ((Keys) sent.message()).chunks()).hasSize(6 * (DAY.cluster.overlap() - 1));
    }

    @Test
    void theFirmPartOfALanesLastChunkIsSharedBeforeTheCutAndSentAfterIt() {
        all.runToClose();
        int sent = all.traffic.size();
        int jobs = jobsRun(all);
        all.living().forEach(member -> member.opening.advance());
        all.agenda.runFor(ofMillis(100));
        assertThat(jobsRun(all) - jobs).isEqualTo(DAY.cluster.size());
        assertThat(all.traffic).hasSize(sent);
        all.logCut();
        all.assertOpensWithin(ofMillis(400));
        DAY.assertRight(Opened.verify(DAY.cluster, DAY.id, DAY.lanes, _ -> false, DAY.reserves, all.evidence(1)));
    }

    @Test
    void aQuietLanesLastChunkIsSharedAheadInTheLastSecondsOfBidding() {
        Openings quiet = new Openings(new Day(5, 7, 75, Day.CLOSE.minusSeconds(3)), 1);
        quiet.agenda.runFor(Day.CLOSE.minusMillis(500));
        int sent = quiet.traffic.size();
        int jobs = jobsRun(quiet);
        quiet.living().forEach(member -> member.opening.advance());
        quiet.agenda.runFor(ofMillis(100));
        assertThat(jobsRun(quiet) - jobs).isEqualTo(DAY.cluster.quorum());
        assertThat(quiet.traffic).hasSize(sent);
        quiet.close();
        quiet.assertOpensWithin(ofMillis(400));
    }

    @Test
    void aChunkCheckedInTwoPiecesIsTheChunkCheckedWholeHoweverItIsSplit() {
        ThresholdKey key = DAY.cluster.key();
        Run run = Run.ofBids(DAY.id, ChunkId.first(Optional.of(Day.FLAWED)), DAY.lanes.get(Day.FLAWED), 6);
        Chunk whole = run.check(key, Places.NONE.rest(6));
        Gate.Permit permit = Gate.afterOpening(all.member(1).self, DAY.share(1), DAY.id, new Tables.Finished(0))
                .orElseThrow();
        for (long bits = 0; bits < 1 << 6; bits++) {
            Places skipped = Places.of(BitSet.valueOf(new long[] {bits}));
            Workings workings = new Workings(key);
            Elements piece = workings.shares(run, skipped, permit, Form.PLAIN);
            assertThat(workings.checked(run, Places.NONE).openable()).isEqualTo(whole.openable());
            assertThat(workings.shares(run, Places.NONE, permit, Form.PLAIN)).isEqualTo(permit.shares(whole));
            assertThat(workings.shares(run, skipped, permit, Form.PLAIN))
                    .isEqualTo(piece)
                    .isEqualTo(permit.shares(run.check(key, skipped.rest(6))));
        }
    }

    @Test
    void theLastChunksAreCombinedFromTheQuickestShares() {
        all.runToClose();
        all.traffic.clear();
        List.of(6, 7).forEach(slow -> all.member(slow).host.starve(40));
        all.logCut();
        all.agenda.runUntil(ofMillis(200), () -> all.auction.unlock().isPresent());
        assertThat(all.auction.unlock()).isPresent();
        assertThat(all.sent(Propose.class)).allMatch(sent -> sent.to() <= 5);
    }

    private static int jobsRun(Openings all) {
        return all.living().stream().mapToInt(member -> member.host.jobsRun).sum();
    }

    @Test
    void aFullMachineDoesNoShareWorkInTheLastSecondsAndAllOfItFromTheClose() {
        all.living().forEach(member -> member.host.fill());
        all.tamper = sent -> sent.message() instanceof Ask ? null : sent;
        all.agenda.runFor(Day.CLOSE.minusMillis(4_900));
        all.tamper = sent -> sent;
        all.agenda.runFor(ofMillis(4_800));
        assertThat(all.sent(Ask.class)).isNotEmpty();
        assertThat(all.sent(Shared.class)).isEmpty();
        all.agenda.runFor(ofMillis(300));
        assertThat(all.sent(Shared.class)).isNotEmpty();
        all.logCut();
        all.assertOpensWithin(ofMillis(400));
    }

    @Test
    void anIdleMachineWhoseReceiptsAreSlowDoesNoShareWorkInTheLastSeconds() {
        all.living().forEach(member -> member.self.strain().report(ofMillis(300).toNanos(), 0));
        all.tamper = sent -> sent.message() instanceof Ask ? null : sent;
        all.agenda.runFor(Day.CLOSE.minusMillis(4_900));
        all.tamper = sent -> sent;
        all.agenda.runFor(ofSeconds(4));
        assertThat(all.sent(Shared.class)).isEmpty();
        all.living().forEach(member -> member.self.strain().report(0, 0));
        all.agenda.runFor(ofMillis(300));
        assertThat(all.sent(Shared.class)).isNotEmpty();
    }

    @Test
    void aFullMachineDoesShareWorkEarlierInTheDay() {
        all.living().forEach(member -> member.host.fill());
        all.agenda.runFor(ofSeconds(1));
        assertThat(all.sent(Shared.class)).hasSize(3 * DAY.cluster.quorum());
    }

    @Test
    void aMemberThatIsBehindDropsTheSharesThatOthersHaveMadeInItsPlace() {
        all.runToClose();
        all.traffic.clear();
        all.member(7).host.starve(100);
        all.tamper = sent -> sent.message() instanceof Whole && sent.to() == 7 ? null : sent;
        all.logCut();
        all.agenda.runFor(ofSeconds(2));
        assertThat(all.sent(Enough.class)).anyMatch(sent -> sent.to() == 7);
        assertThat(all.sent(Shared.class)).noneMatch(sent -> sent.from() == 7 && sent.to() != 7);
    }

    private Stream<OpeningMessage> onceForEachSender(Class<? extends OpeningMessage> kind) {
        return all.sent(kind).stream()
                .map(sent -> new Sent(sent.from(), 0, sent.message()))
                .distinct()
                .map(Sent::message);
    }
}
