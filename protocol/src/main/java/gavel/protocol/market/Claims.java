package gavel.protocol.market;

import gavel.wire.Varints;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What some shards ask of one lot at its {@link Margin}, with no more detail than it takes to divide what is left among them.
 *
 * @param askedMw by all their bids at or above the reserve
 * @param tied in the order in which they are served. Those that can get nothing and change nothing are left out
 */
public record Claims(long askedMw, List<Claim> tied) {
    /** Ranks of different shards differ in one of these, and a stable sort keeps each shard's own order. */
    private static final Comparator<Claim> IN_RANK =
            Comparator.comparingLong(Claim::stampNs).thenComparingInt(Claim::shard);

    /** One bid. Under {@link Ties#EQUAL} it is all of one account's, and has no stamp. */
    public record Claim(long stampNs, int shard, int mw) {}

    /** One shard's, from its bids at the margin in rank order. {@code accounts} numbers their owners. */
    public static Claims of(long askedMw, List<Claim> bids, int[] accounts, Ties ties, int leftMw) {
        List<Claim> tied = bids;
        if (ties == Ties.EQUAL) {
            Map<Integer, Integer> mws = new LinkedHashMap<>();
            for (int bid = 0; bid < accounts.length; bid++) {
                mws.merge(accounts[bid], bids.get(bid).mw(), (a, b) -> Math.min(a + b, Product.MAX_MW));
            }
            tied = mws.values().stream()
                    .map(mw -> new Claim(0, bids.getFirst().shard(), mw))
                    .toList();
        }
        return new Claims(askedMw, needed(tied, ties, leftMw));
    }

    public static Claims sum(List<Claims> parts, Ties ties, int leftMw) {
        List<Claim> tied = parts.stream()
                .flatMap(part -> part.tied.stream())
                .sorted(IN_RANK)
                .toList();
        return new Claims(parts.stream().mapToLong(Claims::askedMw).sum(), needed(tied, ties, leftMw));
    }

    /** What each shard's bids at the margin get together. {@link Ties#share} of that gives each bid what it gets here. */
    public int[] mwByShard(int shards, Ties ties, int leftMw) {
        int[] filledMw = ties.share(
                leftMw,
                IntStream.range(0, tied.size()).toArray(),
                tied.stream().mapToInt(Claim::mw).toArray());
        int[] byShard = new int[shards];
        for (int at = 0; at < filledMw.length; at++) {
            byShard[tied.get(at).shard()] += filledMw[at];
        }
        return byShard;
    }

    public byte[] pack() {
        LongStream.Builder numbers = LongStream.builder().add(askedMw);
        long lastNs = 0;
        for (Claim claim : tied) {
            numbers.add(claim.stampNs() - lastNs).add(claim.shard()).add(claim.mw());
            lastNs = claim.stampNs();
        }
        return Varints.pack(numbers.build().toArray());
    }

    public static Claims unpack(byte[] packed) {
        long[] numbers = Varints.unpack(packed);
        List<Claim> tied = new ArrayList<>();
        long stampNs = 0;
        for (int at = 1; at < numbers.length; at += 3) {
            stampNs += numbers[at];
            tied.add(new Claim(stampNs, (int) numbers[at + 1], (int) numbers[at + 2]));
        }
        return new Claims(numbers[0], tied);
    }

    /** The earliest that use up what is left. Equal parts are all 0 once there is one account more than there are MW. */
    private static List<Claim> needed(List<Claim> tied, Ties ties, int leftMw) {
        int count = 0;
        for (long mw = 0; count < tied.size() && mw <= leftMw; count++) {
            mw += ties == Ties.EQUAL ? 1 : tied.get(count).mw();
        }
        return tied.subList(0, count);
    }
}
