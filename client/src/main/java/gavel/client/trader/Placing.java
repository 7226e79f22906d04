package gavel.client.trader;

import gavel.client.legacy.Undated.Reach;
import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.protocol.Money;
import gavel.protocol.bid.Line;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Plans new bids: which of them are repeats, and which lines the others take. */
final class Placing {
    private static final int SHOWN_BESIDE = 10;
    private static final String TAKEN_BACK =
            "it was given before, and then replaced or withdrawn. To place it afresh, give it a new reference";
    private static final String MAY_BE_TAKEN_BACK =
            "a bid on this lot was withdrawn or replaced before the postponement, and the folder lacks the key to read it, so it cannot tell whether this is that bid";
    private static final String BESIDE_STEPS =
            "your curve on this lot has steps that the file lacks, and they would stand too. To replace them, set the whole book, as with 'gavel bid set'";
    private static final String MAY_BE_IN_A_BOOK =
            "a book that may yet count has this bid, and both could stand. Set the whole book instead, as with 'gavel bid set'";
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Gives a hash that is no bid's line, so that validators never see it. */
    private static final int NO_TWIN = -1;

    /** By what validators can tell of a lot's rows. */
    private static final Comparator<Wish> LOOKS = Comparator.comparing(Wish::reference)
            .thenComparing(wish -> wish.deposit().orElse(Money.ZERO));

    /** @param deposit empty for any */
    private record Said(Ask amount, long name, Optional<Money> deposit) {}

    private record Twins(Ask amount, String reference) {}

    private final Planner planner;
    private final View view;
    private final Carrying carrying;
    private final Map<Integer, Step> steps = new TreeMap<>();
    private List<Wish> wishes = List.of();

    Placing(Planner planner) {
        this.planner = planner;
        this.view = planner.view;
        this.carrying = new Carrying(planner);
    }

    void place(List<Wish> all) {
        wishes = all;
        planner.byLot(all).forEach((lot, rows) -> new OnLot(lot).place(rows));
        steps.values().forEach(planner::add);
    }

    /** The rows for one lot. */
    private final class OnLot {
        private final String lot;

        /** The lines that rows of this request have. */
        private final Set<Line> taken = new HashSet<>();

        private final Map<Said, Set<LineView>> everSaid = new HashMap<>();
        private final Map<Map.Entry<Twins, Optional<Money>>, Iterator<LineView>> unmatched = new HashMap<>();
        private final Set<Map.Entry<Twins, LineView>> matched = new HashSet<>();
        private final Map<Twins, Integer> rowsWith = new HashMap<>();
        private final Map<Twins, Integer> nextTwin = new HashMap<>();
        private final Map<Twins, Integer> nextMark = new HashMap<>();

        private final Map<Long, Word> wantedByMark = new HashMap<>();
        private final Set<Said> takenBack = new HashSet<>();

        /** Why each of these rows is left out, unless another places the bid that has replaced it. */
        private final Map<Integer, String> behindWaiting = new HashMap<>();

        private final Set<LineId> repeated = new HashSet<>();

        /** Where a row has found only its old words, and no reference makes it the bid that is there now. */
        private final Set<LineId> passedOver = new HashSet<>();

        /** How many void lines had these as their last words. A book may have moved them there from a line where they ended. */
        private final Map<Said, Integer> stood = new HashMap<>();

        private boolean unreadableTakenBack;
        private boolean namesLineOne;

        // A new bid that took these from a void one would show that it has the same amount.
        private final Set<Long> voidMarks = new HashSet<>();
        private final Set<Line> voidLines = new HashSet<>();

        /** The rows with no reference of a book whose commit may yet come. */
        private final Set<Ask> staged;

        OnLot(String lot) {
            this.lot = lot;
            this.staged = view.staged().getOrDefault(lot, Map.of()).values().stream()
                    .filter(row ->
                            row.hasUnnamedMark() && view.lastWith(lot, row.mark).isEmpty())
                    .flatMap(row -> row.amount.stream())
                    .collect(Collectors.toSet());
            noteTakenBack();
            for (LineView line : view.on(lot)) {
                line.top().filter(_ -> line.isWanted()).ifPresent(top -> wantedByMark.put(top.mark, top));
                for (Word word : line.all()) {
                    if (word.amount.isPresent()) {
                        for (Optional<Money> deposit : List.of(Optional.of(word.deposit), Optional.<Money>empty())) {
                            everSaid.computeIfAbsent(
                                            new Said(word.amount.get(), word.name(), deposit),
                                            _ -> new LinkedHashSet<>())
                                    .add(line);
                        }
                    }
                }
            }
        }

