package gavel.client.trader;

import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.protocol.Money;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Works out what a request does, from what is known. It reads no disk, clock or network. {@link Placing}, {@link Changing}, {@link Booking}
 * and {@link Carrying} make the steps, and this has what they share.
 *
 * <p>Validators see the drafts' order and all but their amounts, so none of that may depend on an amount. An amount may only stop
 * the whole request, or show that a row stands already.
 */
final class Planner {
    /**
     * A plan, and how to carry it out.
     *
     * @param unallowed the slips that stop it
     * @param drafts what to seal, in the order of sending
     * @param resends the entries of the rows that stand already
     * @param expected for some lots, the only lines beside the steps' that the trader expects to have a bid
     * @param together whether the drafts are one set
     * @param riseCents how much more of the funds they may need
     * @param lacksOnlyFunds whether nothing else stops it
     * @param stepsIn the steps, given a view from after the sending. They differ only if the plan had no read
     */
    record Planned(
            List<Step> steps,
            List<String> mistakes,
            List<Slip> unallowed,
            List<Draft> drafts,
            List<Word> resends,
            Map<String, Set<Line>> expected,
            boolean together,
            BigInteger riseCents,
            boolean lacksOnlyFunds,
            Optional<Money> exposure,
            Function<View, List<Step>> stepsIn) {
        boolean isClean() {
            return mistakes.isEmpty() && unallowed.isEmpty();
        }
    }

    final Setting setting;
    final View view;
    final Consent consent;
    final BidLimits limits;

    private final Request request;
    private final List<Step> steps = new ArrayList<>();
    private final Map<Long, List<String>> mistakesByRow = new TreeMap<>();
    private final List<Draft> drafts = new ArrayList<>();
    private final List<Word> resends = new ArrayList<>();
    private final Map<String, Set<Line>> expected = new HashMap<>();
    private final Set<String> lotsChangedSince = new HashSet<>();
    private BigInteger rise = BigInteger.ZERO;
    private boolean lacksOnlyFunds;
    private Optional<Money> exposure = Optional.empty();

    private Planner(Setting setting, Request request, Consent consent) {
        this.setting = setting;
        this.view = setting.view();
        this.request = request;
        this.consent = consent;
        this.limits = new BidLimits(setting);
    }

    static Planned plan(Setting setting, Request request, Consent consent) {
        Planner planner = new Planner(setting, request, consent);
        planner.makeSteps();
        new Previewed(planner.view, consent).outdated(planner.steps).forEach(planner::mistake);
        planner.checkOwnBook();
        planner.checkFunds();
        return planner.planned();
    }

    /** Whether it is sealed the same whatever the account's bids are, so that it need not wait for them. */
    static boolean isDirect(Request request, Terms terms, Consent consent) {
        return !consent.needsARead()
                && switch (request) {
                    case Request.Book _, Request.Puts _ -> true;
                    case Request.Withdraw(List<BidName> names) ->
                        names.stream()
                                .map(name ->
                                        name.spelledOut(word -> terms.lot(word).isPresent()))
                                .allMatch(name -> name.isOnlyPlace()
                                        && terms.lot(name.lot()).isPresent());
                    case Request.Place _, Request.BorderBook _, Request.Replace _, Request.Again _ -> false;
                };
    }

    void add(Step step) {
        steps.add(step);
    }

    void mistake(String mistake) {
        mistake(Optional.empty(), mistake);
    }

    void mistake(Optional<Long> row, String mistake) {
        mistakesByRow
                .computeIfAbsent(row.orElse(Long.MAX_VALUE), _ -> new ArrayList<>())
                .add(mistake);
    }

    void seal(Draft draft) {
        drafts.add(draft);
    }

    void resend(Word word) {
        resends.add(word);
    }

    /** Has the trader told if a bid other than those that it has now, and those of this plan, turns up on the lot. */
    void watch(String lot) {
        expected.computeIfAbsent(
                lot,
                _ -> view.on(lot).stream()
                        .filter(line -> line.liveBid().isPresent())
                        .map(line -> line.id().line())
                        .collect(Collectors.toSet()));
    }

    /** Gives the line a new last word. */
    void say(LineView line, Optional<Ask> ask, Money deposit, long mark, String reference) {
        seal(draft(line, revisionAbove(line.id().lot(), List.of(line)), ask, deposit, mark, reference, Scope.LINE));
    }

    Draft draft(
            LineView line,
            Revision revision,
            Optional<Ask> ask,
            Money deposit,
            long mark,
            String reference,
            Scope scope) {
        return new Draft(
                line.id(),
                line.id().line(),
                revision,
                mark,
                ask,
                deposit,
                reference,
                setting.timing().arrival().origin(),
                scope,
                Optional.empty());
    }

    /** The request's date, raised to override all on these lines of the lot. It is a mistake if any of that may be later. */
    Revision revisionAbove(String lot, List<LineView> lines) {
        List<Word> books = view.present().sets().ownUncommitted(lot).toList();
        Stream<Word> rivals = Stream.of(
                        lines.stream().flatMap(LineView::possibleTops), view.sweeps(lot).stream(), books.stream())
                .flatMap(words -> words);
        if (rivals.anyMatch(this::mayBeLater) && lotsChangedSince.add(lot)) {
            mistake("your bids on " + lot + " were changed while this" + NothingSent.OVERTAKEN);
        }
        return revisionAbove(LongStream.concat(
                        lines.stream().mapToLong(LineView::highestRevision),
                        books.stream().mapToLong(member -> member.precedence.revision()))
                .max()
                .orElse(0));
    }

