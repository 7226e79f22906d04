package gavel.client.trader;

import gavel.client.legacy.Undated.Reach;
import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.KeySecrets;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Works out what a request does, from what is known. It reads no disk, clock or network. {@link Placing}, {@link Changing}, {@link Booking}
 * and {@link Carrying} make the steps, and this has what they share.
 *
 * <p>Validators see the drafts' order and all but their amounts, so none of that may depend on an amount. An amount may only stop
 * the whole request, or show that a row repeats an earlier one.
 */
final class Planner {
    /**
     * A plan, and how to carry it out.
     *
     * @param unallowed the slips that stop it
     * @param drafts what to seal, in the order of sending
     * @param resends entries that exist already, and that steps wait for
     * @param said the lines whose drafts are new instructions. The other drafts are copies
     * @param expected for some lots, the only lines that the trader expects to have a bid
     * @param together whether the drafts are one set
     * @param dated whether the request had the validators' time
     * @param spends whether they may need more of the funds
     * @param onlyAmountsStopIt whether it would be clean with other amounts
     */
    record Planned(
            List<Step> steps,
            List<String> mistakes,
            List<Slip> unallowed,
            List<Draft> drafts,
            List<Word> resends,
            Set<LineId> said,
            Map<String, Set<Line>> expected,
            boolean together,
            boolean dated,
            boolean spends,
            Optional<Money> exposure,
            boolean onlyAmountsStopIt) {
        boolean isClean() {
            return mistakes.isEmpty() && unallowed.isEmpty();
        }
    }

    /** A deposit no more than a twentieth above its amount gives the amount away. */
    private static final int TELLING_MARGIN = 20;

    private static final SecureRandom RANDOM = new SecureRandom();

    final Setting setting;
    final View view;
    final Consent consent;

    private final List<Step> steps = new ArrayList<>();
    private final Map<Long, List<Mistake>> mistakesByRow = new TreeMap<>();
    private final Map<LineId, Draft> drafts = new LinkedHashMap<>();
    private final Map<LineId, Word> resends = new LinkedHashMap<>();
    private final Set<LineId> said = new HashSet<>();
    private final Map<String, Set<Line>> expected = new HashMap<>();

    /** Deposits that the request also puts on a far lower amount. They are the trader's own flat ones, and tell nothing. */
    private final Set<Money> flatDeposits = new HashSet<>();

    // By lot, of the request's rows.
    private final Map<String, Set<String>> givenReferences = new HashMap<>();
    private final Map<String, Set<Long>> givenMarks = new ConcurrentHashMap<>();

    /** The slips that other amounts would not have. */
    private final Set<Slip> ofAmounts = new HashSet<>();

    private final boolean together;

    /** False for a change that has been checked and sent, and is only following its bid. */
    private final boolean checksAmounts;

    private boolean spends;

    private Optional<Money> exposure = Optional.empty();

    private Planner(Setting setting, Consent consent, boolean together, boolean checksAmounts) {
        this.checksAmounts = checksAmounts;
        this.together = together;
        this.setting = setting;
        this.view = setting.view();
        this.consent = consent;
    }

    static Planned plan(Setting setting, Request request, Consent consent) {
        return plan(setting, request, consent, true);
    }

    static Planned plan(Setting setting, Request request, Consent consent, boolean checksAmounts) {
        Planner planner = new Planner(setting, consent, request instanceof Request.Book, checksAmounts);
        switch (request) {
            case Request.Place(List<Wish> wishes) -> new Placing(planner).place(wishes);
            case Request.Book(List<Wish> wishes) -> new Booking(planner, wishes).plan();
            case Request.Replace(List<Repricing> repricings) -> new Changing(planner).replace(repricings);
            case Request.Withdraw(List<BidName> names) -> new Changing(planner).withdraw(names);
            case Request.Again(List<BidName> without) -> new Carrying(planner).again(without);
        }
        if (!(request instanceof Request.Replace || request instanceof Request.Withdraw)) {
            new Previewed(planner.view, consent)
                    .outdated(planner.steps)
                    .forEach(why -> planner.mistake(Optional.empty(), Mistake.ofAmounts(why)));
        }
        // What only goes along must not stop a request that needs no funds itself.
        boolean needsFunds = planner.together
                || planner.view
                                .present()
                                .holdings()
                                .rise(planner.drafts.values(), false)
                                .signum()
                        > 0;
        if (!planner.together) {
            new Carrying(planner).takeAlong(planner.steps);
        }
        planner.checkFunds(needsFunds);
        return planner.planned();
    }

