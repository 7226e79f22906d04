package gavel.client.iec;

import gavel.client.trader.AccountFolder;
import gavel.client.trader.Consent;
import gavel.client.trader.DocumentRevision;
import gavel.client.trader.Outcome;
import gavel.client.trader.Wish;
import gavel.protocol.Listing;
import gavel.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One bid document on its way from a folder to the cluster, and the acknowledgement that answers it. Call {@link #read} and {@link
 * #begin}, send the bids, and end with {@link #answer} or, if any of that threw, {@link #abandon}. While it is not known whether the
 * bids count, there is no acknowledgement.
 */
public final class Submission {
    private static final String ACCEPTED = "A01";
    private static final String REJECTED = "A02";
    private static final String PARTLY_REJECTED = "A03";
    private static final String FURTHERMORE = "A95";
    private static final String OTHER_ERROR = "999";
    private static final int MAX_TITLE = 150;

    private final AccountFolder folder;
    private final Parties parties;
    private final String source;
    private final Path acknowledgement;
    private Optional<BidDocument.Id> id = Optional.empty();
    private Markup.Party sender;
    private @Nullable BidDocument document;
    private @Nullable RevisionClaim claim;
    private boolean isAnswered;

    /** Throws if the folder has no {@link Parties}. It writes only the folder and {@code acknowledgement}. */
    public Submission(AccountFolder folder, String source, Path acknowledgement) {
        this.folder = folder;
        this.parties = Parties.of(folder);
        this.sender = new Markup.Party(Parties.EIC_SCHEME, parties.trader(), Optional.of(Parties.CAPACITY_TRADER));
        this.source = source;
        this.acknowledgement = acknowledgement;
    }

    /** Its bids. From now on the folder refuses the document's earlier revisions. */
    public List<Wish> read(byte[] file) {
        List<Wish> wishes = preview(file);
        claim = new RevisionClaim(folder, Objects.requireNonNull(document));
        claim.announce();
        return wishes;
    }

    /** The same with no trace, for a document that is not to be sent. */
    public List<Wish> preview(byte[] file) {
        document = BidDocument.read(source, file, (named, from) -> {
            id = Optional.of(named);
            sender = from.orElse(sender);
        });
        document.requireBetween(parties);
        return document.wishes();
    }

    /** The last checks. {@code isBook} says whether the bids are to be set as a whole book. */
    public void begin(Listing listing, boolean isBook) {
        BidDocument read = Objects.requireNonNull(document);
        read.requireFor(listing);
        if (!isBook && read.wishes().isEmpty()) {
            throw read.refusal("it has no bids. To withdraw all of yours, use 'gavel bid set'");
        }
        Objects.requireNonNull(claim).make(listing, isBook);
        try {
            if (!isRepeat()) {
                Files.deleteIfExists(acknowledgement);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** What to send its bids with, so that the account's machines know of each other's revisions. Call it once it has been read. */
    public Consent forSending(Consent consent) {
        BidDocument.Id read = Objects.requireNonNull(document).id();
        return consent.forDocument(new DocumentRevision(read.name(), read.revision()));
    }

    /** Returns whether it wrote an acknowledgement. */
    public boolean answer(Outcome outcome) {
        isAnswered = true;
        boolean isRepeat = isRepeat();
        Objects.requireNonNull(claim).end(true);
        List<Outcome.Row> amiss =
                outcome.rows().stream().filter(Outcome.Row::isAmiss).toList();
        if (outcome.conclusion() == Outcome.Conclusion.UNCONFIRMED || (isRepeat && !amiss.isEmpty())) {
            return false;
        }
        Markup xml = heading();
        amiss.stream()
                .filter(row -> !row.step().reference().isEmpty())
                .collect(Collectors.groupingBy(row -> row.step().reference(), TreeMap::new, Collectors.toList()))
                .forEach((series, rows) -> {
                    xml.open("Rejected_TimeSeries").add("mRID", Markup.fitted(series, Markup.MAX_ID));
                    rows.forEach(row -> xml.reason(OTHER_ERROR, row.step().lot() + ": " + why(row)));
                    xml.close();
                });
        if (amiss.isEmpty()) {
            xml.reason(
                    ACCEPTED,
                    "The validators' receipts are verified, in the auction with the id "
                            + outcome.auction().id()
                            + outcome.commit()
                                    .map(slot -> ". The book's slot is " + slot)
                                    .orElse(""));
        } else {
            xml.reason(amiss.size() == outcome.rows().size() ? REJECTED : PARTLY_REJECTED, why(amiss.getFirst()));
        }
        outcome.caveats().alerts().forEach(alert -> xml.reason(FURTHERMORE, alert));
        write(xml);
        return true;
    }

    /**
     * For when nothing was sent. A repeat is not rejected, since the bids of its first sending may stand.
     *
     * @param refusal empty if trying again may work
     * @return whether it wrote an acknowledgement
     */
    public boolean abandon(Optional<String> refusal) {
        if (isAnswered) {
            return false;
        }
        if (claim != null) {
            claim.end(false);
        }
        if (isRepeat()) {
            return false;
        }
        refusal.ifPresent(why -> write(heading().reason(REJECTED, why)));
        return refusal.isPresent();
    }

    private boolean isRepeat() {
        return claim != null && claim.isRepeat();
    }

    private static String why(Outcome.Row row) {
        return row.why().or(() -> row.step().whyLeftOut()).orElse("it does not stand");
    }

    private Markup heading() {
        return new Markup("Acknowledgement_MarketDocument", "451-1:acknowledgementdocument:8:1")
                .add("mRID", UUID.randomUUID().toString().replace("-", ""))
                .created(Instant.now())
                .party("sender", parties.exchange(), Parties.ALLOCATOR)
                .party("receiver", sender)
                .add("received_MarketDocument.mRID", id.map(BidDocument.Id::name))
                .add("received_MarketDocument.revisionNumber", id.map(BidDocument.Id::revision))
                .add("received_MarketDocument.title", Markup.fitted(source, MAX_TITLE));
    }

    private void write(Markup xml) {
        DurableFiles.writeSecret(acknowledgement, xml.close().take());
    }
}
