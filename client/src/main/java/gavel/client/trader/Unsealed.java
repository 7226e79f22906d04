package gavel.client.trader;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The drafts of the requests that share a write. They are sealed together, which costs each a quarter as much. Only for a turn. */
final class Unsealed {
    private final OwnAuction auction;
    private final List<Draft> drafts = new ArrayList<>();
    /** For each draft, its request's words. */
    private final List<List<Word>> owners = new ArrayList<>();

    private final Set<String> lots = new HashSet<>();

    Unsealed(OwnAuction auction) {
        this.auction = auction;
    }

    /** Returns a list that has their words once they are sealed, at the latest when the write ends. */
    List<Word> add(List<Draft> more) {
        List<Word> words = new ArrayList<>();
        for (Draft draft : more) {
            drafts.add(draft);
            owners.add(words);
            lots.add(draft.id().lot());
        }

        return words;
    }

    /** Whether a plan that did not see these drafts would have been the same if it had. */
    boolean isApartFrom(Planner.Planned planned) {
        return drafts.isEmpty()
                || (planned.isClean()
                        && !planned.spends()
                        && Stream.concat(
                                        planned.steps().stream().map(Plan.Step::lot),
                                        planned.drafts().stream()
                                                .map(draft -> draft.id().lot()))
                                .noneMatch(lots::contains));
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
        lots.clear();
    }
}
