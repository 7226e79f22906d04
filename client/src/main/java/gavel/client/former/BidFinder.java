package gavel.client.former;

import gavel.client.former.BidStore.Sealed;
import gavel.client.sheet.Mistakes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Says which bids some names mean. Hold no lock. */
record BidFinder(BidStore store, Comparisons comparisons) {
    /**
     * An entry of each named bid, which goes on naming it whatever the store learns. It asks the cluster only before it
     * would say that there is no such bid.
     *
     * @param isGone whether the caller would say so of a bid that the folder has
     */
    List<Sealed> find(List<BidName> names, Predicate<Family> isGone) {
        List<Sealed> known = store.locked(() -> names.stream()
                        .map(store.families()::named)
                        .anyMatch(named -> named.stream().allMatch(isGone))
                ? List.of()
                : inStore(names));
        if (known.size() == names.size()) {
            return known;
        }
        comparisons.now().require();
        return inStore(names);
    }

    /** The same by the folder alone. It throws {@link Mistakes}. */
    List<Sealed> inStore(List<BidName> names) {
        return store.locked(() -> {
            List<List<Family>> named =
                    names.stream().map(store.families()::named).toList();
            Set<Family> singledOut = new HashSet<>();
            for (int i = 0; i < names.size(); i++) {
                if (!names.get(i).isOnlyLot()) {
                    singledOut.addAll(named.get(i));
                }
            }
            List<String> mistakes = new ArrayList<>();
            Map<Family, BidName> taken = new HashMap<>();
            List<Sealed> bids = new ArrayList<>();
            for (int i = 0; i < names.size(); i++) {
                BidName name = names.get(i);
                List<Family> fitting = named.get(i);
                if (name.isOnlyLot() && fitting.size() > 1 && !singledOut.containsAll(fitting)) {
                    // A file of bids may have given a reference to all on this lot but one.
                    fitting = fitting.stream()
                            .filter(family -> !singledOut.contains(family))
                            .toList();
                }
                try {
                    Family family = Families.only(name, fitting);
                    BidName earlier = taken.putIfAbsent(family, name);
                    if (earlier != null) {
                        mistakes.add(name.mistake("the bid with %s is named twice%s: keep one"
                                .formatted(
                                        name.describe(),
                                        earlier.row()
                                                .map(row -> ", first in row " + row)
                                                .orElse(""))));
                    }
                    bids.add(family.last());
                } catch (IllegalArgumentException e) {
                    mistakes.add(name.mistake(String.valueOf(e.getMessage())));
                }
            }
            if (!mistakes.isEmpty() && store.foundCount() > 0) {
                mistakes.add("this folder is an old copy, and knows the other copy's bids only by lot and slot: "
                        + "'gavel bid list' shows them");
            }
            Mistakes.throwIfAny(Bids.NOTHING_SENT, mistakes);
            return bids;
        });
    }
}
