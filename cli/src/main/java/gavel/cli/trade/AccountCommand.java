package gavel.cli.trade;

import gavel.cli.Action;
import gavel.cli.AuctionOption;
import gavel.cli.Exit;
import gavel.cli.LotColumns;
import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.iec.Parties;
import gavel.client.iec.ResultDocuments;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Award;
import gavel.client.trader.Caveats;
import gavel.client.trader.Means;
import gavel.client.trader.Trader;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Names;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Balance;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.KeyFile;
import gavel.protocol.market.Curtailment;
import gavel.protocol.market.Product;
import gavel.sheet.Report;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "account",
        description = "Make a trader's key, and see its funds and winnings.",
        footerHeading = "%nExample:%n",
        footer = "  gavel account create hydro",
        subcommands = {
            AccountCommand.Create.class,
            AccountCommand.Show.class,
            AccountCommand.Winnings.class,
            AccountCommand.NewKey.class,
            AccountCommand.Eic.class
        })
public final class AccountCommand {
    record PublicKey(String account, VerifyingKey key, Path folder) {
        PublicKey(AccountFolder folder) {
            this(folder.name(), folder.keys().getFirst().verifyingKey(), folder.path());
        }

        String asRow() {
            return "account,key%n%s,%s".formatted(account, key);
        }
    }

    @Command(
            name = "create",
            description =
                    "Make an account's folder and key on this machine, and print the row that the exchange enrols. "
                            + "Run again, it prints the same key.",
            footer = "  gavel account create hydro > hydro.csv")
    static final class Create extends Action {
        @Parameters(paramLabel = "NAME", description = "The account's name, as agreed with the exchange.")
        private String name;

        @Option(names = "--dir", paramLabel = "FOLDER", description = "Where to keep it. Default: NAME.")
        private @Nullable Path dir;

        @Option(
                names = "--from-key",
                paramLabel = "FILE",
                description = "A key file from the account's folder on another machine, in place of a new key.")
        private @Nullable Path key;

        @Override
        protected Exit run() {
            Names.check("account", name);
            Path path = dir == null ? Path.of(name) : dir;
            PublicKey made = new PublicKey(
                    key == null
                            ? AccountFolder.create(path, name)
                            : AccountFolder.create(path, name, KeyFile.read(key)));
            print(made, out -> out.println(made.asRow()));
            note((key == null ? "Send the exchange that public key. " : "")
                    + "Keep %s secret, and back it up.".formatted(made.folder()));
            return Exit.OK;
        }
    }

    @Command(
            name = "new-key",
            description =
                    "Make a further key, for the exchange to change to. The old one stays, to read and change its bids.",
            footer = "  gavel account new-key --account hydro")
    static final class NewKey extends Action {
        @Mixin
        private TraderAction.FolderOption option;

        @Override
        protected Exit run() {
            AccountFolder folder = option.open();
            folder.addKey();
            PublicKey made = new PublicKey(folder);
            print(made, out -> out.println(made.asRow()));
            note("Ask the exchange to change to that key, and back up %s again.".formatted(made.folder()));
            return Exit.OK;
        }
    }

    @Command(
            name = "eic",
            description = "Keep the Energy Identification Codes by which documents name the account and the exchange.",
            footer = "  gavel account eic 11XHYDRO-------N --exchange 11XVELTGRID----B --account hydro")
    static final class Eic extends Action {
        @Parameters(paramLabel = "EIC", description = "The trader's code.")
        private String trader;

        @Option(names = "--exchange", required = true, paramLabel = "EIC", description = "The exchange's code.")
        private String exchange;

        @Mixin
        private TraderAction.FolderOption option;

        @Override
        protected Exit run() {
            Parties parties = new Parties(trader, exchange);
            AccountFolder folder = option.open();
            parties.keepIn(folder);
            print(parties, out -> out.printf("account,eic%n%s,%s%n", folder.name(), trader));
            note("Send the exchange that row.");
            return Exit.OK;
        }
    }

    @Command(
            name = "show",
            description = "Show the account's funds. It exits with 1 if its deposits and exposure exceed them.",
            footer = "  gavel account show --account hydro")
    static final class Show extends TraderAction {
        /**
         * The exposure is the most that the bids under credit limits could be charged, which validators cannot see. If the folder
         * cannot read them all, both it and what is free are missing.
         */
        record Funds(Balance balance, Optional<Money> free, Optional<Money> exposure, Optional<Money> excess) {}

