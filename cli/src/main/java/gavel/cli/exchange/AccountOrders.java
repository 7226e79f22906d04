package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.Imports;
import gavel.protocol.ledger.Instruction;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The orders about accounts and their money. */
final class AccountOrders {
    private AccountOrders() {}

    @Command(
            name = "enrol",
            aliases = "enroll",
            description = "Open the accounts in a file. For one that is open already, it sets only the flat deposit.",
            footer = "  gavel exchange enrol accounts.csv")
    static final class Enrol extends ExchangeAction {
        @Parameters(
                paramLabel = "FILE",
                description = "CSV or xlsx, with columns account and key, and optionally deposit.")
        private Path file;

        @Override
        protected Exit run(Client client) {
            List<Instruction.Enrolment> accounts = rows(Imports.ACCOUNTS, file);
            String count = Words.count(accounts.size(), "account");
            return order(
                    client,
                    new Instruction.Enrol(accounts),
                    "Enrolled " + count + ".",
                    "Already enrolled: " + count + ".");
        }
    }

    abstract static class Moving extends ExchangeAction {
        @Parameters(paramLabel = "FILE", description = "CSV or xlsx, with columns account and amount.")
        private Path file;

        @Option(
                names = "--reference",
                paramLabel = "NAME",
                description =
                        "Money moves once under each name. Default: one made from the rows, so the same rows act once.")
        private @Nullable String reference;

        abstract Instruction instruction(String reference, List<Instruction.Transfer> transfers);

        final Exit move(Client client, String kind, String done) {
            Imports.Transfers transfers = new Imports.Transfers(rows(Imports.TRANSFERS, file));
            String name = reference == null ? transfers.reference(kind) : reference;
            String what = "%s in %s, as %s"
                    .formatted(
                            Words.sum(transfers.rows().stream().map(Instruction.Transfer::amount)),
                            Words.count(transfers.rows().size(), "row"),
                            name);
            return order(
                    client,
                    instruction(name, transfers.rows()),
                    done.formatted(what),
                    "Nothing changed: this was done before (" + what + "). To do it again, give a new --reference.");
        }
    }

    @Command(
            name = "credit",
            description = "Add to accounts' funds: all the rows of a file, or none.",
            footer = "  gavel exchange credit credits.xlsx --reference bank-2027-03-01")
    static final class Credit extends Moving {
        @Override
        Instruction instruction(String reference, List<Instruction.Transfer> transfers) {
            return new Instruction.Credit(reference, transfers);
        }

        @Override
        protected Exit run(Client client) {
            return move(client, "credit", "Credited %s.");
        }
    }

    @Command(
            name = "pay-out",
            description =
                    "Take from accounts' funds. It waits for the auctions already listed, and pays what they leave.",
            footer = "  gavel exchange pay-out payouts.csv --reference payouts-week-9")
    static final class PayOut extends Moving {
        @Override
        Instruction instruction(String reference, List<Instruction.Transfer> transfers) {
            return new Instruction.PayOut(reference, transfers);
        }

        @Override
        protected Exit run(Client client) {
            return move(
                    client,
                    "payout",
                    "Ordered payouts of %s. Send money only once 'gavel exchange accounts' shows it paid out.");
        }
    }

    @Command(
            name = "suspend",
            description = "Bar an account from the auctions listed from now on.",
            footer = "  gavel exchange suspend hydro")
    static final class Suspend extends ExchangeAction {
        @Parameters(paramLabel = "ACCOUNT", description = "The account's name.")
        private String account;

        @Override
        protected Exit run(Client client) {
            return order(
                    client,
                    new Instruction.Suspend(account, true),
                    account + " is suspended from later auctions. It can still bid in those already listed.",
                    account + " was suspended already.");
        }
    }

    @Command(
            name = "readmit",
            description = "End a suspension, for the auctions listed from now on.",
            footer = "  gavel exchange readmit hydro")
    static final class Readmit extends ExchangeAction {
        @Parameters(paramLabel = "ACCOUNT", description = "The account's name.")
        private String account;

        @Override
        protected Exit run(Client client) {
            return order(
                    client,
                    new Instruction.Suspend(account, false),
                    account + " may bid in later auctions.",
                    account + " was not suspended.");
        }
    }

    @Command(
            name = "change-key",
            description = "Change an account's key, for the auctions listed from now on.",
            footer =
                    "  gavel exchange change-key hydro 3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29")
    static final class ChangeKey extends ExchangeAction {
        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The account's name.")
        private String account;

        @Parameters(
                index = "1",
                paramLabel = "KEY",
                description = "The public key that 'gavel account new-key' printed.")
        private String newKey;

        @Override
        protected Exit run(Client client) {
            return order(
                    client,
                    new Instruction.ChangeKey(account, Imports.key(newKey)),
                    account + " has the new key in later auctions. Those already listed still take the old one.",
                    account + " had that key already.");
        }
    }
}
