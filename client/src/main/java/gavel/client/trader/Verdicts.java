package gavel.client.trader;

import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says what came of a plan, once its entries were sent and the cluster was read again. Nothing else can call a request a success, and
 * this does so only if what stands equals what was asked.
 */
final class Verdicts {
    static final String OVERRIDDEN = "a later instruction for this bid has taken its place";

    private static final String CANCELLED =
            "the listing was cancelled meanwhile, so this does not count: give it again in the new listing";
    private static final String CONTESTED = "a later instruction for this bid has no receipt yet, so either may count";

    private record Judged(Verdict verdict, Optional<String> why) {
        Judged(Verdict verdict, String why) {
            this(verdict, Optional.of(why));
        }
    }

    private final Request request;
    private final Planner.Planned planned;
    private final List<Step> steps;
    private final View view;
    private final Optional<String> doubt;
    private final Optional<String> strays;

    /** The request's own entries, unless it is a book. */
    private final Map<LineId, Word> words = new HashMap<>();

    private final Map<String, Word> sweeps = new HashMap<>();
    private final Set<LineId> asked;

    /** Those that it sealed. A row may keep a reference whose text the folder lacks. */
    private final Map<LineId, Long> marks = new HashMap<>();

    /**
     * @param doubt why that read did not reach a quorum, or why a book's commit may not count
     * @param strays which validators' clocks are wrong, which would explain a missing receipt
     */
    Verdicts(
            Request request,
            Planner.Planned planned,
            List<Word> sealed,
            View view,
            Optional<String> doubt,
            Optional<String> strays) {
        this.request = request;
        this.planned = planned;
        this.steps = planned.stepsIn().apply(view);
        this.view = view;
        this.doubt = doubt;
        this.strays = strays;
        for (int i = 0; i < sealed.size(); i++) {
            words.put(planned.drafts().get(i).id(), sealed.get(i));
        }
        planned.resends().forEach(word -> words.put(word.id, word));
        this.asked = steps.stream().map(this::lineOf).collect(Collectors.toSet());
        planned.drafts().forEach(draft -> marks.put(draft.id(), draft.mark()));
        sealed.stream().filter(Word::sweeps).forEach(sweep -> sweeps.put(sweep.id.lot(), sweep));
    }

    List<Outcome.Row> rows() {
        return (planned.together() ? steps.parallelStream() : steps.stream())
                .map(this::row)
                .toList();
    }

    /** What the trader has to put right, though the rows may be done. */
    List<String> alerts() {
        if (view.auction().stage() == Stage.CANCELLED) {
            return steps.isEmpty() ? List.of(CANCELLED) : List.of();
        }
        Set<String> lots = asked.stream().map(LineId::lot).collect(Collectors.toSet());
        Stream<String> differences = switch (request) {
            case Request.Book _, Request.BorderBook _ -> besideBook().stream();
            case Request.Again _ -> stillWaiting().stream();
            case Request.Withdraw _ -> Stream.concat(neverBid(), besideSoleBids());
            case Request.Place _, Request.Replace _, Request.Puts _ -> besideSoleBids();
        };
        Optional<String> uncommitted =
                view.uncommitted(lot -> planned.together() ? doubt.isEmpty() && isCovered(lot) : lots.contains(lot));
        return Stream.concat(differences, uncommitted.stream()).toList();
    }

    /** What the trader should know, though all is as it asked. */
    Stream<String> notes() {
        return Stream.concat(movedRows(), outbidRows());
    }

    /** A lot that is sold whole goes to the highest bid, so such a row may have been meant for that bid's line. */
    private Stream<String> outbidRows() {
        return steps.stream()
                .filter(step -> step.action() == Action.PLACE && step.quantity().isEmpty())
                .flatMap(step -> step.beside().stream()
                        .filter(bid -> bid.amount().stream()
                                .anyMatch(
                                        higher -> step.amount().stream().anyMatch(own -> own.cents() < higher.cents())))
                        .limit(1))
                .limit(1)
                .map(bid ->
                        "your bid of %s on line %s of %s is higher, and wins over the new one: withdraw it if this was its correction"
                                .formatted(bid.amount().orElseThrow(), bid.line(), bid.lot()));
    }

    private Stream<String> movedRows() {
        List<Step> moved = steps.stream().filter(Step::ranksAnew).toList();
        return moved.stream()
                .limit(1)
                .map(first ->
                        "%s moved to another line, the first on %s, and will rank anew in a tie. A reference on a lot that is sold by the megawatt, or a line, keeps a row in its place"
                                .formatted(
                                        moved.size() == 1 ? "1 unchanged row" : moved.size() + " unchanged rows",
                                        first.lot()));
    }

