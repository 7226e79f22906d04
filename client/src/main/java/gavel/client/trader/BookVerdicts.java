package gavel.client.trader;

import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.Plan.Step;
import gavel.protocol.ledger.Stage;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Compares the account's bids with a book, once its commit has been sent and the cluster has been read again.
 *
 * @param unsure why the book may not stand, if its commit has no receipt or that read reached no quorum
 */
record BookVerdicts(List<Step> steps, View view, Optional<String> unsure) {
    List<Outcome.Row> rows() {
        return steps.parallelStream().map(this::row).toList();
    }

    /** Bids that the book does not have, as when another machine set its own at the same moment. */
    List<Word> others() {
        Set<LineId> planned = steps.stream().map(Verdicts::line).collect(Collectors.toSet());
        return view.lines()
                .filter(line -> !planned.contains(line.id()))
                .flatMap(line -> line.possibleBid().stream())
                .toList();
    }

    List<String> alerts() {
        List<Word> others = others();
        if (!others.isEmpty()) {
            return List.of(
                    "the account has %d more than the book's bids, the first on %s, from an instruction that no read had shown: set the book again"
                            .formatted(others.size(), others.getFirst().id.lot()));
        }
        return view.uncommitted(_ -> unsure.isEmpty()).stream().toList();
    }

    private Outcome.Row row(Step step) {
        LineView line = view.line(Verdicts.line(step));
        Optional<String> whyVoid = line.top().isPresent()
                ? Optional.empty()
                : view.wordsOn(line.id()).stream().findFirst().flatMap(view::whyVoid);
        Optional<OwnBid> bid = line.bid();
        if (unsure.isPresent()) {
            // Until the commit is known, the line shows the bid from before the book.
            Optional<OwnBid> meant =
                    bid.filter(it -> step.ask().isEmpty() || it.ask().equals(step.ask()));
            return new Outcome.Row(
                    step, Verdict.UNCONFIRMED, meant.map(it -> it.answering(step.reference(), true)), unsure);
        } else if (whyVoid.isPresent()) {
            return new Outcome.Row(step, Verdict.REFUSED, bid, whyVoid);
        } else if (view.auction().stage() == Stage.CANCELLED) {
            return new Outcome.Row(step, Verdict.WAITING, bid, Optional.of(Verdicts.WAITS));
        } else if (line.firm()
                .filter(firm -> line.downTo(firm).stream().allMatch(word -> word.hasFailed() || says(word, step)))
                .isEmpty()) {
            return new Outcome.Row(step, Verdict.OVERRIDDEN, bid, Optional.of(Verdicts.OVERRIDDEN));
        }
        return new Outcome.Row(
                step, Verdict.DONE, bid.map(it -> it.answering(step.reference(), false)), Optional.empty());
    }

    private static boolean says(Word word, Step step) {
        return step.amount().isEmpty()
                ? word.isWithdrawal()
                : word.amount.equals(step.ask()) && word.deposit.equals(step.deposit());
    }
}
