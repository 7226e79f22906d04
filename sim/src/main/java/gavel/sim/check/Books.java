package gavel.sim.check;

import static gavel.sim.check.Invariant.MONEY_MATCHES_THE_MODEL;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Edition;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The accounts, kept the naive way from the orders that the log applied. It shares no code with the ledger. */
final class Books {
    record Position(long balance, long charged, long paidOut) {}

    /** Whose each key is in an auction, which of those are barred, and each account's funds at its close entry. */
    record Admitted(
            Map<VerifyingKey, String> accounts,
            Map<VerifyingKey, Status> bars,
            Map<String, Long> funds,
            Set<String> enrolledByFirstCut,
            Set<Integer> withdrawnLots,
            Map<Integer, Integer> amendedMw) {}

    /** With the last block that its signer can have seen. */
    private record Amendment(Instruction.Amend order, long afterBlock, long issuedNs) {}

    /** An unsettled auction's keys. */
    private record Listed(
            long closeNs,
            Map<VerifyingKey, String> accounts,
            Map<VerifyingKey, Status> bars,
            Set<Integer> withdrawnLots,
            List<Amendment> amendments) {
        List<VerifyingKey> keysOf(String account) {
            return accounts.keySet().stream()
                    .filter(key -> account.equals(accounts.get(key)))
                    .toList();
        }
    }

    private record Payout(String account, long cents, Set<Digest> waitsFor) {}

    private final SortedMap<String, Position> positions = new TreeMap<>();
    private final Map<String, VerifyingKey> keys = new HashMap<>();
    private final Set<String> suspended = new HashSet<>();
    private final Map<Digest, Listed> unsettled = new LinkedHashMap<>();

    /** The close of each auction that has a cut. One that is cancelled opens nothing, so its cuts stop counting. */
    private final Map<Digest, Long> closesWithACut = new HashMap<>();

    private final Map<Digest, Set<String>> enrolledByFirstCut = new HashMap<>();
    private final Set<Digest> closed = new HashSet<>();
    private final Map<Digest, Map<String, Long>> refundedCents = new HashMap<>();
    private final List<Payout> payouts = new ArrayList<>();

    static Map<String, Position> positions(Ledger ledger) {
        Map<String, Position> positions = new TreeMap<>();
        IntStream.range(0, ledger.accountCount())
                .mapToObj(ledger::account)
                .forEach(account -> positions.put(
                        account.name(),
                        new Position(
                                account.balance().cents(),
                                account.charged().cents(),
                                account.paidOut().cents())));
        return positions;
    }

    Map<String, Position> positions() {
        return new TreeMap<>(positions);
    }

    /** In the order listed. */
    List<Digest> unsettled() {
        return List.copyOf(unsettled.keySet());
    }

    /** Takes an order about accounts that the log did not refuse. */
    void apply(Instruction instruction, Edition rules) {
        switch (instruction) {
            case Instruction.Enrol(var rows) ->
                rows.forEach(row -> {
                    keys.put(row.account(), row.key());
                    positions.put(row.account(), new Position(0, 0, 0));
                    unsettled.entrySet().stream()
                            .filter(auction -> !closed.contains(auction.getKey()))
                            .forEach(auction -> auction.getValue().accounts().put(row.key(), row.account()));
                });
            case Instruction.Credit(var _, var rows) ->
                rows.forEach(row -> credit(row.account(), row.amount().cents(), rules));
            case Instruction.PayOut(var _, var rows) -> {
                rows.forEach(row ->
                        payouts.add(new Payout(row.account(), row.amount().cents(), new HashSet<>(unsettled()))));
                payWhatIsDue();
            }
            case Instruction.Suspend(String account, boolean barred) when !barred -> suspended.remove(account);
            case Instruction.WithdrawLots(Digest auction, var lots) -> {
                Listed listed = Objects.requireNonNull(unsettled.get(auction));
                Invariant.BARS_COME_BEFORE_CUTS.require(
                        !closesWithACut.containsValue(listed.closeNs()),
                        () -> instruction + " took effect after a cut");
                listed.withdrawnLots().addAll(lots);
            }
            case Instruction.Allow _ -> {}
            case Instruction.ChangeKey(String account, VerifyingKey key) -> keys.put(account, key);
            default -> throw new IllegalArgumentException("the model has no rule for " + instruction);
        }
    }

    /** Takes one that the log applied in the block at this height. */
    void amend(Instruction.Amend amend, Order order, long height) {
        Listed listed = Objects.requireNonNull(unsettled.get(amend.auction()));
        Invariant.BARS_COME_BEFORE_CUTS.require(
                isInTime(listed, order.issuedNs()), () -> amend + " took effect after a cut");
        listed.amendments().add(new Amendment(amend, Math.min(order.height(), height - 1), order.issuedNs()));
    }

    /** Takes a curtailment's refunds, given what its auction charged each account for megawatts. */
    void refund(Instruction.Curtail order, Map<String, Long> chargedCents) {
        Map<String, Long> refunded = refundedCents.computeIfAbsent(order.auction(), _ -> new HashMap<>());
        for (Instruction.Transfer refund : order.refunds()) {
            long cents = refund.amount().cents();
            MONEY_MATCHES_THE_MODEL.require(
                    refunded.merge(refund.account(), cents, Long::sum)
                            <= chargedCents.getOrDefault(refund.account(), 0L),
                    () -> refund.account() + " was refunded more than it was charged");
            credit(refund.account(), 0, Edition.NEWEST);
            charge(refund.account(), -cents);
        }
    }

