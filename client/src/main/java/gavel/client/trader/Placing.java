package gavel.client.trader;

import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.client.trader.Rows.Naming;
import gavel.client.trader.Rows.Row;
import gavel.protocol.bid.Entries;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Plans the new bids on one lot. Each row stands already, sets its line, or stops the request. */
final class Placing {
    private static final int SHOWN_BESIDE = 10;

    private final Planner planner;
    private final View view;
    private final String lot;
    private final Map<Integer, Step> steps;

    /** The rows that do not stand already, and their lines. */
    private final List<Row> fresh;

    private final Set<LineId> set;

    /** The rows of this folder's books that have no commit, which were given all the same. */
    private final Map<LineId, List<Word>> inOwnBooks;

    /** The rows of a book that may yet count. */
    private final Map<Long, Word> stagedByMark;

    /** The bids that may stand or that wait, on the lines that no row has. */
    private final List<Word> others;

    private final Map<Optional<Ask>, Word> othersByAsk;
    private final Optional<Word> unnumberedOther;

    /** What consent to a bid beside those is given for. */
    private final String othersId;

    /** By what they ask, the bids that may have had another line than their rows get now, and that have ended since. */
    private final Map<Optional<Ask>, List<Word>> endedElsewhere;

    private final Optional<Slip> unread;

    private Placing(
            Planner planner, String lot, List<Row> rows, Map<Integer, Step> steps, Map<LineId, List<Word>> inOwnBooks) {
        this.planner = planner;
        this.view = planner.view;
        this.lot = lot;
        this.steps = steps;
        this.inOwnBooks = inOwnBooks;
        Map<Boolean, List<Row>> byStanding = rows.stream().collect(Collectors.partitioningBy(this::standsAlready));
        byStanding.getOrDefault(true, List.of()).forEach(this::repeat);
        this.fresh = byStanding.getOrDefault(false, List.of());
        this.set = fresh.stream().map(Row::id).collect(Collectors.toSet());
        Set<LineId> listed = rows.stream().map(Row::id).collect(Collectors.toSet());
        List<Word> staged = view.staged().getOrDefault(lot, Map.of()).values().stream()
                .filter(member -> !member.isWithdrawal())
                .toList();
        this.stagedByMark = staged.stream().collect(Collectors.toMap(bid -> bid.mark, bid -> bid, (one, _) -> one));
        this.others = Stream.concat(view.on(lot).stream().flatMap(line -> line.liveBid().stream()), staged.stream())
                .filter(bid -> !listed.contains(bid.id))
                .toList();
        this.othersByAsk = others.stream().collect(Collectors.toMap(bid -> bid.amount, bid -> bid, (one, _) -> one));
        this.unnumberedOther =
                others.stream().filter(bid -> bid.id.line().number().isEmpty()).findFirst();
        this.othersId = lot + " "
                + others.stream().map(bid -> bid.id.line()).sorted().toList().hashCode();
        this.endedElsewhere = endedElsewhere();
        this.unread = unread().map(why -> Slip.about(Slip.Kind.UNREAD, why, why));
    }

    static void plan(Planner planner, List<Wish> wishes) {
        Map<Integer, Step> steps = new TreeMap<>();
        Map<LineId, List<Word>> inOwnBooks = planner.view
                .present()
                .sets()
                .uncommitted()
                .flatMap(List::stream)
                .filter(member -> member.isOwn() && !planner.view.isVoid(member))
                .collect(Collectors.groupingBy(member -> member.id));
        Rows.of(planner, wishes).forEach((lot, rows) -> new Placing(planner, lot, rows, steps, inOwnBooks).place());
        steps.values().forEach(planner::add);
    }

    private void place() {
        List<OwnBid> beside = others.stream()
                .filter(bid -> view.line(bid.id).all().contains(bid))
                .limit(SHOWN_BESIDE)
                .map(bid -> view.line(bid.id).bid(bid))
                .toList();
        for (Row row : fresh) {
            LineView line = view.line(row.id());
            Optional<String> obstacle = obstacle(row, line);
            if (obstacle.isPresent()) {
                planner.mistake(row.wish().row(), obstacle.get());
            } else {
                place(row, line, beside);
            }
        }
    }

