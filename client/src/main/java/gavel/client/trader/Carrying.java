package gavel.client.trader;

import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.sheet.Texts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Plans {@link Request.Again}, which is all that takes anything from one listing into another. It copies a line's last word only if
 * that is sure not to have been refused, and stops at any that is in doubt.
 */
final class Carrying {
    private static final int MOST_NAMED = 10;

    private final Planner planner;
    private final View view;
    private final BidLimits limits;
    private final Map<String, List<Word>> givenByLot = new HashMap<>();
    private final List<String> inDoubt = new ArrayList<>();
    private final List<String> doubled = new ArrayList<>();

    Carrying(Planner planner) {
        this.planner = planner;
        this.view = planner.view;
        this.limits = planner.limits;
    }

    void again(List<BidName> without) {
        Set<LineId> excepted = excepted(without);
        planner.setting
                .unreadEarlier()
                .filter(_ -> view.lines().findAny().isEmpty()
                        && !planner.consent.kinds().contains(Slip.Kind.UNREAD))
                .ifPresent(why -> planner.mistake("no bid is known to wait, but " + why));
        stop(
                lotsOfBooksInDoubt(),
                "a book was unconfirmed when the listing was cancelled, and would have changed your bids on %s: set your book in the new listing");
        view.lines()
                .forEach(line -> line.earlierTop().ifPresent(last -> again(line, last, excepted.contains(line.id()))));
        stop(
                inDoubt.stream(),
                "the listing was cancelled after its close, and this folder has no receipt for the last word on %s, which may have been refused. Run this in the folder that gave it, or else put, withdraw or except each such bid");
        stop(
                doubled.stream(),
                "the new listing has a bid on another line that may be meant to take the place of %s, and both would stand: withdraw one, or except the one that waits");
        // The trader may be relying on this command, so it is told of each void bid.
        view.voidLines()
                .filter(line -> !excepted.contains(line.id()))
                .forEach(line -> line.earlierBid().ifPresent(bid -> leaveOutVoid(line, bid)));
    }

    private void stop(Stream<String> names, String why) {
        List<String> all = names.distinct().toList();
        if (!all.isEmpty()) {
            planner.mistake(why.formatted(String.join(", ", all.subList(0, Math.min(all.size(), MOST_NAMED)))
                    + (all.size() > MOST_NAMED ? " and " + (all.size() - MOST_NAMED) + " more" : "")));
        }
    }

    /** Whichever machine gave the book. Only its sender knows if it gave that up. */
    private Stream<String> lotsOfBooksInDoubt() {
        long swept = view.listings().stream()
                .flatMap(listing -> listing.lines().books().stream())
                .filter(book -> !view.isVoid(book) && !book.wasRefusedForItself())
                .mapToLong(book -> book.precedence.revision())
                .max()
                .orElse(0);
        return view.listings().stream()
                .flatMap(listing -> listing.sets().uncommitted())
                .filter(rows -> view.age(rows.getFirst()) > 0
                        && rows.getFirst().precedence.revision() > swept
                        && !view.isBarred(rows.getFirst()))
                .flatMap(rows -> rows.getFirst().isInAPart()
                        ? rows.stream()
                                .filter(row -> linesOf(row).anyMatch(line -> wouldEnd(row, line)))
                                .map(row -> row.id)
                        : Stream.concat(
                                rows.stream().filter(row -> !row.isWithdrawal()).map(row -> row.id),
                                view.lines()
                                        .filter(line -> wouldEnd(rows.getFirst(), line))
                                        .map(LineView::id)))
                .map(LineId::lot)
                .sorted();
    }

    private Stream<LineView> linesOf(Word row) {
        return row.sweeps() ? view.on(row.id.lot()).stream() : Stream.of(view.line(row.id));
    }

    /** A copy is no instruction, so it counts as the bid that waited. */
    private boolean wouldEnd(Word row, LineView line) {
        return line.top()
                .filter(top -> !top.isWithdrawal() && row.precedence.date().overrides(top.precedence.date()))
                .isPresent();
    }

