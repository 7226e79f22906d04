package gavel.client.trader;

import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The second giving of a request whose first entries could not be confirmed, though validators answer now. */
final class Renewal {
    private Renewal() {}

    /** A lot alone may mean another line by now, so it is held to the one that it found. A reference follows its bid. */
    static Request pinned(Request request, Outcome first) {
        return switch (request) {
            case Request.Replace(List<Repricing> rows) ->
                new Request.Replace(pinned(
                        rows,
                        first,
                        (row, step) -> new Repricing(
                                pinned(row.bid(), step),
                                row.amount(),
                                row.quantity(),
                                row.deposit(),
                                Optional.empty())));
            case Request.Withdraw(List<BidName> names) ->
                new Request.Withdraw(pinned(
                        names, first, (name, step) -> pinned(name.isOnlyLot() ? BidName.of(step.lot()) : name, step)));
            case Request.Place _, Request.Again _, Request.Book _ -> request;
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
        return new Outcome(second.auction(), rows, caveats(first, second));
    }

    private static Caveats caveats(Outcome first, Outcome second) {
        Caveats caveats = second.caveats();
        List<String> alerts = Stream.concat(first.caveats().alerts().stream(), caveats.alerts().stream())
                .distinct()
                .toList();
        return new Caveats(caveats.doubt(), caveats.excess(), alerts, caveats.notes());
    }

    private static Outcome.Row merged(Outcome.Row first, Outcome.Row second) {
        if (second.verdict() == Verdict.LEFT_OUT) {
            return second;
        }
        return second.step().action() == Action.PASS_OVER && first.step().action() != Action.PASS_OVER
                ? new Outcome.Row(first.step(), Verdict.OVERRIDDEN, second.bid(), Optional.of(Verdicts.OVERRIDDEN))
                : new Outcome.Row(first.step(), second.verdict(), second.bid(), second.why());
    }

    private static boolean isRenewed(Step step) {
        return step.action() != Action.LEAVE_OUT && step.action() != Action.PASS_OVER;
    }

    private static <T> List<T> pinned(List<T> rows, Outcome first, BiFunction<T, Step, T> pin) {
        return IntStream.range(0, rows.size())
                .filter(i -> isRenewed(first.rows().get(i).step()))
                .mapToObj(i -> pin.apply(rows.get(i), first.rows().get(i).step()))
                .toList();
    }

    private static BidName pinned(BidName name, Step step) {
        boolean isReference = !name.reference().isEmpty()
                || (!step.reference().isEmpty() && name.which().equals(step.reference()));
        return new BidName(
                name.which(), step.lot(), name.reference(), isReference ? name.line() : step.line(), name.row());
    }
}