    /** Whether the request seals the same entries whatever a read shows. */
    static boolean isDirect(Request request, Terms terms, Consent consent) {
        return consent.shown().isEmpty()
                && (request instanceof Request.Book
                        || (request instanceof Request.Withdraw(List<BidName> names)
                                && names.stream()
                                        .allMatch(name -> name.reference().isEmpty()
                                                && name.amount().isEmpty()
                                                && name.quantity().isEmpty()
                                                && !name.unreferenced()
                                                && (name.lot().isEmpty()
                                                        ? terms.lot(name.which())
                                                                .isPresent()
                                                        : name.which().isEmpty()))));
    }

    void add(Step step) {
        steps.add(step);
    }

    void mistake(Optional<Long> row, String mistake) {
        mistake(row, new Mistake(mistake));
    }

    void mistake(Optional<Long> row, Mistake mistake) {
        mistakesByRow
                .computeIfAbsent(row.orElse(Long.MAX_VALUE), _ -> new ArrayList<>())
                .add(mistake);
    }

    /** A copy never takes the place of a new instruction. */
    void copy(Draft draft) {
        drafts.putIfAbsent(draft.id(), draft);
    }

    void send(Word word) {
        resends.put(word.id, word);
    }

    /** Has the trader told if a bid other than those that it has now, and those of this plan, turns up on the lot. */
    void watch(String lot) {
        expected.computeIfAbsent(
                lot,
                _ -> view.on(lot).stream()
                        .filter(LineView::isWanted)
                        .map(line -> line.id().line())
                        .collect(Collectors.toCollection(HashSet::new)));
    }

    /**
     * Gives the line a new last word, unless it has had a later one while this request waited. Only what the request itself
     * says may come here: an older instruction that got a new date could override what was said in between. Without a read, a
     * new bid goes just above what has been seen, and {@link Dating} does the rest.
     *
     * @param twins as in {@link Unread}
     */
    void say(LineView line, Optional<Ask> amount, Money deposit, long mark, String reference, Reach reach, int twins) {
        Timing timing = setting.timing();
        Optional<Word> ofItsBid = view.lastWith(line.id().lot(), mark).filter(_ -> reach != Reach.ITS_LOT);
        Stream<Word> rivals = reach == Reach.ITS_LOT
                ? view.on(line.id().lot()).stream().flatMap(other -> other.top().stream())
                : ofItsBid.stream();
        Map<Timing.Order, List<Word>> byOrder =
                Stream.concat(line.highest().stream(), rivals).collect(Collectors.groupingBy(timing::orderOf));
        if (Stream.concat(line.highest().stream(), ofItsBid.stream())
                .anyMatch(byOrder.getOrDefault(Timing.Order.LATER, List.of())::contains)) {
            return;
        }
        if (byOrder.containsKey(Timing.Order.UNKNOWN)) {
            mistake(
                    Optional.empty(),
                    "the bid on %s was changed, and it cannot be told whether before this or after, since this was held up or the machine slept: give it again if you still mean it"
                            .formatted(line.id().lot()));
        }
        Scope scope = reach == Reach.ITS_LOT ? Scope.SWEEP : Scope.LINE;
        boolean isByMark = view.hasMarks()
                && amount.isEmpty()
                && mark != Entries.NO_MARK
                && scope.equals(Scope.LINE)
                && ofItsBid.filter(bid -> timing.read() && line.goesWith(bid)).isEmpty();
        Revision least = timing.revision();
        Revision revision = above(byOrder.getOrDefault(Timing.Order.EARLIER, List.of()).stream(), least);
        said.add(line.id());
        if (!view.hasMarks()
                && reach != Reach.ITS_LOT
                && line.id().line().number().isEmpty()
                && line.isWanted()) {
            guard(line.id().lot());
        }
        drafts.put(
                line.id(),
                new Draft(
                        line.id(),
                        revision,
                        mark,
                        amount,
                        deposit,
                        reference,
                        timing.origin(),
                        isByMark ? Scope.byMark(revision) : scope,
                        Optional.empty()));
    }

