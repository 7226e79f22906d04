package gavel.client.trader;

import gavel.protocol.bid.Scope;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The drafts of the requests that share a write. They are sealed together, which costs each a quarter as much. Only for a turn. */
final class Unsealed {
    private final OwnAuction auction;
    private final List<Draft> drafts = new ArrayList<>();
    /** For each draft, its request's words. */
    private final List<List<Word>> owners = new ArrayList<>();

    private final Set<LineId> lines = new HashSet<>();

    /** Each with whether a draft sweeps it. */
    private final Map<String, Boolean> lots = new HashMap<>();

    private BigInteger riseCents = BigInteger.ZERO;

    Unsealed(OwnAuction auction) {
        this.auction = auction;
    }

    /** Returns a list that has the drafts' words once they are sealed, at the latest when the write ends. */
    List<Word> add(Planner.Planned planned) {
        List<Word> words = new ArrayList<>();
        for (Draft draft : planned.drafts()) {
            drafts.add(draft);
            owners.add(words);
            lines.add(draft.id());
            lots.merge(draft.id().lot(), draft.scope().equals(Scope.SWEEP), Boolean::logicalOr);
        }
        riseCents = riseCents.add(planned.riseCents().max(BigInteger.ZERO));
        return words;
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
                ? lines.contains(draft.id()) || lots.getOrDefault(draft.id().lot(), false)
                : lots.containsKey(draft.id().lot());
        return drafts.isEmpty()
                || (planned.isClean()
                        && planned.drafts().stream().noneMatch(meets)
                        && (byLine
                                || planned.steps().stream().map(Plan.Step::lot).noneMatch(lots::containsKey)));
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
        riseCents = BigInteger.ZERO;
    }
}
