package gavel.core.room;

import static gavel.core.bidding.Batches.all;
import static gavel.core.bidding.Batches.bidOn;
import static gavel.core.bidding.Batches.withdrawal;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Bench;
import gavel.protocol.ledger.Instruction;
import gavel.wire.Digest;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullHeapTest {
    private static final long HEAP_BYTES = 2_800L << 20;
    private static final Digest OTHER_AUCTION = new Digest(1, 2, 3, 4);

    @Test
    void anAccountWithAnAllowanceStillHasItsRoom() {
        Bench bench = new Bench();
        bench.host.heapBytes = HEAP_BYTES;
        bench.log(new Instruction.Allow(List.of(new Instruction.Allowance("a", 1_000))));
        bench.self.heapSpace().of(OTHER_AUCTION).count(HEAP_BYTES - (400 << 20));
        assertThat(ChangesTest.send(bench, bidOn(1, 1, 1))).containsExactly("receipt");
    }

    @Test
    void whileTablesFillTheHeapItTakesWithdrawalsButNoBids() {
        Bench bench = new Bench();
        bench.host.heapBytes = HEAP_BYTES;
        assertThat(ChangesTest.send(bench, bidOn(1, 1, 1))).containsExactly("receipt");

        bench.self.heapSpace().of(OTHER_AUCTION).count(HEAP_BYTES - (400 << 20));
        assertThat(ChangesTest.send(bench, all(bidOn(2, 1, 1), withdrawal(1, 2))))
                .containsExactly("no_room", "receipt");

        bench.self.heapSpace().forget(OTHER_AUCTION);
        assertThat(ChangesTest.send(bench, bidOn(2, 1, 1))).containsExactly("receipt");
    }
}
