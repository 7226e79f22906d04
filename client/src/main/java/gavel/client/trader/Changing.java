package gavel.client.trader;

import gavel.client.legacy.Undated.Reach;
import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Plans replacements and withdrawals. Each is sealed even if it changes nothing, to override what may be on its way. */
final class Changing {
    private static final String NAMED_TWICE = "another row names the same bid";

    private static final Mistake LOST_IN_A_BOOK = Mistake.ofAmounts(
            "a book has changed the bids on its lot since that slot, and with no reference nothing says which of them you mean: name one as it is listed now");

    private final Planner planner;
    private final View view;
    private final Finder finder;
    private final Previewed previewed;
    private final Set<LineId> numbered = new HashSet<>();
    private final Set<LineId> claimed = new HashSet<>();

    Changing(Planner planner) {
        this.planner = planner;
        this.view = planner.view;
        this.finder = new Finder(view);
        this.previewed = new Previewed(view, planner.consent);
    }

    void replace(List<Repricing> repricings) {
        repricings.stream()
                .filter(row -> row.deposit().isPresent())
                .forEach(row ->
                        planner.noteDeposit(lotOf(row.bid()), new Ask(row.amount(), row.quantity()), row.deposit()));
        inTurn(repricings, Repricing::bid, this::replace);
    }

    private String lotOf(BidName name) {
        return name.lot().isEmpty()
                ? finder.find(name, Set.of()).lines().stream()
                        .map(line -> line.id().lot())
                        .findFirst()
                        .orElse("")
                : name.lot();
    }

    void withdraw(List<BidName> names) {
        names.stream()
                .filter(name -> name.isOnlyPlace() && !name.isOnlyLot())
                .forEach(name -> numbered.add(new LineId(name.lot(), Line.parse(name.line()))));
        inTurn(names, name -> name, this::withdraw);
    }

    /** A row that gives only a lot means the bid there that no other row names, so those rows are planned last. */
    private <T> void inTurn(List<T> rows, Function<T, BidName> name, Function<T, Optional<Step>> plan) {
        Map<Integer, Step> steps = new TreeMap<>();
        Set<String> namedAlone = new HashSet<>();
        IntStream.range(0, rows.size())
                .boxed()
                .sorted(Comparator.comparing(row -> name.apply(rows.get(row)).isOnlyLot()))
                .forEachOrdered(row -> {
                    BidName bid = name.apply(rows.get(row));
                    Optional<String> unclear = bid.isOnlyLot() && !namedAlone.add(bid.lot())
                            ? Optional.of(NAMED_TWICE)
                            : finder.twofold(bid);
                    if (unclear.isPresent()) {
                        planner.mistake(bid.row(), bid.mistake(unclear.get()));
                    } else {
                        plan.apply(rows.get(row)).ifPresent(step -> steps.put(row, step));
                    }
                });
        steps.values().forEach(planner::add);
    }

