package gavel.protocol.tally;

import gavel.protocol.Money;
import gavel.protocol.lane.Rank;
import gavel.wire.Added;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A run of one lot's rows in one shard, in rank order and without their amounts, so that it can be hashed before the
 * opening ends. Every lot has a page in every shard, if only an empty one, and each page says how many rows there are
 * in all, so a reader can tell that it has missed none.
 *
 * @param number from 0
 * @param lotRows how many rows the lot has in this shard
 * @param bulletin present if the page is part of a {@link Bulletin}, and so has no rows
 */
public record Page(
        int shard, int lot, int number, int lotRows, @Added Optional<Bulletin.Piece> bulletin, List<Row> rows) {
    /** Every page but a lot's last has this many. */
    public static final int ROWS = 64;

    private static final Domain ROWS_DOMAIN = new Domain("page-rows");
    private static final Domain LEAF = new Domain("page");

    /**
     * One slot.
     *
     * @param account empty if the key is not that of an account that may bid in this auction and shard
     * @param rank where its entry is
     * @param set present if it is a member of a complete set
     * @param replaces the entry below this one on its line. Before lines, it was the slot that a change named
     */
    public record Row(
            Digest slot,
            String account,
            Money deposit,
            Rank rank,
            @Added Optional<Membership> set,
            Optional<Digest> replaces,
            Standing standing) {
        public Row(
                Digest slot, String account, Money deposit, Rank rank, Optional<Digest> replaces, Standing standing) {
            this(slot, account, deposit, rank, Optional.empty(), replaces, standing);
        }

        /** Those whose fate it is. */
        public Stream<Digest> slots() {
            return Stream.concat(Stream.of(slot), set.flatMap(Membership::commit).stream());
        }

        boolean isFateOfAny(Set<Digest> slots) {
            return slots.contains(slot)
                    || set.flatMap(Membership::commit).filter(slots::contains).isPresent();
        }
    }

    /**
     * What a complete set gives a member's row.
     *
     * @param rank the one that the rules go by
     * @param commit in the first member only. A commit has no row of its own, so this one proves that it counted
     */
    public record Membership(Rank rank, Optional<Digest> commit) {}

    public Page(int shard, int lot, int number, int lotRows, List<Row> rows) {
        this(shard, lot, number, lotRows, Optional.empty(), rows);
    }

    /** Those whose fates are on this page. */
    public List<Digest> slots() {
        return rows.stream().flatMap(Row::slots).toList();
    }

    /** How many pages a lot with so many rows has. */
    public static int count(int lotRows) {
        return Math.max(1, Math.ceilDiv(lotRows, ROWS));
    }

    /** Whether this is the lot's last page in its shard. */
    public boolean endsLot() {
        return number == bulletin.map(Bulletin.Piece::pages).orElse(count(lotRows)) - 1;
    }

    static Digest digest(byte[] encoded) {
        return digest(encoded, encoded.length);
    }

    static Digest digest(byte[] encoded, int length) {
        return ROWS_DOMAIN.hashRaw(encoded, 0, length);
    }

    /** The page fixes the number of rows, so the length says whether there are verdicts. */
    static Digest leaf(Digest page, byte[] amounts, Optional<byte[]> verdicts) {
        MessageDigest sha = LEAF.start();
        sha.update(page.bytes());
        sha.update(amounts);
        verdicts.ifPresent(sha::update);
        return Digest.read(sha.digest(), 0);
    }
}
