package gavel.client.former;

import gavel.client.former.BidStore.Sealed;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.Receipt;
import gavel.protocol.tally.Status;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Says how a bid ranks in a tie, as far as the store's receipts and rows show. Hold the store's lock. */
record TieRanks(BidStore store) {
    /** The entry's own: its row's, or else its receipt's. */
    Optional<Rank> own(Sealed entry) {
        return store.verdict(entry).orElse(null) instanceof Note.Revealed revealed
                ? Optional.of(revealed.row().rank())
                : store.receipt(entry).map(Receipt::rank);
    }

    /** The same for a bid that stands, unless it was out when an affirmation of it took effect. Then it has that one's. */
    Optional<Rank> ofStanding(Sealed bid) {
        Optional<Rank> rank = own(bid);
        // Only another copy of the folder can have put it out, since this one would then seal a replacement.
        if (rank.isEmpty() || store.foundCount() == 0) {
            return rank;
        }
        Sealed standing = null;
        for (Sealed entry : inRankOrder(store.families().of(bid))) {
            if (standing == null || standing.revision() == 0 || standing.revision() < entry.revision()) {
                boolean wasOut = standing != null && !store.affirmed(standing).equals(bid);
                if (wasOut && store.affirmed(entry).equals(bid)) {
                    rank = own(entry);
                }
                standing = entry;
            }
        }
        return rank;
    }

    private List<Sealed> inRankOrder(Family family) {
        return family.members().stream()
                .filter(entry -> own(entry).isPresent()
                        && !(store.verdict(entry).orElse(null) instanceof Note.Revealed revealed
                                && revealed.row().status() == Status.UNFUNDED))
                .sorted(Comparator.comparing(entry -> own(entry).orElseThrow()))
                .toList();
    }
}
