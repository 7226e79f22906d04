package gavel.client.trader;

import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.protocol.Edition;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Plans replacements, withdrawals and direct rows. Each is sealed even if it changes nothing, to override what may be on its way. */
final class Changing {
    private static final String NAMED_TWICE = "another row names the same bid";

    private final Planner planner;
    private final View view;
    private final BidLimits limits;
    private final Finder finder;
    private final Set<LineId> claimed = new HashSet<>();
    private final Set<String> touchedLots = new HashSet<>();
    private final Set<String> sweptLots = new HashSet<>();
    private final Map<String, Map<Ask, Word>> liveByAsk = new HashMap<>();

    Changing(Planner planner) {
        this.planner = planner;
        this.view = planner.view;
        this.limits = planner.limits;
        this.finder = new Finder(view);
    }

    void replace(List<Repricing> rows) {
        List<Map.Entry<Repricing, Word>> found = rows.stream()
                .flatMap(row -> clear(row.bid()).flatMap(this::standing).map(bid -> Map.entry(row, bid)).stream())
                .toList();
        found.forEach(row -> limits.noteDeposit(
                row.getValue().id.lot(), row.getKey().ask(), row.getKey().deposit()));
        found.forEach(row -> replace(row.getKey(), row.getValue()));
    }

    void withdraw(List<BidName> names) {
        names.forEach(given -> clear(given).ifPresent(this::withdraw));
    }

    void put(List<Put> rows) {
        List<Wish> wishes = rows.stream()
                .flatMap(row -> row instanceof Put.Bid(Wish wish) ? Stream.of(wish) : Stream.empty())
                .toList();
        Map<Integer, Rows.Row> bids = new HashMap<>();
        Rows.of(planner, wishes).values().forEach(lot -> lot.forEach(row -> bids.put(row.index(), row)));
        int index = 0;
        for (Put row : rows) {
            switch (row) {
                case Put.Bid _ -> Optional.ofNullable(bids.get(index++)).ifPresent(this::put);
                case Put.Withdrawal(BidName name) -> withdraw(name);
            }
        }
    }

    private void put(Rows.Row row) {
        Wish wish = row.wish();
        if (claim(new BidName("", wish.lot(), "", row.id().line().toString(), wish.row()), row.id())) {
            Carrying.copyBeside(view, row).ifPresent(why -> planner.mistake(wish.row(), why));
            planner.depositFor(wish).ifPresent(deposit -> {
                LineView line = view.line(row.id());
                planner.say(line, Optional.of(wish.ask()), deposit, row.mark(), wish.reference());
                planner.add(planner.stepSetting(line, wish, deposit));
            });
        }
    }

    private Optional<BidName> clear(BidName given) {
        Optional<String> unclear = finder.unclear(given);
        unclear.ifPresent(problem -> mistake(given, problem));
        return Optional.of(finder.spelledOut(given)).filter(_ -> unclear.isEmpty());
    }

    private Optional<Word> standing(BidName name) {
        List<Word> live = finder.live(name);
        List<Word> bids = live.stream().filter(view::counts).toList();
        if (bids.size() > 1) {
            mistake(name, name.ambiguity(bids.size()));
        } else if (live.isEmpty()) {
            mistake(name, finder.unknown(name));
        } else if (bids.isEmpty()) {
            mistake(
                    name,
                    "the bid with %s waits since the postponement, so there is none to replace: give the new amount with 'gavel bid place'"
                            .formatted(name.describe()));
        } else if (claim(name, bids.getFirst().id)) {
            return Optional.of(bids.getFirst());
        }
        return Optional.empty();
    }

    private void replace(Repricing row, Word old) {
        BidName name = finder.spelledOut(row.bid());
        String lot = old.id.lot();
        Money deposit = row.deposit().orElse(old.deposit);
        Optional<String> problem = limits.misfit(lot, row)
                .or(() -> movedSinceListed(row.bid(), old).map(Changing::hasMovedTo))
                .or(() -> limits.uncovered(lot, row.ask(), deposit));
        if (problem.isPresent()) {
            mistake(name, problem.get());
            return;
        }
        UnaryOperator<String> where = text -> name.mistake(name.row().isEmpty() ? "lot " + lot + ": " + text : text);
        Optional<Ask> ask = Optional.of(row.ask());
        boolean keepsAsk = old.amount.equals(ask);
        boolean keepsDeposit = deposit.equals(old.deposit);
        // A deposit that stays was not chosen for this amount, and refusing the amount would tell more than it does.
        List<Slip> slips = Stream.concat(
                        limits.outOfRange(lot, row.amount(), where).filter(_ -> !keepsAsk).stream(),
                        limits.telling(lot, row.ask(), deposit, where).filter(_ -> !keepsDeposit).stream())
                .toList();
        LineView line = view.line(old.id);
        String reference = reference(name, old);
        Revision revision = planner.revisionAbove(lot, List.of(line));
        Draft draft = planner.draft(line, revision, ask, deposit, old.name(), reference, Scope.LINE);
        planner.seal(tied(draft, row.bid(), Optional.of(old)));
        Action action = keepsAsk && keepsDeposit ? Action.KEEP : Action.REPLACE;
        planner.add(Step.on(line, action, line.shown(), reference, ask, deposit, slips));
    }