        /**
         * A clean slate brings back no bid that was withdrawn or replaced before it, or whose lot has been withdrawn from
         * since. Only a bar does, since a thief may have been the one to take the bid back.
         */
        private void noteTakenBack() {
            boolean left = view.on(lot).stream()
                    .anyMatch(line -> line.own()
                            .filter(word -> word.mark != Word.GUARD)
                            .reduce((_, lower) -> lower)
                            .filter(Word::isWithdrawal)
                            .isPresent());
            for (LineView line : view.voidOn(lot)) {
                voidLines.add(line.id().line());
                line.own().forEach(word -> voidMarks.add(word.mark));
                List<Word> words = line.all().stream()
                        .filter(word -> !view.isBarred(word) && !word.wasRefusedForItself())
                        .toList();
                words.stream()
                        .limit(left ? 0 : 1)
                        .forEach(last -> last.amount.ifPresent(amount ->
                                stood.merge(new Said(amount, last.name(), Optional.empty()), 1, Integer::sum)));
                for (Word word : words) {
                    if (left
                            || !(word.equals(words.getFirst())
                                    || (word.amount.isPresent() && word.amount.equals(words.getFirst().amount)))) {
                        unreadableTakenBack |= word.amount.isEmpty() && !word.isWithdrawal();
                        word.amount.ifPresent(amount -> takenBack.add(new Said(amount, word.name(), Optional.empty())));
                    }
                }
            }
        }

        private boolean wasTakenBack(Wish wish) {
            return !takenBack.isEmpty()
                    && view.marks(lot, wish.reference()).stream()
                            .map(mark -> new Said(wish.ask(), mark, Optional.empty()))
                            .anyMatch(said -> takenBack.contains(said)
                                    && stood.getOrDefault(said, 0) < rowsWith.getOrDefault(twins(wish), 1));
        }

        void place(List<Integer> rows) {
            namesLineOne = rows.stream().anyMatch(row -> wishes.get(row).line().equals(Line.FIRST.toString()));
            rows.forEach(row -> rowsWith.merge(twins(wishes.get(row)), 1, Integer::sum));
            List<Integer> left = new ArrayList<>();
            OtherLines others =
                    new OtherLines(view, lot, rows.stream().map(wishes::get).toList(), this::isPassedOver);
            for (int row : rows) {
                String line = wishes.get(row).line();
                if (line.isEmpty()) {
                    left.add(row);
                } else {
                    onItsLine(row, line(Line.parse(line)), others);
                }
            }
            Set<Line> numbered = Set.copyOf(taken);
            // Twins may differ in their deposits, and each must then find its own bid.
            left.removeIf(row -> wishes.get(row).deposit().isPresent()
                    && repeats(row, wishes.get(row).deposit(), numbered));
            left.removeIf(row -> repeats(row, Optional.empty(), numbered));
            behindWaiting.forEach((row, why) -> steps.computeIfPresent(
                    row, (_, step) -> repeated.contains(Verdicts.line(step)) ? step : step.leftOut(Optional.of(why))));
            if (!left.isEmpty()) {
                placeFresh(left);
            }
        }

        private boolean isPassedOver(Wish numbered) {
            LineView line = line(Line.parse(numbered.line()));
            return hasHad(line, numbered) ? !says(line.top().orElseThrow(), numbered) : wasTakenBack(numbered);
        }

        private void onItsLine(int row, LineView line, OtherLines others) {
            Wish wish = wishes.get(row);
            if (!taken.add(line.id().line())) {
                planner.mistake(wish.row(), wish.sharesLine());
            } else if (hasHad(line, wish)) {
                repeat(row, line);
            } else {
                others.withItsReference(wish, line).ifPresent(mistake -> planner.mistake(wish.row(), mistake));
                seal(
                        row,
                        line,
                        List.of(),
                        Stream.concat(
                                        others.withItsAmount(wish, line).map(planner::ofAmounts).stream(),
                                        others.leftStanding(wish, line).stream())
                                .toList());
            }
        }