    /** Takes a suspension or a revocation. Returns the unsettled auctions in which what it bars now counts for nothing. */
    List<Digest> bar(Instruction instruction, long signedNs) {
        List<Listed> inTime = unsettled.values().stream()
                .filter(listed -> isInTime(listed, signedNs))
                .toList();
        return switch (instruction) {
            case Instruction.Suspend(String account, var _) -> {
                suspended.add(account);
                inTime.forEach(listed ->
                        listed.keysOf(account).forEach(key -> listed.bars().putIfAbsent(key, Status.SUSPENDED)));
                yield whereBarred(account, _ -> true);
            }
            case Instruction.Revoke(String account, VerifyingKey replacement) -> {
                keys.put(account, replacement);
                inTime.forEach(listed -> revoke(listed, account, replacement));
                yield whereBarred(account, key -> !key.equals(replacement));
            }
            default -> throw new IllegalArgumentException("the model has no rule for " + instruction);
        };
    }

    /** The earliest close among these unsettled auctions at which an order with this date can still void bids. */
    OptionalLong firstCloseInReach(Collection<Digest> auctions, long signedNs) {
        return auctions.stream()
                .map(unsettled::get)
                .filter(listed -> isInTime(listed, signedNs))
                .mapToLong(Listed::closeNs)
                .min();
    }

    private boolean isInTime(Listed listed, long signedNs) {
        return signedNs < listed.closeNs() && !closesWithACut.containsValue(listed.closeNs());
    }

    /** A suspension is final for an auction, so a new key does not get round it. */
    private static void revoke(Listed listed, String account, VerifyingKey replacement) {
        List<VerifyingKey> old = listed.keysOf(account);
        if (!old.isEmpty() && !old.contains(replacement)) {
            listed.accounts().put(replacement, account);
            if (old.stream().anyMatch(key -> listed.bars().get(key) == Status.SUSPENDED)) {
                listed.bars().put(replacement, Status.SUSPENDED);
            }
            old.forEach(key -> listed.bars().put(key, Status.REVOKED));
        }
    }

    private List<Digest> whereBarred(String account, Predicate<VerifyingKey> barred) {
        return unsettled.entrySet().stream()
                .filter(auction -> auction.getValue().keysOf(account).stream()
                        .filter(barred)
                        .allMatch(auction.getValue().bars()::containsKey))
                .map(Map.Entry::getKey)
                .toList();
    }

    void cut(Digest auction) {
        enrolledByFirstCut.putIfAbsent(auction, Set.copyOf(keys.keySet()));
        closesWithACut.put(
                auction, Objects.requireNonNull(unsettled.get(auction)).closeNs());
    }

    void cancel(Digest auction) {
        closesWithACut.remove(auction);
        end(auction);
    }

    void list(Digest auction, long closeNs) {
        Map<VerifyingKey, String> admitted = new HashMap<>();
        keys.forEach((account, key) -> admitted.put(key, account));
        admitted.values().removeAll(suspended);
        unsettled.put(auction, new Listed(closeNs, admitted, new HashMap<>(), new HashSet<>(), new ArrayList<>()));
    }

    Admitted close(Digest auction) {
        closed.add(auction);
        Map<String, Long> funds = new HashMap<>();
        positions.forEach((account, position) -> funds.put(account, position.balance()));
        payouts.stream()
                .filter(payout -> !payout.waitsFor().contains(auction))
                .forEach(payout ->
                        funds.computeIfPresent(payout.account(), (_, had) -> Math.max(0, had - payout.cents())));
        Listed listed = Objects.requireNonNull(unsettled.get(auction));
        Map<Integer, Integer> amendedMw = new HashMap<>();
        listed.amendments().stream()
                .sorted(Comparator.comparingLong(Amendment::afterBlock).thenComparingLong(Amendment::issuedNs))
                .flatMap(amendment -> amendment.order().lots().stream())
                .forEachOrdered(level -> amendedMw.put(level.lot(), level.mw()));
        return new Admitted(
                Map.copyOf(listed.accounts()),
                Map.copyOf(listed.bars()),
                funds,
                Objects.requireNonNull(enrolledByFirstCut.get(auction)),
                Set.copyOf(listed.withdrawnLots()),
                amendedMw);
    }

    void charge(String account, long cents) {
        move(account, 0, cents, 0);
    }

    void end(Digest auction) {
        unsettled.remove(auction);
        payouts.forEach(payout -> payout.waitsFor().remove(auction));
        payWhatIsDue();
    }

    /** Under the rules of 4.0.0, a payout that charges have eaten into makes that up from the credit. */
    private void credit(String account, long cents, Edition rules) {
        long left = of(account).balance();
        for (int i = 0; i < payouts.size(); i++) {
            Payout payout = payouts.get(i);
            if (rules.has(Edition.V5) && payout.account().equals(account)) {
                long covered = Math.min(left, payout.cents());
                payouts.set(i, new Payout(account, covered, payout.waitsFor()));
                left -= covered;
            }
        }
        move(account, cents, 0, 0);
    }

    private void payWhatIsDue() {
        for (Payout payout : payouts) {
            if (payout.waitsFor().isEmpty()) {
                move(
                        payout.account(),
                        0,
                        0,
                        Math.min(payout.cents(), of(payout.account()).balance()));
            }
        }
        payouts.removeIf(payout -> payout.waitsFor().isEmpty());
    }

    private void move(String account, long credit, long charge, long payout) {
        Position old = of(account);
        long balance = old.balance() + credit - charge - payout;
        MONEY_MATCHES_THE_MODEL.require(balance >= 0, () -> account + " is overdrawn");
        positions.put(account, new Position(balance, old.charged() + charge, old.paidOut() + payout));
    }

    private Position of(String account) {
        return Objects.requireNonNull(positions.get(account), account);
    }
}
