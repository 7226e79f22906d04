package gavel.protocol.tally;

import gavel.protocol.Listing;
import gavel.protocol.bid.Amounts;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The bids in a run of pages that count against a credit limit, sorted into groups of keys. Rows lie by lot, so following each
 * account's slots instead would wait for memory at every bid. Immutable.
 */
public final class ExposedBids {
    // A bid's words.
    static final int CENTS = 0;
    static final int KEY_AND_SLOT = 1;
    static final int LOT_AND_MW = 2;
    static final int WORDS = 3;

    /** Each is in the order of the lots. */
    private final List<LongBuffer> byGroup;

    ExposedBids(HashedPages run, Contents contents, int groups) {
        Standings standings = contents.standings;
        int first = run.paging.firstRow(run.fromLeaf);
        int[] slots = run.slots(first, run.paging.firstRow(run.toLeaf));
        long[] cents = new long[slots.length];
        int[] mws = new int[slots.length];
        contents.read(run, first, cents, mws);
        int[] keys = new int[slots.length];
        int[] words = new int[groups];
        for (int row = 0; row < slots.length; row++) {
            keys[row] = run.key(first + row);
            words[keys[row] % groups] += contents.standing(run, first + row) == Standing.FUNDED ? WORDS : 0;
        }
        List<LongBuffer> bids =
                Arrays.stream(words).mapToObj(LongBuffer::allocate).toList();
        for (int lot = run.fromLot, row = 0; lot < run.toLot; lot++) {
            Listing.Lot listed = standings.listing().lots().get(lot);
            for (int end = row + run.paging.rows(lot); row < end; row++) {
                if (contents.standing(run, first + row) == Standing.FUNDED
                        && cents[row] != Amounts.UNOPENABLE
                        && listed.takes(mws[row])) {
                    bids.get(keys[row] % groups)
                            .put(cents[row])
                            .put((long) keys[row] << Integer.SIZE | slots[row])
                            .put((long) lot << Integer.SIZE | mws[row]);
                }
            }
        }
        this.byGroup = bids;
    }

    /** One group's bids in all these runs, end to end. */
    static long[] ofGroup(List<ExposedBids> runs, int group) {
        List<LongBuffer> parts =
                runs.stream().map(run -> run.byGroup.get(group)).toList();
        LongBuffer all = LongBuffer.allocate(
                parts.stream().mapToInt(LongBuffer::position).sum());
        parts.forEach(part -> all.put(part.array(), 0, part.position()));
        return all.array();
    }
}
