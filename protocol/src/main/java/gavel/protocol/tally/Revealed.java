package gavel.protocol.tally;

import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;

/** One shard's revealed list with its amounts, and the tally of it. This is all that must wait for them. Immutable. */
public final class Revealed {
    private static final int NONE = -1;

    private final Paging paging;
    private final Standings standings;
    private final List<Paging.Encoded> pages;
    private final long[] amountCents;
    private final MerkleTree tree;
    private final Tally tally;

    /**
     * Finds each lot's best bid, and hashes the amounts into the pages.
     *
     * @param pages all of {@code paging}'s, in order
     * @param amounts each lane's cents by place in the lane, with {@link Amounts#UNOPENABLE} where there are none
     */
    public Revealed(Digest auction, Paging paging, List<Paging.Encoded> pages, Function<LaneId, long[]> amounts) {
        this.paging = paging;
        this.standings = paging.standings();
        this.pages = List.copyOf(pages);
        this.amountCents = standings.byPosition(amounts);
        int[] best = new int[paging.lots()];
        Arrays.fill(best, NONE);
        for (int position = 0; position < amountCents.length; position++) {
            weigh(position, best);
        }
        byte[] leaves = new byte[pages.size() * Digest.SIZE];
        for (int leaf = 0; leaf < pages.size(); leaf++) {
            Page.leaf(pages.get(leaf).digest(), amounts(leaf)).write(leaves, leaf * Digest.SIZE);
        }
        this.tree = new MerkleTree(leaves);
        List<Tally.Lot> lots = new ArrayList<>();
        for (int lot = 0; lot < best.length; lot++) {
            lots.add(new Tally.Lot(
                    paging.rows(lot), best[lot] == NONE ? Optional.empty() : Optional.of(offer(best[lot]))));
        }
        this.tally = new Tally(auction, standings.shard(), tree.root(), List.copyOf(lots));
    }

    public Tally tally() {
        return tally;
    }

    /** How many pages there are, in all lots. */
    public int leaves() {
        return pages.size();
    }

    /** The leaf of a lot's first page. */
    public int firstLeaf(int lot) {
        return paging.firstLeaf(lot);
    }

    public int lotOf(int leaf) {
        return paging.lotOf(leaf);
    }

    /** The leaf of the page that has this slot's row. */
    public OptionalInt leafOf(Digest slot) {
        int position = standings.find(slot);
        return position == SlotTable.ABSENT ? OptionalInt.empty() : OptionalInt.of(paging.leafOf(position));
    }

    /** The slots of a page's rows. */
    public List<Digest> slots(int leaf) {
        return Arrays.stream(paging.positions(leaf)).mapToObj(standings::slot).toList();
    }

    /** The encoding of a {@link ProvedPage}, made without decoding the rows. */
    public byte[] encodedPage(int leaf) {
        byte[] page = pages.get(leaf).bytes();
        byte[] rest = Wire.concat(amounts(leaf), tree.path(leaf));
        return ByteBuffer.allocate(page.length + rest.length)
                .put(page)
                .put(rest)
                .array();
    }

    public ProvedPage page(int leaf) {
        return Wire.decode(ProvedPage.class, encodedPage(leaf));
    }

    /** Positions come in rank order, so only a higher amount displaces the best so far. */
    private void weigh(int position, int[] best) {
        if (!standings.counts(position)) {
            return;
        }
        Standing standing = standings.standing(position);
        if (standing == Standing.BAD_SIGNATURE) {
            // Nobody vouches for this amount, so it is not published under an account's name.
            amountCents[position] = Amounts.UNOPENABLE;
        }
        int lot = standings.lot(position);
        long cents = amountCents[position];
        if (Status.unlessWon(standing, standings.depositCents(position), cents) == Status.LOST
                && (best[lot] == NONE || cents > amountCents[best[lot]])) {
            best[lot] = position;
        }
    }

    private byte[] amounts(int leaf) {
        int[] positions = paging.positions(leaf);
        ByteBuffer amounts = ByteBuffer.allocate(positions.length * Long.BYTES);
        for (int position : positions) {
            amounts.putLong(amountCents[position]);
        }
        return amounts.array();
    }

    private Offer offer(int position) {
        Page.Row row = standings.row(position);
        return new Offer(row.slot(), row.account(), new Money(amountCents[position]), row.rank());
    }
}
