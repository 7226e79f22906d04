package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.protocol.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One account at one moment. Every cent ever credited is in its balance, charged or paid out. Auctions are numbered
 * from 0 in the order listed, which is how a change can apply to later auctions only.
 *
 * @param terms oldest first
 * @param balance includes the money of waiting payouts and of deposits
 * @param payouts those still waiting, oldest first
 */
public record Account(
        String name,
        Optional<Money> deposit,
        List<Terms> terms,
        Money balance,
        List<Payout> payouts,
        Money charged,
        Money paidOut) {
    /** Who may bid, from one auction on. */
    public record Terms(int fromAuction, VerifyingKey key, boolean suspended) {}

    /** It waits for the auctions below {@code fromAuction}, and the others cannot use its money. */
    public record Payout(int fromAuction, Money amount) {}

    public Account {
        Names.check("account", name);
        terms = List.copyOf(terms);
        payouts = List.copyOf(payouts);
        if (terms.isEmpty() || !Money.inRange(balance.cents() + charged.cents() + paidOut.cents())) {
            throw new IllegalArgumentException("account " + name + " has no key, or too much money");
        }
    }

    static Account open(String name, VerifyingKey key) {
        List<Terms> terms = List.of(new Terms(0, key, false));
        return new Account(name, Optional.empty(), terms, Money.ZERO, List.of(), Money.ZERO, Money.ZERO);
    }

    /** The key for auctions listed from now on. */
    public VerifyingKey key() {
        return terms.getLast().key();
    }

    /** Every key that it has had, oldest first. */
    public List<VerifyingKey> keys() {
        return terms.stream().map(Terms::key).distinct().toList();
    }

    public boolean suspended() {
        return terms.getLast().suspended();
    }

    /** What a new auction or payout could use, before any deposits. */
    public Money free() {
        return new Money(fundsCents(Integer.MAX_VALUE));
    }

    /** What the waiting payouts would take now. */
    public Money pendingPayouts() {
        return balance.minus(free());
    }

    public Money credited() {
        return balance.plus(charged).plus(paidOut);
    }

    Terms termsIn(int auction) {
        int at = terms.size() - 1;
        while (at > 0 && terms.get(at).fromAuction() > auction) {
            at--;
        }
        return terms.get(at);
    }

    /** Whether an order between these two listings left it suspended. */
    boolean wasSuspended(int after, int before) {
        return terms.stream().anyMatch(it -> it.suspended() && it.fromAuction() > after && it.fromAuction() <= before);
    }

    long fundsCents(int auction) {
        long cents = balance.cents();
        for (int i = 0; i < payouts.size() && payouts.get(i).fromAuction() <= auction; i++) {
            cents -= payouts.get(i).amount().cents();
        }
        return Math.max(0, cents);
    }

    /** How many waiting payouts have this {@code fromAuction}. */
    int payoutsFrom(int auction) {
        return (int) payouts.stream()
                .filter(payout -> payout.fromAuction() == auction)
                .count();
    }

    /** How much of the payout at this place among those the balance covers, after the older ones. */
    Money covered(int auction, int place) {
        List<Payout> group = payouts.stream()
                .filter(payout -> payout.fromAuction() == auction)
                .toList();
        long olderCents = group.stream()
                .limit(place)
                .mapToLong(payout -> payout.amount().cents())
                .sum();
        return new Money(Math.clamp(
                fundsCents(auction - 1) - olderCents,
                0,
                group.get(place).amount().cents()));
    }

    Account withDeposit(Optional<Money> flat) {
        return new Account(name, flat, terms, balance, payouts, charged, paidOut);
    }

    Account withTerms(Terms next) {
        return new Account(name, deposit, appended(terms, next), balance, payouts, charged, paidOut);
    }

    Account credit(Money amount) {
        return new Account(name, deposit, terms, balance.plus(amount), payouts, charged, paidOut);
    }

    Account charge(Money amount) {
        return new Account(name, deposit, terms, balance.minus(amount), payouts, charged.plus(amount), paidOut);
    }

    Account refund(Money amount) {
        return new Account(name, deposit, terms, balance.plus(amount), payouts, charged.minus(amount), paidOut);
    }

    Account withPayout(Payout payout) {
        return new Account(name, deposit, terms, balance, appended(payouts, payout), charged, paidOut);
    }

    /** Lowers the waiting payouts to what charges have left of them, so that they do not make that up from a credit. */
    Account withPayoutsCutToBalance() {
        List<Payout> cut = new ArrayList<>();
        long leftCents = balance.cents();
        for (Payout payout : payouts) {
            long cents = Math.min(leftCents, payout.amount().cents());
            cut.add(new Payout(payout.fromAuction(), new Money(cents)));
            leftCents -= cents;
        }
        return new Account(name, deposit, terms, balance, cut, charged, paidOut);
    }

    /** Makes the payouts that wait only for auctions below {@code firstUnsettled}. */
    Account payDue(int firstUnsettled) {
        if (payouts.isEmpty()) {
            return this;
        }
        Money left = new Money(fundsCents(firstUnsettled));
        List<Payout> waiting = payouts.stream()
                .filter(payout -> payout.fromAuction() > firstUnsettled)
                .toList();
        return new Account(name, deposit, terms, left, waiting, charged, paidOut.plus(balance.minus(left)));
    }

    /** As the next epoch has it, where auctions count from 0 again. Old keys stay, so that they remain taken. */
    Account inherited() {
        List<Terms> past = terms.stream()
                .map(old -> new Terms(0, old.key(), old.suspended()))
                .toList();
        return new Account(name, deposit, past, balance, List.of(), charged, paidOut);
    }

    private static <T> List<T> appended(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }
}
