package gavel.client.trader;

import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.protocol.Money;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Plans a whole book: the one set that makes the account's bids equal to the rows, whatever was said before. */
final class Booking {
    /** What validators see of a bid, beside its lot and line. */
    private record Looks(long name, Money deposit) {}

    private final Planner planner;
    private final View view;
    private final Timing timing;
    private final List<Wish> wishes;
    /** By row. They are most of the work, and are made side by side. */
    private final Map<Integer, Supplier<Step>> steps = new TreeMap<>();

    private final List<Step> withdrawals = new ArrayList<>();

    /** A set has one revision, which is known only once every line has been seen. */
    private final List<Function<Revision, Draft>> members = new ArrayList<>();

    private final Origin origin;

    /** By row, once its lot is known to be listed. A row that names no bid has none yet. */
    private final long[] marks;

    Booking(Planner planner, List<Wish> wishes) {
        this.planner = planner;
        this.view = planner.view;
        this.timing = planner.setting.timing();
        this.wishes = wishes;
        this.marks = new long[wishes.size()];
        this.origin = timing.origin();
    }

    void plan() {
        Map<String, List<Integer>> byLot = planner.byLot(wishes);
        view.lots().filter(lot -> planner.unlisted(lot).isEmpty()).forEach(lot -> byLot.putIfAbsent(lot, List.of()));
        List.copyOf(byLot.entrySet()).parallelStream().forEach(lot -> mark(lot.getKey(), lot.getValue()));
        byLot.forEach(this::plan);
        if (members.isEmpty()) {
            // A commit needs a member.
            planner.setting.terms().listing().lots().stream()
                    .filter(lot -> planner.unlisted(lot.name()).isEmpty())
                    .findFirst()
                    .map(lot -> view.line(new LineId(lot.name(), Line.FIRST)))
                    .ifPresent(line -> stage(line, Optional.empty(), Money.ZERO, Word.GUARD, ""));
        }
        List<Word> latest = Stream.concat(
                        view.lines().flatMap(line -> line.highest().stream()),
                        view.staged().values().stream().flatMap(lot -> lot.values().stream()))
                .toList();
        if (latest.stream().anyMatch(word -> timing.orderOf(word) != Timing.Order.EARLIER)) {
            planner.mistake(
                    Optional.empty(),
                    "the account's bids were changed while this book waited, or too shortly before to tell: give it again if you still mean it");
        }

        steps.values().parallelStream().map(Supplier::get).toList().forEach(planner::add);
        withdrawals.forEach(planner::add);
        Revision revision = Planner.above(latest.stream(), timing.revision());
        members.forEach(member -> planner.copy(member.apply(revision)));
    }

    private void plan(String lot, List<Integer> rows) {

        Map<Line, Integer> taken = chooseLines(lot, rows);
        markUnnamed(lot, rows);
        Set<Line> lines = new LinkedHashSet<>(taken.keySet());
        view.on(lot).forEach(line -> lines.add(line.id().line()));

        for (Line number : lines) {
            LineView line = view.line(new LineId(lot, number));

            Integer row = taken.get(number);
            if (row != null) {
                set(line, row);
            } else if (line.isLive()) {
                withdraw(line);
            }
        }
    }

    /** Which lines are used, and with which marks and deposits, is settled before any amount is looked at. */
    private Map<Line, Integer> chooseLines(String lot, List<Integer> rows) {
        Map<Line, Integer> taken = new TreeMap<>();
        List<Integer> left = new ArrayList<>();
        for (int row : rows) {
            Wish wish = wishes.get(row);
            if (wish.line().isEmpty()) {
                left.add(row);
            } else if (taken.putIfAbsent(Line.parse(wish.line()), row) != null) {
                planner.mistake(wish.row(), wish.sharesLine());
            }
        }
        // The largest deposits go together, so a book that lowers them all raises none on its line.
        left.sort(Comparator.comparing((Integer row) -> looks(row).deposit()).reversed());
        keepLines(lot, left, taken, top -> new Looks(top.name(), top.deposit), this::looks);
        // A change that names the reference may have to go without a read, to the line that its folder last saw.
        keepLines(lot, left, taken, Word::name, row -> marks[row]);
        // Validators that have no room for a new bid still take a change.
        keepLines(lot, left, taken, _ -> true, _ -> true);
        long number = 1;
        left.sort(null);
        for (int row : left) {
            while (taken.putIfAbsent(Line.numbered(number), row) != null) {
                number++;
            }
        }
        taken.entrySet().stream()
                .filter(entry -> wishes.get(entry.getValue()).line().isEmpty())
                .collect(Collectors.groupingBy(
                        entry -> looks(entry.getValue()), Collectors.mapping(Map.Entry::getKey, Collectors.toList())))
                .values()
                .forEach(alike -> keepTies(lot, alike, taken));
        return taken;
    }