        /** Plans the row as a repeat, if a line has had its words that none of its twins has taken. */
        private boolean repeats(int row, Optional<Money> deposit, Set<Line> numbered) {
            Wish wish = wishes.get(row);
            // Neither a twin that waits nor one that was withdrawn may hide one that stands.
            Iterator<LineView> lines = unmatched.computeIfAbsent(
                    Map.entry(twins(wish), deposit),
                    _ -> thatHaveHad(wish, deposit)
                            .flatMap(Set::stream)
                            .sorted(Comparator.comparing((LineView line) -> line.top()
                                            .filter(top -> says(top, wish))
                                            .isEmpty())
                                    .thenComparingInt(
                                            line -> view.age(line.all().getFirst()))
                                    .thenComparing(line -> !line.isWanted()))
                            .iterator());
            while (lines.hasNext()) {
                LineView line = lines.next();
                if (!numbered.contains(line.id().line()) && matched.add(Map.entry(twins(wish), line))) {
                    repeat(row, line);
                    return true;
                }
            }
            return false;
        }

        private Stream<Set<LineView>> thatHaveHad(Wish wish, Optional<Money> deposit) {
            return marks(wish).stream()
                    .map(mark -> everSaid.getOrDefault(new Said(wish.ask(), mark, deposit), Set.of()));
        }

        private void repeat(int row, LineView line) {
            Wish wish = wishes.get(row);
            taken.add(line.id().line());
            UnaryOperator<String> where = problem -> wish.mistake("amount", problem);
            Word top = line.top().orElseThrow();
            boolean stands = says(top, wish);
            if (stands) {
                repeated.add(line.id());
            } else if (!(top.isNamed() && marks(wish).contains(top.mark))) {
                passedOver.add(line.id());
            }
            Carrying.Check check = carrying.check(top, where);
            boolean newDeposit = wish.deposit().isPresent()
                    && line.all().stream().noneMatch(word -> wish.deposit().equals(Optional.of(word.deposit)));
            // Validators see which deposit it goes with, so that must not depend on which of them covers its amount.
            boolean bringsDeposit = top.listing.hasLimit()
                    && wish.deposit()
                            .filter(it -> it.compareTo(carrying.deposit(top)) > 0)
                            .isPresent();
            if (stands && !view.counts(top) && (newDeposit || bringsDeposit || carrying.wouldPublish(top))) {
                seal(row, line, List.of(), List.of());
                return;
            } else if (!stands
                    && line.isWanted()
                    && !view.counts(top)
                    && line.possibleBid().isEmpty()) {
                // A file places no amount that it does not have.
                String why = "it was replaced by a bid%s, which waits to be placed again or replaced"
                        .formatted(top.amount.map(amount -> " of " + amount).orElse(""));
                Step step = Planner.step(
                        Action.PASS_OVER, line, wish.reference(), Optional.of(wish.ask()), top.deposit, List.of());
                steps.put(row, step);
                behindWaiting.put(row, why);
                return;
            } else if (!stands
                    && wishes.size() == 1
                    && wish.row().isEmpty()
                    && !top.isProven()
                    && line.possibleBid().isPresent()) {
                // A file is sent again to finish the day's work. Whoever types the old bid may want it back instead.
                planner.mistake(
                        wish.row(),
                        where.apply(
                                "this bid was given before, and a later change to it is unconfirmed. To keep this amount, replace the bid with it"));
            } else if (stands && newDeposit) {
                planner.mistake(
                        wish.row(),
                        wish.mistake(
                                "deposit", "this bid has the deposit " + top.deposit + ": replace it to change that"));
            } else if (check.obstacle().isPresent()) {
                planner.mistake(
                        wish.row(),
                        check.obstacle()
                                .get()
                                .in(why -> where.apply((stands ? "" : "this bid has been replaced, and ") + why)));
            } else if (stands && top.isUntimed()) {
                planner.say(
                        line,
                        top.amount,
                        carrying.deposit(top),
                        top.mark,
                        view.reference(top),
                        Reach.NOTHING,
                        rowsLike(wish));
            } else {
                carrying.finish(line, top);
            }
            Action action = stands ? Action.REPEAT : Action.PASS_OVER;
            Money deposit = top.isWithdrawal() ? line.shown().orElseThrow().deposit : carrying.deposit(top);
            steps.put(
                    row, Planner.step(action, line, wish.reference(), Optional.of(wish.ask()), deposit, check.slips()));
        }

