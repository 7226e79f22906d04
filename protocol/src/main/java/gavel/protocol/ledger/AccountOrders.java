package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Edition;
import gavel.protocol.Money;
import gavel.protocol.ledger.Instruction.Enrolment;
import gavel.protocol.ledger.Instruction.Transfer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Judges one order about accounts. It works on a draft, so a refusal at the last row leaves nothing changed. */
final class AccountOrders {
    static final int MAX_ACCOUNTS = 1_000_000;
    static final int MAX_RECORDS = 2 * MAX_ACCOUNTS;
    static final int MAX_RECORDS_EACH = 256;

    private final Accounts accounts;
    private final int nextAuction;
    private final Map<String, Account> draft = new LinkedHashMap<>();
    private final Map<VerifyingKey, String> draftKeys = new HashMap<>();
    private int newAccounts;
    private int newRecords;

    AccountOrders(Accounts accounts, int nextAuction) {
        this.accounts = accounts;
        this.nextAuction = nextAuction;
    }

    Ruling enrol(List<Enrolment> rows) {
        for (Enrolment row : rows) {
            Optional<Account> known = find(row.account());
            Optional<String> owner = owner(row.key());
            if (known.isPresent()) {
                RefusedException.unless(
                        owner.equals(Optional.of(row.account())), Refusal.ACCOUNT_EXISTS, row.account());
            } else {
                RefusedException.unless(owner.isEmpty(), Refusal.KEY_TAKEN, row.account());
            }
            put(known.orElseGet(() -> Account.open(row.account(), row.key())).withDeposit(row.deposit()));
        }
        return draft.isEmpty() ? Ruling.REPEATED : ruling();
    }

    Ruling credit(List<Transfer> transfers, Edition rules) {
        for (Transfer transfer : transfers) {
            Account account = get(transfer.account());
            long credited = account.credited().cents() + transfer.amount().cents();
            RefusedException.unless(Money.inRange(credited), Refusal.TOO_MUCH_MONEY, account.name());
            put((rules.has(Edition.V5) ? account.withPayoutsCutToBalance() : account).credit(transfer.amount()));
        }
        return ruling();
    }

    /** As with a credit, a waiting payout does not make up from it what charges took. */
    Ruling refund(List<Transfer> refunds) {
        refunds.forEach(
                refund -> put(get(refund.account()).withPayoutsCutToBalance().refund(refund.amount())));
        return ruling();
    }

    Ruling payOut(List<Transfer> transfers, int firstUnsettled) {
        for (Transfer transfer : transfers) {
            Account account = get(transfer.account());
            RefusedException.unless(
                    transfer.amount().compareTo(account.free()) <= 0, Refusal.INSUFFICIENT_FUNDS, account.name());
            put(account.withPayout(new Account.Payout(nextAuction, transfer.amount()))
                    .payDue(firstUnsettled));
        }
        return ruling();
    }

    Ruling allow(List<Instruction.Allowance> rows) {
        rows.forEach(row ->
                RefusedException.unless(find(row.account()).isPresent(), Refusal.UNKNOWN_ACCOUNT, row.account()));
        return new HashSet<>(rows).equals(new HashSet<>(accounts.allowances().rows()))
                ? Ruling.REPEATED
                : Ruling.applied(() -> accounts.allow(rows));
    }

    Ruling suspend(String name, boolean suspended) {
        Account account = get(name);
        if (account.suspended() == suspended) {
            return Ruling.REPEATED;
        }
        put(account.withTerms(new Account.Terms(nextAuction, account.key(), suspended)));
        return ruling();
    }

    Ruling changeKey(String name, VerifyingKey key) {
        Account account = get(name);
        if (account.key().equals(key)) {
            return Ruling.REPEATED;
        }
        RefusedException.unless(owner(key).isEmpty(), Refusal.KEY_TAKEN, name);
        put(account.withTerms(new Account.Terms(nextAuction, key, account.suspended())));
        return ruling();
    }

    /** Takes the previous epoch's accounts. They pass the same limits, since the exchange chose what to bring. */
    Ruling inherit(List<Account> inherited) {
        for (Account account : inherited) {
            RefusedException.unless(find(account.name()).isEmpty(), Refusal.ACCOUNT_EXISTS, account.name());
            RefusedException.unless(
                    account.terms().stream()
                            .allMatch(terms -> owner(terms.key()).isEmpty()),
                    Refusal.KEY_TAKEN,
                    account.name());
            put(account.inherited());
        }
        return ruling();
    }

    private Ruling ruling() {
        return Ruling.applied(() -> draft.values().forEach(accounts::put));
    }

    private void put(Account account) {
        Optional<Account> old = find(account.name());
        if (old.equals(Optional.of(account))) {
            return;
        }
        newAccounts += old.isEmpty() ? 1 : 0;
        newRecords += Accounts.records(account) - old.map(Accounts::records).orElse(0);
        RefusedException.unless(
                Accounts.records(account) <= MAX_RECORDS_EACH, Refusal.TOO_MANY_CHANGES, account.name());
        RefusedException.unless(
                accounts.count() + newAccounts <= MAX_ACCOUNTS && accounts.records() + newRecords <= MAX_RECORDS,
                Refusal.LEDGER_FULL,
                account.name());
        draft.put(account.name(), account);
        account.terms().forEach(terms -> draftKeys.put(terms.key(), account.name()));
    }

    private Account get(String name) {
        return find(name).orElseThrow(() -> new RefusedException(Refusal.UNKNOWN_ACCOUNT, name));
    }

    private Optional<Account> find(String name) {
        return Optional.ofNullable(draft.get(name)).or(() -> accounts.named(name));
    }

    private Optional<String> owner(VerifyingKey key) {
        return Optional.ofNullable(draftKeys.get(key))
                .or(() -> accounts.owner(key).map(Account::name));
    }
}
