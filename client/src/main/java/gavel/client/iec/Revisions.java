package gavel.client.iec;

import gavel.client.trader.AccountFolder;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Presence;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.stream.Stream;

/** The revisions of one bid document that a folder may have sent. Each is a file with a hash of its bids. */
final class Revisions {
    private static final Domain DOCUMENT = new Domain("bid-document");

    private final BidDocument document;
    private final Path folder;
    private final Path own;
    private final byte[] bids;
    private boolean isClaimed;

    Revisions(AccountFolder account, BidDocument document) {
        this.document = document;
        // Some back offices give every day's document the same name.
        this.folder = account.path()
                .resolve("documents")
                .resolve(hash(Stream.of(
                        document.id().name(), document.period().start().toString())));
        this.own = folder.resolve(String.valueOf(document.id().revision()));
        this.bids = hash(document.wishes().stream()
                        .map(it -> it.lot() + " " + it.amount() + " "
                                + it.quantity().orElseThrow() + " " + it.reference())
                        .sorted())
                .getBytes(StandardCharsets.UTF_8);
    }

    /** Whether an earlier command may have sent these very bids, and no later revision. */
    boolean isRepeat() {
        return !isClaimed && latest() == document.id().revision() && hasSameBids();
    }

    /**
     * Comes before the sending, so that a crash cannot leave a revision of which the folder knows nothing.
     *
     * @param replaces whether the bids that it lacks are withdrawn, as a later revision needs
     */
    void claim(boolean replaces) {
        int revision = document.id().revision();
        int latest = latest();
        if (latest > revision) {
            throw document.refusal(
                    "it is revision %d, and this folder has sent revision %d".formatted(revision, latest));
        }
        if (latest > 0 && latest < revision && !replaces) {
            throw document.refusal(
                    "it replaces revision " + latest + ", so it must be set as a book, with 'gavel bid set'");
        }
        if (latest < revision) {
            DurableFiles.createSecret(own, bids);
            isClaimed = true;
        } else if (!hasSameBids()) {
            throw document.refusal(
                    "this folder has sent other bids as revision " + revision + ": raise its revisionNumber");
        }
    }

    /** For when nothing came of the claim, so that the same revision can be corrected. */
    void release() {
        try {
            if (isClaimed) {
                Files.deleteIfExists(own);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean hasSameBids() {
        try {
            return Arrays.equals(Files.readAllBytes(own), bids);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private int latest() {
        if (!Presence.exists(folder)) {
            return 0;
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> String.valueOf(file.getFileName()))
                    .filter(name -> name.matches("[0-9]{1,3}"))
                    .map(Integer::valueOf)
                    .reduce(0, Math::max);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String hash(Stream<String> lines) {
        MessageDigest hash = DOCUMENT.start();
        lines.forEachOrdered(line -> hash.update((line + "\n").getBytes(StandardCharsets.UTF_8)));
        return Digest.read(hash.digest(), 0).toString();
    }
}
