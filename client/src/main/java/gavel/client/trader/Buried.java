package gavel.client.trader;

import gavel.wire.Digest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the entries that are only history: the border's books that later ones have swept from all their lots, and single entries. A line keeps its words down to the first with a receipt that differs from what
 * stands: they give its rank in a tie, and the bid that a withdrawal ended. It also keeps one bid for each reference that it has had,
 * so that a name finds what it did, its last tied change, so that a book beneath that is noticed, and whatever lacks a receipt.
 */
final class Buried {
    private Buried() {}

    /** Their slots. In listings before 6.0.0, across keys, and where a book has overtaken a change, an earlier word can bear on a later one, so there are none. */
    static Set<Digest> in(Words listing) {
        Set<Digest> slots = new HashSet<>();
        if (!listing.mayHaveChosenLines() && listing.hasOneKey()) {
            Map<String, Long> swept = new HashMap<>();
            listing.lines().lots().stream()
                    .filter(lot -> !listing.tied().hasOvertakenChange(lot))
                    .forEach(lot -> {
                        listing.on(lot).values().forEach(line -> add(line, slots));
                        listing.lines()
                                .sweeps(lot)
                                .filter(sweep -> sweep.isInAPart() && sweep.isProven())
                                .forEach(sweep -> swept.merge(lot, sweep.precedence.revision(), Math::max));
                    });
            listing.sets()
                    .borderBooks()
                    .filter(rows -> rows.stream()
                            .allMatch(row -> row.precedence.revision() < swept.getOrDefault(row.id.lot(), 0L)))
                    .forEach(rows -> rows.forEach(row -> slots.add(row.slot)));
        }
        return slots;
    }

    private static void add(List<Word> line, Set<Digest> slots) {
        Set<Map.Entry<Long, String>> names = new HashSet<>();
        Word firm = null;
        boolean isPast = false;
        boolean hasTie = false;
        for (Word word : line) {
            if (word.isProven()) {
                boolean isSingle = !word.isInSet() && !word.sweeps();
                boolean hasNewName =
                        isSingle && !word.isWithdrawal() && names.add(Map.entry(word.sealedMark, word.reference));
                if (isPast && isSingle && !hasNewName && (hasTie || !word.isTied())) {
                    slots.add(word.slot);
                }
                hasTie |= word.isTied();
                firm = firm == null ? word : firm;
                isPast |= !firm.saysTheSame(word);
            }
        }
    }
}
