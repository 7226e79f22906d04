package gavel.protocol.tally;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.market.Asks;
import gavel.protocol.market.Claims;
import gavel.protocol.market.Delivery;
import gavel.protocol.market.Demand;
import gavel.protocol.market.Margin;
import gavel.protocol.market.Ties;
import gavel.wire.Varints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Some pages of one lot, with each row's amount, quantity and status. A row goes by its position here. */
final class OpenedRows {
    private final Contents contents;
    private final Standings standings;
    private final Register register;
    private final HashedPages run;
    private final int firstRow;
    private final boolean hasVerdicts;
    private final int[] slots;
    private final long[] cents;
    private final int[] mws;

    private final BitSet overLimit;
    private final Optional<Delivery> delivery;

    OpenedRows(HashedPages run, int fromLeaf, int toLeaf, Contents contents, BitSet overLimit) {
        this.contents = contents;
        this.standings = contents.standings;
        this.register = standings.register();
        Listing.Lot lot = standings.listing().lots().get(run.paging.lotOf(fromLeaf));
        int first = run.paging.firstRow(fromLeaf);
        this.run = run;
        this.firstRow = first;
        this.hasVerdicts = lot.isDivisible()
                || standings.hasCreditLimit()
                || contents.moved().hasChanged(run.paging.lotOf(fromLeaf));
        this.slots = run.slots(first, run.paging.firstRow(toLeaf));
        this.cents = new long[slots.length];
        this.mws = new int[slots.length];
        this.overLimit = overLimit;
        this.delivery = lot.delivery();
        contents.read(run, first, cents, mws);

        for (int row = 0; row < slots.length; row++) {
            if (!lot.takes(mws[row])) {
                cents[row] = Amounts.UNOPENABLE;
                mws[row] = 0;
            }
        }
    }

    /** The best valid bid, for a lot that is sold whole. */
    Optional<Offer> best() {
        long bestCents = Amounts.UNOPENABLE;
        for (int row = 0; row < cents.length; row++) {
            bestCents = cents[row] > bestCents && isValid(row) ? cents[row] : bestCents;
        }
        return Arrays.stream(tiedAt(bestCents))
                .mapToObj(row -> new Offer(
                        register.slot(slots[row]),
                        standings.name(run.key(firstRow + row)),
                        new Money(cents[row]),
                        standings.rank(contents.tieSlot(slots[row]))))
                .findFirst();
    }

    Demand demand() {
        int[] valid = IntStream.range(0, cents.length).filter(this::isValid).toArray();
        return Demand.of(
                new Asks(Arrays.stream(valid).mapToLong(row -> cents[row]).toArray(), quantities(valid)));
    }

    Claims claims(Margin margin, Ties ties) {
        long askedMw = 0;
        for (int row = 0; row < cents.length; row++) {
            askedMw += isValid(row) && cents[row] >= margin.reserve().cents() ? mws[row] : 0;
        }
        int[] tied = tiedAt(margin.price().cents());
        List<Claims.Claim> bids = Arrays.stream(tied)
                .mapToObj(row -> new Claims.Claim(
                        standings.rank(contents.tieSlot(slots[row])).stampNs(), standings.shard(), mws[row]))
                .toList();
        return Claims.of(askedMw, bids, owners(tied), ties, margin.leftMw());
    }

    Bulletin.Report bulletin(LotResult.Cleared totals) {
        int[] filledMw = totals.price().isPresent() ? fill(totals) : new int[0];
        BitSet winners = new BitSet();
        for (int row = 0; row < filledMw.length; row++) {
            if (filledMw[row] > 0) {
                winners.set(standings.account(run.key(firstRow + row)));
            }
        }
        return new Bulletin.Report(Varints.pack(winners.stream().asLongStream().toArray()), demand().pack());
    }

    /** The MW that each row wins of a lot that has a price. */
    int[] fill(LotResult.Cleared totals) {
        Money price = totals.price().orElseThrow();
        int marginMw = totals.marginMw().get(standings.shard());
        Ties ties = standings.listing().market().ties();
        int[] filledMw = new int[cents.length];
        for (int row = 0; row < cents.length; row++) {
            filledMw[row] = isValid(row) && cents[row] > price.cents() ? mws[row] : 0;
        }
        int[] tied = tiedAt(price.cents());
        int[] sharesMw = ties.share(marginMw, owners(tied), quantities(tied));
        for (int at = 0; at < tied.length; at++) {
            filledMw[tied[at]] = sharesMw[at];
        }
        return filledMw;
    }

