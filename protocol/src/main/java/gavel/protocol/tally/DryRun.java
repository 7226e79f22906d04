package gavel.protocol.tally;

import gavel.protocol.Listing;
import gavel.protocol.ledger.Bidders;
import gavel.protocol.quorum.Certificate;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Tallies the bids so far with made-up amounts, and throws the outcome away. The real tally runs once a day with
 * everyone waiting, and would otherwise spend most of its time being loaded and compiled.
 */
public final class DryRun {
    private static final long MAX_CENTS = 1 << 20;

    private DryRun() {}

    public static void of(Listing listing, Register register, Bidders bidders, int shard) {
        HashedPages pages = new Paging(new Standings(register, bidders, shard)).hash(0, 1);
        Tally tally = new Revealed(Digest.ZERO, List.of(pages.open(lane -> madeUp(register.length(lane))))).tally();
        Result result = Result.merge(listing, madeUp(register.lots()), List.of(tally));
        Wire.encode(new CertifiedResult(result, new Certificate(List.of())));
        result.summary().statement();
        tally.statement();
    }

    private static long[] madeUp(int count) {
        return new SplittableRandom(count).longs(count, -1, MAX_CENTS).toArray();
    }
}
