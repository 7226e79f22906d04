package gavel.client.former;

import gavel.client.former.LastWords.Word;
import gavel.client.former.Repeats.Content;
import gavel.client.sheet.Mistakes;
import gavel.client.trader.Wish;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import gavel.wire.MalformedException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The folder's bids in an earlier cluster's listings of a name, since the last that it knows to have been held. This cluster
 * cannot say whether those were cancelled, so nothing is carried over, but what was taken back needs the trader's consent.
 * Thread-safe. Hold no lock.
 */
final class BeforeHandover {
    /** A name that is used daily may have a store for every day. */
    private static final int MOST_READ = 8;

    /** A store from before 3.0.0 has no name, and is taken to have this one if it was written so lately. */
    private static final Duration RECENT = Duration.ofDays(2);

    private record Read(Map<Content, List<Word>> byContent, Set<String> changedUnseen) {}

    private record Listing(Views views, long lastStampNs, boolean wasHeld, boolean isKnownToHaveEnded) {}

    private final Trader trader;
    private final String name;
    private final List<AuctionInfo> listed;
    private @Nullable Read read;

    /** @param listed all of this cluster's auctions */
    BeforeHandover(Trader trader, String name, List<AuctionInfo> listed) {
        this.trader = trader;
        this.name = name;
        this.listed = listed;
    }

    boolean hasBids() {
        return !read().byContent().isEmpty() || !read().changedUnseen().isEmpty();
    }

    /** It throws {@link Mistakes}, with the slips that forcing would let through too. */
    void requireNoneTakenBack(List<Wish> wishes, Supplier<List<String>> slips) {
        Map<Content, Integer> twins = new HashMap<>();
        List<String> mistakes = wishes.stream()
                .filter(wish -> mayBeTakenBack(new Content(wish), twins.merge(new Content(wish), 1, Integer::sum)))
                .map(wish -> wish.mistake(
                        "amount",
                        ("%s on %s may be a bid that was withdrawn or changed in the %s before the handover. "
                                        + "'gavel bid list' with the old cluster file shows what stood (force it if you mean it)")
                                .formatted(wish.amount(), wish.lot(), name)))
                .toList();
        if (!mistakes.isEmpty()) {
            Mistakes.throwIfAny(
                    Bids.NOTHING_SENT,
                    Stream.concat(mistakes.stream(), slips.get().stream()).toList());
        }
    }

    /** @param twin which of the equal wishes it is, from 1 */
    private boolean mayBeTakenBack(Content form, int twin) {
        List<Word> bids = read().byContent().getOrDefault(form, List.of());
        return twin <= bids.size()
                ? bids.get(twin - 1).takesBack(form)
                : read().changedUnseen().contains(form.lot());
    }

    private synchronized Read read() {
        if (read == null) {
            List<Listing> latestFirst = trader.unlisted(listed)
                    .filter(id -> mayHaveTheName(trader.folder().bids(id)))
                    .sorted(Comparator.comparingLong(
                            id -> -trader.folder().bids(id).toFile().lastModified()))
                    .limit(MOST_READ)
                    .flatMap(this::listing)
                    .sorted(Comparator.comparingLong(Listing::lastStampNs).reversed())
                    .takeWhile(listing -> !listing.wasHeld())
                    .toList();
            // Bidding after a postponement notes the earlier listing's end. One with no such note was another day's
            // auction.
            List<Views> listings = Stream.concat(
                            latestFirst.stream().limit(1),
                            latestFirst.stream().skip(1).takeWhile(Listing::isKnownToHaveEnded))
                    .map(Listing::views)
                    .toList()
                    .reversed();
            read = new Read(LastWords.byContent(LastWords.through(listings)), LastWords.lotsChangedUnseen(listings));
        }
        return read;
    }

    private boolean mayHaveTheName(Path store) {
        return StoreFiles.nameIn(store)
                .map(name::equals)
                .orElseGet(() -> System.currentTimeMillis() - store.toFile().lastModified() < RECENT.toMillis());
    }

    /** A damaged store must not stop the bidding in another auction. */
    private Stream<Listing> listing(Digest id) {
        BidStore store = new BidStore(trader.folder().bids(id));
        AuctionInfo assumed = new AuctionInfo(id, name, 0, 0, Stage.CANCELLED, Optional.empty());
        Views views = new Views(store, new AuctionStage(trader.client().reader(), assumed));
        try {
            return Stream.of(store.<Listing>locked(() -> new Listing(
                    views,
                    store.entries().stream()
                            .flatMap(entry -> new TieRanks(store).own(entry).stream())
                            .mapToLong(rank -> rank.stampNs())
                            .max()
                            .orElseGet(() -> new StoreFiles(trader.folder().bids(id)).begunNs()),
                    store.entries().stream()
                            .anyMatch(entry -> store.verdict(entry).orElse(null) instanceof Note.Revealed),
                    store.isComplete())));
        } catch (MalformedException | UncheckedIOException _) {
            return Stream.empty();
        }
    }
}
