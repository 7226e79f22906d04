package gavel.client.trader;

import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.wire.Digest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Compares the bids with what a request's preview showed of them. A request that had no preview passes every check. */
final class Previewed {
    private static final Set<Action> IDLE = Set.of(Action.REPEAT, Action.PASS_OVER, Action.LEAVE_OUT);

    private final View view;
    private final Optional<Set<Digest>> shown;
    private final Map<String, Boolean> showedABid = new HashMap<>();

    Previewed(View view, Consent consent) {
        this.view = view;
        this.shown = consent.shown();
    }

    /** Whether a name has found a new bid, on a lot where the preview showed another. A new amount makes no new bid. */
    boolean isAnotherBid(LineView line) {
        return shown.isPresent()
                && line.isWanted()
                && line.ofPresentMark().stream().noneMatch(this::wasShown)
                && showedABid.computeIfAbsent(
                        line.id().lot(),
                        lot -> view.wordsOn(lot).anyMatch(word -> !word.isWithdrawal() && wasShown(word)));
    }

    /** A mistake for each lot where the steps would override something that the preview did not show. */
    Stream<String> outdated(List<Step> steps) {
        return steps.stream()
                .filter(step -> shown.isPresent() && !IDLE.contains(step.action()))
                .filter(step -> !isAsShown(view.line(Verdicts.line(step))))
                .map(Step::lot)
                .distinct()
                .map("your bids on %s have changed since the preview"::formatted);
    }

    private boolean isAsShown(LineView line) {
        Optional<Word> now = line.top().filter(word -> !word.isWithdrawal());
        Optional<Word> then =
                line.all().stream().filter(this::wasShown).findFirst().filter(word -> !word.isWithdrawal());
        return now.equals(then)
                || (now.isPresent()
                        && then.isPresent()
                        && now.get().saysTheSame(then.get())
                        && line.continues(now.get(), then.get()));
    }

    private boolean wasShown(Word word) {
        return shown.orElseThrow().contains(word.slot);
    }
}
