package gavel.protocol.ledger;

import gavel.protocol.Edition;
import gavel.protocol.close.Cut;
import gavel.protocol.opening.Blind;
import gavel.wire.Added;
import gavel.wire.Bytes;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A whole ledger at a checkpoint, where no auction is between its close entry and its settlement. It is immutable.
 *
 * @param version says which is the last part that is not empty, after which its pages end: 7 for {@code v6}, 6 for {@code v5}, 5 for {@code lines}, 4 for {@code inheritedNames},
 *     3 for {@code upgrade}, 2 for {@code payouts}, or else 1
 * @param inheritedNames those of the auctions of earlier clusters
 */
public record Snapshot(
        int version,
        long height,
        List<Account> accounts,
        List<OpenAuction> open,
        List<Ended> ended,
        OrderMemory.Image orders,
        Optional<Digest> predecessor,
        Optional<Digest> successor,
        List<Payout> payouts,
        Optional<Upgrade> upgrade,
        List<String> inheritedNames,
        Optional<Lines> lines,
        Optional<V5> v5,
        Optional<V6> v6) {
    public static final int PAGE_BYTES = 4 << 20;
    private static final int EMPTY_LIST_BYTES = Integer.BYTES;
    private static final int EMPTY_OPTIONAL_BYTES = 1;

    /** What the ledger keeps from {@link Ledger#upgradedAt} on, which is {@code height}. */
    public record Upgrade(long height, OrderMemory.Topics topics, Payout.Keeping payouts) {}

    /**
     * What the ledger keeps since 4.0.0.
     *
     * @param height that of the first listing whose bids are lines, or 0
     * @param recalled whether the inherited names are known to be all of them
     */
    public record Lines(long height, List<Bar> bars, boolean recalled, List<Instruction.Allowance> allowances) {
        boolean isEmpty() {
            return height == 0 && bars.isEmpty() && !recalled && allowances.isEmpty();
        }

        /** A ledger lists nothing before it knows every inherited name. */
        boolean hasAllNames() {
            return recalled || height > 0;
        }
    }

    /**
     * What the ledger keeps from {@link Edition#V5} on.
     *
     * @param height that of the block which adopted it, or 0 if none did
     * @param v6Height the same for {@link Edition#V6}
     */
    public record V5(long height, @Added Optional<Long> v6Height, Bytes oldReferences) {
        /** What a ledger must have reached to take it over. */
        Edition edition() {
            return v6Height.isPresent() ? Edition.V6 : Edition.V5;
        }

        boolean isEmpty() {
            return height == 0 && v6Height.isEmpty() && oldReferences.array().length == 0;
        }
    }

    /**
     * What the ledger keeps from {@link Edition#V6} on.
     *
     * @param v7Height that of the block which adopted {@link Edition#V7}
     * @param keys empty while the roster's key is the only one
     */
    public record V6(
            @Added Optional<Long> v7Height,
            List<Amendments> amendments,
            List<Refunds> refunds,
            List<Placements.Placed> placements,
            Optional<ExchangeKeys> keys) {
        /** What a ledger must have reached to take it over. */
        Edition edition() {
            return v7Height.isPresent() ? Edition.V7 : Edition.V6;
        }

        boolean isEmpty() {
            return v7Height.isEmpty()
                    && amendments.isEmpty()
                    && refunds.isEmpty()
                    && placements.isEmpty()
                    && keys.isEmpty();
        }
    }

    public record ShardCut(int shard, Cut cut, boolean held) {}

    public record OpenAuction(
            Digest id,
            int number,
            long listedAt,
            Instruction.ListAuction terms,
            @Added Optional<List<Integer>> withdrawn,
            List<ShardCut> cuts,
            @Added Optional<Integer> accountsAtFirstCut,
            List<Blind> blinds) {}

    public Snapshot {
        if (version != version(payouts, upgrade, inheritedNames, lines, v5, v6)) {
            throw new IllegalArgumentException("a snapshot of version " + version + ", not "
                    + version(payouts, upgrade, inheritedNames, lines, v5, v6));
        }
    }

    static int version(
            List<Payout> payouts,
            Optional<Upgrade> upgrade,
            List<String> inheritedNames,
            Optional<Lines> lines,
            Optional<V5> v5,
            Optional<V6> v6) {
        if (v6.isPresent()) {
            return 7;
        }
        if (v5.isPresent()) {
            return 6;
        }
        if (lines.isPresent()) {
            return 5;
        }
        if (!inheritedNames.isEmpty()) {
            return 4;
        }
        if (upgrade.isPresent()) {
            return 3;
        }
        return payouts.isEmpty() ? 1 : 2;
    }

    /** Throws {@link MalformedException} unless these are the pages of a snapshot. */
    public static Snapshot of(List<byte[]> pages) {
        int length = pages.stream().mapToInt(page -> page.length).sum();
        ByteBuffer whole = ByteBuffer.allocate(length + omittedBytes(1));
        pages.forEach(whole::put);
        return Wire.decode(Snapshot.class, whole.rewind().limit(length + omittedBytes(whole.getInt(0))));
    }

    /** Its encoding, in pieces that each fit a message. */
    public List<byte[]> pages() {
        byte[] whole = Wire.encode(this);
        int length = whole.length - omittedBytes(version);
        return IntStream.iterate(0, at -> at < length, at -> at + PAGE_BYTES)
                .mapToObj(at -> Arrays.copyOfRange(whole, at, Math.min(length, at + PAGE_BYTES)))
                .toList();
    }

    private static int omittedBytes(int version) {
        return (version < 2 ? EMPTY_LIST_BYTES : 0)
                + (version < 3 ? EMPTY_OPTIONAL_BYTES : 0)
                + (version < 4 ? EMPTY_LIST_BYTES : 0)
                + (version < 5 ? EMPTY_OPTIONAL_BYTES : 0)
                + (version < 6 ? EMPTY_OPTIONAL_BYTES : 0)
                + (version < 7 ? EMPTY_OPTIONAL_BYTES : 0);
    }
}