    private Set<LineId> excepted(List<BidName> names) {
        Finder finder = new Finder(view);
        Set<LineId> lines = new HashSet<>();
        for (BidName given : names) {
            BidName name = finder.spelledOut(given);
            List<LineId> found = Stream.concat(
                            finder.liveOrWithdrawn(name).stream().map(bid -> bid.id),
                            finder.voided(name).stream().map(LineView::id))
                    .toList();
            finder.unclear(given)
                    .or(() -> found.isEmpty() ? Optional.of(finder.unknown(name)) : Optional.empty())
                    .ifPresent(problem -> planner.mistake(name.row(), name.mistake(problem)));
            lines.addAll(found);
        }
        return lines;
    }

    private void again(LineView line, Word last, boolean isExcepted) {
        Word top = line.top().orElseThrow();
        boolean isSaidAnew = view.counts(top) && !isOlderCopy(line, top, last);
        Optional<Word> bid = line.givenBids().findFirst();
        if (!isSaidAnew && !last.isProven() && last.listing.mayHaveClosed()) {
            if (isExcepted) {
                bid.ifPresent(it -> planner.add(
                        step(line, Action.CARRY, it, it.deposit, List.of()).leftOut(Optional.empty())));
            } else {
                bid.map(this::name).ifPresent(inDoubt::add);
            }
        } else if (last.isWithdrawal() && !isKnownOnlyHere(line, last)) {
            return;
        } else if (isSaidAnew) {
            if (top.precedence.revision() == copied(last).value() && top.id.equals(line.id())) {
                planner.resend(top);
                planner.add(
                        top.isWithdrawal()
                                ? withdrawing(line)
                                : step(line, Action.REPEAT, top, top.deposit, List.of()));
            }
        } else if (last.isWithdrawal()) {
            copy(line, last, Money.ZERO, "");
            planner.add(withdrawing(line));
        } else {
            carry(line, last, isExcepted);
        }
    }

    /** Its maker did not know the last word. A copy is no instruction, so it gives way. */
    private boolean isOlderCopy(LineView line, Word top, Word last) {
        return top.precedence.revision() < copied(last).value() && isACopy(line, top);
    }

    private boolean isACopy(LineView line, Word word) {
        return line.all().stream()
                .anyMatch(earlier -> view.age(earlier) > 0 && copied(earlier).value() == word.precedence.revision());
    }

    /** Another machine would copy the bid that such a withdrawal ends, unless the new listing has the withdrawal too. */
    private static boolean isKnownOnlyHere(LineView line, Word withdrawal) {
        return withdrawal.isUnsharedWithdrawal() && line.givenBids().findAny().isPresent();
    }

    /** Validators see which bids are left out, so what is wrong with an amount stops the whole request. */
    private void carry(LineView line, Word bid, boolean isExcepted) {
        String lot = line.id().lot();
        UnaryOperator<String> where = problem -> "lot " + lot + ": " + problem;
        Money deposit = limits.depositAfter(bid);
        List<Slip> slips = Stream.concat(
                        planner
                                .setting
                                .unreadEarlier()
                                .map(why -> Slip.about(Slip.Kind.UNREAD, "earlier", why))
                                .stream(),
                        bid.amount.flatMap(ask -> limits.outOfRange(lot, ask.price(), where)).stream())
                .toList();
        Step step = step(line, Action.CARRY, bid, deposit, slips);
        if (isExcepted || bid.amount.isEmpty()) {
            planner.add(step.leftOut(Optional.of("only the folder that sealed it can read its amount")
                    .filter(_ -> !isExcepted)));
            return;
        }
        // The exchange's own program lists no such auction, but the trader need not trust that.
        Optional.of(
                        "it was given in a confidential listing, and this one publishes its bids: place it anew if you accept that")
                .filter(_ -> bid.listing.isConfidential() && !view.present().isConfidential())
                .or(() -> bid.amount.flatMap(ask -> limits.uncovered(lot, ask, deposit)))
                .ifPresent(problem -> planner.mistake(where.apply(problem)));
        if (wouldStandTwice(bid)) {
            doubled.add(name(bid));
        }
        copy(line, bid, deposit, step.reference());
        planner.add(step);
    }

