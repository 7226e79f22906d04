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
    record Stake(String lot, Optional<Ask> ask, Money deposit) {}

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
    void touch(Word word) {
        if (word.isCommit()) {
            touchAll();
            return;
        }
        changed.add(word.id);
        if (word.sweeps() || listing.lines().needsJudging(word.id.lot())) {
            changedLots.add(word.id.lot());
        }
    }

    void touchAll() {
        changed.addAll(depositCents.keySet());
    }

    BigInteger cents() {
        boolean hasLimit = listing.hasLimit();
        changedLots.forEach(lot -> listing.lines().numbers(lot).forEach(line -> changed.add(new LineId(lot, line))));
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
    long depositCents(LineId id) {
        return possibleTops(id).stream()
                .mapToLong(word -> word.deposit.cents())
                .max()
                .orElse(0);
    }

    /** What these lines would hold if they were the only ones, as after a book. */
    BigInteger centsOf(Stream<Stake> lines) {
        if (!listing.hasLimit()) {
            return sum(lines.mapToLong(line -> line.deposit().cents()));
        }
        Map<String, List<Ask>> byLot = lines.collect(Collectors.groupingBy(
                Stake::lot, Collectors.flatMapping(line -> line.ask().stream(), Collectors.toList())));
        return sum(byLot.entrySet().parallelStream().mapToLong(lot -> exposureCents(lot.getKey(), lot.getValue())));
    }

    /** For every line, the words that may prove to be its last, highest first. */
    Map<LineId, List<Word>> possibleTops() {
        return listing.lines().lots().stream()
                .flatMap(lot -> listing.on(lot).keySet().stream().map(line -> new LineId(lot, line)))
                .collect(Collectors.toMap(id -> id, this::possibleTops));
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

    private static BigInteger sum(LongStream cents) {
        return cents.mapToObj(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add);
    }

    private LongStream exposureRises(Collection<Draft> drafts, boolean allArrive) {
        Map<String, Map<Line, List<Ask>>> byLot = new HashMap<>();
        drafts.forEach(draft -> byLot.computeIfAbsent(draft.id().lot(), this::possibleAsks)
                .merge(
                        draft.id().line(),
                        draft.amount().stream().toList(),
                        (before, after) -> allArrive
                                ? after
                                : Stream.concat(before.stream(), after.stream()).toList()));
        return byLot.entrySet().parallelStream()
                .mapToLong(lot -> worstExposureCents(lot.getKey(), lot.getValue()) - exposureCents(lot.getKey()));
    }

    private long exposureCents(String lot) {
        return worstExposureCents(lot, possibleAsks(lot));
    }

    /** Whichever of its asks stands on each line. At each price a line counts with the most that any of them asks for there. */
    private long worstExposureCents(String lot, Map<Line, List<Ask>> lines) {
        List<Ask> steps = new ArrayList<>();
        for (List<Ask> line : lines.values()) {
            int most = 0;
            for (Ask ask : line.stream()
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

    private List<Word> possibleTops(LineId id) {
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

    private Map<Line, List<Ask>> possibleAsks(String lot) {
        Map<Line, List<Ask>> asks = new HashMap<>();
        listing.on(lot)
                .forEach((line, words) -> asks.put(
                        line,
                        possibleTops(words).stream()
                                .flatMap(word -> word.amount.stream())
                                .toList()));
        return asks;
    }

    private <K> void hold(Map<K, Long> parts, K part, long cents) {
        long before = Objects.requireNonNullElse(parts.put(part, cents), 0L);
        allCents = allCents.add(BigInteger.valueOf(cents - before));
    }
}