    private void withdraw(BidName name) {
        Optional<String> unlisted =
                Optional.of(name.lot()).filter(lot -> !lot.isEmpty()).flatMap(limits::unlisted);
        if (unlisted.isPresent()) {
            mistake(name, unlisted.get());
        } else if (!name.isOnlyPlace()) {
            withdrawFound(name, finder.liveOrWithdrawn(name));
        } else if (name.line().isEmpty()) {
            sweep(name);
        } else {
            withdraw(name, new LineId(name.lot(), Line.parse(name.line())), Optional.empty());
        }
    }

    private void withdrawFound(BidName name, List<Word> bids) {
        Optional<Word> found = bids.stream().findFirst();
        boolean isLive =
                found.filter(bid -> Finder.isLive(view.line(bid.id), bid)).isPresent();
        // A bid may be on its way to the line that the name itself decides.
        Optional<LineId> decided = decidedLine(name)
                .filter(id -> !isLive && view.line(id).shown().isEmpty() && (found.isPresent() || !name.asks()));
        Optional<Word> moved =
                isLive ? Optional.empty() : withItsReference(name).or(() -> found.flatMap(this::movedByABook));
        if (bids.size() > 1) {
            mistake(name, name.ambiguity(bids.size()));
        } else if (moved.isPresent()) {
            mistake(name, hasMovedTo(moved.get()));
        } else if (found.filter(bid -> !isDescribedBy(name, bid)).isPresent()) {
            mistake(
                    name,
                    "the bid on line %s of %s does not have this row's amount and quantity: if you mean it, leave those out"
                            .formatted(found.get().id.line(), found.get().id.lot()));
        } else {
            decided.or(() -> found.map(bid -> bid.id))
                    .ifPresentOrElse(id -> withdraw(name, id, found), () -> mistake(name, finder.unknown(name)));
        }
    }

    private Optional<Word> withItsReference(BidName name) {
        return name.line().isEmpty() || name.reference().isEmpty()
                ? Optional.empty()
                : finder.live(BidName.of(name.lot(), name.reference())).stream().findFirst();
    }

    /** If a book has ended the bid, one on another line that asks the same. */
    private Optional<Word> movedByABook(Word ended) {
        LineView line = view.line(ended.id);
        boolean isGone =
                line.liveBid().filter(bid -> bid.amount.equals(ended.amount)).isEmpty();
        return ended.amount
                .filter(_ -> isGone
                        && line.above(ended).anyMatch(word -> word.isCommit() || word.isInABook() || word.isInAPart()))
                .map(ask ->
                        liveByAsk.computeIfAbsent(ended.id.lot(), this::liveOn).get(ask));
    }

    /** The same of the bid that a saved row showed, if no reference vouches for the one that is on its line now. */
    private Optional<Word> movedSinceListed(BidName row, Word present) {
        return row.line().isEmpty() || row.which().isEmpty() || !row.reference().isEmpty()
                ? Optional.empty()
                : view.line(present.id)
                        .givenBids()
                        .filter(bid -> bid.slot.toString().startsWith(row.which()))
                        .findFirst()
                        .flatMap(this::movedByABook);
    }

    private static String hasMovedTo(Word bid) {
        return "this bid has left its line, and one like it is on line %s of %s: if you mean that one, give its line"
                .formatted(bid.id.line(), bid.id.lot());
    }

    private Map<Ask, Word> liveOn(String lot) {
        Map<Ask, Word> bids = new HashMap<>();
        view.on(lot).stream()
                .flatMap(line -> line.liveBid().stream())
                .forEach(bid -> bid.amount.ifPresent(ask -> bids.putIfAbsent(ask, bid)));
        return bids;
    }

    private Optional<LineId> decidedLine(BidName name) {
        return name.line().isEmpty()
                ? Rows.namedLine(planner.setting, name.lot(), name.reference())
                : Optional.of(new LineId(name.lot(), Line.parse(name.line())));
    }

    /** As far as this folder can read it. A list shows the amount that stands until a change has its receipt, so either will do. */
    private boolean isDescribedBy(BidName name, Word bid) {
        return Stream.concat(Stream.of(bid), view.line(bid.id).possibleBids())
                .anyMatch(word -> word.amount.map(name::describes).orElse(true));
    }

