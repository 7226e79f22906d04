package gavel.client.trader;

import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The drafts of the requests that share a write. They are sealed together, which costs each a quarter as much. Only for a turn. */
final class Unsealed {
    private final OwnAuction auction;
    private final List<Draft> drafts = new ArrayList<>();
    /** For each draft, its request's words. */
    private final List<List<Word>> owners = new ArrayList<>();

    /** Each line's latest. */
    private final Map<LineId, Draft> lines = new HashMap<>();

    /** Each with whether a draft sweeps it. */
    private final Map<String, Boolean> lots = new HashMap<>();

    private final Map<String, Set<Map.Entry<Line, Long>>> namesByLot = new HashMap<>();

    private BigInteger riseCents = BigInteger.ZERO;

    Unsealed(OwnAuction auction) {
        this.auction = auction;
    }

    /** Returns a list that has the drafts' words once they are sealed, at the latest when the write ends. */
    List<Word> add(Planner.Planned planned) {
        riseCents = riseCents.add(planned.riseCents().max(BigInteger.ZERO));
        List<Word> words = new ArrayList<>();
        for (Draft draft : planned.drafts()) {
            drafts.add(
                    lines.compute(draft.id(), (_, earlier) -> apart(earlier == null ? draft : draft.above(earlier))));
            owners.add(words);
            lots.merge(draft.id().lot(), draft.scope().equals(Scope.SWEEP), Boolean::logicalOr);
        }
        return words;
    }

    /**
     * A tied change names its bid by a header's line and revision. Once a book has moved a change, bids on two lines can have one
     * line in their headers, so they must not have one revision too.
     */
    private Draft apart(Draft draft) {
        Words known = auction.store.words();
        String lot = draft.id().lot();
        if (draft.original().isPresent() || !known.tied().hasOvertakenChange(lot)) {
            return draft;
        }
        Set<Map.Entry<Line, Long>> taken = namesByLot.computeIfAbsent(
                lot,
                _ -> known.lines()
                        .words(lot)
                        .map(word -> Map.entry(word.header(), word.precedence.revision()))
                        .collect(Collectors.toCollection(HashSet::new)));
        Draft free = draft;
        while (!taken.add(Map.entry(free.header(), free.revision().value()))
                && free.revision().value() < Revision.MOST) {
            free = free.above(free);
        }
        return free;
    }

    /** How much more of the funds they may need. */
    BigInteger riseCents() {
        return riseCents;
    }

    /**
     * Whether a plan that saw only {@link #riseCents} of these drafts would have been the same if it had seen all.
     *
     * @param byLine whether it depends only on its own lines, unless it sweeps a lot
     */
    boolean isApartFrom(Planner.Planned planned, boolean byLine) {
        Predicate<Draft> meets = draft -> (byLine && !draft.scope().equals(Scope.SWEEP))
                ? lines.containsKey(draft.id()) || lots.getOrDefault(draft.id().lot(), false)
                : lots.containsKey(draft.id().lot());
        return drafts.isEmpty()
                || (planned.isClean()
                        && planned.drafts().stream().noneMatch(meets)
                        && (byLine
                                || planned.steps().stream().map(Plan.Step::lot).noneMatch(lots::containsKey)));
    }

    /**
     * Whether such a plan of rows to put would have differed only in its steps and in its revisions, which {@link #add} raises.
     * So a program that changes its last bid with each put still has them sealed together.
     */
    boolean isOverriddenBy(Planner.Planned planned, Timing timing) {
        return planned.isClean()
                // A row that is kept has not been looked at for slips.
                && planned.steps().stream().noneMatch(step -> step.action() == Plan.Action.KEEP)
                && planned.drafts().stream()
                        .allMatch(draft -> draft.scope().equals(Scope.LINE)
                                && !lots.getOrDefault(draft.id().lot(), false)
                                && overrides(draft, timing));
    }

    /** A row on a named line may take its mark from the one before. */
    private boolean overrides(Draft draft, Timing timing) {
        Draft earlier = lines.get(draft.id());
        return earlier == null || (draft.id().line().number().isPresent() && timing.follows(earlier.origin()));
    }

    void seal() {
        if (drafts.isEmpty()) {
            return;
        }

        Terms terms = auction.store.words().terms().orElseThrow();
        List<Fact.Sealed> sealed =
                auction.trader.sealing(auction.id).seal(drafts, auction.key(), terms, auction.trader.writeOnly);
        for (int i = 0; i < sealed.size(); i++) {
            owners.get(i).add(auction.store.add(sealed.get(i)));
        }

        drafts.clear();
        owners.clear();
        lines.clear();
        lots.clear();
        namesByLot.clear();
        riseCents = BigInteger.ZERO;
    }
}
