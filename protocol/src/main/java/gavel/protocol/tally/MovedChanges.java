package gavel.protocol.tally;

import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.Following;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.LineRules;
import gavel.protocol.bid.Precedence;
import gavel.protocol.table.EntryTable;
import gavel.protocol.table.Sweeps;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Judges again the lots on which a book has come between a tied change and its bid. A bid with no reference is known by what it
 * asks, so that must wait for the opening. Few cuts have any such lot. Immutable once made.
 */
final class MovedChanges implements LineRules.Table {
    private final Standings before;
    private final Register register;
    private final EntryTable table;
    private final Sweeps sweeps;

    /** The slots that have a place in {@link #standings}, and the lots where one differs from its page's. */
    private final BitSet judged = new BitSet();

    private final BitSet lots = new BitSet();
    private final Map<Integer, Standing> standings = new HashMap<>();
    private final Map<Integer, Integer> belows = new HashMap<>();

    MovedChanges(Standings before, Contents contents) {
        this.before = before;
        this.register = before.register();
        this.table = register.table();
        this.sweeps = register.lines().sweeps();
        register.overtakenChanges()
                .filter(slot -> before.standing(slot).counts())
                .boxed()
                .collect(Collectors.groupingBy(table::key, Collectors.mapping(table::lot, Collectors.toSet())))
                .forEach((key, itsLots) -> {
                    int[] slots = Arrays.stream(register.slotsOfKey(key))
                            .filter(slot -> register.lines().has(slot)
                                    && before.standing(slot).counts())
                            .toArray();
                    NavigableSet<Precedence> books = sweeps.books(key);
                    Arrays.stream(slots)
                            .filter(slot -> itsLots.contains(table.lot(slot)))
                            .boxed()
                            .collect(Collectors.groupingBy(table::lot))
                            .forEach((_, onLot) -> judge(onLot, books, contents));
                    fund(key, slots);
                });
        standings.forEach((slot, standing) -> {
            if (standing != before.standing(slot)) {
                lots.set(table.lot(slot));
            }
        });
    }

    /** @param onItsPage what the rules gave before the opening */
    Standing standing(int slot, Standing onItsPage) {
        return judged.get(slot) ? standings.getOrDefault(slot, onItsPage) : onItsPage;
    }

    boolean hasChanged(int lot) {
        return lots.get(lot);
    }

    boolean hasJudged(int slot) {
        return judged.get(slot);
    }

    @Override
    public int below(int slot) {
        return belows.getOrDefault(slot, register.lines().below(slot));
    }

    @Override
    public long depositCents(int slot) {
        return table.depositCents(slot);
    }

    @Override
    public boolean ranksBefore(int slot, int other) {
        return register.ranksBefore(slot, other);
    }

    private void judge(List<Integer> onLot, NavigableSet<Precedence> books, Contents contents) {
        int[] downwards = onLot.stream().mapToInt(slot -> slot).toArray();
        register.lines().sortDownwards(downwards);
        List<Integer> upwards = IntStream.of(downwards).boxed().toList().reversed();
        List<Line> lines = Following.lines(
                upwards.stream().map(slot -> said(slot, contents)).toList(), books);
        Map<Line, Integer> tops = new TreeMap<>();
        for (int at = 0; at < lines.size(); at++) {
            int slot = upwards.get(at);
            Integer below = tops.put(lines.get(at), slot);
            belows.put(slot, below == null || sweeps.parts(slot, below) ? LineRules.NONE : below);
            set(slot, table.isWithdrawal(slot) ? Standing.VOID : Standing.WITHDRAWN);
        }
        tops.values().stream()
                .filter(top -> !sweeps.ends(top))
                .forEach(top -> set(top, table.isWithdrawal(top) ? Standing.APPLIED : Standing.FUNDED));
    }

    private Following.Said said(int slot, Contents contents) {
        long cents = contents.cents(slot);
        int mw = contents.mw(slot);
        boolean opens = !table.isWithdrawal(slot)
                && cents != Amounts.UNOPENABLE
                && before.listing().lots().get(table.lot(slot)).takes(mw);
        return new Following.Said(
                table.lineWithNumber(table.line(slot)),
                table.precedence(slot),
                table.scope(slot),
                table.mark(slot),
                opens ? new Content(cents, mw) : Content.NONE);
    }

    private void fund(int key, int[] slots) {
        if (!before.hasCreditLimit()) {
            int[] bids = Arrays.stream(slots)
                    .filter(slot -> switch (standing(slot, before.standing(slot))) {
                        case FUNDED, UNFUNDED -> true;
                        default -> false;
                    })
                    .toArray();
            register.sortByRank(bids);
            Arrays.stream(bids).forEach(bid -> set(bid, Standing.FUNDED));
            LineRules.fund(this, bids, before.fundsCents(key), bid -> set(bid, Standing.UNFUNDED));
        }
    }

    private void set(int slot, Standing standing) {
        judged.set(slot);
        standings.put(slot, standing);
    }
}
