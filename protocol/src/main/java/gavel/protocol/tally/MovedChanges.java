package gavel.protocol.tally;

import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.Following;
import gavel.protocol.bid.LineRules;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.table.EntryTable;
import gavel.protocol.table.Sweeps;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Judges again the lots on which a book has come between a tied change and its bid. A bid with no reference is known by what it
 * asks, so that must wait for the opening. Few cuts have any such lot. Immutable once made.
 */
final class MovedChanges implements LineRules.Table {
    private final Standings before;
    private final Contents contents;
    private final Register register;
    private final EntryTable table;
    private final Sweeps sweeps;

    // By slot. The last two hold only for those that are judged.
    private final BitSet judged = new BitSet();
    private final BitSet stands = new BitSet();
    private final BitSet unfunded = new BitSet();

    /** Those where a standing differs from its page's. */
    private final BitSet changedLots = new BitSet();

    /** For the bids that have another entry below them than on the line that they name. */
    private final Map<Integer, Integer> belows = new HashMap<>();

    MovedChanges(Standings before, Contents contents) {
        this.before = before;
        this.contents = contents;
        this.register = before.register();
        this.table = register.table();
        this.sweeps = register.lines().sweeps();
        BitSet overtaken = new BitSet();
        BitSet keys = new BitSet();
        register.overtakenChanges().filter(this::counts).forEach(slot -> {
            overtaken.set(slot);
            keys.set(table.key(slot));
        });
        if (!keys.isEmpty()) {
            Sweeps books = sweeps.books();
            SlotTable lines = new SlotTable(1, table.salt(), register.overflow());
            keys.stream().forEach(key -> judge(key, overtaken, books, lines));
        }
        judged.stream()
                .filter(slot -> standing(slot, before.standing(slot)) != before.standing(slot))
                .forEach(slot -> changedLots.set(table.lot(slot)));
    }

    /** @param onItsPage what the rules gave before the opening */
    Standing standing(int slot, Standing onItsPage) {
        if (!judged.get(slot)) {
            return onItsPage;
        } else if (table.isWithdrawal(slot)) {
            return stands.get(slot) ? Standing.APPLIED : Standing.VOID;
        }
        return !stands.get(slot) ? Standing.WITHDRAWN : unfunded.get(slot) ? Standing.UNFUNDED : Standing.FUNDED;
    }

    boolean hasChanged(int lot) {
        return changedLots.get(lot);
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

    private boolean counts(int slot) {
        return register.lines().has(slot) && before.standing(slot).counts();
    }

    /** @param lines each has its last slot, plus one */
    private void judge(int key, BitSet overtaken, Sweeps books, SlotTable lines) {
        int[] slots = Arrays.stream(register.slotsOfKey(key))
                .filter(this::counts)
                .mapToLong(slot -> (long) table.lot(slot) << Integer.SIZE | slot)
                .sorted()
                .mapToInt(lotAndSlot -> (int) lotAndSlot)
                .toArray();
        for (int from = 0, to = 0; from < slots.length; from = to) {
            int lot = table.lot(slots[from]);
            while (to < slots.length && table.lot(slots[to]) == lot) {
                to++;
            }
            if (Arrays.stream(slots, from, to).anyMatch(overtaken::get)) {
                judge(
                        Arrays.copyOfRange(slots, from, to),
                        new Following(date -> books.lastUpTo(key, lot, date).orElse(Following.NO_BOOK)),
                        lines);
            }
        }
        if (!before.hasCreditLimit()) {
            fund(key, slots);
        }
    }

    private void judge(int[] onLot, Following rule, SlotTable lines) {
        register.lines().sortDownwards(onLot);
        int firstLine = lines.size();
        for (int at = onLot.length - 1; at >= 0; at--) {
            int slot = onLot[at];
            int line = lines.add(rule.take(said(slot)).of(table.key(slot), table.lot(slot)));
            int last = (int) lines.get(line, 0) - 1;
            lines.set(line, 0, slot + 1L);
            judged.set(slot);
            int below = last < 0 || sweeps.parts(slot, last) ? LineRules.NONE : last;
            if (!table.isWithdrawal(slot) && below != register.lines().below(slot)) {
                belows.put(slot, below);
            }
        }
        for (int line = firstLine; line < lines.size(); line++) {
            int top = (int) lines.get(line, 0) - 1;
            if (!sweeps.ends(top)) {
                stands.set(top);
            }
        }
    }

    private Following.Said said(int slot) {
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
        int[] bids = Arrays.stream(slots)
                .filter(slot -> switch (standing(slot, before.standing(slot))) {
                    case FUNDED, UNFUNDED -> true;
                    default -> false;
                })
                .toArray();
        for (int bid : bids) {
            judged.set(bid);
            stands.set(bid);
        }
        register.sortByRank(bids);
        LineRules.fund(this, bids, before.fundsCents(key), unfunded::set);
    }
}