    private Optional<Step> replace(Repricing row) {
        BidName name = row.bid();
        Finder.Found found = finder.find(name, claimed);
        Optional<LineView> changed = Stream.concat(found.lines().stream(), found.former().stream())
                .filter(line -> line.shown().isPresent())
                .findFirst()
                .filter(line -> previewed.isAnotherBid(line)
                        || (row.ifLatest().isPresent()
                                && !row.ifLatest().equals(line.top().map(top -> top.slot))));
        if (changed.isPresent()) {
            changed.filter(found.lines()::contains).ifPresent(line -> claimed.add(line.id()));
            return changed.map(line -> changedSincePreview(row, line));
        }
        if (found.lines().stream().noneMatch(LineView::isLive)) {
            boolean known = Stream.concat(found.lines().stream(), found.former().stream())
                    .anyMatch(line -> line.shown().isPresent());
            if (finder.find(name, Set.of()).lines().stream().anyMatch(LineView::isLive)) {
                return mistake(name, NAMED_TWICE);
            }
            if (found.lines().isEmpty() && found.former().stream().anyMatch(line -> isRenamed(found, line))) {
                return mistake(name, renamed(name));
            } else if (isLostInABook(name, found)) {
                return mistake(name, LOST_IN_A_BOOK);
            }
            return known ? withdrawn(name) : mistake(name, finder.unknown(name));
        }
        return only(name, found.lines()).flatMap(line -> {
            // A withdrawal that has no receipt has not ended the bid.
            Word old = found.on(line)
                    .filter(bid -> !bid.isWithdrawal() && line.isWanted())
                    .or(line::possibleBid)
                    .or(line::top)
                    .orElseThrow();
            if (old.isWithdrawal()) {
                return withdrawn(name);
            }
            String lot = line.id().lot();
            Money kept = new Carrying(planner).deposit(old);
            Money deposit = row.deposit().orElse(kept);
            Ask ask = new Ask(row.amount(), row.quantity());
            Optional<Mistake> problem = planner.setting
                    .terms()
                    .misfit(lot, row.quantity())
                    .or(() -> StatedDelivery.contradiction(
                            row.delivery(), planner.setting.terms().lot(lot)))
                    .or(() -> planner.needless(row.deposit()))
                    .map(Mistake::new)
                    .or(() -> planner.uncovered(lot, ask, deposit));
            if (problem.isPresent()) {
                return mistake(name, problem.get());
            }
            UnaryOperator<String> where =
                    text -> name.mistake(name.row().isEmpty() ? "lot " + lot + ": " + text : text);
            boolean sameAmount = view.counts(old) && old.amount.equals(Optional.of(ask));
            // A deposit that stays was not chosen for this amount, and refusing the amount would tell more than it
            // does.
            List<Slip> slips = Stream.of(
                            planner.outOfRange(lot, row.amount(), where).filter(_ -> !sameAmount).stream(),
                            mayRevive(old).stream(),
                            planner.telling(lot, ask, deposit, where).filter(_ -> !deposit.equals(kept)).stream())
                    .flatMap(some -> some)
                    .toList();
            String reference = reference(name, old);
            Optional<Ask> amount = Optional.of(ask);
            // A bid that has yet to be compared with the lot's other lines still has to be at its new amount.
            int twins = 0;
            long mark = view.hasMarks() && sharesMark(old) ? Planner.randomMark() : old.mark;
            planner.say(line, amount, deposit, mark, reference, reach(name, old), twins);
            Action action = sameAmount && deposit.equals(kept) ? Action.KEEP : Action.REPLACE;
            return Optional.of(Planner.step(action, line, reference, amount, deposit, slips));
        });
    }

    /** No condition can make a change lapse for a withdrawal in a cancelled listing. */
    private Optional<Slip> mayRevive(Word bid) {
        return planner.setting
                .unreadEarlier()
                .filter(_ -> view.age(bid) > 0 && !planner.setting.timing().read())
                .map(why -> Planner.slip(Slip.Kind.UNREAD, "earlier", why));
    }

    /** A change follows its bid to any line if it goes by a reference, or names the lot as that of its only bid. */
    private Reach reach(BidName name, Word bid) {
        String lot = bid.id.lot();
        boolean follows = bid.isNamed()
                ? name.line().isEmpty() && !sharesMark(bid)
                : (name.isOnlyLot() || name.equals(BidName.of(lot)))
                        && view.on(lot).stream().allMatch(line -> line.id().equals(bid.id) || !line.isLive());
        return follows ? Reach.ITS_REFERENCE : Reach.ITS_BID;
    }

    private boolean sharesMark(Word bid) {
        return view.isWanted(bid) && view.sharesMark(bid);
    }

    /** Whether the name is only the old slot of a step that may live on as any row of a book. */
    private boolean isLostInABook(BidName name, Finder.Found found) {
        return finder.withSlot(name.lot(), name.which()).stream()
                .map(word -> view.line(word.id))
                .anyMatch(line -> found.on(line).filter(line::isLostInABook).isPresent());
    }

    private Step changedSincePreview(Repricing row, LineView line) {
        OwnBid bid = line.bid().orElseThrow();
        Money deposit = row.deposit().orElse(bid.deposit());
        return Planner.step(
                        Action.REPLACE,
                        line,
                        bid.reference(),
                        Optional.of(new Ask(row.amount(), row.quantity())),
                        deposit,
                        List.of())
                .leftOut(Optional.of(
                        "the bid has been " + (line.isWanted() ? "changed" : "withdrawn") + " since the preview"));
    }