        @Override
        protected Exit run(Client client, Trader trader) {
            requireCurrent(Futures.await(client.reader().despite(doubt()).successor()));
            AccountInfo account = trader.countedAccount(doubt());
            Balance balance = account.balance();
            Means means =
                    Means.read(trader, account, account.admissions().isEmpty() ? List.of() : trader.auctions(doubt()));
            boolean known = means.free().isPresent();
            Funds funds = new Funds(balance, means.free(), means.exposure(), means.excess());
            print(funds, out -> {
                out.println(balance.account() + (balance.suspended() ? " (suspended)" : ""));
                String line = "  %-18s %18s%n";
                out.printf(line, "free", means.free().map(Money::toString).orElse("not known"));
                out.printf(line, "held as deposits", balance.held());
                funds.exposure().ifPresent(most -> out.printf(line, "exposure", most));
                funds.excess().ifPresent(excess -> out.printf(line, "overdrawn by", excess));
                out.printf(line, "charged so far", balance.charged());
                out.printf(line, "paid out so far", balance.paidOut());
                out.printf(line, "waiting payouts", balance.pendingPayouts());
                balance.deposit().ifPresent(flat -> out.printf(line, "flat deposit", flat));
            });

            Optional<String> doubt = means.doubt();
            doubt.ifPresent(
                    why -> note("The bids could not be read, so these figures may be out of date: " + why + "."));
            if (!known) {
                remark(Caveats.UNKNOWN_EXPOSURE);
            } else if (funds.excess().isEmpty()) {
                return doubt.isPresent() ? Exit.UNAVAILABLE : Exit.OK;
            }
            funds.excess()
                    .map(means.exposure().isPresent() || !known ? Caveats::overexposure : Caveats::overdraft)
                    .ifPresent(this::remark);
            return Exit.FAILED;
        }
    }

    @Command(
            name = "winnings",
            description = "Show the lots that the account won in an auction, and what it owes for them.",
            footer = "  gavel account winnings --account hydro --auction 2027-03-01")
    static final class Winnings extends TraderAction {
        /** A divisible lot has megawatts, and any other the slot of its one winning bid. */
        record Won(
                String lot,
                Money price,
                Optional<Digest> slot,
                Optional<Product> product,
                Optional<Long> asked,
                Optional<Integer> filled,
                Money charge,
                Optional<Curtailment.Rest> curtailed,
                List<Award.Part> bids) {}

        /** @param owed what was charged, less what was refunded */
        record Bill(Digest auction, List<Won> lots, String charged, String refunded, String owed) {}

        @Mixin
        private AuctionOption which;

        @Mixin
        private TableOptions table;

        @Option(
                names = "--document",
                paramLabel = "FILE",
                description = "Also write them as an IEC 62325-451-3 allocation result.")
        private @Nullable Path document;

        @Override
        protected Exit run(Client client, Trader trader) {
            AuctionInfo auction = which.closed(client);
            List<Award> won = trader.awards(auction);
            if (document != null) {
                Parties parties = Parties.of(trader.folder());
                FileFormat.checkReplaceable(document, "document");
                DurableFiles.writeSecret(
                        document,
                        new ResultDocuments(auction.id(), trader.bids(auction).listing(), parties.exchange())
                                .allocation(trader.name(), parties.trader(), won)
                                .iterator());
                note("Wrote the allocation result to " + document + ". It shows the MW won, before any curtailment.");
            }
            Bill bill = new Bill(
                    auction.id(),
                    won.stream().map(Winnings::won).toList(),
                    Words.sum(won.stream().map(Award::charge)),
                    Words.sum(won.stream().map(Award::refund)),
                    Words.sum(won.stream().map(award -> award.charge().minus(award.refund()))));
            boolean curtailed = won.stream().anyMatch(award -> award.curtailed().isPresent());
            Report<Award> report = report(trader.bids(auction).listing(), curtailed);
            table.print(
                    this,
                    bill,
                    table.isText() ? report : report.exportOf(auction.id()),
                    won,
                    "%s won %s in %s and owes %s, which settlement takes from its funds.%s"
                            .formatted(
                                    trader.name(),
                                    Words.count(won.size(), "lot"),
                                    auction.name(),
                                    bill.owed(),
                                    curtailed
                                            ? " That is %s less the %s that curtailments have refunded."
                                                    .formatted(bill.charged(), bill.refunded())
                                            : ""));
            return Exit.OK;
        }

        private static Report<Award> report(Listing listing, boolean curtailed) {
            Report<Award> report =
                    new Report<Award>().column("lot", award -> award.lot().name());
            if (LotColumns.apply(listing)) {
                LotColumns.add(report, Award::lot);
            }
            report.column("price", Award::price);
            if (listing.hasDivisibleLots()) {
                report.column("asked", award -> won(award).asked())
                        .column("filled", award -> won(award).filled())
                        .column("charge", Award::charge);
                if (curtailed) {
                    report.column(
                                    "left",
                                    award -> award.curtailed()
                                            .map(Curtailment.Rest::leftMw)
                                            .or(() -> won(award).filled()))
                            .column("refunded", Award::refund);
                }
                report.column(
                        "references",
                        award -> award.bids().stream()
                                .map(Award.Part::reference)
                                .filter(text -> !text.isEmpty())
                                .distinct()
                                .collect(Collectors.joining("; ")));
            }
            return listing.lots().stream().allMatch(Listing.Lot::isDivisible)
                    ? report
                    : report.column("slot", award -> won(award).slot());
        }

        private static Won won(Award award) {
            boolean divisible = award.lot().isDivisible();
            return new Won(
                    award.lot().name(),
                    award.price(),
                    Optional.of(award.bids().getFirst().slot()).filter(_ -> !divisible),
                    award.lot().product(),
                    Optional.of(award.askedMw()).filter(_ -> divisible),
                    Optional.of(award.wonMw()).filter(_ -> divisible),
                    award.charge(),
                    award.curtailed(),
                    award.bids());
        }
    }
}