        private void placeFresh(List<Integer> rows) {
            boolean curve = planner.setting.terms().delivery(lot).isPresent();
            boolean further = planner.consent.kinds().contains(Slip.Kind.FURTHER);
            // A bid on line 1 that only waits gives way to a new one.
            LineView first = line(Line.FIRST);
            boolean firstIsFree = !taken.contains(Line.FIRST)
                    && (!first.isWanted()
                            || (!further && !curve && first.possibleBid().isEmpty()));
            List<LineView> others = view.on(lot).stream()
                    .filter(line -> !isListed(line) && !(firstIsFree && line.equals(first)))
                    .toList();
            List<LineView> beside = others.stream().filter(LineView::isWanted).toList();
            others.stream()
                    .filter(line -> !line.isWanted() && line.possibleBid().isPresent())
                    .forEach(line -> carrying.finish(line, line.top().orElseThrow()));
            if (!further) {
                planner.watch(lot);
            }
            int lead = lead(rows);
            List<OwnBid> shown = beside.stream()
                    .limit(SHOWN_BESIDE)
                    .flatMap(line -> line.bid().stream())
                    .toList();
            String subject = lot + " "
                    + beside.stream()
                            .mapToInt(line -> line.id().line().hashCode())
                            .sum();
            List<Integer> sound = withFirst(lead, rows)
                    .filter(row -> !sharesReference(wishes.get(row), firstIsFree))
                    .toList();
            for (int row : sound) {
                Wish wish = wishes.get(row);
                boolean sole = row == lead && firstIsFree && !further && beside.isEmpty();
                List<Slip> slips = beside.isEmpty()
                        ? List.of()
                        : List.of(Planner.slip(
                                Slip.Kind.FURTHER,
                                subject,
                                wish.mistake("amount", besideText(wish, shown.getFirst()))));
                seal(row, line(sole ? Line.FIRST : furtherLine(wish)), shown, slips);
            }
        }

        private boolean isListed(LineView line) {
            return taken.contains(line.id().line())
                    && (repeated.contains(line.id()) || !passedOver.contains(line.id()));
        }

        /**
         * The row that is sent first, and may take line 1. Machines agree on it however the file is sorted. It goes by a keyed hash
         * where rows differ only in their amounts, unless the key must not be able to test those.
         */
        private int lead(List<Integer> rows) {
            return Collections.min(
                    rows,
                    Comparator.comparing(
                            wishes::get,
                            planner.setting.writeOnly()
                                    ? LOOKS
                                    : LOOKS.thenComparing(wish -> view.furtherLine(wish, NO_TWIN))));
        }

        /** The first row that looks like the lead takes its place, since a gap there would show which row that is. */
        private Stream<Integer> withFirst(int lead, List<Integer> rows) {
            int alike = rows.stream()
                    .filter(row -> LOOKS.compare(wishes.get(row), wishes.get(lead)) == 0)
                    .findFirst()
                    .orElseThrow();
            return Stream.concat(
                    Stream.of(lead), rows.stream().filter(row -> row != alike).map(row -> row == lead ? alike : row));
        }

        private static String besideText(Wish wish, OwnBid other) {
            boolean curve = wish.quantity().isPresent();
            return curve && wish.row().isPresent()
                    ? BESIDE_STEPS
                    : "you already have a bid%s on this lot, and %s. To correct it, replace it"
                            .formatted(
                                    other.ask().map(ask -> " of " + ask).orElse(""),
                                    curve ? "both could win" : "the higher of the two would win");
        }

        private boolean sharesReference(Wish wish, boolean firstIsFree) {
            Optional<Word> other = marks(wish).stream()
                    .map(wantedByMark::get)
                    .filter(top -> top != null
                            && top.isNamed()
                            && !(firstIsFree && top.id.line().equals(Line.FIRST)))
                    .filter(top -> !top.amount.equals(Optional.of(wish.ask())))
                    .findFirst();
            other.ifPresent(bid -> planner.mistake(
                    wish.row(),
                    wish.mistake(
                            "reference",
                            "the bid%s on this lot has the same reference: replace that bid, or give a new reference"
                                    .formatted(bid.amount
                                            .map(amount -> " of " + amount)
                                            .orElse("")))));
            return other.isPresent();
        }

        /** Machines that are given the same words agree on it, so each row of a file stands once whoever sends it. */
        private Line furtherLine(Wish wish) {
            if (planner.setting.writeOnly()) {
                return new Line(RANDOM.nextLong(), RANDOM.nextLong());
            }

            while (true) {
                int twin = nextTwin.merge(twins(wish), 1, Integer::sum) - 1;
                Line line = view.furtherLine(wish, twin);
                if (!voidLines.contains(line) && taken.add(line)) {
                    return line;
                }
            }
        }

