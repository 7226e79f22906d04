package gavel.core.room;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.bidOn;
import static gavel.core.bidding.Batches.withdrawal;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An account with no room for bids can withdraw those that it has, whatever it tried before. */
class WayOutTest {
    private static final int BIDS = 300;

    private final Random random = new Random(1);
    private Bench bench = ChangesTest.small();

    @Test
    void booksThatStopBeforeTheirCommitsLeaveTheRoomForWithdrawals() {
        send(BIDS, line -> bidOn(line, 1, 0));
        ChangesTest.useUpTheRoom(bench);
        for (int revision = 2; revision < 6; revision++) {
            ChangesTest.send(bench, bookOfWithdrawals(BIDS, revision).members());
        }
        assertThat(send(BIDS / Batches.CLUSTER.quorum(), line -> withdrawal(line, 9)))
                .containsOnly("receipt");
    }

    @Test
    void soDoWithdrawalsOfEmptyLinesAfterARestart() {
        send(BIDS, line -> bidOn(line, 1, 0));
        assertThat(send(2 * BIDS, line -> withdrawal(BIDS + line, 1))).containsOnly("receipt");
        bench = bench.restarted();
        bench.run(500);
        ChangesTest.useUpTheRoom(bench);
        assertThat(send(BIDS / Batches.CLUSTER.quorum(), line -> withdrawal(line, 9)))
                .containsOnly("receipt");
    }

    @Test
    void anEmptyBookFitsWhenNoOtherEntryDoesAndCanBeCommittedAfterAnyNumberOfTries() {
        send(BIDS, line -> bidOn(line, 1, line == BIDS ? 1 : 0));
        ChangesTest.useUpTheRoom(bench);
        assertThat(send(2 * BIDS, revision -> bidOn(1, revision + 1, 0))).endsWith("no_room");
        assertThat(send(BIDS, line -> withdrawal(BIDS + line, 1))).endsWith("too_many_bids");
        long heldCents = bench.heldCents(0);

        Sealer.SealedSet first = bookOfWithdrawals(1, 1_000);
        assertThat(ChangesTest.send(bench, first.members())).containsExactly("receipt");
        assertThat(send(40, i -> bookOfWithdrawals(1, 1_000 + i).members())).endsWith("no_room");
        assertThat(ChangesTest.send(bench, first.commit())).containsExactly("receipt");
        assertThat(bench.heldCents(0)).isEqualTo(heldCents - 1);
    }

    private Sealer.SealedSet bookOfWithdrawals(int lines, int revision) {
        Revision date = new Revision(withdrawal(1, revision).revision(0));
        return Batches.SEALER.sealBook(
                IntStream.rangeClosed(1, lines)
                        .mapToObj(
                                line -> Sealer.Value.withdrawal(ACCOUNT, 0, Line.numbered(line), date, Entries.NO_MARK))
                        .toList(),
                false,
                random);
    }

    private List<String> send(int count, IntFunction<Entries> entry) {
        return ChangesTest.send(
                bench,
                Entries.concat(IntStream.rangeClosed(1, count).mapToObj(entry).toList()));
    }
}