    private void place(Row row, LineView line, List<OwnBid> beside) {
        Wish wish = row.wish();
        planner.depositFor(wish).ifPresent(deposit -> {
            Optional<Slip> further = doubled(row, line)
                    .map(other -> Slip.about(Slip.Kind.FURTHER, othersId, wish.mistake("amount", beside(wish, other))));
            List<Slip> slips = Stream.of(
                            further.stream(),
                            planner.slips(wish, deposit),
                            unread.or(() -> unreadOn(line, wish)).stream())
                    .flatMap(some -> some)
                    .toList();
            Optional<Ask> ask = Optional.of(wish.ask());
            planner.say(line, ask, deposit, row.mark(), wish.reference());
            if (row.naming() != Naming.LINE && !allowsFurther()) {
                planner.watch(lot);
            }
            steps.put(
                    row.index(),
                    Step.on(line, Action.PLACE, line.liveBid(), wish.reference(), ask, deposit, slips)
                            .placedBeside(beside));
        });
    }

    private boolean standsAlready(Row row) {
        return view.line(row.id())
                .top()
                .filter(top -> view.counts(top) && says(top, row.wish()))
                .filter(top -> row.wish().deposit().stream().allMatch(top.deposit::equals))
                .isPresent();
    }

    private void repeat(Row row) {
        LineView line = view.line(row.id());
        Word top = line.top().orElseThrow();
        planner.resend(top);
        steps.put(
                row.index(),
                Step.on(line, Action.REPEAT, line.shown(), row.wish().reference(), top.amount, top.deposit, List.of()));
    }

    private Optional<String> obstacle(Row row, LineView line) {
        Wish wish = row.wish();
        Optional<Word> holder = line.top().filter(top -> view.counts(top) && !top.isWithdrawal());
        if (isStale(row, line)) {
            return Optional.of(wish.mistake(
                    "amount",
                    "this bid was given before, and then replaced or withdrawn. If you mean it, use 'gavel bid replace' or 'gavel bid set'. To place a withdrawn bid afresh, give it a new reference"
                            + (row.naming() == Naming.POSITION
                                    ? ". With no line of its own, this row is for line "
                                            + row.id().line()
                                    : "")));
        } else if (holder.isPresent() && row.naming() != Naming.LINE) {
            return Optional.of(taken(row, holder.get()));
        } else if (row.naming() == Naming.POSITION && allowsFurther()) {
            return Optional.of(wish.mistake("line", "a further bid needs " + nameOfItsOwn(wish)));
        }
        return withItsReference(row)
                .or(() -> doubled(row, line)
                        .filter(_ -> row.naming() == Naming.POSITION)
                        .map(other -> wish.mistake(
                                "amount",
                                "%s. To have both, give this one %s"
                                        .formatted(beside(wish, other), nameOfItsOwn(wish)))))
                .or(() -> Respellings.mistake(view, wish));
    }

    /** Whether the row's bid has been replaced or withdrawn since it was given. */
    private boolean isStale(Row row, LineView line) {
        Wish wish = row.wish();
        Stream<Word> elsewhere = row.naming() == Naming.LINE
                ? view.voidLine(row.id()).filter(past -> !endsWith(past, wish)).stream()
                        .flatMap(LineView::givenBids)
                        .filter(bid -> !view.isBarred(bid))
                : endedElsewhere.getOrDefault(Optional.of(wish.ask()), List.of()).stream()
                        .filter(_ -> view.voidLines(lot).noneMatch(past -> endsWith(past, wish)));
        Stream<Word> overridden = inOwnBooks.getOrDefault(row.id(), List.of()).stream()
                .filter(member -> line.highestRevision() > member.precedence.revision());
        return !endsWith(line, wish)
                && Stream.of(line.givenBids(), elsewhere, overridden)
                        .flatMap(bids -> bids)
                        .anyMatch(bid -> says(bid, wish));
    }

    /**
     * Earlier releases chose lines in other ways, and another key gives a reference another line. A bid that a revocation or a suspension
     * reached is not among them, since a thief may have been the one to end it. Nor is one that only moved.
     */
    private Map<Optional<Ask>, List<Word>> endedElsewhere() {
        Set<Object> last = Stream.concat(view.on(lot).stream(), view.voidLines(lot))
                .flatMap(line -> line.top().stream())
                .map(Placing::identity)
                .collect(Collectors.toSet());
        boolean hasOldLines = view.listings().stream().anyMatch(Words::mayHaveChosenLines);
        return Stream.concat(hasOldLines ? view.on(lot).stream() : Stream.empty(), view.voidOn(lot).stream())
                .flatMap(LineView::givenBids)
                .filter(bid -> view.isVoid(bid) ? !view.isBarred(bid) : bid.listing.mayHaveChosenLines())
                .filter(bid -> !last.contains(identity(bid)))
                .collect(Collectors.groupingBy(bid -> bid.amount));
    }