    private Optional<Step> withdraw(BidName name) {
        Finder.Found found = finder.find(name, claimed);
        String lot = name.lot().isEmpty() ? name.which() : name.lot();
        if (found.lines().stream().anyMatch(LineView::isLive)) {
            return only(name, found.lines()).map(line -> withdraw(name, line, found.on(line)));
        } else if (isLostInABook(name, found)) {
            return mistake(name, LOST_IN_A_BOOK);
        }
        Stream<LineView> lines = found.lines().stream();
        if (planner.unlisted(lot).isEmpty() && mayMeanUnseenBid(name, lot)) {
            LineId unseen = new LineId(lot, name.line().isEmpty() ? Line.FIRST : Line.parse(name.line()));
            lines = found.lines().isEmpty() || name.reference().isEmpty()
                    ? Stream.concat(Stream.of(view.line(unseen)), lines)
                    : lines;
        }
        Optional<LineView> line = lines.filter(it -> !claimed.contains(it.id())).findFirst();
        if (line.isPresent()) {
            return only(name, List.of(line.get())).map(it -> withdraw(name, it, found.on(it)));
        }
        if (found.lines().isEmpty() && !found.former().isEmpty()) {
            return Optional.of(passOver(name, found));
        }
        if (!finder.find(name, Set.of()).lines().isEmpty()) {
            return mistake(name, NAMED_TWICE);
        }
        return finder.voided(name).stream()
                .findFirst()
                .map(voided -> leaveOut(name, voided))
                .or(() -> mistake(name, finder.unknown(name)));
    }

    /** A void bid has nothing to withdraw, which must not hold up a file's other rows. */
    private Step leaveOut(BidName name, LineView voided) {
        return Planner.step(Action.WITHDRAW, voided, name.reference(), Optional.empty(), Money.ZERO, List.of())
                .leftOut(voided.top()
                        .flatMap(view::whyVoid)
                        .map(why -> "the bid on %s is void, since %s. It counts only if you place it anew"
                                .formatted(voided.id().lot(), why)));
    }

    /** A first bid may be on its way from another machine, and no read shows it yet. */
    private boolean mayMeanUnseenBid(BidName name, String lot) {
        return (name.which().isEmpty() || name.which().equals(lot))
                && (name.reference().isEmpty()
                        || view.on(lot).stream().allMatch(line -> line.shown().isEmpty()));
    }

    private Step withdraw(BidName name, LineView line, Optional<Word> old) {
        if (previewed.isAnotherBid(line)) {
            return Planner.step(Action.WITHDRAW, line, name.reference(), Optional.empty(), Money.ZERO, List.of())
                    .leftOut(Optional.of("a new bid has been placed on %s since the preview, and it stands"
                            .formatted(line.id().lot())));
        }
        String lot = line.id().lot();
        String reference = old.map(word -> reference(name, word)).orElse(name.reference());
        boolean namesBid = !name.reference().isEmpty()
                || !(name.which().isEmpty() || name.which().equals(lot));
        // Where marks name no bids, only a sweep stops one that is on its way to an unknown line.
        boolean needsSweep = !view.hasMarks()
                && view.on(lot).stream().allMatch(other -> other.shown().isEmpty())
                && planner.setting.timing().read()
                && name.line().isEmpty();
        boolean wasRenewed = name.which().equals(name.lot());
        if (namesBid && !needsSweep) {
            long mark = old.map(bid -> view.hasMarks() && sharesMark(bid) ? Entries.NO_MARK : bid.mark)
                    .orElseGet(() -> planner.mark(lot, reference));
            Reach reach = old.map(bid -> reach(name, bid)).orElse(Reach.ITS_REFERENCE);
            planner.say(line, Optional.empty(), Money.ZERO, mark, reference, reach, 0);
        } else if (name.line().isEmpty() || wasRenewed) {
            long mark = old.map(bid -> bid.mark).orElseGet(() -> planner.mark(lot, reference));
            planner.say(
                    line,
                    Optional.empty(),
                    Money.ZERO,
                    mark == Word.GUARD ? Entries.NO_MARK : mark,
                    reference,
                    Reach.ITS_LOT,
                    0);
        } else {
            planner.say(line, Optional.empty(), Money.ZERO, Entries.NO_MARK, "", Reach.ITS_LINE, 0);
        }
        return Planner.step(Action.WITHDRAW, line, reference, Optional.empty(), Money.ZERO, List.of());
    }

