package gavel.client.trader;

import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Line;
import gavel.protocol.ledger.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Says what came of a plan, once its entries were sent and the cluster was read again: the {@link EndCheck}, or why that fails. */
final class Verdicts {
    static final String OVERRIDDEN = "a later instruction for this bid has taken its place";
    static final String WAITS = "the listing was cancelled, and this waits for the next as the bid's last word";
    private static final String KEPT =
            "the listing was cancelled, and no validator takes this change until the auction is"
                    + " listed again. Until one does, another machine may place the bid again as it was";

    private static final String CONTESTED = "a later instruction for this bid has no receipt yet, so either may count";
    private static final String UNSEEN =
            "it was given while no quorum answered, and another machine's instruction overrides it";
    private static final String DOUBLED =
            "it was given while no quorum answered, and is taken back since another machine had placed the same bid, or set a later book";

    private record Judged(Verdict verdict, Optional<String> why) {
        Judged(Verdict verdict, String why) {
            this(verdict, Optional.of(why));
        }
    }

    private final Planner.Planned planned;
    private final View view;
    private final Optional<String> doubt;
    private final Optional<String> strays;

    /** By the line that the plan gave each. One that has followed its bid is on another. */
    private final Map<LineId, Word> words = new HashMap<>();

    /** The rest, where a word has taken several entries. */
    private final List<Word> further = new ArrayList<>();

    /** The lines of new bids that {@link Dating} has taken back. */
    private final Set<LineId> doubled = new HashSet<>();

    private final Set<LineId> shown;
    private final EndCheck check;

    /**
     * @param doubt why that read did not reach a quorum, or why a book's commit may not count
     * @param strays which validators' clocks are wrong, which would explain a missing receipt
     */
    Verdicts(
            Optional<Request> request,
            Planner.Planned planned,
            List<Word> sealed,
            View view,
            Optional<String> doubt,
            Optional<String> strays) {
        this.planned = planned;
        this.view = view;
        this.doubt = doubt;
        this.strays = strays;

        this.shown = planned.steps().stream().map(Verdicts::line).collect(Collectors.toCollection(HashSet::new));
        Stream.concat(sealed.stream(), planned.resends().stream()).forEach(word -> {
            List<Word> seals = List.of(word);
            Word last = seals.getFirst();
            words.put(word.id, last);
            seals.stream().skip(1).filter(seal -> !seal.isUntimed()).forEach(further::add);
            if (!last.id.equals(word.id)) {
                shown.add(last.id);
            }
            if (last.isWithdrawal() && !word.isWithdrawal()) {
                doubled.add(word.id);
            }
        });
        this.check = new EndCheck(request, planned.expected(), view, shown);
    }

    List<Outcome.Row> rows() {
        IntStream rows = IntStream.range(0, planned.steps().size());
        return (planned.together() ? rows.parallel() : rows).mapToObj(this::row).toList();
    }

    /** For what the plan sent beside its steps, such as the copies of withdrawals. */
    Optional<String> unconfirmedBeside() {
        long open = Stream.concat(words.values().stream().filter(word -> !shown.contains(word.id)), further.stream())
                .filter(word -> view.counts(word) && !word.isProven() && !word.hasFailed())
                .count();
        return Optional.of("earlier instructions were sent again, and %d of them have no receipt yet".formatted(open))
                .filter(_ -> open > 0);
    }

    /** What the trader has to put right, though the rows may be done. */
    List<String> alerts() {
        if (planned.steps().isEmpty() && view.auction().stage() == Stage.CANCELLED) {
            return List.of("the listing was cancelled, so this did nothing: give it again in the new listing");
        }
        Set<String> lots = shown.stream().map(LineId::lot).collect(Collectors.toSet());
        Optional<String> uncommitted =
                view.uncommitted(lot -> planned.together() ? doubt.isEmpty() : lots.contains(lot));
        return Stream.of(
                        check.differences(),
                        undone(),
                        swept(),
                        stillUndated(),
                        uncommitted.stream().toList())
                .flatMap(List::stream)
                .toList();
    }

    /** Only the instruction itself can give it a date, so repeating this request would not help. */
    private List<String> stillUndated() {
        return words.values().stream()
                .filter(word -> word.isUntimed()
                        && !isUndated(word)
                        && view.line(word.id).isUntimed())
                .map(word ->
                        "the %s on %s was given while no quorum answered, so an earlier instruction may yet override it: give that one again"
                                .formatted(
                                        word.amount
                                                .map(amount -> "amount " + amount)
                                                .orElse("withdrawal"),
                                        word.id.lot()))
                .sorted()
                .toList();
    }

    /** What the plan has undone without knowing, because its read was late or another machine wrote just after it. */
    private List<String> undone() {
        return planned.steps().stream()
                .flatMap(step -> Optional.ofNullable(words.get(line(step)))
                        .filter(word ->
                                word.id.equals(line(step)) && planned.said().contains(word.id))
                        .flatMap(word -> undone(step, word))
                        .map(what -> "the instruction for %s overrides another machine's %s, which it had not seen"
                                .formatted(step.lot(), what))
                        .stream())
                .toList();
    }

