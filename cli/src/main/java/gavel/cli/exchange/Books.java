package gavel.cli.exchange;

import com.fasterxml.jackson.databind.node.ObjectNode;
import gavel.cli.AuctionOption;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.read.LotRows;
import gavel.client.read.WholeDay;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Balance;
import gavel.protocol.file.Json;
import gavel.protocol.ledger.NoKey;
import gavel.protocol.ledger.Payout;
import gavel.protocol.market.Capacity;
import gavel.sheet.Report;
import gavel.wire.Digest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the exchange exports for its accounting. */
final class Books {
    private Books() {}

    @Command(
            name = "accounts",
            description = "Show or export every account's balance.",
            footer = "  gavel exchange accounts --out balances.csv")
    static final class Accounts extends ExchangeAction {
        @Mixin
        private TableOptions table;

        @Override
        protected Exit run(Client client) {
            Reader reader = client.reader().despite(doubt());
            var successor = reader.successor();
            List<Balance> balances = Futures.await(reader.countedBalances(key())).stream()
                    .sorted(Comparator.comparing(Balance::account))
                    .toList();
            requireCurrent(Futures.await(successor));
            VerifyingKey own = key().verifyingKey();
            boolean seesDeposits = own.equals(client.cluster().roster().exchange())
                    || Futures.await(client.orders().keys(Optional.of(doubt()))).seesDeposits(own);
            Report<Balance> report = new Report<Balance>().column("account", Balance::account);
            if (seesDeposits) {
                report.column("free", Balance::free).column("held", Balance::held);
            } else {
                report.column("funds", Balance::funds);
                note("This key does not see what open bids hold, so the funds include that.");
            }
            report.column("charged", Balance::charged)
                    .column("waiting_payouts", Balance::pendingPayouts)
                    .column("paid_out", Balance::paidOut)
                    .column("deposit", Balance::deposit)
                    .column("suspended", balance -> balance.suspended() ? "yes" : "no");
            if (!table.isText()) {
                report.column("key", balance -> NoKey.is(balance.key()) ? "" : balance.key())
                        .versioned();
            }
            table.print(
                    this,
                    seesDeposits
                            ? balances
                            : balances.stream()
                                    .map(balance -> Json.mapper()
                                            .<ObjectNode>valueToTree(balance)
                                            .<ObjectNode>without("held"))
                                    .toList(),
                    report,
                    balances,
                    "%s, with %s%s."
                            .formatted(
                                    Words.count(balances.size(), "account"),
                                    Words.sum(balances.stream().map(Balance::free)),
                                    seesDeposits
                                            ? " free and "
                                                    + Words.sum(
                                                            balances.stream().map(Balance::held)) + " held"
                                            : ""));
            List<String> overdrawn = balances.stream()
                    .filter(Balance::overdrawn)
                    .map(Balance::account)
                    .toList();
            if (!overdrawn.isEmpty()) {
                note("The deposits of these accounts exceed their funds, so some of their bids may be unfunded: "
                        + String.join(", ", overdrawn) + ".");
            }
            return Exit.OK;
        }
    }

    @Command(
            name = "payouts",
            description = "Show or export what each payout has paid, and what it has not.",
            footer = "  gavel exchange payouts --reference payouts-week-9 --out paid.csv")
    static final class Payouts extends ExchangeAction {
        @Option(names = "--reference", paramLabel = "NAME", description = "Only the payout with this reference.")
        private @Nullable String reference;

        @Mixin
        private TableOptions table;

        @Override
        protected Exit run(Client client) {
            requireCurrent(Futures.await(client.reader().despite(doubt()).successor()));
            PayoutReport report = PayoutReport.of(
                    Futures.await(client.exchange(key()).payouts(Optional.ofNullable(reference), doubt())));
            if (reference != null && report.lines().isEmpty()) {
                throw new Failure(
                        Exit.FAILED,
                        "the ledger has no record of a payout named " + reference
                                + unrecorded(client).map(". "::concat).orElse(""));
            }
            table.print(
                    this,
                    report.lines(),
                    table.isText()
                            ? PayoutReport.columns()
                            : PayoutReport.columns().versioned(),
                    report.lines(),
                    report.lines().isEmpty() ? unrecorded(client).orElse("No payout is on record.") : report.summary());
            return Exit.OK;
        }

