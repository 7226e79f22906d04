package gavel.client.iec;

import gavel.client.iec.Revisions.Given;
import gavel.client.trader.AccountFolder;
import gavel.protocol.Listing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One attempt's claim to send a revision of a bid document. It has a file of its own, so its end undoes nothing of another's. */
final class RevisionClaim {
    private final BidDocument document;
    private final Revisions revisions;

    /** Where 6.0.0 filed the document: each revision under its number, with the hash of its bids inside. */
    private final Revisions byStart;

    private final int revision;
    private final String bids;
    private final String attempt = "-" + UUID.randomUUID();
    private @Nullable Given claimed;
    private boolean isReplaced;

    /** Empty until it is known. */
    private String listing = "";

    RevisionClaim(AccountFolder account, BidDocument document) {
        Path all = account.path().resolve("documents");
        String name = document.id().name();
        this.document = document;
        this.revisions = new Revisions(all.resolve(Revisions.hash(name)));
        this.byStart = new Revisions(
                all.resolve(Revisions.hash(name, document.period().start().toString())));
        this.revision = document.id().revision();
        this.bids = Revisions.hash(document.wishes().stream()
                .map(it -> it.lot() + " " + it.amount() + " " + it.quantity().orElseThrow() + " " + it.reference())
                .sorted()
                .toArray(String[]::new));
    }

    /** Whether another attempt may have sent these very bids to this listing, and none a later revision. */
    boolean isRepeat() {
        return !isReplaced
                && others("")
                        .anyMatch(it -> it.revision() == revision
                                && it.bids().equals(bids)
                                && (listing.isEmpty() || it.listing().equals(listing))
                                && it.period().overlaps(document.period()));
    }

    /** Outdates the earlier revisions at once. Commands that wait for a quorum may wake in any order. */
    void announce() {
        document.auction()
                .ifPresent(
                        name -> revisions.add(new Given(revision, Revisions.hash(name), document.period()).fileName()));
    }

    /**
     * Comes before the sending, so that a crash cannot leave a revision of which the folder knows nothing.
     *
     * @param replaces whether the bids that it lacks are withdrawn, as a later revision needs
     */
    void make(Listing meant, boolean replaces) {
        listing = Revisions.hash(meant);
        Given own = new Given(revision, Revisions.hash(meant.name()), document.period(), bids, listing);
        Interval deliveries = Flow.span(meant);
        check(own, deliveries, replaces);
        revisions.add(own.fileName() + attempt);
        claimed = own;
        // Of two attempts at once, at least one now sees the other.
        check(own, deliveries, replaces);
    }

    /** If nothing was sent, the revision can be corrected. It still outdates the earlier ones. */
    void end(boolean mayBeSent) {
        if (claimed != null) {
            revisions.add((mayBeSent ? claimed : claimed.unsent()).fileName());
            try {
                Files.deleteIfExists(revisions.folder().resolve(claimed.fileName() + attempt));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void check(Given own, Interval deliveries, boolean replaces) {
        List<Given> known = others(own.auction())
                .filter(it -> it.isFor(own.auction(), deliveries))
                .toList();
        int latest = known.stream().map(Given::revision).reduce(0, Math::max);
        List<Given> sent = known.stream()
                .filter(it -> !it.bids().equals(Revisions.NO_BIDS))
                .toList();
        int latestSent = sent.stream().map(Given::revision).reduce(0, Math::max);
        isReplaced = latestSent > revision;
        if (latest > revision) {
            throw document.refusal(
                    "it is revision %d, and this folder has been given revision %d".formatted(revision, latest));
        }
        if (sent.stream().anyMatch(it -> it.revision() == revision && !it.bids().equals(bids))) {
            throw document.refusal(
                    "this folder has sent other bids as revision " + revision + ": raise its revisionNumber");
        }
        if (latestSent > 0 && latestSent < revision && !replaces) {
            throw document.refusal(
                    "it replaces revision " + latestSent + ", so it must be set as a book, with 'gavel bid set'");
        }
    }

    /** @param auction stands in where a record names none */
    private Stream<Given> others(String auction) {
        return Stream.concat(
                Revisions.in(revisions.files().stream().filter(file -> !file.endsWith(attempt))),
                byStart.files().stream()
                        .filter(file -> file.matches("[0-9]{1,3}"))
                        .map(file ->
                                new Given(Integer.parseInt(file), auction, document.period(), content(file), listing)));
    }

    private String content(String file) {
        try {
            return Files.readString(byStart.folder().resolve(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
