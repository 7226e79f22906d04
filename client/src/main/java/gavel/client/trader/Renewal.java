package gavel.client.trader;

import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The second giving of a request whose first entries could not be confirmed, though validators answer now. */
final class Renewal {
    private Renewal() {}

    /** A change names its bids by their lines, since its lot or reference may mean another bid by now. */
    static Request pinned(Request request, Outcome first) {
        List<Step> steps = first.rows().stream()
                .map(Outcome.Row::step)
                .filter(Renewal::isRenewed)
                .toList();
        return switch (request) {
            case Request.Replace _ ->
                new Request.Replace(steps.stream()
                        .map(step -> new Repricing(
                                name(step),
                                step.amount().orElseThrow(),
                                Optional.of(step.deposit())
                                        .filter(it -> !step.from()
                                                .map(OwnBid::deposit)
                                                .equals(Optional.of(it)))))
                        .toList());
            case Request.Withdraw _ ->
                new Request.Withdraw(steps.stream().map(Renewal::name).toList());
            case Request.Place _, Request.Again _ -> request;
        };
    }

    /** The steps of the first, which say what the trader changed, with the verdicts of the second. */
    static Outcome merged(Request request, Outcome first, Outcome second) {
        if (request instanceof Request.Again) {
            return second;
        }
        Iterator<Outcome.Row> renewed = second.rows().iterator();
        List<Outcome.Row> rows = first.rows().stream()
                .map(row ->
                        request instanceof Request.Place || isRenewed(row.step()) ? merged(row, renewed.next()) : row)
                .toList();
        Caveats caveats = second.caveats();
        List<String> alerts = Stream.concat(first.caveats().alerts().stream(), caveats.alerts().stream())
                .distinct()
                .toList();
        return new Outcome(
                second.auction(), rows, new Caveats(caveats.doubt(), caveats.excess(), alerts, caveats.notes()));
    }

    private static Outcome.Row merged(Outcome.Row first, Outcome.Row second) {
        return second.step().action() == Action.PASS_OVER && first.step().action() != Action.PASS_OVER
                ? new Outcome.Row(first.step(), Verdict.OVERRIDDEN, second.bid(), Optional.of(Verdicts.OVERRIDDEN))
                : new Outcome.Row(first.step(), second.verdict(), second.bid(), second.why());
    }

    private static boolean isRenewed(Step step) {
        return step.action() != Action.LEAVE_OUT && step.action() != Action.PASS_OVER;
    }

    private static BidName name(Step step) {
        return BidName.onLine(step.lot(), step.line());
    }
}
