package gavel.client.trader;

import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Plans {@link Request.Again}, which is all that takes anything from one listing into another. */
final class Carrying {
    private final Planner planner;
    private final View view;
    private final BidLimits limits;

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
        if (hasLeftABookInDoubt()) {
            planner.mistake(
                    "a book from this folder was unconfirmed when the listing was cancelled, and the bids that wait are from before it: set your book in the new listing");
        }
        view.lines()
                .forEach(line -> line.earlierTop().ifPresent(last -> again(line, last, excepted.contains(line.id()))));
        // The trader may be relying on this command, so it is told of each void bid.
        view.voidLines()
                .filter(line -> !excepted.contains(line.id()))
                .forEach(line -> line.earlierBid().ifPresent(bid -> leaveOutVoid(line, bid)));
    }

    private boolean hasLeftABookInDoubt() {
        long swept = view.listings().stream()
                .flatMap(listing -> listing.lines().books().stream())
                .filter(book -> !view.isVoid(book) && !book.wasRefusedForItself())
                .mapToLong(book -> book.precedence.revision())
                .max()
                .orElse(0);
        return view.listings().stream()
                .flatMap(listing -> listing.sets().uncommitted())
                .flatMap(List::stream)
                .anyMatch(row -> row.isOwn()
                        && view.age(row) > 0
                        && row.precedence.revision() > swept
                        && !view.isBarred(row)
                        && (!row.isInAPart() || wouldEndABid(row)));
    }

    private boolean wouldEndABid(Word row) {
        return view.line(row.id)
                .top()
                .filter(top -> !top.isWithdrawal() && view.age(top) > 0 && row.precedence.overrides(top.precedence))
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
        if (last.isWithdrawal() && !isKnownOnlyHere(line, last)) {
            return;
        }
        if (view.counts(top) && !isOlderCopy(line, top, last)) {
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
        long revision = top.precedence.revision();
        return revision < copied(last).value()
                && line.all().stream()
                        .anyMatch(word -> view.age(word) > 0 && copied(word).value() == revision);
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
        copy(line, bid, deposit, step.reference());
        planner.add(step);
    }

    private void copy(LineView line, Word word, Money deposit, String reference) {
        boolean isBid = !word.isWithdrawal();
        planner.seal(new Draft(
                line.id(),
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
