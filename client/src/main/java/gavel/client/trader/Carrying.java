package gavel.client.trader;

import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Finishes lines' last words. One that counts is sent again, and any other is copied into the present listing. */
final class Carrying {
    /**
     * What stands in the way of finishing a word.
     *
     * @param obstacle no consent removes it
     */
    record Check(Optional<Mistake> obstacle, List<Slip> slips) {}

    private final Planner planner;
    private final View view;
    private final Map<String, Integer> newestElsewhere = new HashMap<>();

    Carrying(Planner planner) {
        this.planner = planner;
        this.view = planner.view;
    }

    void again(List<BidName> without) {
        Set<LineView> leftOut = new HashSet<>();
        Finder finder = new Finder(view);
        for (BidName name : without) {
            List<LineView> lines = finder.find(name, Set.of()).lines();
            List<LineView> voided = finder.voided(name);
            if (lines.isEmpty() && voided.isEmpty()) {
                planner.mistake(name.row(), name.mistake(finder.unknown(name)));
            }
            leftOut.addAll(lines);
            leftOut.addAll(voided);
        }
        planner.setting
                .unreadEarlier()
                .filter(_ -> view.lines().findAny().isEmpty()
                        && !planner.consent.kinds().contains(Slip.Kind.UNREAD))
                .ifPresent(why -> planner.mistake(Optional.empty(), "no bid is known to wait, but " + why));
        view.lines()
                .filter(line -> !line.all().stream().allMatch(view::counts))
                .forEach(line -> line.top().ifPresent(last -> again(line, last, leftOut)));
        view.voidLines()
                .filter(line -> line.isLive() && view.on(line.id().lot()).isEmpty())
                .filter(line -> !leftOut.contains(line))
                .forEach(this::leaveOut);
    }

    /**
     * Finishes those of the folder's own last words that are {@code due}. Each was checked when it was given, and nobody may be
     * there to be told, so no amount is looked at. A bid that had no deposit and now needs one waits for the trader.
     */
    void unfinished(List<Words> listings, Predicate<Word> due) {
        listings.stream()
                .flatMap(listing -> listing.unproven().stream())
                .filter(word -> word.isOwn() && view.line(word.id).awaits(word) && due.test(word))
                .filter(word -> !wouldPublish(word))
                .filter(word -> word.isWithdrawal()
                        || !word.listing.hasLimit()
                        || view.present().hasLimit())
                .forEach(word -> finish(view.line(word.id), word));
    }

    /**
     * Changes that no cancelled listing took go with any request, unless that has a step for the same line. One that needs
     * a higher deposit does not. A withdrawal that reaches beyond its line goes with any request about its lot.
     */
    void takeAlong(List<Step> steps) {
        steps.stream()
                .map(Step::lot)
                .distinct()
                .flatMap(view::wideWithdrawals)
                .filter(word -> view.line(word.id).awaits(word))
                .forEach(word -> finish(view.line(word.id), word));
        List<Words> cancelled = view.listings().subList(0, view.listings().size() - 1);
        if (!cancelled.isEmpty()) {
            Set<LineId> planned = steps.stream().map(Verdicts::line).collect(Collectors.toSet());
            unfinished(
                    cancelled,
                    word -> !planned.contains(word.id)
                            && deposit(word).cents()
                                    <= view.present().holdings().depositCents(word.id));
        }
    }

    /** @param where puts the row in front of a problem */
    Check check(Word word, UnaryOperator<String> where) {
        String lot = word.id.lot();
        if (view.counts(word) || word.isWithdrawal()) {
            return new Check(Optional.empty(), List.of());
        } else if (wouldPublish(word)) {
            return new Check(
                    Optional.of(
                            new Mistake(
                                    "it was given in a confidential listing, and this one publishes its bids: place it anew if you accept that")),
                    List.of());
        } else if (word.amount.isEmpty()) {
            return new Check(Optional.of(new Mistake("only the folder that sealed it can read its amount")), List.of());
        }
        Ask amount = word.amount.get();
        List<Slip> slips = new ArrayList<>();
        planner.setting.unreadEarlier().ifPresent(why -> slips.add(Planner.slip(Slip.Kind.UNREAD, "earlier", why)));
        planner.outOfRange(lot, amount.price(), where).ifPresent(slips::add);
        return new Check(planner.uncovered(lot, amount, planner.depositAfter(word)), slips);
    }

    /** The exchange's own program lists no such auction, but the trader need not trust that. */
    boolean wouldPublish(Word word) {
        return !word.isWithdrawal()
                && word.listing.isConfidential()
                && !view.present().isConfidential();
    }

