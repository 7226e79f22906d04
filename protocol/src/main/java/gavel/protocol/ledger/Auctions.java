package gavel.protocol.ledger;

import gavel.protocol.Edition;
import gavel.protocol.market.Capacity;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** Every auction that a ledger has listed: whole while it is unsettled, and as a short record once it has ended. */
final class Auctions {
    private final Accounts accounts;
    private final Placements placements;
    private final LongSupplier upgradedAt;
    private final LongFunction<Edition> rulesAt;
    private final SequencedMap<Digest, Auction> unsettled = new LinkedHashMap<>();
    private final Map<Digest, Integer> endedPlaces = new HashMap<>();
    private final List<Ended> endedInOrder = new ArrayList<>();
    private final Map<Digest, Refunds> refunds = new LinkedHashMap<>();
    private long linesAt;

    /**
     * @param upgradedAt gives {@link Ledger#upgradedAt}
     * @param rulesAt gives the rules of the block at a height
     */
    Auctions(Accounts accounts, Placements placements, LongSupplier upgradedAt, LongFunction<Edition> rulesAt) {
        this.rulesAt = rulesAt;
        this.accounts = accounts;
        this.placements = placements;
        this.upgradedAt = upgradedAt;
    }

    /** A view, in the order listed. */
    SequencedCollection<Auction> unsettled() {
        return unsettled.sequencedValues();
    }

    Optional<Auction> unsettled(Digest id) {
        return Optional.ofNullable(unsettled.get(id));
    }

    /** The unsettled auction that an order names, or else its refusal. */
    Auction require(Digest id) {
        return unsettled(id).orElseThrow(() -> new RefusedException(Refusal.UNKNOWN_AUCTION, id.toString()));
    }

    /** A view, in the order in which they ended. */
    List<Ended> ended() {
        return Collections.unmodifiableList(endedInOrder);
    }

    Optional<Ended> ended(Digest id) {
        return Optional.ofNullable(endedPlaces.get(id)).map(endedInOrder::get);
    }

    /** The cancelled auction whose place this one took, if there is one. */
    Optional<Ended> postponedBy(Digest id) {
        String name = unsettled(id)
                .map(it -> it.listing().name())
                .orElseGet(() -> ended(id).orElseThrow().name());
        long listedAt = unsettled(id)
                .map(Auction::listedAt)
                .orElseGet(() -> ended(id).orElseThrow().listedAt());
        return endedInOrder.reversed().stream()
                .filter(other -> other.listedAt() < listedAt && other.name().equals(name))
                .findFirst()
                .filter(other -> other.cancelled().isPresent());
    }

    /** The height of the first listing whose bids are lines, or 0. */
    long linesAt() {
        return linesAt;
    }

    boolean hasLines(long listedAt) {
        return isSince(linesAt, listedAt);
    }

    /** Whether an auction with such a close has a cut, or is settled. */
    boolean hasCutOne(LongPredicate closeNs) {
        return unsettled.values().stream()
                        .anyMatch(auction -> auction.hasCuts()
                                && closeNs.test(auction.listing().closeNs()))
                || endedInOrder.stream()
                        .anyMatch(over -> over.stage() == Stage.SETTLED && closeNs.test(over.closeNs()));
    }

    /**
     * Whether an order with this date may still void entries in the auction. The date is only the exchange's word. The cuts
     * are what stops it from choosing with a result in hand: no bid opens before its cut, and auctions that close together
     * can tell of each other's prices.
     */
    boolean isInTime(Auction auction, long issuedNs) {
        long closeNs = auction.listing().closeNs();
        return auction.hasLines() && issuedNs < closeNs && !hasCutOne(other -> other == closeNs);
    }

    /** How many rows it keeps about withdrawals, amendments and curtailments. */
    int changedLots() {
        return unsettled().stream()
                        .mapToInt(it -> it.withdrawnLots().size() + rows(it.capacity()))
                        .sum()
                + endedInOrder.stream()
                        .mapToInt(it -> it.withdrawnLots().size() + rows(it.capacity()))
                        .sum();
    }

    private static int rows(Capacity capacity) {
        return capacity.amended().size()
                + capacity.curtailed().size()
                + capacity.curtailedAt().size();
    }

    List<Amendments> amendments() {
        return unsettled().stream()
                .map(Auction::amendments)
                .filter(it -> it.orders() > 0)
                .toList();
    }

    List<Refunds> refunds() {
        return List.copyOf(refunds.values());
    }

    Optional<Refunds> refunds(Digest id) {
        return Optional.ofNullable(refunds.get(id));
    }

    long refundBytes() {
        return refunds.values().stream()
                .mapToLong(it -> it.paid().packed().array().length)
                .sum();
    }

    void record(Refunds all) {
        refunds.put(all.auction(), all);
    }

    /** A listing has a block to itself, so heights give the order listed. */
    int number(Digest id) {
        return unsettled(id).map(Auction::number).orElseGet(() -> {
            long listedAt = ended(id).orElseThrow().listedAt();
            return (int) LongStream.concat(
                            endedInOrder.stream().mapToLong(Ended::listedAt),
                            unsettled.values().stream().mapToLong(Auction::listedAt))
                    .filter(other -> other < listedAt)
                    .count();
        });
    }

    void list(Digest id, long height, Instruction.ListAuction terms, boolean hasLines) {
        linesAt = hasLines && linesAt == 0 ? height : linesAt;
        unsettled.put(id, newAuction(id, count(), height, terms));
    }

    /** Auctions already handed out follow the jump. */
    void restore(Snapshot snapshot) {
        linesAt = snapshot.lines().map(Snapshot.Lines::height).orElse(0L);
        snapshot.ended().forEach(this::record);
        for (Snapshot.OpenAuction open : snapshot.open()) {
            unsettled
                    .computeIfAbsent(open.id(), id -> newAuction(id, open.number(), open.listedAt(), open.terms()))
                    .restore(open);
        }
        snapshot.v6().ifPresent(v6 -> {
            v6.amendments().forEach(all -> unsettled(all.auction()).ifPresent(auction -> auction.amend(all)));
            v6.refunds().forEach(this::record);
        });
    }

    /** A curtailment replaces the record, which keeps its place. */
    void record(Ended end) {
        placements.note(end.id(), end.listedAt());
        Integer place = endedPlaces.putIfAbsent(end.id(), endedInOrder.size());
        if (place == null) {
            endedInOrder.add(end);
        } else {
            endedInOrder.set(place, end);
        }
        Auction auction = unsettled.remove(end.id());
        if (auction != null) {
            auction.end(end);
        }
    }

    /** How many auctions have been listed, and so the number of the next. */
    int count() {
        return unsettled.size() + endedInOrder.size();
    }

    int firstUnsettled() {
        return unsettled.isEmpty() ? count() : unsettled.firstEntry().getValue().number();
    }

    boolean anyClosed() {
        return unsettled.values().stream().anyMatch(auction -> auction.stage() != Stage.OPEN);
    }

    private Auction newAuction(Digest id, int number, long listedAt, Instruction.ListAuction terms) {
        return new Auction(
                id,
                number,
                listedAt,
                isSince(upgradedAt.getAsLong(), listedAt),
                hasLines(listedAt),
                rulesAt.apply(listedAt),
                placements.note(id, listedAt),
                terms,
                accounts);
    }

    /** @param start the height at which a release's rules started, or 0 if they have not */
    private static boolean isSince(long start, long listedAt) {
        return start > 0 && listedAt >= start;
    }
}