    /**
     * Goes with every change of a further bid, where marks name no bids. A machine that has missed that bid may send the same words as a sole one,
     * with no read. This withdrawal of line 1 overrides that, and is too low to override any bid that has its date.
     */
    private void guard(String lot) {
        LineView first = view.line(new LineId(lot, Line.FIRST));
        if (!first.isLive()) {
            Revision revision = above(first.highest().stream(), new Revision(Revision.LEAST));
            copy(Draft.withdrawal(first.id(), revision, Word.GUARD, "", Origin.ELSEWHERE, Scope.LINE));
        }
    }

    /** Whether the plan gives the withdrawal's line a word that does not do its work. */
    boolean buries(Word withdrawal) {
        Draft draft = drafts.get(withdrawal.id);
        return draft != null
                && !draft.scope().equals(Scope.SWEEP)
                && (withdrawal.sweeps() || draft.mark() != withdrawal.mark);
    }

    boolean hasSaid(LineView line) {
        return said.contains(line.id());
    }

    /** Only a thief would use the highest revision. A withdrawal still overrides it. */
    static Revision above(Word word, Revision revision) {
        return revision.above(Math.min(Revision.MOST - 1, word.precedence.revision()));
    }

    static Revision above(Stream<Word> words, Revision least) {
        return words.max(Comparator.comparingLong(word -> word.precedence.revision()))
                .map(word -> above(word, least))
                .orElse(least);
    }

    long mark(String lot, String reference) {
        return view.mark(lot, reference)
                .orElseGet(() -> setting.secrets().mark(setting.terms().position(lot), reference));
    }

    /** For a bid with no reference, if validators and the key must learn nothing of its amount from it. */
    static long randomMark() {
        return KeySecrets.unnamedMark(RANDOM.nextLong());
    }

    /**
     * The bid whose mark a row keeps. A list lacks the references that only another folder has, so a row with a line and no
     * reference leaves that line's as it is, unless one of the lot's rows takes it.
     */
    Optional<Word> namesake(Wish wish) {
        return Optional.of(wish)
                .filter(Wish::isNamedByLine)
                .flatMap(_ -> view.line(new LineId(wish.lot(), Line.parse(wish.line())))
                        .top())
                .filter(top -> !top.isWithdrawal())
                .filter(top -> !isNamedByARow(top));
    }

    boolean isNamedByARow(Word bid) {
        return givenMarks.computeIfAbsent(bid.id.lot(), this::givenMarks).contains(bid.mark);
    }

    private Set<Long> givenMarks(String lot) {
        return givenReferences.getOrDefault(lot, Set.of()).stream()
                .flatMap(reference -> view.marks(lot, reference).stream())
                .collect(Collectors.toSet());
    }

    Optional<String> unlisted(String lot) {
        if (view.present().isWithdrawn(lot)) {
            return Optional.of("the exchange has withdrawn " + lot + " from "
                    + view.auction().name());
        }
        return setting.terms().lot(lot).isPresent()
                ? Optional.empty()
                : Optional.of(view.auction().name() + " has no lot " + lot);
    }

    /** Validators see a deposit, so it never follows from the amount. */
    Optional<Money> standardDeposit(Terms terms, String lot) {
        return terms.hasLimit()
                ? Optional.of(Money.ZERO)
                : terms.lot(lot).flatMap(Listing.Lot::deposit).or(setting::deposit);
    }

    /**
     * The deposit that a bid goes on with. One that had its cancelled listing's standard deposit takes this listing's, if that
     * is higher. A lower one would cover only some amounts, and so let the exchange test them.
     */
    Money depositAfter(Word bid) {
        String lot = bid.id.lot();
        boolean wasStandard = bid.listing
                .terms()
                .flatMap(terms -> standardDeposit(terms, lot))
                .equals(Optional.of(bid.deposit));
        return standardDeposit(setting.terms(), lot)
                .filter(now -> (wasStandard && now.compareTo(bid.deposit) > 0)
                        || setting.terms().hasLimit())
                .orElse(bid.deposit);
    }

