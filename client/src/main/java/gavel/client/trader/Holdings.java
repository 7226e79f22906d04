package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.bid.Line;
import gavel.protocol.market.Asks;
import gavel.protocol.market.CreditLimit;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What an account's bids in one listing hold of its funds: their deposits, or under a credit limit the most that they could be
 * charged. The sum is kept as lines change, so a call about one bid costs the same however many there are.
 */
final class Holdings {
    /** What one line puts at stake. */
    record Stake(Optional<Ask> ask, Money deposit) {
        static Stake of(Word word) {
            return new Stake(word.amount, word.deposit);
        }

        static Stake of(Draft draft) {
            return new Stake(draft.amount(), draft.deposit());
        }
    }

    private final Words listing;
    private final Map<LineId, Long> depositCents = new HashMap<>();
    private final Map<String, Long> exposureCents = new HashMap<>();
    private final Set<LineId> unknown = new HashSet<>();
    private final Set<LineId> changed = new HashSet<>();
    private final Set<String> changedLots = new HashSet<>();
    private BigInteger allCents = BigInteger.ZERO;

    Holdings(Words listing) {
        this.listing = listing;
    }

    /** Notes the lines that news of the word may change. */
    void touch(Word word, LineIndex lines) {
        if (word.isCommit()) {
            touchAll();
            return;
        }
        changed.add(word.id);
        if (word.sweeps() || lines.needsJudging(word.id.lot())) {
            changedLots.add(word.id.lot());
        }
    }

    void touchAll() {
        changed.addAll(depositCents.keySet());
    }

    BigInteger cents() {
        boolean hasLimit = listing.hasLimit();
        LineIndex lines = listing.lines();
        changedLots.forEach(lot -> lines.numbers(lot).forEach(line -> changed.add(new LineId(lot, line))));
        changedLots.clear();
        changed.forEach(id -> hold(depositCents, id, hasLimit ? 0 : depositCents(id)));
        if (hasLimit) {
            changed.forEach(unknown::remove);
            changed.stream().filter(this::mayHaveUnreadableBid).forEach(unknown::add);
            changed.stream().map(LineId::lot).distinct().toList().parallelStream()
                    .map(lot -> Map.entry(lot, exposureCents(lot)))
                    .toList()
                    .forEach(lot -> hold(exposureCents, lot.getKey(), lot.getValue()));
        }
        changed.clear();
        return allCents;
    }

    /** Under a credit limit, the lines that {@link #cents} leaves out, since the folder cannot read their amounts. */
    Set<LineId> unknown() {
        var _ = cents();
        return unknown;
    }

    /** The most that the line can hold, whichever of its entries in doubt arrive. */
    private long depositCents(LineId id) {
        return mostDepositCents(possibleTops(id).stream().map(Stake::of).toList());
    }

    /** The most that a lot's lines can hold, whichever of its stakes stands on each. */
    BigInteger mostCents(String lot, Collection<List<Stake>> lines) {
        return listing.hasLimit()
                ? BigInteger.valueOf(worstExposureCents(lot, lines))
                : sum(lines.stream().mapToLong(Holdings::mostDepositCents));
    }