        /**
         * Machines that are given the same words agree on it, so the bid stands once whichever lines they give it. But programs that
         * keep to their own lines may each ask the same, and only one of them has line 1.
         */
        private long newMark(Wish wish) {
            if (!wish.reference().isEmpty() || !view.hasMarks()) {
                return planner.mark(lot, wish.reference());
            } else if (planner.setting.writeOnly() || (!wish.line().isEmpty() && !namesLineOne)) {
                return Planner.randomMark();
            }
            while (true) {
                int twin = nextMark.merge(twins(wish), 1, Integer::sum) - 1;
                long mark = view.unnamedMark(wish, twin);
                if (view.lastWith(lot, mark).isEmpty() && !voidMarks.contains(mark)) {
                    return mark;
                }
            }
        }

        private void seal(int row, LineView line, List<OwnBid> beside, List<Slip> known) {
            Wish wish = wishes.get(row);
            Ask amount = wish.ask();
            Optional<Word> namesake =
                    planner.namesake(wish).or(() -> line.top().filter(top -> says(top, wish) && !wish.isNamedByLine()));
            long mark = namesake.map(bid -> bid.mark).orElseGet(() -> newMark(wish));
            // The row has had its turn at a line and a mark, so the others take those that a machine which knows less
            // gives them.
            if ((wasTakenBack(wish) || isChangedUnsent(line, wish)) && !hasHad(line, wish)) {
                Step step =
                        Planner.step(Action.PLACE, line, wish.reference(), Optional.of(amount), Money.ZERO, List.of());
                steps.put(row, step.leftOut(Optional.of(TAKEN_BACK)));
                return;
            }
            Optional<Money> deposit = planner.depositFor(wish);
            if (deposit.isEmpty()) {
                return;
            }
            List<Slip> slips = new ArrayList<>(known);
            slips.addAll(planner.slips(wish, deposit.get()));
            if (unreadableTakenBack && !hasHad(line, wish)) {
                slips.add(Planner.slip(Slip.Kind.UNREAD, "before " + lot, wish.mistake("amount", MAY_BE_TAKEN_BACK)));
            }
            // To give it that row's mark instead would show validators which prices are the same.
            if (wish.reference().isEmpty() && staged.contains(amount)) {
                planner.mistake(wish.row(), Mistake.ofAmounts(wish.mistake("amount", MAY_BE_IN_A_BOOK)));
            }
            Respellings.mistake(view, wish).ifPresent(mistake -> planner.mistake(wish.row(), mistake));
            if (planner.hasSaid(line)) {
                planner.mistake(
                        wish.row(),
                        wish.mistake(
                                "amount",
                                "this bid has also had another row's amount: keep one of them, or give this one a new reference"));
            }
            String reference = namesake.filter(_ -> wish.isNamedByLine())
                    .map(view::reference)
                    .orElse(wish.reference());
            planner.say(line, Optional.of(amount), deposit.get(), mark, reference, Reach.NOTHING, rowsLike(wish));
            Step step = Planner.step(Action.PLACE, line, reference, Optional.of(amount), deposit.get(), slips);
            steps.put(row, step.placedBeside(beside, line.isLive()));
        }

        /** A line that is the hash of these words has had them, even if only their change was ever sent. */
        private static boolean isChangedUnsent(LineView line, Wish wish) {
            return wish.line().isEmpty()
                    && !line.id().line().equals(Line.FIRST)
                    && line.top().isPresent();
        }

        /** How many of the lot's lines may have the row's words. It is 0 for any number, where the trader chose the line. */
        private int rowsLike(Wish wish) {
            return wish.line().isEmpty() ? rowsWith.getOrDefault(twins(wish), 0) : 0;
        }

        private boolean hasHad(LineView line, Wish wish) {
            return line.all().stream().anyMatch(word -> says(word, wish));
        }

        private boolean says(Word word, Wish wish) {
            return word.amount.equals(Optional.of(wish.ask()))
                    && ((wish.isNamedByLine() && !planner.isNamedByARow(word))
                            || marks(wish).contains(word.name()));
        }

        private Set<Long> marks(Wish wish) {
            return view.on(lot).isEmpty() ? Set.of() : view.marks(lot, wish.reference());
        }

        private LineView line(Line line) {
            return view.line(new LineId(lot, line));
        }

        private static Twins twins(Wish wish) {
            return new Twins(wish.ask(), wish.reference());
        }
    }
}