    /** The rows' numbers by their lots, but for those that do not fit the listing. */
    Map<String, List<Integer>> byLot(List<Wish> wishes) {
        Map<String, List<Integer>> byLot = new LinkedHashMap<>();
        for (int row = 0; row < wishes.size(); row++) {
            Wish wish = wishes.get(row);
            Optional<String> problem = unlisted(wish.lot())
                    .map(why -> wish.mistake("lot", why))
                    .or(() -> setting.terms()
                            .misfit(wish.lot(), wish.quantity())
                            .map(why -> wish.mistake("quantity", why)))
                    .or(() -> StatedDelivery.contradiction(
                                    wish.delivery(), setting.terms().lot(wish.lot()))
                            .map(why -> wish.mistake("lot", why)))
                    .or(() -> needless(wish.deposit()).map(why -> wish.mistake("deposit", why)))
                    .or(() -> claimReference(wish));
            if (problem.isPresent()) {
                mistake(wish.row(), problem.get());
            } else {
                noteDeposit(wish.lot(), wish.ask(), wish.deposit());
                byLot.computeIfAbsent(wish.lot(), _ -> new ArrayList<>()).add(row);
            }
        }
        return byLot;
    }

    /** The mistake, if an earlier row has it. A reference names one bid. */
    private Optional<String> claimReference(Wish wish) {
        boolean isFree = wish.reference().isEmpty()
                || givenReferences
                        .computeIfAbsent(wish.lot(), _ -> new HashSet<>())
                        .add(wish.reference());
        return isFree
                ? Optional.empty()
                : Optional.of(wish.mistake("reference", "another bid on this lot has the same reference"));
    }

    /** The deposit that a row is sealed with. It is empty, and the plan has a mistake, if there is none that covers it. */
    Optional<Money> depositFor(Wish wish) {
        Optional<Money> deposit = wish.deposit().or(() -> standardDeposit(setting.terms(), wish.lot()));
        Optional<Mistake> problem = deposit.isEmpty()
                ? Optional.of(new Mistake(wish.mistake(
                        "deposit", "give a deposit, since neither the lot nor the account has a standard one")))
                : uncovered(wish.lot(), wish.ask(), deposit.get()).map(it -> it.in(why -> wish.mistake("amount", why)));
        problem.ifPresent(why -> mistake(wish.row(), why));
        return deposit.filter(_ -> problem.isEmpty());
    }

    /** Of a row that is to be sealed. */
    List<Slip> slips(Wish wish, Money deposit) {
        List<Slip> slips = new ArrayList<>();
        outOfRange(wish.lot(), wish.amount(), problem -> wish.mistake("amount", problem))
                .ifPresent(slips::add);
        telling(wish.lot(), wish.ask(), deposit, problem -> wish.mistake("deposit", problem))
                .ifPresent(slips::add);

        return slips;
    }

    /** A list of bids shows 0 for no deposit, so that passes. */
    Optional<String> needless(Optional<Money> deposit) {
        return deposit.filter(it -> setting.terms().hasLimit() && it.cents() > 0)
                .map(_ -> view.auction().name() + " has a credit limit, so its bids carry no deposit");
    }

    Optional<Mistake> uncovered(String lot, Ask ask, Money deposit) {
        long cents = setting.terms().coverCents(lot, ask);
        if (!checksAmounts || setting.terms().hasLimit() || cents <= deposit.cents()) {
            return Optional.empty();
        }
        String cost = ask.quantity().isEmpty()
                ? ""
                : " could cost %s, which".formatted(Money.inRange(cents) ? new Money(cents) : "more than " + Money.MAX);
        return Optional.of(Mistake.ofAmounts(
                "%s%s is above the deposit of %s, so it could not win".formatted(ask, cost, deposit)));
    }

    /** @param where puts the row in front of a problem */
    Optional<Slip> outOfRange(String name, Money amount, UnaryOperator<String> where) {
        return setting.terms()
                .lot(name)
                .filter(lot -> amount.compareTo(lot.lowest()) < 0 || amount.compareTo(lot.highest()) > 0)
                .map(lot -> lot.lowest() + (lot.highest().equals(Money.MAX) ? " or more" : " to " + lot.highest()))
                .map(range -> slip(
                        Slip.Kind.RANGE,
                        name + " " + amount,
                        where.apply(amount + " is outside the lot's range of " + range)))
                .map(this::ofAmounts);
    }

    /** Call it for every row before {@link #telling} for any. */
    void noteDeposit(String lot, Ask amount, Optional<Money> deposit) {
        deposit.filter(it -> !isNear(lot, amount, it)).ifPresent(flatDeposits::add);
    }

