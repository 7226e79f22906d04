package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.exchange.Imports;
import gavel.protocol.Money;
import gavel.protocol.api.Balance;
import gavel.protocol.ledger.Instruction;
import gavel.sheet.Sheet;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The orders about accounts and their money. */
final class AccountOrders {
    private AccountOrders() {}

    @Command(
            name = "enrol",
            aliases = "enroll",
            description =
                    "Open the accounts in a file. For one that is open already, it sets only the flat deposit, if the file has that column.",
            footer = "  gavel exchange enrol accounts.csv")
    static final class Enrol extends ExchangeAction {
        /** @param setsDeposit whether the file has that column, in which an empty cell clears the deposit */
        private record Given(Instruction.Enrolment account, boolean setsDeposit) {}

        private static final Sheet.Layout<Given> FILE = Imports.ACCOUNTS.reading(
                row -> new Given(Imports.ACCOUNTS.read().apply(row), row.hasColumn("deposit")));

        @Parameters(
                paramLabel = "FILE",
                description = "CSV or xlsx, with columns account and key, and optionally deposit.")
        private Path file;

        @Override
        protected Exit run(Client client) {
            List<Given> given = rows(FILE, file);
            List<Instruction.Enrolment> listed =
                    given.stream().map(Given::account).toList();
            List<Instruction.Enrolment> accounts =
                    given.getFirst().setsDeposit() ? listed : keepingDeposits(client, listed);
            String count = Words.count(accounts.size(), "account");
            return order(
                    client,
                    new Instruction.Enrol(accounts),
                    "Enrolled " + count + ".",
                    "Already enrolled: " + count + ".");
        }

        /** In the ledger, an enrolment with no deposit clears the one that the account has. */
        private List<Instruction.Enrolment> keepingDeposits(Client client, List<Instruction.Enrolment> accounts) {
            Map<String, Optional<Money>> deposits =
                    Futures.await(client.reader().balances(key(), Optional.empty())).stream()
                            .collect(Collectors.toMap(Balance::account, Balance::deposit));

            return accounts.stream()
                    .map(one -> new Instruction.Enrolment(
                            one.account(), one.key(), deposits.getOrDefault(one.account(), Optional.empty())))
                    .toList();
        }
    }

    abstract static class Moving extends UrgentAction {
        @Parameters(paramLabel = "FILE", description = "CSV or xlsx, with columns account and amount.")
        private Path file;

        @Option(
                names = "--reference",
                required = true,
                paramLabel = "NAME",
                description =
                        "Your name for this movement of money, such as the bank statement's. It acts once under each name.")
        String reference;

        @Mixin
        DraftOption draft;

        final List<Instruction.Transfer> transfers() {
            return new Imports.Transfers(rows(Imports.TRANSFERS, file)).rows();
        }
    }

    static String describe(String reference, List<Instruction.Transfer> transfers) {
        return "%s in %s, as %s"
                .formatted(
                        Words.sum(transfers.stream().map(Instruction.Transfer::amount)),
                        Words.count(transfers.size(), "row"),
                        reference);
    }

    private static String repeated(String what) {
        return "Nothing changed: this was ordered before (" + what + "). To do it again, give a new --reference.";
    }

    @Command(
            name = "credit",
            description = "Add to accounts' funds: all the rows of a file, or none.",
            footer = "  gavel exchange credit credits.xlsx --reference bank-2027-03-01")
    static final class Credit extends Moving {
        @Override
        Exit give(Client client) {
            return credit(draft.giving(this, client), new Instruction.Credit(reference, transfers()));
        }
    }

    static Exit credit(Giving giving, Instruction.Credit credit) {
        String what = describe(credit.reference(), credit.transfers());
        return giving.order(credit, "Credited " + what + ".", repeated(what));
    }

    @Command(
            name = "pay-out",
            description = {
                "Take from accounts' funds. It waits for the auctions already listed, and pays what they leave.",
                "Given again, it reports what it has paid, and exits with 1 if that is less than was ordered or is not on record."
            },
            footer = "  gavel exchange pay-out payouts.csv --reference payouts-week-9")
    static final class PayOut extends Moving {
        record Ordered(boolean changed, String message, List<PayoutReport.Line> rows) {}

        @Override
        Exit give(Client client) {
            return payOut(draft.giving(this, client), new Instruction.PayOut(reference, transfers()));
        }
    }

    static Exit payOut(Giving giving, Instruction.PayOut payOut) {
        ExchangeAction command = giving.command();
        String what = describe(payOut.reference(), payOut.transfers());
        return giving.order(payOut, changed -> {
            String ordered = changed ? "Ordered payouts of " + what + "." : repeated(what);
            Optional<PayoutReport> read = command.withKey(
                            giving.client(), it -> it.payouts(Optional.of(payOut.reference())))
                    .map(PayoutReport::of);
            if (read.isEmpty()) {
                // Only the charges of later blocks can leave a payout short.
                if (!changed) {
                    throw new IllegalArgumentException("this was ordered before (" + what
                            + "). To see what it has paid, give a granted key as --key");
                }
                return command.report(
                        true, ordered + " Send money only once 'gavel exchange payouts' shows it paid.", "");
            }
            PayoutReport report = read.get();
            String message = ordered + " " + report.summary();
            command.show(new PayOut.Ordered(changed, message, report.lines()), out -> {
                if (!report.shortfalls().isEmpty()) {
                    PayoutReport.columns().text(report.shortfalls(), out);
                }
                out.println(message);
            });
            return report.lines().isEmpty() || !report.shortfalls().isEmpty() ? Exit.FAILED : Exit.OK;
        });
    }
}