        /** Releases before 2.0.0 ordered payouts that leave no record, and only the accounts show them. */
        private Optional<String> unrecorded(Client client) {
            Map<String, Long> recordedCents =
                    Futures.await(client.exchange(key()).payouts(Optional.empty(), doubt())).stream()
                            .filter(Payout::waits)
                            .flatMap(payout -> payout.rows().stream())
                            .collect(Collectors.toMap(
                                    Payout.Row::account, row -> row.ordered().cents(), Long::sum));
            List<Money> amounts =
                    Futures.await(client.reader().despite(doubt()).balances(key(), Optional.empty())).stream()
                            .map(one -> one.pendingPayouts().cents() - recordedCents.getOrDefault(one.account(), 0L))
                            .filter(cents -> cents > 0)
                            .map(Money::new)
                            .toList();
            return amounts.isEmpty()
                    ? Optional.empty()
                    : Optional.of(
                            "Payouts of %s wait with no record, as those of releases before 2.0.0 do: see 'gavel exchange accounts'."
                                    .formatted(Words.sum(amounts.stream())));
        }
    }

    @Command(
            name = "settlement",
            description = "Show or export what each winner was charged. Only a confidential auction needs the key.",
            footer = "  gavel exchange settlement --auction 2027-03-01 --out settlement.csv")
    static final class Settlement extends ExchangeAction {
        record Charge(String account, int lots, Money charged, Money refunded) {
            Charge plus(Charge other) {
                return new Charge(
                        account, lots + other.lots, charged.plus(other.charged), refunded.plus(other.refunded));
            }
        }

        /** @param total of what was charged, before any refund */
        record Shown(Digest auction, List<Charge> charges, String total, String refunded) {}

        @Mixin
        private AuctionOption which;

        @Mixin
        private TableOptions table;

        @Override
        protected Exit run(Client client) {
            AuctionInfo auction = which.closed(client);
            Capacity capacity = Futures.await(client.reader().despite(doubt()).end(auction.id()))
                    .capacity();
            Map<String, Charge> byAccount = new TreeMap<>();
            sales(new WholeDay(client, auction.id(), this::key), capacity)
                    .forEachOrdered(sale -> byAccount.merge(sale.account(), sale, Charge::plus));
            List<Charge> charges = List.copyOf(byAccount.values());
            String total = Words.sum(charges.stream().map(Charge::charged));
            String refunded = Words.sum(charges.stream().map(Charge::refunded));
            Report<Charge> report = new Report<Charge>()
                    .column("account", Charge::account)
                    .column("lots", Charge::lots)
                    .column("charged", Charge::charged);
            boolean curtailed = !capacity.curtailed().isEmpty();
            if (curtailed) {
                report.column("refunded", Charge::refunded);
            }
            table.print(
                    this,
                    new Shown(auction.id(), charges, total, refunded),
                    table.isText() ? report : report.exportOf(auction.id()),
                    charges,
                    "%s is settled: %s charged to %s.%s"
                            .formatted(
                                    auction.name(),
                                    total,
                                    Words.count(charges.size(), "account"),
                                    curtailed ? " Curtailments have refunded %s of that.".formatted(refunded) : ""));
            return Exit.OK;
        }

        /** For each lot, what its winners pay. Only the rows name those of a divisible lot. */
        private static Stream<Charge> sales(WholeDay day, Capacity capacity) {
            return day.listing().hasDivisibleLots()
                    ? day.eachLot(lot -> sales(lot, capacity)).flatMap(List::stream)
                    : day.result().lots().stream()
                            .flatMap(lot -> lot.winner().stream())
                            .map(sale -> new Charge(sale.account(), 1, sale.amount(), Money.ZERO));
        }

        private static List<Charge> sales(LotRows lot, Capacity capacity) {
            Map<String, Money> refunds = lot.refundsByWinner(capacity);
            return lot.chargesByWinner().entrySet().stream()
                    .map(won ->
                            new Charge(won.getKey(), 1, won.getValue(), refunds.getOrDefault(won.getKey(), Money.ZERO)))
                    .toList();
        }
    }
}
