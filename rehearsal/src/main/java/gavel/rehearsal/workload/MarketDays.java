package gavel.rehearsal.workload;

import gavel.protocol.market.Collateral;
import gavel.protocol.market.Product;
import gavel.protocol.market.Ties;
import gavel.rehearsal.workload.BidRow.Flaw;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Turns a day of whole lots into a market for quarter hours, with the same times and prices. */
public final class MarketDays {
    private static final int MINUTES = 15;

    /** So a deposit that covered an amount still covers its bid. */
    private static final int MOST_MW = 4;

    private static final int MOST_ROWS = 25_000;
    private static final int MOST_DESKS = 300;
    private static final int BOOKS_PER_DESK = 5;

    private MarketDays() {}

    /** Each bid asks for a few MW, and each lot offers about two fifths of what is asked. */
    public static Workload ofSingleBids(Workload whole) {
        int[] rows = new int[whole.lots().size()];
        whole.bids().forEach(bid -> rows[bid.lot()]++);
        return new Workload(
                day(whole, Ties.EARLIEST, Collateral.DEPOSIT),
                lots(whole, rows),
                whole.accounts(),
                each -> whole.bids()
                        .forEach(bid -> each.accept(new BidRow(
                                bid.row(),
                                bid.atMs(),
                                bid.account(),
                                bid.lot(),
                                bid.amount(),
                                bid.deposit(),
                                bid.flaw(),
                                bid.line(),
                                quantity(bid),
                                ""))),
                whole.faults());
    }

    /**
     * The first accounts are desks, which take turns to send their whole books as sets, under a credit limit. Each run of so many
     * rows becomes a book, due when the last of them was. Every tenth desk keeps its own funds, which seldom cover a book.
     */
    public static Workload ofBooks(Workload whole, int rowsPerBook) {
        long books = rowsPerBook < 1 ? 0 : whole.check() / rowsPerBook;
        if (books < 1 || rowsPerBook > MOST_ROWS) {
            throw new IllegalArgumentException("a book has from 1 to 25,000 rows, and no more than the day");
        }
        int desks = Math.clamp(
                books / BOOKS_PER_DESK, 1, Math.min(MOST_DESKS, whole.accounts().size()));
        List<AccountRow> accounts = new ArrayList<>(whole.accounts());
        int lots = whole.lots().size();
        int[] rows = new int[lots];
        for (int desk = 0; desk < desks; desk++) {
            AccountRow old = accounts.get(desk);
            accounts.set(desk, new AccountRow(old.name(), desk % 10 == 1 ? old.funds() : 1L << 50, 0, 0, old.trader()));
        }
        IntStream.range(0, desks * rowsPerBook).forEach(place -> rows[place % lots]++);
        Workload.Bids bids = each -> {
            List<BidRow> run = new ArrayList<>();
            whole.bids().forEach(last -> {
                run.add(last);
                if (run.size() == rowsPerBook) {
                    int book = last.row() / rowsPerBook;
                    int desk = book % desks;
                    String name = "book-" + book;
                    for (int at = 0; at < rowsPerBook; at++) {
                        BidRow bid = run.get(at);
                        each.accept(new BidRow(
                                bid.row(),
                                last.atMs(),
                                desk,
                                (desk * rowsPerBook + at) % lots,
                                bid.amount(),
                                0,
                                Flaw.NONE,
                                at / lots + 1L,
                                quantity(bid),
                                name));
                    }
                    run.clear();
                }
            });
        };
        return new Workload(
                day(whole, Ties.EQUAL, Collateral.LIMIT), lots(whole, rows), accounts, bids, whole.faults());
    }

    /** It has no recipe, since that would make the bids for whole lots. */
    private static Day day(Workload whole, Ties ties, Collateral collateral) {
        Day old = whole.day();
        return new Day(
                old.version(),
                old.validators(),
                old.threshold(),
                old.opensMs(),
                old.endsMs(),
                null,
                old.noisyAccount(),
                ties,
                collateral,
                whole.day().disclosure());
    }

    private static List<LotRow> lots(Workload whole, int[] standingBids) {
        return IntStream.range(0, standingBids.length)
                .mapToObj(at -> new LotRow(
                        whole.lots().get(at).name(),
                        whole.lots().get(at).reserve(),
                        Math.clamp(standingBids[at], 1, Product.MAX_MW),
                        MINUTES))
                .toList();
    }

    private static int quantity(BidRow bid) {
        return bid.withdraws() ? 0 : 1 + new SplittableRandom(bid.row()).nextInt(MOST_MW);
    }
}
