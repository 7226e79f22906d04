package gavel.protocol.tally;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Delivery;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A run of pages with their amounts: its Merkle leaves, its best bid on each whole lot, and what it has won of the others. Immutable. */
public final class OpenedPages {
    final HashedPages pages;

    /** 32 bytes for each page. */
    final byte[] leaves;

    /** For each lot of the run. */
    final List<Tally.Lot> tallies = new ArrayList<>();

    private final OpenedCut cut;
    private final PerLot cleared;
    private final Paging paging;
    private final Listing listing;
    private final int fromRow;

    /** For each row, unless no lot of the run is divisible. */
    private final int[] filledMw;

    /** What a {@link ProvedPage} has of the opening. */
    record Opening(byte[] amounts, Optional<byte[]> verdicts) {}

    OpenedPages(OpenedCut cut, HashedPages pages, PerLot cleared) {
        this.cut = cut;
        this.pages = pages;
        this.cleared = cleared;
        this.paging = pages.paging;
        this.listing = paging.standings().listing();
        this.fromRow = paging.firstRow(pages.fromLeaf);
        this.leaves = new byte[(pages.toLeaf - pages.fromLeaf) * Digest.SIZE];
        boolean divisible =
                listing.lots().subList(pages.fromLot, pages.toLot).stream().anyMatch(Listing.Lot::isDivisible);
        this.filledMw = new int[divisible ? paging.firstRow(pages.toLeaf) - fromRow : 0];
        PageEncoder encoder = new PageEncoder(paging);
        for (int lot = pages.fromLot; lot < pages.toLot; lot++) {
            OpenedRows rows = cut.rowsOfLot(pages, lot);
            tallies.add(new Tally.Lot(
                    paging.rows(lot), listing.lots().get(lot).isDivisible() ? Optional.empty() : rows.best()));
            fill(lot, rows);
            hash(lot, rows, encoder);
        }
    }

    Opening opening(int leaf) {
        return opening(leaf, cut.rows(pages, leaf, leaf + 1), 0);
    }

    /** What each account has won of the divisible lots among these. */
    public List<Winners.Named> wins() {
        List<Winners.Named> wins = new ArrayList<>();
        for (int lot = pages.fromLot; lot < pages.toLot; lot++) {
            Optional<Money> price = cleared.totals(lot).price();
            if (price.isPresent()) {
                int first = paging.firstRow(paging.firstLeaf(lot)) - fromRow;
                wins.addAll(cut.rowsOfLot(pages, lot).wins(lot, price.get(), filledMw, first));
            }
        }
        return wins;
    }

    /** Adds what each key pays for these lots. An account's charge is rounded once for each lot. */
    void charge(long[] centsByKey) {
        int[] wonMw = new int[centsByKey.length];
        for (int lot = pages.fromLot; lot < pages.toLot; lot++) {
            Optional<Money> price = cleared.totals(lot).price();
            if (price.isPresent()) {
                Delivery delivery = listing.lots().get(lot).delivery().orElseThrow();
                int first = paging.firstRow(paging.firstLeaf(lot));
                int[] keys = new int[paging.rows(lot)];
                for (int i = 0; i < keys.length; i++) {
                    keys[i] = pages.key(first + i);
                    wonMw[keys[i]] += filledMw[first + i - fromRow];
                }
                for (int key : keys) {
                    centsByKey[key] += delivery.chargeCents(price.get().cents(), wonMw[key]);
                    wonMw[key] = 0;
                }
            }
        }
    }

    private void fill(int lot, OpenedRows rows) {
        LotResult.Cleared totals = cleared.totals(lot);
        if (totals.price().isPresent()) {
            int[] wonMw = rows.fill(totals);
            System.arraycopy(wonMw, 0, filledMw, paging.firstRow(paging.firstLeaf(lot)) - fromRow, wonMw.length);
        }
    }

    private void hash(int lot, OpenedRows rows, PageEncoder encoder) {
        for (int leaf = paging.firstLeaf(lot); leaf < paging.firstLeaf(lot + 1); leaf++) {
            Opening opening = opening(leaf, rows, (leaf - paging.firstLeaf(lot)) * Page.ROWS);
            digest(lot, leaf, opening, encoder).write(leaves, (leaf - pages.fromLeaf) * Digest.SIZE);
        }
    }

    private Digest digest(int lot, int leaf, Opening opening, PageEncoder encoder) {
        Optional<Digest> salt = paging.standings().salt(leaf);
        if (salt.isEmpty()) {
            return Page.leaf(pages.digest(leaf), opening.amounts(), opening.verdicts());
        }
        SaltedRows salted = new SaltedRows(
                salt.get(), lot, leaf - paging.firstLeaf(lot), paging.rows(lot), opening.amounts(), opening.verdicts());
        var _ = encoder.encode(pages, leaf);
        for (int row = 0; row < opening.amounts().length / Long.BYTES; row++) {
            salted.add(row, encoder.row(row));
        }
        return salted.digest();
    }

    private Opening opening(int leaf, OpenedRows rows, int first) {
        return new Opening(rows.amounts(first), rows.verdicts(first, filledMw, paging.firstRow(leaf) - fromRow));
    }
}
