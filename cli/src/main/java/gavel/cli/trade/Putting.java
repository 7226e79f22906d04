package gavel.cli.trade;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.trader.BidName;
import gavel.client.trader.Bids;
import gavel.client.trader.Put;
import gavel.client.trader.Request;
import gavel.client.trader.Saved;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "put",
        description = "Set or withdraw lines, whatever they hold. It reads none of your bids, so it is the quickest, "
                + "and says only that it is saved. 'gavel bid list' shows what stands.",
        footer = {
            "  gavel bid put north-1 1300 --line 2 --account hydro --auction 2027-03-01",
            "  gavel bid put north-1 --withdraw --account hydro --auction 2027-03-01",
            "  gavel bid put --file book.csv --book --account hydro --auction 2027-03-01"
        })
final class Putting extends Instructing {
    @Parameters(index = "0", arity = "0..1", paramLabel = "LOT", description = "As 'gavel auction lots' names it.")
    private @Nullable String lot;

    @Parameters(index = "1", arity = "0..1", paramLabel = "AMOUNT", description = "Such as 1234.50 or 1234,50.")
    private @Nullable Money amount;

    @Mixin
    private BidOptions bid;

    @Option(
            names = "--file",
            paramLabel = "FILE",
            description = "In place of LOT: a CSV or xlsx file. " + BidCommand.COLUMNS)
    private @Nullable Path file;

    @Option(
            names = "--withdraw",
            description = "Withdraw the line, or all of the lot's. A file then has only lots and lines.")
    private boolean withdraws;

    @Option(names = "--book", description = "Make the account's bids equal to the file, as 'gavel bid set' does.")
    private boolean isBook;

    @Mixin
    private Allowances allowances;

    @Override
    Request request(Trader trader) {
        if (file != null) {
            require(lot == null && bid.isEmpty() && bid.line == null, "with --file, give each bid in its columns");
            require(!(withdraws && isBook), "give either --withdraw or --book");
            trader.warmUp();
            return isBook
                    ? new Request.Book(rows(Wish.BOOK, file))
                    : new Request.Puts(puts(file).toList());
        }
        require(lot != null && !isBook, isBook ? "give the book with --file" : "give either a LOT or --file");
        // An unset variable in a script would otherwise name line 1, or all of the lot's.
        require(bid.line == null || !bid.line.isBlank(), "a bid's line cannot be empty");
        String named = Objects.requireNonNull(lot);
        if (withdraws) {
            require(amount == null && bid.isEmpty(), "with --withdraw, give only a LOT and perhaps --line");
            return new Request.Puts(List.of(Put.withdrawal(named, Objects.requireNonNullElse(bid.line, ""))));
        }
        require(amount != null, "give the AMOUNT after the LOT, or give --withdraw");
        return new Request.Puts(List.of(Put.bid(bid.wish(named, Objects.requireNonNull(amount)))));
    }

    private Stream<Put> puts(Path rows) {
        return withdraws
                ? rows(BidName.FILE, rows).stream().map(Put.Withdrawal::new)
                : rows(Wish.FILE, rows).stream().map(Put::bid);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new Failure(Exit.BAD_INPUT, otherwise);
        }
    }

    @Override
    void getReady(Bids bids) {}

    @Override
    Exit give(Client client, Trader trader, Bids bids, Request request) {
        Saved saved = Futures.join(bids.put(request, allowances.consent()));
        print(saved, out -> out.println(sentence(saved)));
        saved.rows().stream()
                .flatMap(row -> row.why().map(why -> heading(row) + why).stream())
                .distinct()
                .limit(MOST_SHOWN)
                .forEach(this::remark);
        saved.fundsAsOfNs()
                .map(ns -> ns == 0
                        ? "the funds were judged without what other machines have bid, which 'gavel bid list' reads"
                        : "the funds were judged by the account's bids as of " + Words.time(ns))
                .ifPresent(this::remark);
        saved.alerts().forEach(this::remark);
        return exit(saved.conclusion());
    }

    private String sentence(Saved saved) {
        long count = saved.rows().stream()
                .filter(row -> row.verdict() == Saved.Verdict.SAVED)
                .count();
        if (count < saved.rows().size()) {
            return count == 0
                    ? "Not known to be saved."
                    : "Only %d of %d rows are saved."
                            .formatted(count, saved.rows().size());
        }
        return "Saved. It overrides what was given for %s before %s."
                .formatted(
                        isBook ? "the book" : count == 1 ? "this bid" : "these " + count + " bids",
                        Words.time(saved.overridesBeforeNs()));
    }

    private static String heading(Saved.Row row) {
        String verdict = switch (row.verdict()) {
            case REFUSED -> "Refused";
            case WAITING -> "Waiting";
            case SAVED, UNCONFIRMED -> "Not confirmed";
        };
        return verdict
                + Optional.of(row.lot())
                        .filter(lot -> !lot.isEmpty())
                        .map(lot -> " on " + lot)
                        .orElse("")
                + ": ";
    }
}
