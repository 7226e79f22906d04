package gavel.client;

import gavel.client.sheet.Row;
import gavel.client.sheet.Sheet;
import gavel.client.sheet.Texts;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.ledger.Instruction;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** The files that the exchange imports. */
public final class Imports {
    public static final Sheet.Layout<Instruction.Enrolment> ACCOUNTS = new Sheet.Layout<>(
            List.of("account", "key"),
            List.of("deposit"),
            List.of("free", "held", "charged", "waiting_payouts", "paid_out", "suspended"),
            row -> new Instruction.Enrolment(
                    row.name("account"),
                    row.text("key", Imports::key).orElseThrow(() -> Row.empty("key")),
                    row.optionalMoney("deposit")));

    public static final Sheet.Layout<Instruction.Transfer> TRANSFERS = new Sheet.Layout<>(
            List.of("account", "amount"),
            List.of(),
            row -> new Instruction.Transfer(row.name("account"), row.money("amount")));

    public static final Sheet.Layout<Offered> LOTS = new Sheet.Layout<>(
            List.of("lot", "reserve"),
            List.of("deposit", "lowest", "highest"),
            row -> new Offered(
                    new Listing.Lot(
                            row.lot("lot"),
                            row.optionalMoney("deposit"),
                            row.optionalMoney("lowest").orElse(Money.ZERO),
                            row.optionalMoney("highest").orElse(Money.MAX)),
                    row.money("reserve")));

    /** A lot with its secret reserve. */
    public record Offered(Listing.Lot lot, Money reserve) {
        @Override
        public String toString() {
            return "lot " + lot.name();
        }
    }

    /** Transfers in one order whatever the file's, so that sorting or saving it again makes no new movement of money. */
    public record Transfers(List<Instruction.Transfer> rows) {
        public Transfers {
            rows = rows.stream()
                    .sorted(Comparator.comparing(Instruction.Transfer::account)
                            .thenComparing(Instruction.Transfer::amount))
                    .toList();
        }
    }

    private Imports() {}

    public static VerifyingKey key(String hex) {
        if (!hex.matches("\\p{XDigit}{64}")) {
            throw new IllegalArgumentException(Texts.quote(hex) + " is not a public key of 64 hex digits");
        }
        return VerifyingKey.fromHex(hex.toLowerCase(Locale.ROOT));
    }
}
