package gavel.cli.trade;

import gavel.cli.Errors;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.TableOptions;
import gavel.client.Client;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Request;
import gavel.client.trader.Trader;
import gavel.protocol.Listing;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A command that sends one request, and reads what then stands. */
abstract class Sending extends Instructing {
    /** The terms of the auction that the request went to. */
    private @Nullable Listing listing;

    /** What a script gets for a file of bids. */
    record Sent(List<BidRow> bids, int repeats, Optional<String> doubt) {
        Sent(Outcome outcome) {
            this(BidRow.of(outcome.bids()), outcome.repeats(), outcome.caveats().doubt());
        }
    }

    abstract Consent consent();

    /** The last chance to refuse, once the auction is known. Returns what to send the request with. */
    Consent beforeSending(Bids bids, Request request) {
        return consent();
    }

    /** Prints the result. It throws if that is a failure for this command alone. */
    abstract void report(Client client, Outcome outcome);

    @Override
    final void getReady(Bids bids) {
        bids.getReadyForOne();
    }

    @Override
    final Exit give(Client client, Trader trader, Bids bids, Request request) {
        Consent consent = beforeSending(bids, request);
        Outcome outcome;
        try (LazyBar bar = new LazyBar(total -> progress("Sending", total))) {
            outcome = bids.send(request, consent, bar);
        }
        listing = trader.bids(outcome.auction()).listing();
        report(client, outcome);
        return finish(outcome);
    }

    private Exit finish(Outcome outcome) {
        outcome.rows().stream()
                .filter(row -> row.verdict() != Verdict.LEFT_OUT)
                .flatMap(row -> row.why().map(why -> heading(row) + why).stream())
                .distinct()
                .limit(MOST_SHOWN)
                .forEach(this::remark);
        tell(outcome.caveats());
        if (outcome.rows().stream().anyMatch(row -> row.verdict() == Verdict.UNCONFIRMED)) {
            note((outcome.commit().isPresent()
                            ? ""
                            : "What is unconfirmed is stored in the folder, and may or may not count. ")
                    + "Give the same command again: it cannot place a bid twice.");
        }
        return exit(outcome.conclusion());
    }

    private static String heading(Outcome.Row row) {
        return row.verdict() == Verdict.UNCONFIRMED ? "Not confirmed: " : "Not done: ";
    }

    /** Opens a report that is no success, whose bids may still read "acknowledged". */
    static String opening(Outcome outcome) {
        long undone = outcome.rows().stream()
                .filter(row -> row.isAmiss() || row.bid().isEmpty())
                .count();
        return switch (outcome.conclusion()) {
            case CONFIRMED -> "";
            case UNCONFIRMED -> "Not confirmed. ";
            case NEEDS_ATTENTION -> undone == 0 ? "" : undone < outcome.rows().size() ? "Not all done. " : "Not done. ";
        };
    }

    final void printOne(Outcome outcome) {
        OwnBid bid = outcome.bids().getFirst();
        String sentence = opening(outcome) + BidRow.sentence(bid, Objects.requireNonNull(listing));
        print(BidRow.of(bid), out -> out.println(sentence));
    }

    /** At a terminal, a long table shows only the bids that are not in order. */
    final void printTable(Outcome outcome, TableOptions table, Object value, String summary) {
        List<OwnBid> shown = outcome.rows().stream()
                .filter(row -> !table.isText() || outcome.rows().size() <= MOST_SHOWN || row.isAmiss())
                .flatMap(row -> row.bid().stream())
                .toList();
        try {
            table.print(this, value, BidRow.report(table, Objects.requireNonNull(listing)), shown, summary);
        } catch (UncheckedIOException e) {
            // Its own exit code would say that nothing was sent.
            note(summary);
            throw new Failure(
                    Exit.UNAVAILABLE,
                    "the bids were sent, but the table could not be written: %s. Repeat it with --auction %s"
                            .formatted(
                                    Errors.explain(e).getMessage(),
                                    outcome.auction().id()));
        }
    }
}