    /** Each winner's part of a lot that has this price, given what its rows have won. */
    List<Winners.Named> wins(int lot, Money price, int[] filledMw, int filledAt) {
        Map<Integer, List<Win.Bid>> won = new HashMap<>();
        for (int row = 0; row < cents.length; row++) {
            if (filledMw[filledAt + row] > 0) {
                won.computeIfAbsent(register.key(slots[row]), _ -> new ArrayList<>(2))
                        .add(new Win.Bid(
                                register.slot(slots[row]), new Money(cents[row]), mws[row], filledMw[filledAt + row]));
            }
        }
        Map<Integer, Long> askedMw = new HashMap<>();
        for (int row = 0; row < cents.length; row++) {
            int key = register.key(slots[row]);
            if (won.containsKey(key) && isValid(row)) {
                askedMw.merge(key, (long) mws[row], Long::sum);
            }
        }
        List<Winners.Named> wins = new ArrayList<>();
        won.forEach((key, bids) -> wins.add(
                new Winners.Named(standings.name(key), new Win(lot, price, askedMw.getOrDefault(key, 0L), bids))));
        return wins;
    }

    /** {@link ProvedPage#amounts} of the page that starts at this row. */
    byte[] amounts(int first) {
        ByteBuffer bytes = ByteBuffer.allocate(pageRows(first) * Long.BYTES);
        bytes.asLongBuffer().put(cents, first, pageRows(first));
        return bytes.array();
    }

    /** Its {@link ProvedPage#verdicts}, given what its rows have won. */
    Optional<byte[]> verdicts(int first, int[] filledMw, int filledAt) {
        if (!hasVerdicts || cents.length == 0) {
            return Optional.empty();
        }
        ByteBuffer bytes = ByteBuffer.allocate(pageRows(first) * ProvedPage.VERDICT_BYTES);
        for (int i = 0; i < pageRows(first); i++) {
            int wonMw = mws[first + i] == 0 ? 0 : filledMw[filledAt + i];
            Status status = wonMw > 0 ? Status.WON : status(first + i);
            bytes.putInt(mws[first + i]).putInt(wonMw).put((byte) status.ordinal());
        }
        return Optional.of(bytes.array());
    }

    private int pageRows(int first) {
        return Math.min(Page.ROWS, cents.length - first);
    }

    /** A valid bid is {@link Status#LOST} here, even if it wins. */
    private Status status(int row) {
        if (overLimit.get(slots[row])) {
            return Status.UNFUNDED;
        }
        long depositCents = standings.hasCreditLimit() ? Long.MAX_VALUE : run.depositCents(firstRow + row);
        long coverCents = delivery.isEmpty() || cents[row] == Amounts.UNOPENABLE
                ? cents[row]
                : delivery.get().coverCents(cents[row], mws[row]);
        return Status.unlessWon(contents.standing(run, firstRow + row), depositCents, coverCents);
    }

    private boolean isValid(int row) {
        return status(row) == Status.LOST;
    }

    /** The valid rows with exactly this amount, in the order in which they win. */
    private int[] tiedAt(long priceCents) {
        int[] rows = IntStream.range(0, cents.length)
                .filter(row -> cents[row] == priceCents && isValid(row))
                .toArray();
        int[] order =
                contents.tieOrder(Arrays.stream(rows).map(row -> slots[row]).toArray());
        return Arrays.stream(order).map(at -> rows[at]).toArray();
    }

    /** Only one key of an account has valid bids. */
    private int[] owners(int[] rows) {
        return Arrays.stream(rows).map(row -> run.key(firstRow + row)).toArray();
    }

    /** A bid for a whole lot counts as one. */
    private int[] quantities(int[] rows) {
        return Arrays.stream(rows).map(row -> Math.max(1, mws[row])).toArray();
    }
}