    /** What these lines would hold if they were the only ones, as after a whole book. */
    BigInteger centsOf(List<Draft> drafts) {
        Map<String, List<List<Stake>>> byLot = drafts.stream()
                .collect(Collectors.groupingBy(
                        draft -> draft.id().lot(),
                        Collectors.mapping(draft -> List.of(Stake.of(draft)), Collectors.toList())));
        return byLot.entrySet().parallelStream()
                .map(lot -> mostCents(lot.getKey(), lot.getValue()))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    static List<Stake> either(List<Stake> some, List<Stake> others) {
        return Stream.concat(some.stream(), others.stream()).toList();
    }

    private static long mostDepositCents(List<Stake> line) {
        return line.stream().mapToLong(stake -> stake.deposit().cents()).max().orElse(0);
    }

    /**
     * How much more is held once the drafts count.
     *
     * @param net whether what one frees may pay for another. It may not if the close can fall between them
     */
    BigInteger rise(Collection<Draft> drafts, boolean net) {
        LongStream rises = listing.hasLimit()
                ? exposureRises(drafts, net)
                : drafts.stream().mapToLong(draft -> draft.deposit().cents() - depositCents(draft.id()));
        return sum(rises.map(cents -> net ? cents : Math.max(0, cents)));
    }

    /** Under a credit limit, the exposure once the drafts count, if the folder can then read every amount. */
    Optional<Money> exposureAfter(List<Draft> drafts, boolean areAWholeBook) {
        if (!listing.hasLimit()) {
            return Optional.empty();
        } else if (areAWholeBook) {
            return Optional.of(Funds.capped(centsOf(drafts)));
        }
        return drafts.stream().map(Draft::id).collect(Collectors.toSet()).containsAll(unknown())
                ? Optional.of(Funds.capped(cents().add(rise(drafts, true))))
                : Optional.empty();
    }

    private static BigInteger sum(LongStream cents) {
        return cents.mapToObj(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add);
    }

    private LongStream exposureRises(Collection<Draft> drafts, boolean allArrive) {
        Map<String, Map<Line, List<Stake>>> byLot = new HashMap<>();
        drafts.forEach(draft -> byLot.computeIfAbsent(draft.id().lot(), this::possibleStakes)
                .merge(
                        draft.id().line(),
                        List.of(Stake.of(draft)),
                        (before, after) -> allArrive ? after : either(before, after)));
        return byLot.entrySet().parallelStream()
                .mapToLong(
                        lot -> worstExposureCents(lot.getKey(), lot.getValue().values()) - exposureCents(lot.getKey()));
    }

    private long exposureCents(String lot) {
        return worstExposureCents(lot, possibleStakes(lot).values());
    }

    /** Whichever of its asks stands on each line. At each price a line counts with the most that any of them asks for there. */
    private long worstExposureCents(String lot, Collection<List<Stake>> lines) {
        List<Ask> steps = new ArrayList<>();
        for (List<Stake> line : lines) {
            int most = 0;
            for (Ask ask : line.stream()
                    .flatMap(stake -> stake.ask().stream())
                    .sorted(Comparator.comparing(Ask::price).reversed())
                    .toList()) {
                int more = ask.quantity().orElse(1) - most;
                if (more > 0) {
                    steps.add(new Ask(ask.price(), Optional.of(more)));
                    most += more;
                }
            }
        }
        return exposureCents(lot, steps);
    }

    /** By the tally's own function. */
    private long exposureCents(String lot, List<Ask> bids) {
        Asks asks = new Asks(
                bids.stream().mapToLong(ask -> ask.price().cents()).toArray(),
                bids.stream().mapToInt(ask -> ask.quantity().orElse(1)).toArray());
        Terms terms = listing.terms().orElseThrow();
        return CreditLimit.judge(Money.MAX, asks, new int[bids.size()], _ -> terms.delivery(lot))
                .exposureCents();
    }

    private boolean mayHaveUnreadableBid(LineId id) {
        return possibleTops(id).stream().anyMatch(word -> !word.isWithdrawal() && word.amount.isEmpty());
    }

    /** The words that may prove to be its last, highest first. */
    List<Word> possibleTops(LineId id) {
        return possibleTops(listing.on(id.lot()).getOrDefault(id.line(), List.of()));
    }

    private static List<Word> possibleTops(List<Word> line) {
        List<Word> tops = new ArrayList<>(1);
        for (Word word : line) {
            if (!word.isVoided() && !word.hasFailed()) {
                tops.add(word);
                if (LineView.settles(line, word) && !word.mayLapse()) {
                    break;
                }
            }
        }
        return tops;
    }

    private Map<Line, List<Stake>> possibleStakes(String lot) {
        Map<Line, List<Stake>> stakes = new HashMap<>();
        listing.on(lot)
                .forEach((line, words) -> stakes.put(
                        line, possibleTops(words).stream().map(Stake::of).toList()));
        return stakes;
    }

    private <K> void hold(Map<K, Long> parts, K part, long cents) {
        long before = Objects.requireNonNullElse(parts.put(part, cents), 0L);
        allCents = allCents.add(BigInteger.valueOf(cents - before));
    }
}
