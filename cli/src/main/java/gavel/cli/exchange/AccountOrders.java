package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.Exchange;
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

    abstract static class Moving extends ExchangeAction {
        @Parameters(paramLabel = "FILE", description = "CSV or xlsx, with columns account and amount.")
        private Path file;

        @Option(
                names = "--reference",
                required = true,
                paramLabel = "NAME",
                description =
                        "Your name for this movement of money, such as the bank statement's. It acts once under each name.")
        String reference;

        final List<Instruction.Transfer> transfers() {
            return new Imports.Transfers(rows(Imports.TRANSFERS, file)).rows();
        }

        final String describe(List<Instruction.Transfer> transfers) {
            return "%s in %s, as %s"
                    .formatted(
                            Words.sum(transfers.stream().map(Instruction.Transfer::amount)),
                            Words.count(transfers.size(), "row"),
                            reference);
        }

        static String repeated(String what) {
            return "Nothing changed: this was ordered before (" + what + "). To do it again, give a new --reference.";
        }
    }

    @Command(
            name = "credit",
            description = "Add to accounts' funds: all the rows of a file, or none.",
            footer = "  gavel exchange credit credits.xlsx --reference bank-2027-03-01")
    static final class Credit extends Moving {
        @Override
        protected Exit run(Client client) {
            List<Instruction.Transfer> transfers = transfers();
            String what = describe(transfers);
            return order(
                    client, new Instruction.Credit(reference, transfers), "Credited " + what + ".", repeated(what));
        }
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

        @Mixin
        private DraftOption draft;

        @Override
        protected Exit run(Client client) {
            List<Instruction.Transfer> transfers = transfers();
            if (draft.isGiven()) {
                return draft(client, draft, client.orders().draft(new Instruction.PayOut(reference, transfers)));
            }
            String what = describe(transfers);
            Exchange exchange = client.exchange(key());
            boolean changed = logged(() -> exchange.order(new Instruction.PayOut(reference, transfers)));
            PayoutReport report = PayoutReport.of(Futures.await(exchange.payouts(Optional.of(reference))));
            String message = (changed ? "Ordered payouts of " + what + "." : repeated(what)) + " " + report.summary();
            print(new Ordered(changed, message, report.lines()), out -> {
                if (!report.shortfalls().isEmpty()) {
                    PayoutReport.columns().text(report.shortfalls(), out);
                }
                out.println(message);
            });
            return report.lines().isEmpty() || !report.shortfalls().isEmpty() ? Exit.FAILED : Exit.OK;
        }
    }
}
