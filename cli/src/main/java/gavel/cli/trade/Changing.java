package gavel.cli.trade;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.trader.BidName;
import gavel.client.trader.Consent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Repricing;
import gavel.client.trader.Request;
import gavel.client.trader.Trader;
import gavel.protocol.Money;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change one bid, or those in a file. */
abstract class Changing extends Sending {
    @Parameters(index = "0", arity = "0..1", paramLabel = "BID", description = BidCommand.WHICH)
    private @Nullable String named;

    @Option(names = "--line", paramLabel = "LINE", description = "The bid's line, with its lot as BID.")
    private @Nullable String line;

    @Option(names = "--reference", paramLabel = "TEXT", description = "The bid's reference, with its lot as BID.")
    private @Nullable String reference;

    @Option(
            names = "--file",
            paramLabel = "FILE",
            description = "In place of BID: a CSV or xlsx file that names each bid by lot, and by reference or "
                    + "line where a lot has several. If any row has a mistake, none is sent.")
    private @Nullable Path file;

    @Mixin
    TableOptions table;

    abstract Request one(BidName bid);

    abstract Request many(Path file);

    abstract void reportMany(Outcome outcome);

    @Override
    final Request request(Trader trader) {
        if (named != null && file == null) {
            return one(name(named));
        }
        if (named != null || file == null) {
            throw new Failure(Exit.BAD_INPUT, "give either a BID or --file");
        }
        if (line != null || reference != null) {
            throw new Failure(Exit.BAD_INPUT, "with --file, give lines and references in its columns");
        }
        trader.warmUp();
        return many(file);
    }

    private BidName name(String word) {
        if (line != null && reference != null) {
            throw new Failure(Exit.BAD_INPUT, "give either --line or --reference");
        }
        // An unset variable in a script would otherwise leave the lot, and so name all its bids.
        if (Stream.of(word, line, reference).anyMatch(part -> part != null && part.isBlank())) {
            throw new Failure(Exit.BAD_INPUT, "a bid's lot, line or reference cannot be empty");
        }
        if (line != null) {
            return BidName.onLine(word, line);
        }
        return reference == null ? BidName.of(word) : BidName.of(word, reference);
    }

    @Override
    final void report(Client client, Outcome outcome) {
        outcome.rows().stream()
                .flatMap(row -> row.step().whyLeftOut().stream())
                .limit(MOST_SHOWN)
                .forEach(why -> remark("Left out: " + why));
        if (file != null || outcome.rows().size() != 1) {
            reportMany(outcome);
        } else if (outcome.bids().isEmpty()) {
            Outcome.Row row = outcome.rows().getFirst();
            String summary =
                    opening(outcome) + "The withdrawal on " + row.step().lot() + " found no bid.";
            printTable(outcome, table, new Cleared(row), summary);
        } else if (table.isText()) {
            printOne(outcome);
        } else {
            printTable(outcome, table, BidRow.of(outcome.bids().getFirst()), "");
        }
    }

    /** What a script gets for a withdrawal that found no bid to show. */
    record Cleared(String lot, String line, State state) {
        enum State {
            NO_BID,
            UNCONFIRMED,
            REFUSED
        }

        Cleared(Outcome.Row row) {
            this(
                    row.step().lot(),
                    row.step().line(),
                    switch (row.verdict()) {
                        case DONE -> State.NO_BID;
                        case UNCONFIRMED -> State.UNCONFIRMED;
                        case REFUSED, OVERRIDDEN, WAITING, LEFT_OUT -> State.REFUSED;
                    });
        }
    }

    @Command(
            name = "replace",
            description = "Change a bid, or every bid in a file, in one step each. "
                    + "A new amount ranks as new, and if it is refused the old one stands.",
            footer = {
                "  gavel bid replace north-1 1300 --account hydro --auction 2027-03-01",
                "  gavel bid replace --file prices.xlsx --account hydro --auction 2027-03-01"
            })
    static final class Replace extends Changing {
        @Parameters(
                index = "1",
                arity = "0..1",
                paramLabel = "AMOUNT",
                description = "The new amount. A file has it in the column amount.")
        private @Nullable Money amount;

        @Option(
                names = "--quantity",
                paramLabel = "MW",
                converter = Megawatts.class,
                description = "Whole MW, on a lot that is sold by the megawatt. AMOUNT is then the price for each MWh.")
        private @Nullable Integer quantity;

        @Option(names = "--deposit", paramLabel = "AMOUNT", description = "Default: the old bid's.")
        private @Nullable Money deposit;

        @Mixin
        private Allowances allowances;

        @Override
        Consent consent() {
            return allowances.consent();
        }

        @Override
        Request one(BidName bid) {
            if (amount == null) {
                throw new Failure(Exit.BAD_INPUT, "give the new AMOUNT after the BID, or name a file with --file");
            }
            return new Request.Replace(List.of(
                    new Repricing(bid, amount, Optional.ofNullable(quantity), Optional.ofNullable(deposit), Map.of())));
        }

        @Override
        Request many(Path file) {
            if (deposit != null) {
                throw new Failure(Exit.BAD_INPUT, "with --file, give new deposits in its column deposit");
            }
            if (quantity != null) {
                throw new Failure(Exit.BAD_INPUT, "with --file, give quantities in its column quantity");
            }
            return new Request.Replace(rows(Repricing.FILE, file));
        }

        @Override
        void reportMany(Outcome outcome) {
            String summary = opening(outcome)
                    + "In %s, at the new amounts, %s."
                            .formatted(outcome.auction().name(), BidRow.tally(outcome.bids()));
            printTable(outcome, table, BidRow.of(outcome.bids()), summary);
        }
    }

    @Command(
            name = "withdraw",
            description = "Withdraw a bid, all those on a lot, or every bid in a file, and free its deposit. "
                    + "After the close it is still revealed, marked withdrawn.",
            footer = {
                "  gavel bid withdraw north-1 --account hydro --auction 2027-03-01",
                "  gavel bid withdraw --file lots.csv --account hydro --auction 2027-03-01"
            })
    static final class Withdraw extends Changing {
        @Override
        Consent consent() {
            return Consent.NONE;
        }

        @Override
        Request one(BidName bid) {
            return new Request.Withdraw(List.of(bid));
        }

        @Override
        Request many(Path file) {
            return new Request.Withdraw(rows(BidName.FILE, file));
        }

        @Override
        void reportMany(Outcome outcome) {
            List<Outcome.Row> rows = outcome.rows();
            String summary = opening(outcome)
                    + "In %s, %d of %s withdrawn."
                            .formatted(
                                    outcome.auction().name(),
                                    rows.stream()
                                            .filter(row -> row.bid().isPresent() && !row.isAmiss())
                                            .count(),
                                    Words.count(rows.size(), "bid"));
            printTable(outcome, table, new Sent(outcome), summary);
        }
    }
}