    /**
     * The bid is gone, and a new one has its line. That must count, or the old one may still stand. Another machine may also
     * have placed it anew, so it is withdrawn by its mark, on a line that no bid has.
     */
    private Step passOver(BidName name, Finder.Found found) {
        LineView line = found.former().getFirst();
        Word bid = found.on(line).orElseThrow();
        line.top().map(Word::source).filter(view::counts).ifPresent(planner::send);
        LineView spare = view.line(LineId.spare(bid.id.lot(), bid.mark));
        boolean mayStand =
                bid.mark != Entries.NO_MARK && !planner.setting.timing().read();
        if (mayStand || (bid.mark != Entries.NO_MARK && view.hasMarks())) {
            planner.say(spare, Optional.empty(), Money.ZERO, bid.mark, reference(name, bid), Reach.ITS_REFERENCE, 0);
        }
        // With no reference, the trader may think of the new bid as the old one.
        boolean isAllThatWasAsked = mayStand || (view.hasMarks() && bid.isNamed() && !isRenamed(found, line));
        Step step = Planner.step(
                isAllThatWasAsked || line.ofPresentBid().contains(bid) ? Action.WITHDRAW : Action.PASS_OVER,
                isAllThatWasAsked ? spare : line,
                name.reference(),
                Optional.empty(),
                Money.ZERO,
                List.of());
        return isRenamed(found, line) ? step.leftOut(Optional.of(renamed(name))) : step;
    }

    /** Whether a bid with no reference has directly taken the place of one that had it. The trader may think of the two as one. */
    private static boolean isRenamed(Finder.Found found, LineView line) {
        return line.isWanted()
                && found.on(line).filter(Word::isNamed).isPresent()
                && !line.top().orElseThrow().isNamed()
                && line.below(line.ofPresentBid().getLast()).limit(1).anyMatch(earlier -> !earlier.isWithdrawal());
    }

    private static String renamed(BidName name) {
        return "a bid with no reference stands in place of the bid with " + name.describe()
                + ": name it by its lot and line";
    }

    private Optional<LineView> only(BidName name, List<LineView> lines) {
        if (lines.size() > 1) {
            return mistake(name, name.ambiguity(lines.size()));
        }
        LineView line = lines.getFirst();
        if (!finder.describes(name, line, numbered)) {
            return mistake(
                    name,
                    Mistake.ofAmounts(
                            "the bid on " + line.id().lot()
                                    + " does not fit the rest of this row: if you mean it, name it by its reference or its slot"));
        }
        if (!claimed.add(line.id())) {
            return mistake(name, NAMED_TWICE);
        }
        if (name.isOnlyLot() || name.equals(BidName.of(line.id().lot()))) {
            planner.watch(line.id().lot());
        }
        return Optional.of(line);
    }

    /** A name that found the bid by its mark has the text that the folder lacks. */
    private String reference(BidName name, Word word) {
        String known = view.reference(word);
        return !known.isEmpty() || word.mark == Entries.NO_MARK
                ? known
                : Stream.of(name.reference(), name.which())
                        .filter(text -> view.marks(word.id.lot(), text).contains(word.mark))
                        .findFirst()
                        .orElse("");
    }

    private Optional<Step> withdrawn(BidName name) {
        return mistake(name, "the bid with " + name.describe() + " was withdrawn: place a new one");
    }

    private <T> Optional<T> mistake(BidName name, String problem) {
        return mistake(name, new Mistake(problem));
    }

    private <T> Optional<T> mistake(BidName name, Mistake problem) {
        planner.mistake(name.row(), problem.in(name::mistake));
        return Optional.empty();
    }
}
