package gavel.cli.desk;

import gavel.client.iec.Submission;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Consent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Wish;
import gavel.protocol.Listing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** An IEC bid document, which goes with the rows that were read from it. Its rules are the {@link Submission}'s, as on the command line. */
record Document(String name, String base64) {
    Document(String name, byte[] content) {
        this(name, Base64.getEncoder().encodeToString(content));
    }

    List<Wish> wishes(AccountFolder folder) {
        return new Submission(folder, name, newAcknowledgement(folder)).preview(content());
    }

    Consent forSending(AccountFolder folder, Consent consent) {
        Submission submission = new Submission(folder, name, newAcknowledgement(folder));
        var _ = submission.preview(content());
        return submission.forSending(consent);
    }

    /** The answer has the acknowledgement, if there is one. The folder keeps a copy. */
    Answer send(AccountFolder folder, Form form, Supplier<Listing> listing, Supplier<Object> sending) {
        Path acknowledgement = newAcknowledgement(folder);
        Submission submission = new Submission(folder, name, acknowledgement);
        Outcome outcome;
        try {
            if (!form.hasRowsOf(submission.read(content()))) {
                throw new IllegalArgumentException("the rows are not those of the document");
            }
            submission.begin(listing.get(), form.kind() == Form.Kind.BOOK);
            outcome = (Outcome) sending.get();
        } catch (CancellationException e) {
            var _ = submission.abandon(Optional.empty());
            throw e;
        } catch (RuntimeException e) {
            Answer failure = Answer.failure(e instanceof CompletionException ? e : new CompletionException(e));
            Optional<String> refusal =
                    Optional.of(((Answer.Problem) failure.body()).detail()).filter(_ -> failure.status() != 503);
            return failure.status() == 500
                    ? failure
                    : with(failure, acknowledgement, () -> submission.abandon(refusal));
        }
        return with(new Answer(200, outcome), acknowledgement, () -> submission.answer(outcome));
    }

    /** What came of the bids must be told, even if the disk is full. */
    private static Answer with(Answer answer, Path acknowledgement, Supplier<Boolean> write) {
        try {
            return write.get()
                    ? new Answer(answer.status(), answer.body(), Optional.of(Files.readString(acknowledgement)))
                    : answer;
        } catch (IOException | UncheckedIOException e) {
            System.err.println("gavel: an acknowledgement could not be written: " + e.getMessage());
            return answer;
        }
    }

    private static Path newAcknowledgement(AccountFolder folder) {
        return folder.path().resolve("desk").resolve("acknowledgements").resolve(UUID.randomUUID() + ".xml");
    }

    private byte[] content() {
        return Base64.getDecoder().decode(base64);
    }
}
