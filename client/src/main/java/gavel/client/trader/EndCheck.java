package gavel.client.trader;

import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.protocol.Money;
import gavel.protocol.bid.Line;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Whether what stands equals what was asked. Every request ends here, and nothing else can call one a success. It looks at the
 * bids, and not at how they came about.
 */
final class EndCheck {
    private final Optional<Request> request;
    private final Map<String, Set<Line>> expected;
    private final View view;
    private final Set<LineId> asked;
    private final Finder finder;

    /**
     * @param request empty for a resend
     * @param expected as in {@link Planner.Planned}
     * @param asked the lines that the request's rows are about
     */
    EndCheck(Optional<Request> request, Map<String, Set<Line>> expected, View view, Set<LineId> asked) {
        this.request = request;
        this.expected = expected;
        this.view = view;
        this.asked = asked;
        this.finder = new Finder(view);
    }

    /**
     * Whether the line is as the step asks, whichever of its entries in doubt arrive.
     *
     * @param own the step's word. Without a receipt at or above it, an earlier instruction that is on its way could still win
     */
    boolean holds(Step step, LineView line, Optional<Word> own) {
        if (own.filter(view::isAside).isPresent()) {
            return own.get().isProven()
                    && view.counts(own.get())
                    && view.ofBid(own.get())
                            .noneMatch(bid -> view.line(bid.id).possibleBid().equals(Optional.of(bid)));
        }
        return line.firm()
                .filter(firm -> !firm.exceedsItsDeposit()
                        && own.map(it -> line.downTo(it).contains(firm)).orElse(true)
                        && line.downTo(firm).stream()
                                .allMatch(word ->
                                        word.hasFailed() || (says(word, step, own) && hasItsReference(word, own))))
                .isPresent();
    }

    /** Another machine's bid may ask the same, and is still not the one that the trader knows by this reference. */
    boolean hasItsReference(Word word, Optional<Word> own) {
        return word.isWithdrawal() || own.filter(Word::isNamed).stream().allMatch(bid -> view.isOneBid(bid, word));
    }

    /** A bid on another line that a withdrawal's name still finds. */
    Optional<Word> missedBy(int row) {
        return request.orElse(null) instanceof Request.Withdraw(List<BidName> names)
                ? beside(finder.find(names.get(row), Set.of()).lines().stream()).findFirst()
                : Optional.empty();
    }

    /** How the account's other bids differ from what the request meant. */
    List<String> differences() {
        return switch (request.orElse(null)) {
            case Request.Book _ -> besideBook().stream().toList();
            case Request.Again _ -> stillWaiting().stream().toList();
            case null, default -> besideSoleBids();
        };
    }

    static boolean says(Word word, Step step, Optional<Word> own) {
        if (step.action() == Action.WITHDRAW) {
            return word.isWithdrawal();
        } else if (step.action() == Action.PASS_OVER || step.amount().isEmpty()) {
            // It asks only that the line's last word be finished.
            return own.filter(word::saysTheSame).isPresent();
        }
        // A change that keeps its bid's deposit may have followed a lowering of that.
        Money deposit = own.map(it -> it.deposit).orElse(step.deposit());
        return word.amount.equals(step.ask()) && word.deposit.equals(deposit);
    }

    private Optional<String> besideBook() {
        List<Word> others = beside(view.lines()).toList();
        return others.stream()
                .findFirst()
                .map(first ->
                        "the account has %d more than the book's bids, the first on %s, from an instruction that no read had shown: set the book again"
                                .formatted(others.size(), first.id.lot()));
    }

    private Optional<String> stillWaiting() {
        return view.lines()
                .filter(line -> !asked.contains(line.id()))
                .flatMap(line -> line.bid().stream())
                .filter(bid -> bid.state() == OwnBid.State.WAITING)
                .findFirst()
                .map(bid ->
                        "a bid on %s still waits, since no read had shown it: give this again".formatted(bid.lot()));
    }

    /** Another machine may have bid on a lot since the plan, or before it and unseen. */
    private List<String> besideSoleBids() {
        return beside(expected.entrySet().stream()
                        .flatMap(lot -> view.on(lot.getKey()).stream()
                                .filter(line ->
                                        !lot.getValue().contains(line.id().line()))))
                .map(bid -> "the account has another bid%s on %s, in slot %s"
                        .formatted(bid.amount.map(amount -> " of " + amount).orElse(""), bid.id.lot(), bid.slot))
                .toList();
    }

    private Stream<Word> beside(Stream<LineView> lines) {
        return lines.filter(line -> !asked.contains(line.id())).flatMap(line -> line.possibleBid().stream());
    }
}
