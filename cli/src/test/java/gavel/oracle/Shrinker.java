package gavel.oracle;

import gavel.oracle.history.Ask;
import gavel.oracle.history.Fault;
import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import gavel.oracle.history.Step.Command;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes a history as short and plain as it can be while it still fails. */
final class Shrinker {
    private Shrinker() {}

    /** @param step the one, counted from 1, at which it fails */
    static List<Step> shrink(List<Step> history, int step, Predicate<List<Step>> fails) {
        return shrink(history.subList(0, isPossible(history.subList(0, step)) ? step : step + 1), fails);
    }

    private static List<Step> shrink(List<Step> history, Predicate<List<Step>> fails) {
        for (List<Step> simpler : simpler(history)) {
            if (isPossible(simpler) && fails.test(simpler)) {
                return shrink(simpler, fails);
            }
        }
        return history;
    }

    /** Only another machine's command, or an order, overlaps a command that waits. */
    private static boolean isPossible(List<Step> history) {
        return IntStream.range(0, history.size())
                .allMatch(i -> !(history.get(i) instanceof Command command
                                && command.fault().overlapsNext())
                        || (i + 1 < history.size() && overlaps(history.get(i + 1), command)));
    }

    private static boolean overlaps(Step step, Command waiting) {
        return switch (step) {
            case Command next -> next.machine() != waiting.machine() && next.fault() == Fault.NONE;
            case Step.Event event -> event.isOrder();
        };
    }

    private static List<List<Step>> simpler(List<Step> history) {
        return Stream.of(
                        edits(history, _ -> Stream.of(List.of())),
                        plainerRows()
                                .map(plainer -> history.stream()
                                        .map(step -> withRows(step, plainer))
                                        .toList()),
                        edits(
                                history,
                                step -> step instanceof Command command
                                        ? plainer(command).map(List::of)
                                        : Stream.empty()))
                .flatMap(Function.identity())
                .filter(edited -> !edited.equals(history))
                .distinct()
                .toList();
    }

    private static Stream<Step> plainer(Command it) {
        Stream<List<Row>> fewerRows = edits(it.rows(), _ -> Stream.of(List.of()))
                .filter(rows -> !rows.isEmpty() || it.verb() == Step.Verb.SET || it.verb() == Step.Verb.SET_BORDER);
        return Stream.of(
                        Stream.of(
                                new Command(it.machine(), it.via(), Fault.NONE, it.verb(), it.rows()),
                                new Command(Step.Machine.MAIN, it.via(), it.fault(), it.verb(), it.rows()),
                                new Command(it.machine(), Step.Via.COMMAND, it.fault(), it.verb(), it.rows()),
                                new Command(
                                        it.machine(),
                                        it.via(),
                                        it.fault(),
                                        it.verb().places() ? Step.Verb.PLACE : it.verb(),
                                        it.rows())),
                        fewerRows.map(it::with),
                        plainerRows().map(plainer -> withRows(it, plainer)))
                .flatMap(Function.identity());
    }

    private static Stream<UnaryOperator<Row>> plainerRows() {
        return Stream.of(
                row -> new Row(row.lot(), row.ask(), "", row.line(), row.deposit(), row.slotOf()),
                row -> new Row(row.lot(), row.ask(), row.reference(), 0, row.deposit(), row.slotOf()),
                row -> new Row(row.lot(), row.ask(), row.reference(), row.line(), 0, row.slotOf()),
                row -> row.asking(row.ask(), Ask.NONE));
    }

    private static Step withRows(Step step, UnaryOperator<Row> change) {
        return step instanceof Command command
                ? command.with(command.rows().stream().map(change).toList())
                : step;
    }

    /** The list with each of its items in turn replaced in each of these ways. */
    private static <T> Stream<List<T>> edits(List<T> list, Function<T, Stream<List<T>>> replacements) {
        return IntStream.range(0, list.size())
                .map(i -> list.size() - 1 - i)
                .boxed()
                .flatMap(i -> replacements
                        .apply(list.get(i))
                        .map(items -> Stream.of(list.subList(0, i), items, list.subList(i + 1, list.size()))
                                .flatMap(List::stream)
                                .toList()));
    }
}
