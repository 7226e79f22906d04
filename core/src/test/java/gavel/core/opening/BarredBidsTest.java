package gavel.core.opening;

import static gavel.core.opening.Openings.DAY;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.core.message.OpeningMessage.Whole;
import gavel.core.opening.Openings.Sent;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.bid.Amounts;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.opening.HeadTable;
import gavel.protocol.opening.Heads;
import gavel.protocol.opening.OpenBlinds;
import gavel.protocol.opening.Opened;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.opening.Run;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The day's only bidder is barred after most of its bids have been combined. */
class BarredBidsTest {
    private final Openings all = new Openings(DAY, 1);

    @Test
    void aSuspendedAccountsBidsAreNeitherOpenedNorInTheEvidence() {
        combineAhead();
        all.order(new Instruction.Suspend(Day.ACCOUNT, true));
        assertOnlyTheReservesOpen();
    }

    @Test
    void norAreARevokedKeysAfterEveryoneHasRestartedWithTheOldCombinations() {
        combineAhead();
        int[] everyone = IntStream.rangeClosed(1, DAY.cluster.size()).toArray();
        all.crash(everyone);
        all.order(new Instruction.Revoke(
                Day.ACCOUNT, SigningKey.generate(all.random).verifyingKey()));
        IntStream.of(everyone).forEach(number -> all.member(number).start());
        assertOnlyTheReservesOpen();
    }

    @Test
    void aLiarCannotBringAnOldCombinationBack() {
        List<Sent> old = combineAhead();
        all.order(new Instruction.Suspend(Day.ACCOUNT, true));
        for (int round = 0; round < 20; round++) {
            all.agenda.runFor(Duration.ofMillis(10));
            all.living()
                    .forEach(member -> old.forEach(sent -> member.opening.onMessage(new Peer(2, 0), sent.message())));
        }
        assertOnlyTheReservesOpen();
    }

    @Test
    @ExpectedToFail(value = "only the tally leaves a withdrawn lot out", withExceptions = AssertionError.class)
    void norAreTheBidsOnAWithdrawnLot() {
        all.order(new Instruction.WithdrawLots(DAY.id, List.of(0, 1)));
        all.agenda.runFor(Day.CLOSE);
        all.close();
        all.agenda.runFor(ofSeconds(2));
        assertThat(all.member(1).opening.opened().orElseThrow().amounts(Day.BUSY))
                .containsOnly(Amounts.UNOPENABLE);
    }

    @Test
    @ExpectedToFail(value = "links lead through the bids on all lots", withExceptions = AssertionError.class)
    void norAreThoseInAChain() {
        assertOnlyTheSecondLotOpens(new Day(5, 7, 1).withChain(place -> place % 2));
    }

    @Test
    @ExpectedToFail(value = "a commit opens its whole set", withExceptions = AssertionError.class)
    void norAreThoseInABook() {
        assertOnlyTheSecondLotOpens(new Day(5, 7, 1).withBook());
    }

    @Test
    @ExpectedToFail(value = "one release opens all shares that were ever made", withExceptions = AssertionError.class)
    void whatALiarKeptFromBeforeABarOpensNoBid() {
        all.agenda.runFor(Day.CLOSE.minusSeconds(1));
        all.order(new Instruction.Suspend(Day.ACCOUNT, true));
        assertOnlyTheReservesOpen();

        OpenBlinds blinds =
                Tables.BLINDS.get(all.member(2).self.store(), DAY.id).orElseThrow();
        Heads unbarred = HeadTable.of(DAY.lanes.values(), _ -> false).finalHeads();
        assertThat(all.sent(Whole.class).stream()
                        .filter(sent -> sent.from() == 2 || sent.to() == 2)
                        .map(sent -> OpenedChunk.of(((Whole) sent.message()).combination(), blinds))
                        .filter(kept -> kept.id().lane().equals(Optional.of(Day.BUSY)))
                        .flatMap(kept -> kept
                                .open(
                                        DAY.cluster.key(),
                                        Run.ofBids(DAY.id, kept.id(), DAY.lanes.get(Day.BUSY), 75),
                                        unbarred)
                                .stream()))
                .isEmpty();
    }

    @Test
    void aBidForAnotherShardThanItsAccountsIsNeverCombined() {
        Day day = IntStream.iterate(2, shards -> shards + 1)
                .mapToObj(shards -> new Day(5, 7, 75, Day.CLOSE.minusMillis(1), shards))
                .filter(sharded -> sharded.cluster.shardOf(Day.ACCOUNT) != 0)
                .findFirst()
                .orElseThrow();
        Openings elsewhere = new Openings(day, 1);
        elsewhere.close();
        elsewhere.agenda.runFor(ofSeconds(2));

        assertThat(elsewhere.sent(Whole.class).stream()
                        .map(sent -> (Whole) sent.message())
                        .filter(whole -> whole.combination().claim().elements().size() > 0)
                        .map(whole -> whole.chunk().lane()))
                .containsOnly(Optional.empty());
    }

    private static void assertOnlyTheSecondLotOpens(Day day) {
        Openings linked = new Openings(day, 1);
        linked.order(new Instruction.WithdrawLots(day.id, List.of(0)));
        linked.close();
        linked.agenda.runFor(ofSeconds(2));
        assertThat(linked.member(1).opening.opened().orElseThrow().amounts(Day.CHAIN))
                .startsWith(Amounts.UNOPENABLE, 1);
    }

    private List<Sent> combineAhead() {
        all.agenda.runFor(Day.CLOSE.minusSeconds(1));
        List<Sent> combined = all.sent(Whole.class);
        assertThat(combined)
                .anyMatch(sent -> ((Whole) sent.message()).chunk().lane().isPresent());
        return combined;
    }

    private void assertOnlyTheReservesOpen() {
        all.close();
        all.agenda.runFor(ofSeconds(2));
        for (Openings.Member member : all.living()) {
            Opened opened = member.opening.opened().orElseThrow();
            assertThat(opened.amounts(Day.BUSY)).hasSize(75).containsOnly(Amounts.UNOPENABLE);
            List<OpenedChunk> evidence = all.evidence(member.number);
            assertThat(evidence.stream()
                            .mapToInt(chunk ->
                                    chunk.combination().claim().elements().size())
                            .sum())
                    .isEqualTo(DAY.reserves.size());
            assertThat(Opened.verify(
                                    DAY.cluster,
                                    DAY.id,
                                    DAY.lanes,
                                    all.auction.bidders()::isBarred,
                                    DAY.reserves,
                                    evidence)
                            .reserves())
                    .containsExactly(5, 6);
        }
    }
}