    private List<String> swept() {
        return words.values().stream()
                .filter(sweep -> sweep.sweeps() && planned.said().contains(sweep.id))
                .flatMap(sweep -> view.on(sweep.id.lot()).stream()
                        .filter(line -> !shown.contains(line.id())
                                && !planned.expected()
                                        .getOrDefault(sweep.id.lot(), Set.of())
                                        .contains(line.id().line()))
                        .flatMap(line ->
                                line.below(sweep).dropWhile(sweep::hasOriginOf).limit(1)))
                .filter(bid -> !bid.isWithdrawal() && bid.isProven())
                .map(bid -> "the withdrawal from %s also took out a bid that it had not seen, in slot %s"
                        .formatted(bid.id.lot(), bid.slot))
                .toList();
    }

    /** A change is meant to override its own bid's amounts, and no more. */
    private Optional<String> undone(Step step, Word word) {
        List<Word> unseen = view.line(word.id)
                .below(word)
                .takeWhile(old -> !step.latest().equals(Optional.of(old.slot)))
                // What an earlier instruction of this folder's has overridden is not this one's doing.
                .takeWhile(old -> old.hasOriginOf(word) || !old.wasSeenWhenSealed())
                .filter(old -> old.isProven() && !old.hasOriginOf(word) && old.mark != Word.GUARD)
                .toList();
        LineView line = view.line(word.id);
        // A plan is not shown the sweeps above a withdrawn line, and they ended nothing there.
        boolean wasEmpty = unseen.stream().allMatch(Word::sweeps)
                && line.below(word)
                        .anyMatch(seen -> seen.isWithdrawal() && step.latest().equals(Optional.of(seen.slot)));
        if (unseen.isEmpty() || wasEmpty || unseen.getFirst().saysTheSame(word)) {
            return Optional.empty();
        }
        boolean another = step.action() == Action.PLACE
                || step.action() == Action.REPEAT
                || unseen.stream().anyMatch(old -> old.isWithdrawal() || old.mark != word.mark);
        Word last = unseen.getFirst().source();
        return Optional.of(
                        last.isWithdrawal()
                                ? "withdrawal"
                                : "new bid" + last.amount.map(it -> " of " + it).orElse(""))
                .filter(_ -> another);
    }

    private Outcome.Row row(int row) {
        Step step = planned.steps().get(row);
        Optional<Word> own = Optional.ofNullable(words.get(line(step)));
        LineView line = view.line(own.map(it -> it.id).orElseGet(() -> line(step)));
        if (step.action() == Action.LEAVE_OUT) {
            // Another bid may have a void one's line by now.
            boolean isVoid = step.latest().isPresent()
                    && line.all().stream()
                            .noneMatch(word -> word.slot.equals(step.latest().get()));
            return new Outcome.Row(
                    step, Verdict.LEFT_OUT, isVoid ? step.from() : line.bid().or(step::from), step.whyLeftOut());
        }
        Optional<Word> word = own.or(() -> line.top().filter(top -> EndCheck.says(top, step, Optional.empty())))
                .map(it -> orFirstTry(line, it));
        Judged judged = judge(row, line, word);
        Verdict verdict = judged.verdict();
        Optional<Word> bid = switch (step.action()) {
            case WITHDRAW -> own.filter(view::isByMark).map(this::bidOf).orElseGet(line::shown);
            case PASS_OVER ->
                line.all().stream()
                        .filter(it -> it.amount.isPresent() && it.amount.equals(step.ask()))
                        .findFirst();
            default ->
                verdict == Verdict.DONE
                        ? line.firm()
                        : word.filter(it -> !it.isWithdrawal())
                                // Until its commit is known, a book's line shows the bid from before.
                                .or(() -> line.shown().filter(_ -> !planned.together() || doubt.isEmpty()));
        };
        // Nothing shows that the trader took it back: it may have lost to an earlier instruction.
        if (step.action() == Action.PASS_OVER
                && bid.filter(Word::isUntimed).isPresent()
                && line.top().filter(Word::isOwn).isEmpty()) {
            String why = UNSEEN + ": replace the bid, or give it a new reference";
            return new Outcome.Row(step, Verdict.OVERRIDDEN, bid.map(line::bid), Optional.of(why));
        }
        return new Outcome.Row(
                step,
                verdict,
                bid.map(it -> view.line(it.id).bid(it))
                        .map(it -> it.answering(step.reference(), verdict == Verdict.UNCONFIRMED)),
                judged.why());
    }

    /** The bid that a withdrawal by mark is about, on whichever line, and as a list shows it. */
    private Optional<Word> bidOf(Word withdrawal) {
        return view.ofBid(withdrawal)
                .filter(bid -> !bid.isWithdrawal())
                .max(Comparator.comparing((Word bid) -> view.counts(bid) && bid.isProven())
                        .thenComparing(view.order()));
    }

    /** The retry of a change is judged by its first try, if that counts and the retry was refused, as at the close. */
    private static Word orFirstTry(LineView line, Word word) {
        return line.firm()
                .filter(firm ->
                        (word.hasFailed() || (word.isWithdrawal() && word.mayLapse())) && firm.saysTheSame(word))
                .filter(firm ->
                        firm.hasOriginOf(word) || line.below(firm).findAny().isPresent())
                .orElse(word);
    }