    private Outcome.Row row(Step step) {
        if (step.action() == Action.LEAVE_OUT) {
            return new Outcome.Row(step, Verdict.LEFT_OUT, step.from(), step.whyLeftOut());
        }
        LineView line = view.line(lineOf(step));
        Optional<Word> own =
                Optional.ofNullable(words.get(step.id())).or(() -> Optional.ofNullable(sweeps.get(step.lot())));
        Judged judged = judge(step, line, own);
        return new Outcome.Row(
                step,
                judged.verdict(),
                bid(step, line, own, judged.verdict())
                        .map(bid -> bid.answering(step.reference(), judged.verdict() == Verdict.UNCONFIRMED)),
                judged.why());
    }

    /** A tied change may have followed its bid since the plan. */
    private LineId lineOf(Step step) {
        return Optional.ofNullable(words.get(step.id())).map(word -> word.id).orElse(step.id());
    }

    private Optional<OwnBid> bid(Step step, LineView line, Optional<Word> own, Verdict verdict) {
        if (step.action() == Action.WITHDRAW) {
            return line.bid()
                    .or(() -> step.from()
                            .map(from -> view.voidLine(line.id())
                                    .flatMap(LineView::bid)
                                    .or(() -> view.present()
                                            .in(from.slot())
                                            .map(bid -> view.line(bid.id).bid(bid)))
                                    .orElse(from)));
        } else if (verdict == Verdict.DONE) {
            return line.firm().map(line::bid);
        }
        // Until its commit is known, a book's line shows the bid from before.
        return own.or(() -> line.top().filter(top -> says(top, step)))
                .or(() -> view.voidLine(line.id())
                        .filter(_ -> hasLostItsLot(step))
                        .orElse(line)
                        .shown()
                        .filter(_ -> doubt.isEmpty()))
                .map(word ->
                        view.isVoid(word) ? view.voidLine(word.id).orElse(line).bid(word) : line.bid(word));
    }

    private Judged judge(Step step, LineView line, Optional<Word> own) {
        List<Word> tops = line.possibleTops().toList();
        // Without a receipt at or above its own word, an earlier instruction that is on its way could still win.
        boolean isSettled = line.firm()
                .filter(firm -> own.stream().allMatch(word -> !word.precedence.overrides(firm.precedence)))
                .isPresent();
        boolean holds = isSettled && tops.stream().allMatch(top -> says(top, step));
        Optional<String> whyVoid = own.or(() -> view.voidLine(line.id())
                        .filter(_ -> (tops.isEmpty() || hasLostItsLot(step)) && doubt.isEmpty())
                        .flatMap(LineView::shown))
                .flatMap(view::whyVoid);
        if (view.auction().stage() == Stage.CANCELLED
                || own.filter(Word::wasCutOff).isPresent()) {
            return new Judged(
                    own.filter(Word::wasRefusedForItself).isPresent() ? Verdict.REFUSED : Verdict.WAITING, CANCELLED);
        } else if (whyVoid.isPresent()) {
            return new Judged(Verdict.REFUSED, whyVoid);
        } else if (holds || isAnEarlierTry(line, step, own)) {
            return ofWhatStands(line);
        } else if (own.filter(Word::hasFailed).isPresent()) {
            return new Judged(
                    Verdict.REFUSED,
                    own.flatMap(word -> word.against)
                            .map(Reason::explanation)
                            .or(() -> Optional.of("it missed the close")));
        } else if (own.isEmpty() && doubt.isPresent()) {
            return new Judged(Verdict.UNCONFIRMED, doubt);
        } else if (line.mayHavePlainBid() && !words.containsKey(line.id())) {
            return new Judged(
                    Verdict.OVERRIDDEN, "the bid has no date, and no read had shown it, so it stands: give this again");
        } else if (isSettled && tops.stream().noneMatch(top -> says(top, step))) {
            return new Judged(Verdict.OVERRIDDEN, OVERRIDDEN);
        }
        return new Judged(Verdict.UNCONFIRMED, isSettled ? CONTESTED : unreceipted(own));
    }

    private boolean hasLostItsLot(Step step) {
        return step.action() != Action.WITHDRAW && view.present().isWithdrawn(step.lot());
    }

    /** The retry of a change is judged by its first try, if that counts and the retry was refused, as at the close. */
    private boolean isAnEarlierTry(LineView line, Step step, Optional<Word> own) {
        return own.filter(Word::hasFailed).isPresent()
                && line.firm().isPresent()
                && line.possibleTops().allMatch(top -> says(top, step))
                && line.givenBids().anyMatch(bid -> !line.firm().equals(Optional.of(bid)));
    }

