package gavel.protocol.tally;

import gavel.protocol.Money;
import gavel.protocol.bid.SlotTable;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** One shard's revealed list with its amounts, and the tally of it. Immutable. */
public final class Revealed {
    private final Paging paging;
    private final Register register;
    private final List<OpenedPages> runs;
    private final List<Page> bulletins;
    private final MerkleTree tree;
    private final Tally tally;

    /**
     * Joins the pages into one tree.
     *
     * @param runs all of one {@link Paging}'s, in order
     * @param bulletins {@link PerLot#NOTHING}, unless this is the first shard of a confidential auction
     */
    public Revealed(List<OpenedPages> runs, PerLot bulletins) {
        this.paging = runs.getFirst().pages.paging;
        this.register = paging.standings().register();
        this.runs = List.copyOf(runs);
        this.bulletins = Bulletin.pages(bulletins);
        ByteBuffer leaves = ByteBuffer.allocate(leaves() * Digest.SIZE);
        runs.forEach(run -> leaves.put(run.leaves));
        this.bulletins.forEach(
                page -> leaves.put(Page.leaf(Page.digest(Wire.encode(page)), PerLot.SILENT, Optional.empty())
                        .bytes()));
        this.tree = new MerkleTree(leaves.array());
        List<Tally.Lot> lots =
                runs.stream().flatMap(run -> run.tallies.stream()).toList();
        this.tally = Tally.of(paging.standings().auction(), paging.standings().shard(), tree.root(), lots);
    }

    public Tally tally() {
        return tally;
    }

    /** Empty unless the auction has divisible lots. It reads every row. */
    public Optional<Charges> charges() {
        Standings standings = paging.standings();
        if (!standings.listing().hasDivisibleLots()) {
            return Optional.empty();
        }
        long[] centsByKey = new long[register.keyCount()];
        runs.forEach(run -> run.charge(centsByKey));
        SortedMap<Integer, Money> byAccount = new TreeMap<>();
        standings
                .accountKeys()
                .filter(key -> centsByKey[key] > 0)
                .forEach(key -> byAccount.put(standings.account(key), new Money(centsByKey[key])));
        return Optional.of(Charges.of(byAccount));
    }

    /** How many pages there are, in all lots and bulletins. */
    public int leaves() {
        return paging.leaves() + bulletins.size();
    }

    /** The leaf of the first page with this {@link Page#lot}. Past the last, it is the number of leaves. */
    public int firstLeaf(int lot) {
        if (lot < register.lots()) {
            return paging.firstLeaf(lot);
        }
        int found = Collections.binarySearch(
                bulletins,
                new Page(0, lot, 0, 0, List.of()),
                Comparator.comparingInt(Page::lot).thenComparingInt(Page::number));
        return found < 0 ? leaves() : paging.leaves() + found;
    }

    /** How many pages a lot has. */
    public int pages(int lot) {
        return firstLeaf(lot) == leaves() ? 0 : firstLeaf(lot + 1) - firstLeaf(lot);
    }

    public int lotOf(int leaf) {
        return bulletin(leaf).map(Page::lot).orElseGet(() -> paging.lotOf(leaf));
    }

    /** The leaf of the page that has this slot's row. */
    public OptionalInt leafOf(Digest slot) {
        int number = register.find(slot);
        if (number == SlotTable.ABSENT) {
            return OptionalInt.empty();
        }
        if (register.lot(number) < register.lots()) {
            return OptionalInt.of(leafOf(number));
        }
        return register.copies().isVerified(number)
                ? register.sets().firstMember(number).stream().map(this::leafOf).findAny()
                : OptionalInt.empty();
    }

    private int leafOf(int slot) {
        return runOf(paging.firstLeaf(register.lot(slot))).pages.leafOf(slot);
    }

    /** {@link Page#slots}, without making the page. */
    public List<Digest> slots(int leaf) {
        if (bulletin(leaf).isPresent()) {
            return List.of();
        }
        HashedPages run = runOf(leaf).pages;
        List<Digest> slots = new ArrayList<>();
        int end = paging.firstRow(leaf + 1);
        for (int row = paging.firstRow(leaf); row < end; row++) {
            slots.add(register.slot(run.slot(row)));
            paging.standings().commit(run.slot(row)).ifPresent(slots::add);
        }
        return slots;
    }

    /** Gives the encoding of each leaf's {@link ProvedPage}, with no object for each row. For one thread at a time. */
    public IntFunction<byte[]> encoder() {
        PageEncoder rows = new PageEncoder(paging);
        return leaf -> {
            Optional<Page> piece = bulletin(leaf);
            if (piece.isPresent()) {
                return Wire.encode(new ProvedPage(piece.get(), PerLot.SILENT, tree.path(leaf)));
            }
            OpenedPages run = runOf(leaf);
            ByteBuffer page = rows.encode(run.pages, leaf);
            OpenedPages.Opening opening = run.opening(leaf);
            Optional<ProvedPage.Salt> salt =
                    paging.standings().salt(leaf).map(secret -> new ProvedPage.Salt(List.of(secret), Optional.empty()));
            byte[] rest =
                    Wire.encode(new ProvedPage.Rest(salt, opening.amounts(), opening.verdicts(), tree.path(leaf)));
            return ByteBuffer.allocate(page.limit() + rest.length)
                    .put(page)
                    .put(rest)
                    .array();
        };
    }

    public ProvedPage page(int leaf) {
        return Wire.decode(ProvedPage.class, encoder().apply(leaf));
    }

    private Optional<Page> bulletin(int leaf) {
        return leaf < paging.leaves() ? Optional.empty() : Optional.of(bulletins.get(leaf - paging.leaves()));
    }

    private OpenedPages runOf(int leaf) {
        return runs.stream().filter(run -> leaf < run.pages.toLeaf).findFirst().orElseThrow();
    }
}
