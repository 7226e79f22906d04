package gavel.cli.trade;

import gavel.cli.Errors;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.TableOptions;
import gavel.client.Client;
import gavel.client.iec.Submission;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Request;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Presence;
import gavel.sheet.Sheet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that sends a file of bids. If that is a bid document, it also writes the acknowledgement. */
abstract class FromFile extends Placing {
    @Parameters(paramLabel = "FILE", description = BidCommand.COLUMNS + " Or an IEC 62325-451-3 bid document.")
    private Path file;

    @Option(
            names = "--acknowledgement",
            paramLabel = "FILE",
            description = "Where a bid document's acknowledgement goes. Default: beside it, as NAME.ack.xml.")
    private Optional<Path> chosen = Optional.empty();

    @Mixin
    TableOptions table;

    private @Nullable Submission submission;

    abstract void print(Outcome outcome);

    final List<Wish> wishes(Trader trader, Sheet.Layout<Wish> layout) {
        if (!Sheet.isXml(content(file))) {
            if (chosen.isPresent()) {
                throw new IllegalArgumentException(file + " is no bid document, so it can have no --acknowledgement");
            }
            return rows(layout, file);
        }
        checkAcknowledgement();
        submission = new Submission(trader.folder(), String.valueOf(file.getFileName()), acknowledgement());
        return submission.read(content(file));
    }

    @Override
    final Consent beforeSending(Bids bids, Request request) {
        if (submission == null) {
            return consent();
        }
        submission.begin(bids.listing(), request.isABook());
        return submission.forSending(consent());
    }

    @Override
    final void report(Client client, Outcome outcome) {
        try {
            if (submission != null) {
                tellWhether(submission.answer(outcome));
            }
        } catch (UncheckedIOException e) {
            // Its own exit code would say that nothing was sent.
            throw new Failure(
                    Exit.UNAVAILABLE,
                    "the bids were sent, but the acknowledgement could not be written: %s. Give the command again"
                            .formatted(Errors.explain(e).getMessage()));
        }
        print(outcome);
    }

    @Override
    protected final Exit run() throws Exception {
        try {
            return super.run();
        } catch (RuntimeException e) {
            Failure failure = Errors.explain(e);
            if (submission != null && failure.exit() != Exit.BUG) {
                try {
                    tellWhether(submission.abandon(
                            Optional.ofNullable(failure.getMessage()).filter(_ -> failure.exit() != Exit.UNAVAILABLE)));
                } catch (UncheckedIOException unwritten) {
                    note("No acknowledgement could be written: "
                            + Errors.explain(unwritten).getMessage() + ".");
                }
            }
            throw e;
        }
    }

    private void tellWhether(boolean isAcknowledged) {
        note(
                isAcknowledged
                        ? "The acknowledgement is in " + acknowledgement() + "."
                        : "No new acknowledgement is written.");
    }

    private Path acknowledgement() {
        return chosen.orElseGet(() ->
                file.resolveSibling(String.valueOf(file.getFileName()).replaceFirst("(?i)\\.xml$", "") + ".ack.xml"));
    }

    private void checkAcknowledgement() {
        if (chosen.isEmpty() && !Presence.isFile(file)) {
            throw new IllegalArgumentException("give --acknowledgement FILE, since " + file + " is no ordinary file");
        }
        FileFormat.checkReplaceable(acknowledgement(), "document");
        try {
            Path replaced = DurableFiles.replaced(acknowledgement());
            if (Presence.exists(replaced) && Files.isSameFile(replaced, file)) {
                throw new IllegalArgumentException("the acknowledgement would replace the bid document");
            }
        } catch (IOException e) {
            throw new IllegalArgumentException("--acknowledgement needs an ordinary file: " + e.getMessage(), e);
        }
    }
}