    private Judged judge(int row, LineView line, Optional<Word> word) {
        Step step = planned.steps().get(row);
        boolean passesOver = step.action() == Action.PASS_OVER;
        boolean isSure =
                doubt.isEmpty() && word.filter(it -> lacksDate(line, it)).isEmpty();
        if (isSure && check.holds(step, line, word)) {
            return check.missedBy(row)
                    .map(bid -> new Judged(
                            Verdict.OVERRIDDEN,
                            "another bid with this name may still stand on %s, in slot %s"
                                    .formatted(bid.id.lot(), bid.slot)))
                    .orElse(new Judged(passesOver ? Verdict.PASSED_OVER : Verdict.DONE, Optional.empty()));
        } else if (isContested(step, line, word)) {
            return new Judged(Verdict.UNCONFIRMED, CONTESTED);
        } else if (planned.together()) {
            return whyNotSet(line);
        }
        return word.map(it -> whyNot(line, it))
                .orElseGet(() -> passesOver
                        ? new Judged(Verdict.PASSED_OVER, Optional.empty())
                        : new Judged(Verdict.OVERRIDDEN, OVERRIDDEN));
    }

    /** Whether only words that may never count override it. */
    private boolean isContested(Step step, LineView line, Optional<Word> own) {
        List<Word> open = line.firm().map(line::downTo).orElse(line.all()).stream()
                .filter(word -> view.counts(word) && !word.hasFailed())
                .toList();
        return step.action() != Action.PASS_OVER
                && own.filter(this::isUndated).isEmpty()
                && open.size() > 1
                && !EndCheck.says(open.getFirst(), step, own)
                && open.stream().anyMatch(word -> EndCheck.says(word, step, own));
    }

    private Judged whyNotSet(LineView line) {
        Optional<String> whyVoid = line.top().isPresent()
                ? Optional.empty()
                : view.wordsOn(line.id()).stream().findFirst().flatMap(view::whyVoid);
        if (doubt.isPresent()) {
            return new Judged(Verdict.UNCONFIRMED, doubt);
        } else if (whyVoid.isPresent()) {
            return new Judged(Verdict.REFUSED, whyVoid);
        }
        return view.auction().stage() == Stage.CANCELLED
                ? new Judged(Verdict.WAITING, WAITS)
                : new Judged(Verdict.OVERRIDDEN, OVERRIDDEN);
    }

    /** A higher word that says the same is no override: two machines may have been given one file. */
    private Judged whyNot(LineView line, Word word) {
        List<Word> since = view.isAside(word) ? List.of(word) : line.downTo(word);
        if (view.isVoid(word)) {
            return new Judged(Verdict.REFUSED, view.whyVoid(word));
        } else if (!view.counts(word)) {
            boolean isChange = word.isWithdrawal() || line.hasUnsharedChange();
            return isChange && !word.isShared()
                    ? new Judged(Verdict.UNCONFIRMED, KEPT)
                    : new Judged(Verdict.WAITING, WAITS);
        } else if (word.wasCutOff()) {
            return new Judged(
                    Verdict.UNCONFIRMED, "the listing was cancelled, but this is stored and may count in the next");
        } else if (word.hasFailed()) {
            return new Judged(Verdict.REFUSED, word.against.map(Reason::explanation));
        } else if (since.isEmpty()
                || since.stream()
                        .anyMatch(later -> !later.hasFailed()
                                && !(later.saysTheSame(word) && check.hasItsReference(later, Optional.of(word))))) {
            return new Judged(Verdict.OVERRIDDEN, OVERRIDDEN);
        } else if (since.stream().noneMatch(later -> view.counts(later) && later.isProven())) {
            return new Judged(
                    Verdict.UNCONFIRMED,
                    word.against
                            .map(reason -> "not taken so far: " + reason.explanation())
                            .orElse("it has no receipt yet"
                                    + strays.map(it -> ", and " + it).orElse("")));
        } else if (doubt.isPresent()) {
            return new Judged(Verdict.UNCONFIRMED, "it has a receipt, but " + doubt.get());
        } else if (word.exceedsItsDeposit()) {
            return new Judged(Verdict.REFUSED, LineView.UNCOVERED);
        } else if (doubled.contains(word.id)) {
            return new Judged(Verdict.OVERRIDDEN, DOUBLED);
        }
        return lacksDate(line, word)
                ? new Judged(Verdict.UNCONFIRMED, LineView.UNTIMED)
                : new Judged(Verdict.OVERRIDDEN, OVERRIDDEN);
    }

    private boolean lacksDate(LineView line, Word word) {
        return isUndated(word)
                && (view.isAside(word) || line.firm().filter(Word::isUntimed).isPresent());
    }

    /** Whether this request gave it without the time, so that the same request would date it. */
    private boolean isUndated(Word word) {
        return word.isUntimed() && view.isOpen() && planned.said().contains(word.id);
    }

    static LineId line(Step step) {
        return new LineId(step.lot(), Line.parse(step.line()));
    }
}