    /** Only a thief would use the highest revision. A withdrawal still overrides it. */
    Revision revisionAbove(long seen) {
        return setting.timing().revision().above(Math.min(Revision.MOST - 1, seen));
    }

    boolean mayBeLater(Word word) {
        return setting.timing().orderOf(word) != Timing.Order.EARLIER;
    }

    /** The deposit that a row is sealed with. It is empty, and the plan has a mistake, if there is none that covers it. */
    Optional<Money> depositFor(Wish wish) {
        Optional<Money> deposit = wish.deposit().or(() -> limits.standardDeposit(wish.lot()));
        Optional<String> problem = deposit.isEmpty()
                ? Optional.of(wish.mistake(
                        "deposit", "give a deposit, since neither the lot nor the account has a standard one"))
                : limits.uncovered(wish.lot(), wish.ask(), deposit.get()).map(why -> wish.mistake("amount", why));
        problem.ifPresent(why -> mistake(wish.row(), why));
        return deposit.filter(_ -> problem.isEmpty());
    }

    /** Of a row that is to be sealed. */
    Stream<Slip> slips(Wish wish, Money deposit) {
        return Stream.concat(
                limits.outOfRange(wish.lot(), wish.amount(), problem -> wish.mistake("amount", problem)).stream(),
                limits.telling(wish.lot(), wish.ask(), deposit, problem -> wish.mistake("deposit", problem)).stream());
    }

    /** The step that sets a line to the row, whatever it holds. It changes nothing, so several threads may call it. */
    Step stepSetting(LineView line, Wish wish, Money deposit) {
        Optional<Ask> ask = Optional.of(wish.ask());
        boolean isKept = line.firm()
                .filter(firm -> firm.amount.equals(ask) && firm.deposit.equals(deposit))
                .isPresent();
        Action action = isKept ? Action.KEEP : line.possibleBid().isPresent() ? Action.REPLACE : Action.PLACE;
        Optional<Word> from = action == Action.PLACE ? Optional.empty() : line.shown();
        List<Slip> slips = isKept ? List.of() : slips(wish, deposit).toList();
        return Step.on(line, action, from, wish.reference(), ask, deposit, slips);
    }

    private void makeSteps() {
        switch (request) {
            case Request.Place(List<Wish> wishes) -> Placing.plan(this, wishes);
            case Request.Book(List<Wish> wishes) -> new Booking(this, request).plan(wishes);
            case Request.BorderBook(Set<String> borders, List<Wish> wishes) ->
                new Booking(this, request).plan(borders, wishes);
            case Request.Replace(List<Repricing> repricings) -> new Changing(this).replace(repricings);
            case Request.Withdraw(List<BidName> names) -> new Changing(this).withdraw(names);
            case Request.Puts(List<Put> rows) -> new Changing(this).put(rows);
            case Request.Again(List<BidName> without) -> new Carrying(this).again(without);
        }
    }

    /** Whether a bid stands already, or still waits, depends on a book that is neither confirmed nor given up. */
    private void checkOwnBook() {
        if (request instanceof Request.Place || request instanceof Request.Again) {
            Set<String> lots = steps.stream().map(Step::lot).collect(Collectors.toSet());
            view.lotsAwaitingACommit(Word::isOwn, lots::contains)
                    .findFirst()
                    .map("a book from this folder may yet change your bids on %s: set a book again first"::formatted)
                    .ifPresent(this::mistake);
        }
    }

    private void checkFunds() {
        if (!view.isOpen()) {
            return;
        }
        Funds.Claim claim = setting.funds().judge(view.present(), request, drafts);
        rise = claim.riseCents();
        lacksOnlyFunds = claim.lack().isPresent() && mistakesByRow.isEmpty();
        claim.lack().ifPresent(this::mistake);
        setting.unreadExposure()
                .filter(_ -> rise.signum() > 0)
                .map(why -> Slip.about(Slip.Kind.UNREAD, "exposure", why))
                .ifPresent(slip -> steps.replaceAll(step -> step.amount().isPresent() ? step.with(slip) : step));
        exposure = view.present().holdings().exposureAfter(drafts, request instanceof Request.Book);
    }

    private Planned planned() {
        List<Slip> unallowed = steps.stream()
                .filter(step -> step.action() != Action.LEAVE_OUT)
                .flatMap(step -> step.slips().stream())
                .filter(slip -> !consent.covers(slip))
                .distinct()
                .toList();
        return new Planned(
                steps,
                mistakesByRow.values().stream().flatMap(List::stream).toList(),
                unallowed,
                drafts,
                resends,
                expected,
                request.isABook(),
                rise,
                lacksOnlyFunds && unallowed.isEmpty(),
                exposure,
                this::stepsIn);
    }

    /** A plan with no read knew nothing of what it would override. That lies below its entries now. */
    private List<Step> stepsIn(View after) {
        if (setting.timing().read() || drafts.isEmpty()) {
            return steps;
        }
        long revision = drafts.stream()
                .mapToLong(draft -> draft.revision().value())
                .min()
                .orElseThrow();
        Planner again = new Planner(setting.with(after.before(revision)), request, consent);
        again.makeSteps();
        // What the read shows may be a mistake, which leaves a row without a step.
        return ids(again.drafts).containsAll(ids(drafts)) ? again.steps : steps;
    }

    private static Set<LineId> ids(List<Draft> drafts) {
        return drafts.stream().map(Draft::id).collect(Collectors.toSet());
    }
}
