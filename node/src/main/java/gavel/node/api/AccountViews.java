package gavel.node.api;

import gavel.core.Validator;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.Balance;
import gavel.protocol.ledger.Account;

/** What a process says of an account, by its number. For the core's thread. */
public final class AccountViews {
    private AccountViews() {}

    public static AccountInfo info(Validator validator, int number) {
        return AccountInfo.of(
                validator.log().ledger(), number, balance(validator, number).held());
    }

    public static Balance balance(Validator validator, int number) {
        Account account = validator.log().ledger().account(number);
        long heldCents = validator.heldCents(number);
        return Balance.of(account, new Money(Math.min(heldCents, Money.MAX_CENTS)));
    }
}
