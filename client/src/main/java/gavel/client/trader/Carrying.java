package gavel.client.trader;

import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.protocol.Money;
import gavel.protocol.bid.Revision;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Finishes lines' last words. One that counts is sent again, and any other is copied into the present listing. */
final class Carrying {
    /**
     * What stands in the way of finishing a word.
     *
     * @param obstacle no consent removes it
     */
    record Check(Optional<String> obstacle, List<Slip> slips) {}

    private final Planner planner;
    private final View view;
    private final Map<String, Integer> newestElsewhere = new HashMap<>();

    Carrying(Planner planner) {
        this.planner = planner;
        this.view = planner.view;
    }

    void again(List<BidName> without) {
        Set<LineId> leftOut = new HashSet<>();
        Finder finder = new Finder(view);
        for (BidName name : without) {
            List<LineView> lines = finder.find(name, Set.of()).lines();
            if (lines.isEmpty()) {
                planner.mistake(name.row(), name.mistake(finder.unknown(name)));
            }
            lines.forEach(line -> leftOut.add(line.id()));
        }
        planner.setting
                .unreadEarlier()
                .filter(_ -> view.lines().findAny().isEmpty()
                        && !planner.consent.kinds().contains(Slip.Kind.UNREAD))
                .ifPresent(why -> planner.mistake(Optional.empty(), "no bid is known to wait, but " + why));
        view.lines()
                .filter(line -> !line.all().stream().allMatch(view::counts))
                .forEach(line -> line.last().ifPresent(last -> again(line, last, leftOut)));
        view.voidLines()
                .filter(line -> line.isLive() && view.on(line.id().lot()).isEmpty())
                .forEach(this::leaveOut);
    }

    /** A replacement was checked when it was given, so only an obstacle stops it. */
    void unfinished() {
        for (Words listing : view.listings()) {
            for (Word word : listing.unproven()) {
                LineView line = view.line(word.id);
                if (line.awaits(word)
                        && check(line, word, UnaryOperator.identity())
                                .obstacle()
                                .isEmpty()) {
                    finish(line, word);
                }
            }
        }
    }

    /** @param where puts the row in front of a problem */
    Check check(LineView line, Word word, UnaryOperator<String> where) {
        String lot = line.id().lot();
        if (view.counts(word)) {
            return new Check(Optional.empty(), List.of());
        }
        List<Slip> slips = new ArrayList<>();
        if (line.suspect().equals(Optional.of(word))) {
            slips.add(oldKey(word, where));
        }
        Optional<String> obstacle = planner.unlisted(lot);
        if (!word.isWithdrawal() && word.amount.isEmpty()) {
            obstacle = obstacle.or(() -> Optional.of("only the folder that sealed it can read its amount"));
        }
        if (word.amount.isPresent()) {
            Money amount = word.amount.get();
            planner.setting.unreadEarlier().ifPresent(why -> slips.add(Planner.slip(Slip.Kind.UNREAD, "earlier", why)));
            obstacle = obstacle.or(() -> Planner.uncovered(amount, Optional.of(planner.depositAfter(word))));
            planner.outOfRange(lot, amount, where).ifPresent(slips::add);
        }
        return new Check(obstacle, slips);
    }

    static Slip oldKey(Word word, UnaryOperator<String> where) {
        return Planner.slip(
                Slip.Kind.OLD_KEY,
                word.slot.toString(),
                where.apply(
                        "the last word, a %s, has a key that has been replaced and is not from this folder, so it may be a thief's"
                                .formatted(word.isWithdrawal() ? "withdrawal" : "bid")));
    }

    /** A copy keeps its revision, so it overrides nothing that has been said since, whoever makes it and however often. */
    void finish(LineView line, Word word) {
        if (view.counts(word)) {
            planner.send(word);
            return;
        }
        Revision revision = Revision.copyOf(word.precedence.revision());
        if (view.hasOldKey(word)) {
            // A thief may have dated the line so far ahead that the trader could never change it.
            revision = new Revision(Math.min(
                    revision.value(), planner.setting.timing().revision().value()));
            revision = line.suspect().equals(Optional.of(word)) ? planner.above(line, revision) : revision;
        }
        planner.copy(new Draft(
                line.id(),
                revision,
                planner.markAfter(word),
                word.amount,
                deposit(word),
                view.reference(word),
                word.sealed.map(Fact.Sealed::givenNs).orElse(0L),
                !word.isUntimed()));
    }

    Money deposit(Word word) {
        return view.counts(word) || word.isWithdrawal() ? word.deposit : planner.depositAfter(word);
    }

    /**
     * Whether another machine has bid on the lot since a postponement, and may not have known of this waiting bid: that
     * has no receipt, or a key which the machine may lack. The two may then be one bid on two lines.
     */
    private boolean mayDouble(LineView line, Word last) {
        boolean known = !view.hasOldKey(last) && line.all().stream().anyMatch(word -> word.isProven() || !word.isOwn());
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
        Step step = Planner.step(Action.CARRY, line, bid.reference(), bid.amount(), bid.deposit(), List.of());
        planner.add(step.leftOut(Optional.of(LineView.VOID + ": place it anew, or withdraw from its lot")));
    }

    private void again(LineView line, Word last, Set<LineId> leftOut) {
        Check check = check(line, last, UnaryOperator.identity());
        List<Slip> slips = new ArrayList<>(check.slips());
        if (mayDouble(line, last)) {
            slips.add(Planner.slip(
                    Slip.Kind.FURTHER,
                    last.slot.toString(),
                    "another machine has bid on its lot since, and that may be the same bid"));
        }
        Optional<String> why = check.obstacle()
                .or(() -> slips.stream()
                        .filter(slip -> !planner.consent.covers(slip))
                        .map(Slip::message)
                        .findFirst());
        boolean unwanted = leftOut.contains(line.id()) && !view.counts(last) && !last.isWithdrawal();
        if (why.isEmpty() && !unwanted) {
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