    /** A copy keeps its revision, so it overrides nothing that has been said since, whoever makes it and however often. */
    void finish(LineView line, Word word) {
        if (word.id.equals(line.id()) && isBuried(word)) {
            Revision revision = new Revision(word.precedence.revision());
            planner.copy(
                    word.sweeps()
                            ? Draft.withdrawal(
                                    LineId.spare(word.id.lot(), Word.GUARD),
                                    revision,
                                    Entries.NO_MARK,
                                    "",
                                    word.origin(),
                                    Scope.SWEEP)
                            : Draft.withdrawal(
                                    LineId.spare(word.id.lot(), word.mark),
                                    revision,
                                    word.mark,
                                    word.reference,
                                    word.origin(),
                                    word.scope()));
            return;
        }
        if (view.counts(word)) {
            // A sweep from another line would be taken for that line's word.
            if (word.id.equals(line.id()) || !word.isProven()) {
                planner.send(word.source());
            }
            return;
        }
        // An end from elsewhere is copied as a withdrawal of this line's bid.
        Word named = word.id.equals(line.id()) ? word : line.own().findFirst().orElse(word);
        // With its mark it could end a bid that its original has left standing.
        boolean keepsMark = !view.sharesMark(named) || (named.equals(word) && view.isByMark(word));
        planner.copy(new Draft(
                line.id(),
                Revision.copyOf(word.precedence.revision()),
                keepsMark ? named.mark : Entries.NO_MARK,
                word.amount,
                deposit(word),
                view.reference(named),
                word.origin(),
                word.id.equals(line.id()) ? word.scope() : Scope.LINE,
                Optional.of(word)));
    }

    /** Whether it is a withdrawal that has lost its line, and still has bids on others to end. */
    private boolean isBuried(Word word) {
        LineView line = view.line(word.id);
        return view.isWide(word) && (planner.buries(word) || !line.top().equals(Optional.of(word)));
    }

    Money deposit(Word word) {
        return view.counts(word) || word.isWithdrawal() ? word.deposit : planner.depositAfter(word);
    }

    /**
     * Whether another machine has bid on the lot since a postponement, and may not have known of this waiting bid, which
     * has no receipt. The two may then be one bid on two lines.
     */
    private boolean mayDouble(LineView line, Word last) {
        boolean known = line.all().stream().anyMatch(Word::isShared);
        return !known
                && last.amount.isPresent()
                && newestElsewhere.computeIfAbsent(line.id().lot(), this::newestElsewhere) < view.age(last);
    }

    /** The age of the latest bid on the lot from another folder. A copy has its original's revision, and is no news. */
    private int newestElsewhere(String lot) {
        return view.on(lot).stream()
                .flatMap(line -> {
                    Set<Long> revisions = new HashSet<>();
                    return line.all().reversed().stream()
                            .filter(word -> revisions.add(word.precedence.revision()))
                            .toList()
                            .stream();
                })
                .filter(word -> !word.isOwn() && !word.isWithdrawal())
                .mapToInt(view::age)
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    /** The trader may be relying on this command, so it is told of each void bid until it has decided about that lot. */
    private void leaveOut(LineView line) {
        OwnBid bid = line.bid().orElseThrow();
        Step step = Planner.step(Action.CARRY, line, bid.reference(), bid.ask(), bid.deposit(), List.of());
        planner.add(step.leftOut(planner.unlisted(bid.lot())
                .or(() -> line.top()
                        .flatMap(view::whyVoid)
                        .map(why -> why + ": place it anew, or withdraw from its lot"))));
    }

    private void again(LineView line, Word last, Set<LineView> leftOut) {
        UnaryOperator<String> where = problem -> "lot " + line.id().lot() + ": " + problem;
        Check check = check(last, where);
        List<Slip> slips = new ArrayList<>(check.slips());
        if (mayDouble(line, last)) {
            slips.add(Planner.slip(
                    Slip.Kind.FURTHER,
                    last.slot.toString(),
                    "another machine has bid on its lot since, and that may be the same bid"));
        }
        // Validators see which bids are left out, so what is wrong with an amount stops the whole request.
        Optional<String> why = check.obstacle()
                .filter(_ -> last.amount.isEmpty())
                .map(Mistake::message)
                .or(() -> slips.stream()
                        .filter(slip -> slip.kind() != Slip.Kind.RANGE && !planner.consent.covers(slip))
                        .map(Slip::message)
                        .findFirst());
        boolean unwanted = leftOut.contains(line) && !view.counts(last) && !last.isWithdrawal();
        if (why.isEmpty() && !unwanted) {
            check.obstacle().ifPresent(problem -> planner.mistake(Optional.empty(), problem.in(where)));
            finish(line, last);
        }
        // A withdrawal is copied too, against a copy of its bid from a machine that missed it. That is no news.
        if (line.isLive()) {
            Action action = last.isWithdrawal() ? Action.WITHDRAW : view.counts(last) ? Action.REPEAT : Action.CARRY;
            Step step = Planner.step(action, line, view.reference(last), last.amount, deposit(last), slips);
            planner.add(why.isPresent() || unwanted ? step.leftOut(why.filter(_ -> !unwanted)) : step);
        }
    }
}
