package gavel.protocol.api;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.protocol.ledger.Account;
import java.util.Optional;

/**
 * An account, as its owner and the exchange may see it.
 *
 * @param deposit what its clients put down on a lot that lists no deposit
 * @param funds what it can bid with, held or not. Payouts that wait for an auction are left out
 * @param held its deposits in unsettled auctions. Before a close entry, that is one validator's view. It exceeds
 *     {@code funds} if the account is overdrawn, and may while a payout waits
 * @param charged all that it has ever paid for lots
 */
public record Balance(
        String account,
        VerifyingKey key,
        boolean suspended,
        Optional<Money> deposit,
        Money funds,
        Money held,
        Money charged,
        Money pendingPayouts,
        Money paidOut) {
    public static Balance of(Account account, Money held) {
        return new Balance(
                account.name(),
                account.key(),
                account.suspended(),
                account.deposit(),
                account.free(),
                held,
                account.charged(),
                account.pendingPayouts(),
                account.paidOut());
    }

    public Money free() {
        return new Money(Math.max(0, funds.cents() - held.cents()));
    }

    /** Whether its deposits exceed all its money, including what waits to be paid out. */
    public boolean overdrawn() {
        return held.cents() > funds.cents() + pendingPayouts.cents();
    }

    public Balance withHeld(Money other) {
        return new Balance(account, key, suspended, deposit, funds, other, charged, pendingPayouts, paidOut);
    }
}
