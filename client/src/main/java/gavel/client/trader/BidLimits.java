package gavel.client.trader;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Checks one request's bids against the listing's terms, and gives them their deposits. */
final class BidLimits {
    /** A deposit no more than a twentieth above its amount gives the amount away. */
    private static final int TELLING_MARGIN = 20;

    private final Setting setting;
    private final Terms terms;

    /** Deposits that the request also puts on a far lower amount. They are the trader's own flat ones, and tell nothing. */
    private final Set<Money> flatDeposits = new HashSet<>();

    BidLimits(Setting setting) {
        this.setting = setting;
        this.terms = setting.terms();
    }

    Optional<String> unlisted(String lot) {
        String auction = terms.listing().name();
        if (setting.view().present().isWithdrawn(lot)) {
            return Optional.of("the exchange has withdrawn " + lot + " from " + auction);
        }
        return terms.lot(lot).isPresent() ? Optional.empty() : Optional.of(auction + " has no lot " + lot);
    }

    /** What is wrong with a row, whatever its amount. */
    Optional<String> misfit(Wish wish) {
        String lot = wish.lot();
        return unlisted(lot)
                .map(why -> wish.mistake("lot", why))
                .or(() -> terms.misfit(lot, wish.quantity()).map(why -> wish.mistake("quantity", why)))
                .or(() -> StatedDelivery.contradiction(wish.delivery(), terms.lot(lot))
                        .map(why -> wish.mistake("lot", why)))
                .or(() -> needless(wish.deposit()).map(why -> wish.mistake("deposit", why)));
    }

    /** The same for a change of a bid on this lot. */
    Optional<String> misfit(String lot, Repricing row) {
        return terms.misfit(lot, row.quantity())
                .or(() -> StatedDelivery.contradiction(row.delivery(), terms.lot(lot)))
                .or(() -> needless(row.deposit()));
    }

    /** Validators see a deposit, so it never follows from the amount. */
    Optional<Money> standardDeposit(String lot) {
        return standardDeposit(terms, lot);
    }

    /**
     * The deposit that a bid goes on with. One that had its cancelled listing's standard deposit takes this listing's, if that
     * is higher. A lower one would cover only some amounts, and so let the exchange test them.
     */
    Money depositAfter(Word bid) {
        String lot = bid.id.lot();
        boolean wasStandard =
                bid.listing.terms().flatMap(then -> standardDeposit(then, lot)).equals(Optional.of(bid.deposit));
        return standardDeposit(lot)
                .filter(now -> (wasStandard && now.compareTo(bid.deposit) > 0) || terms.hasLimit())
                .orElse(bid.deposit);
    }

    Optional<String> uncovered(String lot, Ask ask, Money deposit) {
        long cents = terms.coverCents(lot, ask);
        if (terms.hasLimit() || cents <= deposit.cents()) {
            return Optional.empty();
        }
        String cost = ask.quantity().isEmpty()
                ? ""
                : " could cost %s, which".formatted(Money.inRange(cents) ? new Money(cents) : "more than " + Money.MAX);
        return Optional.of("%s%s is above the deposit of %s, so it could not win".formatted(ask, cost, deposit));
    }

    /** @param where puts the row in front of a problem */
    Optional<Slip> outOfRange(String name, Money amount, UnaryOperator<String> where) {
        return terms.lot(name)
                .filter(lot -> amount.compareTo(lot.lowest()) < 0 || amount.compareTo(lot.highest()) > 0)
                .map(lot -> lot.lowest() + (lot.highest().equals(Money.MAX) ? " or more" : " to " + lot.highest()))
                .map(range -> Slip.about(
                        Slip.Kind.RANGE,
                        name + " " + amount,
                        where.apply(amount + " is outside the lot's range of " + range)));
    }

    /** Call it for every row before {@link #telling} for any. */
    void noteDeposit(String lot, Ask amount, Optional<Money> deposit) {
        deposit.filter(it -> !isNear(lot, amount, it)).ifPresent(flatDeposits::add);
    }

    /** For a deposit that the trader chose together with the amount. */
    Optional<Slip> telling(String lot, Ask amount, Money deposit, UnaryOperator<String> where) {
        boolean standard = standardDeposit(lot).equals(Optional.of(deposit))
                || setting.deposit().equals(Optional.of(deposit))
                || flatDeposits.contains(deposit);
        if (standard || !isNear(lot, amount, deposit)) {
            return Optional.empty();
        }
        String problem = ("validators and the exchange see deposits, and %s is so near the amount that it gives the"
                        + " amount away. Choose a deposit that does not depend on the amount")
                .formatted(deposit);
        return Optional.of(Slip.about(Slip.Kind.DEPOSIT, lot + " " + amount + " " + deposit, where.apply(problem)));
    }

    private Optional<Money> standardDeposit(Terms listed, String lot) {
        return listed.hasLimit()
                ? Optional.of(Money.ZERO)
                : listed.lot(lot).flatMap(Listing.Lot::deposit).or(setting::deposit);
    }

    /** A list of bids shows 0 for no deposit, so that passes. */
    private Optional<String> needless(Optional<Money> deposit) {
        return deposit.filter(it -> terms.hasLimit() && it.cents() > 0)
                .map(_ -> terms.listing().name() + " has a credit limit, so its bids carry no deposit");
    }

    private boolean isNear(String lot, Ask amount, Money deposit) {
        long cents = terms.coverCents(lot, amount);
        return deposit.cents() - cents <= cents / TELLING_MARGIN;
    }
}
