package gavel.client.former;

import gavel.client.trader.Wish;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Change;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** An auction's lots, and the slips against them that only the trader's own machine can catch. */
final class Terms {
    private final Listing listing;
    private final Map<String, Integer> positions = new HashMap<>();

    Terms(Listing listing) {
        this.listing = listing;
        listing.lots().forEach(lot -> positions.put(lot.name(), positions.size()));
    }

    boolean hasLot(String name) {
        return positions.containsKey(name);
    }

    /** Adds a mistake unless the account can put down all of these. */
    static void checkFunds(List<Long> depositsCents, long freeCents, List<String> mistakes) {
        BigDecimal deposits = depositsCents.stream()
                .map(cents -> BigDecimal.valueOf(cents, 2))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        BigDecimal free = BigDecimal.valueOf(Math.max(0, freeCents), 2);
        if (deposits.compareTo(free) > 0) {
            mistakes.add("the deposits come to %s, and the account has %s free".formatted(deposits, free));
        }
    }

    /**
     * Adds the wish's slips to {@code mistakes}, and returns the bid if it has a lot and a deposit.
     *
     * @param flatDeposit for when neither the wish nor the lot has one
     * @param force lets through what may be meant: an amount outside the lot's range, or a deposit equal to it
     */
    Optional<Sealing.Bid> check(
            Wish wish, Optional<Money> flatDeposit, Optional<Change> change, boolean force, List<String> mistakes) {
        Integer position = positions.get(wish.lot());
        if (position == null) {
            mistakes.add(wish.mistake("lot", listing.name() + " has no lot " + wish.lot()));
            return Optional.empty();
        }
        Listing.Lot lot = listing.lots().get(position);
        Money amount = wish.amount();
        // Validators see the deposit, so it never follows from the amount.
        Optional<Money> deposit = wish.deposit().or(lot::deposit).or(() -> flatDeposit);
        if (deposit.isEmpty()) {
            mistakes.add(wish.mistake(
                    "deposit", "give a deposit, since neither the lot nor the account has a standard one"));
        } else if (amount.compareTo(deposit.get()) > 0) {
            mistakes.add(wish.mistake(
                    "amount", "%s is above the deposit of %s, so it could not win".formatted(amount, deposit.get())));
        } else if (!force && wish.deposit().equals(Optional.of(amount))) {
            mistakes.add(wish.mistake(
                    "deposit",
                    "validators see deposits, so one equal to the amount publishes it (force it if you mean it)"));
        }
        if (!force && (amount.compareTo(lot.lowest()) < 0 || amount.compareTo(lot.highest()) > 0)) {
            String range =
                    lot.highest().equals(Money.MAX) ? lot.lowest() + " or more" : lot.lowest() + " to " + lot.highest();
            mistakes.add(wish.mistake(
                    "amount",
                    "%s is outside the lot's range of %s (force it if you mean it)".formatted(amount, range)));
        }
        return deposit.map(money -> new Sealing.Bid(wish, position, money, change));
    }
}