    private static Object identity(Word bid) {
        return bid.amount.<Object>map(ask -> Map.entry(ask, bid.name())).orElse(bid);
    }

    /** Why the folder cannot tell whether a row is stale, if it cannot. */
    private Optional<String> unread() {
        boolean lacksKey = endedElsewhere.getOrDefault(Optional.<Ask>empty(), List.of()).stream()
                .anyMatch(view::isVoid);
        return view.unreadListing()
                .or(() -> Optional.of(
                                "a bid on %s was withdrawn or replaced before the postponement, and the folder lacks the key to read it, so it cannot tell whether this is that bid"
                                        .formatted(lot))
                        .filter(_ -> lacksKey));
    }

    /** The same for one line, if it has lost a bid that was sealed with a key that the folder lacks, or write-only. */
    private Optional<Slip> unreadOn(LineView line, Wish wish) {
        return line.givenBids()
                .filter(bid -> bid.amount.isEmpty() && !line.top().equals(Optional.of(bid)))
                .filter(bid -> view.references().fits(bid, wish.reference()))
                .findAny()
                .map(_ ->
                        "a bid on %s was withdrawn or replaced, and the folder cannot read its amount, so it cannot tell whether this is that bid. If the account has a newer key, add its file"
                                .formatted(lot))
                .map(why -> Slip.about(Slip.Kind.UNREAD, why, why));
    }

    private Optional<String> withItsReference(Row row) {
        Wish wish = row.wish();
        if (row.mark() == Entries.NO_MARK) {
            return Optional.empty();
        }
        Stream<Word> named = wish.reference().isEmpty()
                ? view.references().bidsWith(lot, row.mark())
                : view.references().bidsWith(lot, wish.reference());
        Stream<Word> live = named.filter(bid -> Finder.isLive(view.line(bid.id), bid));
        return Stream.concat(live, Stream.ofNullable(stagedByMark.get(row.mark())))
                .filter(bid -> !set.contains(bid.id))
                .findFirst()
                .map(bid -> wish.mistake(
                        "reference",
                        "the bid%s on line %s has this reference, and would stand too. Give this row that line, withdraw that bid, or set the whole book"
                                .formatted(of(bid), bid.id.line())));
    }

    /** A bid that would stand beside the row's, if that opens a line and may be meant as its correction. */
    private Optional<Word> doubled(Row row, LineView line) {
        if (line.isWanted()) {
            return Optional.empty();
        }
        return row.naming() == Naming.LINE
                ? Optional.ofNullable(othersByAsk.get(Optional.of(row.wish().ask())))
                        .or(() -> unnumberedOther)
                : others.stream().findFirst();
    }

    private boolean endsWith(LineView line, Wish wish) {
        return line.top().filter(top -> says(top, wish)).isPresent();
    }

    private boolean says(Word word, Wish wish) {
        return word.amount.equals(Optional.of(wish.ask())) && view.references().fits(word, wish.reference());
    }

    private boolean allowsFurther() {
        return planner.consent.kinds().contains(Slip.Kind.FURTHER);
    }

    private String taken(Row row, Word holder) {
        Wish wish = row.wish();
        if (says(holder, wish)) {
            return wish.mistake(
                    "deposit", "this bid has the deposit " + holder.deposit + ": replace it to change that");
        }
        return row.naming() == Naming.REFERENCE
                ? wish.mistake(
                        "reference",
                        "the bid%s on this lot has the same reference: replace that bid, or give a new reference"
                                .formatted(of(holder)))
                : wish.mistake(
                        "amount",
                        "you already have a bid%s on line %s of this lot. To correct it, replace it with 'gavel bid replace'. To have both, give this one %s"
                                .formatted(of(holder), row.id().line(), nameOfItsOwn(wish)));
    }

    private static String beside(Wish wish, Word other) {
        return "you already have a bid%s on this lot, and %s. To correct it, replace it with 'gavel bid replace' or 'gavel bid set'"
                .formatted(
                        of(other), wish.quantity().isPresent() ? "both could win" : "the higher of the two would win");
    }

    private static String nameOfItsOwn(Wish wish) {
        return wish.quantity().isPresent() ? "a reference, or a free line (--line)" : "a free line (--line)";
    }

    private static String of(Word bid) {
        return bid.amount.map(ask -> " of " + ask).orElse("");
    }
}