    /** For a deposit that the trader chose together with the amount. */
    Optional<Slip> telling(String lot, Ask amount, Money deposit, UnaryOperator<String> where) {
        boolean standard = standardDeposit(setting.terms(), lot).equals(Optional.of(deposit))
                || setting.deposit().equals(Optional.of(deposit))
                || flatDeposits.contains(deposit);
        if (standard || !isNear(lot, amount, deposit)) {
            return Optional.empty();
        }
        String problem = ("validators and the exchange see deposits, and %s is so near the amount that it gives the"
                        + " amount away. Choose a deposit that does not depend on the amount")
                .formatted(deposit);
        return Optional.of(
                ofAmounts(slip(Slip.Kind.DEPOSIT, lot + " " + amount + " " + deposit, where.apply(problem))));
    }

    /** Notes that other amounts would not have it. */
    Slip ofAmounts(Slip slip) {
        ofAmounts.add(slip);
        return slip;
    }

    static Slip slip(Slip.Kind kind, String subject, String message) {
        return new Slip(kind, kind + " " + subject, message);
    }

    static Step step(
            Action action, LineView line, String reference, Optional<Ask> amount, Money deposit, List<Slip> slips) {
        LineId id = line.id();
        return new Step(
                action,
                id.lot(),
                id.line().toString(),
                reference,
                line.bid(),
                line.top().map(top -> top.slot),
                amount.map(Ask::price),
                amount.flatMap(Ask::quantity),
                deposit,
                List.of(),
                slips,
                Optional.empty());
    }

    private boolean isNear(String lot, Ask amount, Money deposit) {
        long cents = setting.terms().coverCents(lot, amount);
        return deposit.cents() - cents <= cents / TELLING_MARGIN;
    }

    private void checkFunds(boolean needsFunds) {
        if (!view.isOpen()) {
            return;
        }
        Holdings held = view.present().holdings();
        boolean hasLimit = setting.terms().hasLimit();
        BigInteger rise = together
                ? held.centsOf(drafts.values().stream()
                                .map(draft -> new Holdings.Stake(draft.id().lot(), draft.amount(), draft.deposit())))
                        .subtract(held.cents())
                : held.rise(drafts.values(), false);
        spends = rise.signum() > 0;
        Funds funds = together ? setting.funds().forABookIn(view.present()) : setting.funds();
        boolean followsAmounts = hasLimit || funds.followAmounts();
        funds.lack(rise, hasLimit)
                .filter(_ -> needsFunds && (checksAmounts || !followsAmounts))
                .map(lack -> followsAmounts ? Mistake.ofAmounts(lack) : new Mistake(lack))
                .ifPresent(lack -> mistake(Optional.empty(), lack));
        setting.unreadExposure()
                .filter(_ -> spends && needsFunds)
                .map(why -> slip(Slip.Kind.UNREAD, "exposure", why))
                .map(slip -> hasLimit ? ofAmounts(slip) : slip)
                .ifPresent(slip -> steps.replaceAll(step -> step.amount().isPresent() ? step.with(slip) : step));
        if (hasLimit && (together || drafts.keySet().containsAll(held.unknown()))) {
            exposure = Optional.of(Funds.capped(held.cents().add(together ? rise : held.rise(drafts.values(), true))));
        }
    }

    private Planned planned() {
        drafts.values().stream()
                .filter(draft -> draft.amount().isPresent()
                        && expected.containsKey(draft.id().lot()))
                .forEach(draft -> expected.getOrDefault(draft.id().lot(), Set.of())
                        .add(draft.id().line()));
        List<Slip> unallowed = steps.stream()
                .filter(step -> step.action() != Action.LEAVE_OUT)
                .flatMap(step -> step.slips().stream())
                .filter(slip -> !consent.covers(slip) && (checksAmounts || !ofAmounts.contains(slip)))
                .distinct()
                .toList();
        resends.keySet().removeAll(drafts.keySet());
        List<Mistake> mistakes =
                mistakesByRow.values().stream().flatMap(List::stream).toList();
        return new Planned(
                steps,
                mistakes.stream().map(Mistake::message).toList(),
                unallowed,
                List.copyOf(drafts.values()),
                List.copyOf(resends.values()),
                said,
                expected,
                together,
                true,
                spends,
                exposure,
                mistakes.stream().allMatch(mistake -> mistake.kind() == Mistake.Kind.OF_AMOUNTS)
                        && ofAmounts.containsAll(unallowed));
    }
}