    private void withdraw(BidName name, LineId id, Optional<Word> found) {
        if (claim(name, id)) {
            LineView line = view.line(id);
            List<LineView> lines = Stream.concat(Stream.of(line), found.map(it -> view.line(it.id)).stream())
                    .toList();
            Revision revision = planner.revisionAbove(id.lot(), lines);
            Draft draft = planner.draft(line, revision, Optional.empty(), Money.ZERO, Entries.NO_MARK, "", Scope.LINE);
            Optional<Word> bid = found.or(line::shown);
            planner.seal(tied(draft, name, bid.filter(it -> it.id.equals(id))));
            Step step =
                    Step.withdrawing(line, bid.map(it -> reference(name, it)).orElse(name.reference()));
            planner.add(bid.filter(it -> !it.id.equals(id))
                    .map(it -> step.about(view.line(it.id).bid(it)))
                    .orElse(step));
        }
    }

    /**
     * A change that names only a line, or only a lot that is sold whole, means whatever is there. Any other means its bid, wherever
     * an earlier book that has yet to land puts that.
     *
     * @param found empty if no bid with the reference is known
     */
    private Draft tied(Draft draft, BidName given, Optional<Word> found) {
        BidName name = finder.spelledOut(given);
        String lot = draft.id().lot();
        Terms terms = planner.setting.terms();
        boolean meansItsPlace = name.isOnlyPlace()
                && (given.lot().isEmpty() || given.which().isEmpty())
                && planner.consent.shown().isEmpty()
                && !(name.line().isEmpty() && terms.delivery(lot).isPresent());
        if (meansItsPlace || !view.auction().rules().has(Edition.V7)) {
            return draft;
        }
        // An unconfirmed price may never arrive, and the tally could then not tell what the bid asked.
        Optional<Word> bid = found.map(it -> view.line(it.id)
                .firm()
                .filter(firm -> !it.isProven() && !firm.isWithdrawal() && firm.name() == it.name())
                .orElse(it));
        long seen = Stream.concat(bid.stream(), view.sweeps(lot).stream().filter(Word::isProven))
                .mapToLong(word -> word.precedence.revision())
                .max()
                .orElse(0);
        // A bid that was placed again has an earlier listing's mark, and a book's row has this one's.
        String reference = found.map(it -> reference(name, it)).orElse(name.reference());
        long mark = reference.isEmpty()
                ? found.map(Word::name).orElse(Entries.NO_MARK)
                : planner.setting.secrets().mark(terms.position(lot), reference);
        Line header = bid.filter(it -> view.counts(it) && it.precedence.revision() == seen)
                .map(Word::header)
                .orElse(draft.id().line());
        return seen < draft.revision().value() ? draft.tiedTo(header, seen, mark) : draft;
    }

    /** One withdrawal on line 1 ends all of the lot's bids, but for a plain one. */
    private void sweep(BidName name) {
        String lot = name.lot();
        if (!touchedLots.add(lot)) {
            mistake(name, "a row with only a lot withdraws all its bids, and another row names " + lot + " too");
            return;
        }
        sweptLots.add(lot);
        LineView first = view.line(new LineId(lot, Line.FIRST));
        Revision revision = planner.revisionAbove(
                lot, Stream.concat(Stream.of(first), view.on(lot).stream()).toList());
        planner.seal(planner.draft(first, revision, Optional.empty(), Money.ZERO, Entries.NO_MARK, "", Scope.SWEEP));
        planner.watch(lot);
        List<Word> bids = finder.liveOrWithdrawn(name);
        for (Word bid : bids) {
            LineView line = view.line(bid.id);
            if (line.mayHavePlainBid() && !line.id().equals(first.id())) {
                planner.say(line, Optional.empty(), Money.ZERO, Entries.NO_MARK, "");
            }
            planner.add(Step.withdrawing(line, view.references().of(bid)));
        }
        if (bids.isEmpty()) {
            planner.add(Step.withdrawing(first, ""));
        }
    }

    private boolean claim(BidName name, LineId id) {
        if (sweptLots.contains(id.lot()) || !claimed.add(id)) {
            mistake(name, NAMED_TWICE);
            return false;
        }
        touchedLots.add(id.lot());
        if (name.line().isEmpty() && name.reference().isEmpty()) {
            planner.watch(id.lot());
        }
        return true;
    }

    /** A name that found the bid by its mark has the text that the folder may lack. */
    private String reference(BidName name, Word bid) {
        return name.reference().isEmpty() ? view.references().of(bid) : name.reference();
    }

    private void mistake(BidName name, String problem) {
        planner.mistake(name.row(), name.mistake(problem));
    }
}
