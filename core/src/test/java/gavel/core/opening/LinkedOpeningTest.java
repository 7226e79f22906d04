package gavel.core.opening;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.core.host.Store;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.Keys;
import gavel.core.message.OpeningMessage.Shared;
import gavel.core.message.OpeningMessage.Want;
import gavel.core.message.OpeningMessage.Whole;
import gavel.core.opening.Openings.Sent;
import gavel.crypto.tdh2.Elements;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.Opened;
import gavel.protocol.opening.Places;
import gavel.wire.Bytes;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LinkedOpeningTest {
    private static final Day DAY = new Day(5, 7, 30, Duration.ZERO).withChain();
    private static final ChunkId FIRST = ChunkId.first(Optional.of(Day.CHAIN));

    private final Openings all = new Openings(DAY, 1);

    @Test
    void aChainTakesSharesOfItsHeadAloneAndAnAuditorOpensItToo() {
        all.close();
        all.assertOpensWithin(ofMillis(400));
        assertThat(ofTheChain(all).mapToInt(Elements::size).max()).hasValue(1);
        assertAudits(all);
    }

    @Test
    void linkedChunksWaitForMoreLinksAndAreThroughBeforeTheLastSeconds() {
        all.agenda.runFor(ofSeconds(3));
        assertThat(all.sent(Shared.class)).isNotEmpty();
        assertThat(ofTheChain(all)).isEmpty();
        all.agenda.runFor(ofSeconds(2));
        assertThat(ofTheChain(all)).hasSize(2 * DAY.cluster.quorum());
    }

    @Test
    void oldChunksStillWaitWhileTheBidsThatMayLinkToThemHaveNotBeenSeen() {
        all.living().forEach(member -> member.host.skewNs = ofSeconds(4).toNanos());
        all.agenda.runFor(ofMillis(900));
        assertThat(all.sent(Shared.class)).isNotEmpty();
        assertThat(ofTheChain(all)).isEmpty();
        all.agenda.runFor(ofSeconds(4));
        assertThat(ofTheChain(all)).isNotEmpty();
    }

    @Test
    void afterTheCloseFullCoresMakeNoShareWhileManyLinksAreUnseen() {
        all.agenda.runFor(ofMillis(500));
        all.living().forEach(member -> member.host.fill());
        all.unchecked = 1_000_000;
        all.living().forEach(member -> member.host.skewNs = Day.CLOSE.toNanos());
        all.agenda.runFor(ofSeconds(3));
        assertThat(ofTheChain(all)).isEmpty();
        all.unchecked = 0;
        all.agenda.runFor(ofSeconds(2));
        assertThat(ofTheChain(all)).isNotEmpty();
    }

    @Test
    void anOpenerAsksAgainWithoutTheHeadsThatTheCutsLastLinksTakeAway() {
        Openings late = new Openings(new Day(5, 7, 30, Duration.ZERO).withFalseLinks(6), 1);
        ChunkId first = ChunkId.first(Optional.of(Day.BUSY));
        // Most of a quorum has answered by the close, so only final heads are worth another round.
        late.tamper = sent -> sent.message() instanceof Shared && sent.from() > 4 ? null : sent;
        late.close();
        late.agenda.runFor(ofMillis(30));
        late.tamper = sent -> sent;
        late.assertOpensWithin(ofSeconds(5));
        assertThat(late.evidence(1))
                .filteredOn(chunk -> chunk.id().equals(first))
                .singleElement()
                .matches(chunk -> chunk.combination().skips().count() == 6);
    }

    @Test
    void whileAllWaitForOneMemberTheyAskForFewOfTheCombinationsThatNobodyHas() {
        all.crash(6, 7);
        all.tamper = sent -> sent.message() instanceof Shared && sent.from() == (sent.to() == 5 ? 4 : 5) ? null : sent;
        all.close();
        all.agenda.runFor(ofSeconds(3));
        all.traffic.clear();
        all.agenda.runFor(ofSeconds(2));
        assertThat(all.sent(Want.class).stream()
                        .filter(sent -> sent.from() == 1)
                        .map(sent -> ((Want) sent.message()).chunk())
                        .distinct())
                .hasSizeLessThan(3);
        all.tamper = sent -> sent;
        all.assertOpensWithin(ofSeconds(5));
    }

    @Test
    void anEarlyShareCountsForNothingOnceALinkDecidesItsBid() {
        Openings voided = new Openings(new Day(5, 7, 30, Duration.ZERO).withFalseLinkTo(Day.BUSY, 3), 1);
        voided.close();
        voided.assertOpensWithin(ofMillis(400));
        assertThat(voided.evidence(1))
                .filteredOn(chunk -> chunk.id().equals(ChunkId.first(Optional.of(Day.BUSY))))
                .singleElement()
                .matches(chunk -> chunk.combination().skips().isEmpty());
        assertAudits(voided);
    }

    @Test
    void nobodyHelpsAnOpenerToSkipAHead() {
        Places head = new Places(new Bytes(new byte[] {1}));
        all.agenda.runFor(ofMillis(10));
        all.living()
                .forEach(member -> member.opening.onMessage(
                        new Peer(7, 0), new Ask(DAY.id, ChunkId.first(Optional.of(Day.BUSY)), head, Form.BLINDED)));
        all.close();
        all.assertOpensWithin(ofMillis(400));
        assertThat(all.sent(Shared.class))
                .noneMatch(sent -> ((Shared) sent.message()).skipped().equals(head));
    }

    @Test
    void aCombinationThatSkipsIsNotTakenWithoutItsTestimony() {
        all.tamper = sent -> sent.to() == 1
                        && sent.message() instanceof Whole whole
                        && whole.chunk().equals(FIRST)
                        && all.sent(Whole.class).stream().noneMatch(this::isStripped)
                ? new Sent(sent.from(), 1, new Whole(DAY.id, whole.combination(), Optional.empty()))
                : sent;
        all.member(1).feignedBacklog = ofSeconds(5);
        all.close();
        all.assertOpensWithin(ofSeconds(3));
        assertThat(all.traffic).anyMatch(this::isStripped);
        Store store = all.member(1).self.store();
        Digest kept =
                Tables.COMBINATIONS.get(store, DAY.id, FIRST).orElseThrow().digest();
        assertThat(Tables.TESTIMONIES.get(store, DAY.id, FIRST, kept)).isPresent();
    }

    @Test
    void aValidatorThatMissedEverythingFollowsTheLinksAlone() {
        all.crash(7);
        all.close();
        all.assertOpensWithin(ofSeconds(2));
        all.living().forEach(Openings.Member::retire);
        all.member(7).start();
        all.assertOpensWithin(ofSeconds(5), 7);
    }

    @Test
    void chunksWithFewHeadsShareTheirMessagesAfterTheRelease() {
        all.crash(6, 7);
        all.close();
        all.assertOpensWithin(ofSeconds(2));
        assertThat(all.sent(Keys.class))
                .anyMatch(sent -> ((Keys) sent.message()).chunks().size() > 1);
    }

    @Test
    void aProcessKnowsWhenManyHeadsLackShares() {

        all.tamper = sent -> sent.message() instanceof Ask ? null : sent;
        all.agenda.runFor(ofSeconds(1));

        int before = all.member(1).opening.sharedByOwner().getOrDefault(Day.BUSY.owner(), 0);
        all.tamper = sent -> sent;
        all.runToClose();

        assertThat(all.member(1).opening.sharedByOwner().get(Day.BUSY.owner())).isGreaterThan(before + 10);
    }

    private boolean isStripped(Sent sent) {
        return sent.message() instanceof Whole whole && whole.testimony().isEmpty();
    }

    private static Stream<Elements> ofTheChain(Openings run) {
        return run.sent(Shared.class).stream()
                .map(sent -> (Shared) sent.message())
                .filter(shared -> shared.chunk().lane().equals(FIRST.lane()))
                .map(Shared::shares);
    }

    private static void assertAudits(Openings run) {
        Day day = run.day;
        day.assertRight(Opened.verify(day.cluster, day.id, day.lanes, _ -> false, day.reserves, run.evidence(1)));
    }
}
