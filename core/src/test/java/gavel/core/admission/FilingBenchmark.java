package gavel.core.admission;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.receipt.SlotIndex;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.StampedBatch;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Times the core thread's filing of 1.5 million bids of 40,000 keys, in batches of 40. It takes no arguments. */
final class FilingBenchmark {
    private static final int BIDS = 1_500_000;
    private static final int IN_A_BATCH = 40;

    private FilingBenchmark() {}

    static void main() {
        Random random = new Random(1);
        Entries model = Entries.concat(Collections.nCopies(IN_A_BATCH, Batches.bidOn(1, 1, 5)));
        var header = Batches.first(model).header();
        List<CheckedBatch> batches = Stream.generate(
                        () -> CheckedBatch.vouchedFor(new StampedBatch(header, 1, varied(model, random))))
                .limit(BIDS / IN_A_BATCH)
                .toList();
        Bench bench = new Bench();
        for (int round = 0; round < 6; round++) {
            SlotIndex slots = new SlotIndex(round, PagedRows.Overflow.NONE);
            Book book = new Book(slots, true, round, PagedRows.Overflow.NONE);
            Bookkeeper keeper = new Bookkeeper(
                    bench.self,
                    slots,
                    book,
                    new Allotment(bench.self, bench.auction::bidders, book, _ -> 0, new Room(), () -> 0));
            System.gc();
            long startNs = System.nanoTime();
            batches.forEach(keeper::file);
            System.out.printf(
                    "%d ns a bid, %d cents%n",
                    (System.nanoTime() - startNs) / BIDS,
                    book.heldCents(batches.getFirst().batch().entries().key(0)));
        }
    }

    private static Entries varied(Entries model, Random random) {
        ByteBuffer bytes = ByteBuffer.wrap(model.bytes().clone());
        for (int at = 0; at < bytes.capacity(); at += Entries.SIZE) {
            bytes.putInt(at + Entries.KEY_AT, random.nextInt(40_000));
            bytes.putLong(at + Entries.LINE_AT + Long.BYTES, 1 + random.nextInt(1 << 30));
        }
        return new Entries(bytes.array());
    }
}