    private Judged ofWhatStands(LineView line) {
        if (doubt.isPresent()) {
            return new Judged(
                    Verdict.UNCONFIRMED, planned.together() ? doubt.get() : "it has a receipt, but " + doubt.get());
        }
        return line.firm().filter(Word::exceedsItsDeposit).isPresent()
                ? new Judged(Verdict.REFUSED, LineView.UNCOVERED)
                : new Judged(Verdict.DONE, Optional.empty());
    }

    private String unreceipted(Optional<Word> own) {
        return own.flatMap(word -> word.against)
                .map(reason -> "not taken so far: " + reason.explanation())
                .orElse("it has no receipt yet"
                        + strays.map(it -> ", and " + it).orElse(""));
    }

    /** Another machine's bid may ask the same, and is still not the one that the trader knows by this reference. */
    private boolean says(Word word, Step step) {
        if (step.action() == Action.WITHDRAW || word.isWithdrawal()) {
            return step.action() == Action.WITHDRAW && word.isWithdrawal();
        }
        boolean isWholeBid = request.isABook() || step.action() == Action.PLACE || request instanceof Request.Replace;
        return word.amount.equals(step.ask())
                && word.deposit.equals(step.deposit())
                && !(isWholeBid
                        && step.reference().isEmpty()
                        && word.sealedMark != marks.getOrDefault(step.id(), Entries.NO_MARK))
                && view.references().fits(word, step.reference());
    }

    /** The withdrawal stops a bid that is on its way, but the trader may have named the wrong lot. */
    private Stream<String> neverBid() {
        return steps.stream()
                .filter(step -> doubt.isEmpty()
                        && step.action() == Action.WITHDRAW
                        && step.from().isEmpty())
                .filter(step -> !hasHadABid(step))
                .map(step ->
                        "no bid of yours shows on %s, so none was withdrawn. One that is still on its way there will not count"
                                .formatted(
                                        sweeps.containsKey(step.lot())
                                                ? step.lot()
                                                : "line " + step.line() + " of " + step.lot()));
    }

    /** That may also be a row of a book that has no commit. */
    private boolean hasHadABid(Step step) {
        boolean isOfTheLot = sweeps.containsKey(step.lot());
        Stream<Word> bids = isOfTheLot
                ? view.bidsEverOn(step.lot())
                : Stream.concat(Stream.of(view.line(step.id())), view.voidLine(step.id()).stream())
                        .flatMap(line -> line.shown().stream());
        return bids.findAny().isPresent()
                || view.present().sets().staged().stream()
                        .anyMatch(row -> !row.isWithdrawal()
                                && (isOfTheLot ? row.id.lot().equals(step.lot()) : row.id.equals(step.id())));
    }

    private boolean isCovered(String lot) {
        return view.present().terms().stream()
                .allMatch(terms -> terms.coveredBy(request).test(lot));
    }

    private Optional<String> besideBook() {
        List<Word> others = beside(view.lots().filter(this::isCovered).flatMap(lot -> view.on(lot).stream()))
                .filter(_ -> doubt.isEmpty())
                .toList();
        return others.stream()
                .findFirst()
                .map(first ->
                        "the account has %d more than the book's bids, the first on %s, from an instruction that no read had shown: set the book again"
                                .formatted(others.size(), first.id.lot()));
    }

    private Optional<String> stillWaiting() {
        return view.lines()
                .filter(line -> !asked.contains(line.id()))
                .flatMap(line -> line.bid().stream())
                .filter(bid -> bid.state() == OwnBid.State.WAITING)
                .findFirst()
                .map(bid ->
                        "a bid on %s still waits, since no read had shown it: give this again".formatted(bid.lot()));
    }

    /** Another machine may have bid on a lot since the plan, or before it and unseen. */
    private Stream<String> besideSoleBids() {
        return beside(planned.expected().entrySet().stream()
                        .flatMap(lot -> view.on(lot.getKey()).stream()
                                .filter(line ->
                                        !lot.getValue().contains(line.id().line()))))
                .map(bid -> "the account has another bid%s on %s, on line %s"
                        .formatted(bid.amount.map(amount -> " of " + amount).orElse(""), bid.id.lot(), bid.id.line()));
    }

    private Stream<Word> beside(Stream<LineView> lines) {
        return lines.filter(line -> !asked.contains(line.id())).flatMap(line -> line.possibleBid().stream());
    }
}
