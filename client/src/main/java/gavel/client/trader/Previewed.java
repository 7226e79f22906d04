package gavel.client.trader;

import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Compares the bids with what a request's preview showed of them. A request that had no preview passes. */
record Previewed(View view, Consent consent) {
    /** A mistake for each lot where the steps would override something that the preview did not show. */
    Stream<String> outdated(List<Step> steps) {
        return steps.stream()
                .filter(step -> consent.shown().isPresent()
                        && step.action() != Action.REPEAT
                        && step.action() != Action.LEAVE_OUT)
                .filter(step -> !isAsShown(view.line(step.id())))
                .map(Step::lot)
                .distinct()
                .map("your bids on %s have changed since the preview"::formatted);
    }

    private boolean isAsShown(LineView line) {
        Optional<Word> now = line.top().filter(word -> !word.isWithdrawal());
        Optional<Word> then = line.all().stream()
                .filter(word -> consent.shown().orElseThrow().contains(word.slot))
                .findFirst()
                .filter(word -> !word.isWithdrawal());
        return now.equals(then)
                || (now.isPresent()
                        && then.isPresent()
                        && now.get().saysTheSame(then.get())
                        && view.references().areAlike(now.get(), then.get()));
    }
}