    private boolean wouldStandTwice(Word bid) {
        String lot = bid.id.lot();
        String reference = view.references().of(bid);
        Stream<Word> alike = reference.isEmpty()
                ? given(lot).stream().filter(other -> mayBeAlike(bid, other))
                : view.references().bidsWith(lot, reference).filter(this::isGiven);
        return alike.anyMatch(other -> !other.id.equals(bid.id));
    }

    private List<Word> given(String lot) {
        return givenByLot.computeIfAbsent(
                lot, _ -> view.bidsEverOn(lot).filter(this::isGiven).toList());
    }

    /** Whether it was given in the new listing, and may stand. */
    private boolean isGiven(Word bid) {
        LineView line = view.line(bid.id);
        return line.possibleBids().anyMatch(bid::equals) && !isACopy(line, bid);
    }

    /**
     * Without the text of either, two listings' references can be told apart only by the lines that follow from them. Before 6.0.0
     * none did, and even a step with no reference could have a line with no number.
     */
    private boolean mayBeAlike(Word waiting, Word given) {
        boolean isOld = waiting.listing.mayHaveChosenLines();
        boolean isNumbered = waiting.id.line().number().isPresent();
        return waiting.isNamed()
                ? given.isNamed()
                        && view.references().of(given).isEmpty()
                        && (isOld || isNumbered || given.id.line().number().isPresent())
                : !given.isNamed() && isOld && !isNumbered;
    }

    /** The same the other way round: a copy keeps the line that an earlier release chose, so a row for its reference misses it. */
    static Optional<String> copyBeside(View view, Rows.Row row) {
        Wish wish = row.wish();
        if (row.naming() != Rows.Naming.REFERENCE
                || view.listings().size() == 1
                || !view.listings().getFirst().mayHaveChosenLines()) {
            return Optional.empty();
        }
        return view.references()
                .bidsWith(wish.lot(), wish.reference())
                .filter(bid -> !bid.id.equals(row.id())
                        && view.line(bid.id).possibleBids().anyMatch(bid::equals))
                .findFirst()
                .map(bid -> wish.mistake(
                        "reference",
                        "the bid on line %s has this reference, and would stand too. Give this row that line"
                                .formatted(bid.id.line())));
    }

    private String name(Word bid) {
        String reference = view.references().of(bid);
        return bid.id.lot() + (reference.isEmpty() ? " line " + bid.id.line() : " " + Texts.quote(reference));
    }

    private void copy(LineView line, Word word, Money deposit, String reference) {
        boolean isBid = !word.isWithdrawal();
        planner.seal(new Draft(
                line.id(),
                line.id().line(),
                copied(word),
                isBid ? word.name() : Entries.NO_MARK,
                word.amount.filter(_ -> isBid),
                deposit,
                reference,
                // What an earlier release noted of an outage is about that entry, and not its copy.
                new Origin(word.origin().given()),
                Scope.LINE,
                Optional.of(word).filter(_ -> isBid)));
    }

    private Step withdrawing(LineView line) {
        return Step.withdrawing(line, line.shown().map(view.references()::of).orElse(""));
    }

    private void leaveOutVoid(LineView line, Word bid) {
        planner.add(step(line, Action.CARRY, bid, bid.deposit, List.of())
                .leftOut(limits.unlisted(line.id().lot())
                        .or(() -> view.whyVoid(bid).map(why -> why + ": place it anew, or withdraw from its lot"))));
    }

    private Step step(LineView line, Action action, Word bid, Money deposit, List<Slip> slips) {
        return Step.on(line, action, Optional.of(bid), view.references().of(bid), bid.amount, deposit, slips);
    }

    /** A copy keeps its date, so it overrides nothing that has been said since, whoever makes it and however often. */
    private static Revision copied(Word bid) {
        return Revision.copyOf(bid.precedence.revision());
    }
}