    private Looks looks(int row) {
        Wish wish = wishes.get(row);
        return new Looks(
                marks[row],
                wish.deposit()
                        .or(() -> planner.standardDeposit(planner.setting.terms(), wish.lot()))
                        .orElse(Money.ZERO));
    }

    /** Rows that look alike can change places unseen. Each goes to a bid that asks the same, and so keeps its rank in a tie. */
    private void keepTies(String lot, List<Line> alike, Map<Line, Integer> taken) {
        Map<Optional<Ask>, Deque<Integer>> rows = alike.stream()
                .map(taken::get)
                .collect(Collectors.groupingBy(
                        row -> Optional.of(wishes.get(row).ask()), Collectors.toCollection(ArrayDeque::new)));
        Deque<Line> changed = new ArrayDeque<>();
        for (Line line : alike) {
            Deque<Integer> same =
                    rows.get(view.line(new LineId(lot, line)).top().flatMap(top -> top.amount));
            if (same == null || same.isEmpty()) {
                changed.add(line);
            } else {
                taken.put(line, same.remove());
            }
        }
        rows.values().stream().flatMap(Deque::stream).sorted().forEachOrdered(row -> taken.put(changed.remove(), row));
    }

    private <K> void keepLines(
            String lot, List<Integer> rows, Map<Line, Integer> taken, Function<Word, K> ofBid, IntFunction<K> ofRow) {
        if (rows.isEmpty()) {
            return;
        }
        Map<K, Deque<Line>> free = bidsOn(lot)
                .filter(bid -> !taken.containsKey(bid.id.line()))
                .sorted(Comparator.comparing((Word bid) -> bid.deposit).reversed())
                .collect(Collectors.groupingBy(
                        ofBid, Collectors.mapping(bid -> bid.id.line(), Collectors.toCollection(ArrayDeque::new))));
        if (!free.isEmpty()) {
            rows.removeIf(row -> {
                Optional<Line> line =
                        Optional.ofNullable(free.get(ofRow.apply(row))).map(Deque::poll);
                line.ifPresent(it -> taken.put(it, row));
                return line.isPresent();
            });
        }
    }

    private Stream<Word> bidsOn(String lot) {
        return view.on(lot).stream().filter(LineView::isWanted).flatMap(line -> line.top().stream());
    }

    private void set(LineView line, int row) {
        Wish wish = wishes.get(row);
        planner.depositFor(wish).ifPresent(deposit -> {
            Optional<Ask> ask = Optional.of(wish.ask());
            Optional<Word> same = line.firm().filter(firm -> firm.amount.equals(ask) && firm.deposit.equals(deposit));
            String reference = planner.namesake(wish).map(view::reference).orElse(wish.reference());
            // An unchanged row is sealed too, to override an earlier change that no read shows yet.
            stage(line, ask, deposit, marks[row], reference);
            Action action =
                    same.isPresent() ? Action.KEEP : line.possibleBid().isPresent() ? Action.REPLACE : Action.PLACE;
            List<Slip> slips = same.isPresent() ? List.of() : planner.slips(wish, deposit);
            steps.put(
                    row,
                    () -> Planner.step(action, line, reference, ask, deposit, slips)
                            .placedBeside(List.of(), action != Action.PLACE));
        });
    }

    /** The commit's sweep ends any bid but a plain one, so that a book needs room only for its rows. */
    private void withdraw(LineView line) {
        String reference = line.top().map(view::reference).orElse("");
        if (line.all().getLast().precedence.revision() == 0) {
            stage(line, Optional.empty(), Money.ZERO, line.top().orElseThrow().mark, reference);
        }
        withdrawals.add(Planner.step(Action.WITHDRAW, line, reference, Optional.empty(), Money.ZERO, List.of()));
    }

    private void stage(LineView line, Optional<Ask> ask, Money deposit, long mark, String reference) {

        members.add(dated ->
                new Draft(line.id(), dated, mark, ask, deposit, reference, origin, Scope.LINE, Optional.empty()));
    }

    private void mark(String lot, List<Integer> rows) {
        for (int row : rows) {
            Wish wish = wishes.get(row);
            marks[row] =
                    planner.namesake(wish).map(bid -> bid.mark).orElseGet(() -> planner.mark(lot, wish.reference()));
        }
    }

    /**
     * A row with no reference or line is a new bid, since to say which step it was would show whether its price has changed. But a
     * lot's only row is its only bid.
     */
    private void markUnnamed(String lot, List<Integer> rows) {
        List<Word> bids = bidsOn(lot).limit(2).toList();
        boolean isOneForOne =
                rows.size() == 1 && bids.size() == 1 && !bids.getFirst().isNamed();
        for (int row : rows) {
            Wish wish = wishes.get(row);
            if (wish.reference().isEmpty() && planner.namesake(wish).isEmpty()) {
                marks[row] = isOneForOne && wish.line().isEmpty() ? bids.getFirst().mark : Planner.randomMark();
            }
        }
    }
}
