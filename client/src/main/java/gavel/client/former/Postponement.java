package gavel.client.former;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.former.CarryOver.LeftOut;
import gavel.client.former.LastWords.Kind;
import gavel.client.former.LastWords.Word;
import gavel.client.former.Repeats.Content;
import gavel.client.sheet.Mistakes;
import gavel.client.trader.Wish;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an auction takes over from the cancelled listings of its name just before it, which count as the same auction.
 * Thread-safe. Hold no lock.
 */
final class Postponement {
    /** @param storeChanges of all the listings together, when the words were read */
    private record Heard(long storeChanges, Map<Content, List<Word>> byContent) {}

    private final Trader trader;
    private final AuctionStage stage;
    private final Accesses accesses;
    private final Comparisons comparisons;
    private final Views views;
    private @Nullable CompletableFuture<List<AuctionInfo>> earlier;
    private volatile Optional<BeforeHandover> beforeHandover = Optional.empty();
    private volatile Heard heard = new Heard(0, Map.of());

    Postponement(Trader trader, AuctionStage stage, Accesses accesses, Comparisons comparisons, Views views) {
        this.trader = trader;
        this.stage = stage;
        this.accesses = accesses;
        this.comparisons = comparisons;
        this.views = views;
    }

    /** The cancelled listings, oldest first. They never change, so the cluster is asked once. */
    synchronized CompletableFuture<List<AuctionInfo>> earlier() {
        if (earlier == null || earlier.isCompletedExceptionally()) {
            AuctionInfo auction = stage.lastHeard();
            earlier = trader.client().reader().auctions().thenApply(all -> {
                if (all.stream().noneMatch(listed -> listed.id().equals(auction.id()))) {
                    throw new ClusterException(false, "the validators that answered do not list the auction yet");
                }
                List<List<AuctionInfo>> runs = runs(
                        all.stream()
                                .takeWhile(listed -> !listed.id().equals(auction.id()))
                                .toList(),
                        auction.name());
                if (runs.size() == 1 && trader.client().cluster().roster().epoch() > 1) {
                    beforeHandover = Optional.of(new BeforeHandover(trader, auction.name(), all));
                }
                return runs.getLast();
            });
        }
        return earlier;
    }

    /** The cancelled listings of a name, split at each that was not cancelled. A run may be empty. */
    private static List<List<AuctionInfo>> runs(List<AuctionInfo> all, String name) {
        List<List<AuctionInfo>> runs = new ArrayList<>(List.of(new ArrayList<>()));
        for (AuctionInfo auction : all) {
            if (auction.name().equals(name) && auction.stage() == Stage.CANCELLED) {
                runs.getLast().add(auction);
            } else if (auction.name().equals(name)) {
                runs.add(new ArrayList<>());
            }
        }
        return runs;
    }

    /** See {@link Bids#carryOver}. */
    Optional<CarryOver> carryOver(Optional<String> from, Consent consent) {
        Access access = accesses.current();
        for (List<AuctionInfo> run : from.map(this::runsOf).orElseGet(() -> List.of(Futures.await(earlier())))) {
            List<Word> words = words(compared(run, consent.force()));
            if (!words.isEmpty()) {
                int source = IntStream.range(0, run.size())
                        .filter(i -> from.equals(Optional.of(run.get(i).id().toString())))
                        .findFirst()
                        .orElseGet(() ->
                                words.stream().mapToInt(Word::listing).max().orElseThrow());
                return Optional.of(sort(words, run, source, access, consent));
            }
        }
        return Optional.empty();
    }

    /** See {@link Bids#carryOverAll}. */
    CarryOver carryOverAll() {
        List<AuctionInfo> run = Futures.await(earlier());
        return sort(words(compared(run, false)), run, 0, accesses.current(), new Consent(true, true));
    }

    /** Those that a name or an id may mean, latest first. */
    private List<List<AuctionInfo>> runsOf(String from) {
        List<AuctionInfo> all = Futures.await(trader.client().reader().auctions());
        return all.stream()
                .filter(auction -> auction.id().toString().equals(from))
                .findFirst()
                .map(auction -> runs(all, auction.name()).stream()
                        .filter(run -> run.contains(auction))
                        .toList())
                .orElseGet(() -> runs(all, from).reversed());
    }

    /** @param source the position of the first listing whose bids are wanted */
    private CarryOver sort(List<Word> words, List<AuctionInfo> run, int source, Access access, Consent consent) {
        comparisons.use(access.key());
        var _ = comparisons.briefly(comparisons.next());
        List<Word> now = LastWords.followedBy(words, LastWords.in(views, run.size()));
        List<Wish> wishes = new ArrayList<>();
        int unplaced = 0;
        List<LeftOut> allLeftOut = new ArrayList<>();
        for (int i = 0; i < words.size(); i++) {
            Word word = words.get(i);
            boolean placed = now.get(i).listing() == run.size();
            boolean overtaken = !placed && now.get(i).kind() != word.kind() && !consent.further();
            Optional<LeftOut> leftOut = switch (word.kind()) {
                case WITHDRAWN, REFUSED -> Optional.empty();
                case UNKNOWN ->
                    Optional.of(new LeftOut(
                            word.lot(),
                            Optional.empty(),
                            word.wish().map(Wish::reference).orElse(""),
                            "this folder is an old copy, and another copy has the last word on it",
                            Optional.empty(),
                            true));
                case HELD ->
                    Optional.of(leftOut(word, "it was never sent, since this folder proved to be an old copy", false));
                case SUPERSEDED -> Optional.of(leftOut(word, "you have bid on its lot since", false));
                case STANDS -> {
                    if (overtaken) {
                        yield Optional.of(leftOut(
                                word, "the account has bid on its lot since", "To have both, give --further", false));
                    }
                    if (!placed && word.listing() < source) {
                        yield Optional.of(leftOut(
                                word,
                                "it was not placed again after an earlier postponement",
                                "To place it, give --from "
                                        + run.get(word.listing()).id(),
                                true));
                    }
                    Wish wish = word.wish().orElseThrow();
                    Optional<String> slip = placed ? Optional.empty() : slip(wish, access, consent);
                    if (slip.isEmpty()) {
                        wishes.add(Wish.of(wish.lot(), wish.amount(), wish.deposit(), wish.reference()));
                        unplaced += placed ? 0 : 1;
                    }
                    yield slip.map(why -> leftOut(word, why, true));
                }
            };
            leftOut.ifPresent(allLeftOut::add);
            word.refused()
                    .filter(_ -> word.listing() >= source)
                    .map(bid -> new LeftOut(
                            bid.lot(),
                            Optional.of(bid.amount()),
                            bid.reference(),
                            "it was " + bid.describe(),
                            Optional.empty(),
                            false))
                    .ifPresent(allLeftOut::add);
        }
        return new CarryOver(wishes, unplaced, allLeftOut);
    }

    private static LeftOut leftOut(Word word, String why, boolean missed) {
        return leftOut(word, why, null, missed);
    }

    private static LeftOut leftOut(Word word, String why, @Nullable String remedy, boolean missed) {
        Wish wish = word.wish().orElseThrow();
        return new LeftOut(
                wish.lot(), Optional.of(wish.amount()), wish.reference(), why, Optional.ofNullable(remedy), missed);
    }

    private static Optional<String> slip(Wish wish, Access access, Consent consent) {
        List<String> mistakes = new ArrayList<>();
        Wish rowless = Wish.of(wish.lot(), wish.amount(), wish.deposit(), wish.reference());
        var _ = access.terms()
                .check(rowless, access.account().balance().deposit(), Optional.empty(), consent.force(), mistakes);
        return mistakes.stream()
                .findFirst()
                .map(mistake -> mistake.substring(rowless.mistake("", "").length()));
    }

    /**
     * For each wish, the bid that it would bring back although the trader withdrew or replaced it in a cancelled listing.
     * It throws {@link Mistakes} for a replaced one whose lot has no bid yet, since passing over it would leave nothing.
     */
    List<Optional<OwnBid>> takenBack(List<Wish> wishes, Consent consent) {
        boolean force = consent.force();
        List<AuctionInfo> run = Futures.await(earlier());
        Optional<BeforeHandover> inherited = beforeHandover.filter(listings -> !force && listings.hasBids());
        if (run.isEmpty() && inherited.isEmpty()) {
            return wishes.stream().map(_ -> Optional.<OwnBid>empty()).toList();
        }
        BidStore store = views.store();
        List<Wish> fresh = store.locked(() -> Repeats.match(store, wishes).stream()
                .filter(match -> match.stored().isEmpty())
                .map(Repeats.Match::wish)
                .toList());
        if (!force && !fresh.isEmpty()) {
            requireKnown(run, fresh);
        } else if (repeatsAny(run, fresh)) {
            var _ = compared(run, true);
        }
        Map<Content, List<Word>> compared = byContent(run);
        inherited.ifPresent(listings -> listings.requireNoneTakenBack(
                fresh.stream()
                        .filter(wish -> !compared.containsKey(new Content(wish)))
                        .toList(),
                () -> slips(fresh)));
        return store.locked(() -> takenBack(Repeats.match(store, wishes), compared, consent.further()));
    }

    /**
     * Throws unless the folder knows what became of the bids on these lots in the cancelled listings. Whoever forces that
     * forces the wishes' own slips too, so it names them.
     */
    private void requireKnown(List<AuctionInfo> run, List<Wish> wishes) {
        List<String> mistakes;
        try {
            mistakes = changedElsewhere(run, wishes);
        } catch (ClusterException e) {
            throw new ClusterException(
                    e.isRefusal(),
                    Stream.concat(Stream.of(e.getMessage()), slips(wishes).stream())
                            .collect(Collectors.joining("\n")));
        }
        if (!mistakes.isEmpty()) {
            Mistakes.throwIfAny(
                    Bids.NOTHING_SENT,
                    Stream.concat(mistakes.stream(), slips(wishes).stream()).toList());
        }
    }

    private boolean repeatsAny(List<AuctionInfo> run, List<Wish> wishes) {
        Map<Content, List<Word>> known = byContent(run);
        return wishes.stream().anyMatch(wish -> known.containsKey(new Content(wish)));
    }

    private List<String> slips(List<Wish> wishes) {
        Access access = accesses.recent();
        List<String> slips = new ArrayList<>();
        wishes.forEach(wish ->
                access.terms().check(wish, access.account().balance().deposit(), Optional.empty(), false, slips));
        return slips;
    }

    /** A mistake for each new wish whose lot had a changed bid, of which another copy sealed any part. It may be a form of that bid. */
    private List<String> changedElsewhere(List<AuctionInfo> run, List<Wish> wishes) {
        Set<String> lots = LastWords.lotsChangedUnseen(
                viewsOf(repeatsAny(run, wishes) ? compared(run, false) : comparedIfPossible(run)));
        Map<Content, List<Word>> known = byContent(run);
        return wishes.stream()
                .filter(wish -> lots.contains(wish.lot()) && !known.containsKey(new Content(wish)))
                .map(wish -> wish.mistake(
                        "amount",
                        ("this folder is an old copy, and it or another copy withdrew or replaced a bid on %s before the auction was "
                                        + "postponed, which may be this one. Use the newest copy (force it if you mean it)")
                                .formatted(wish.lot())))
                .toList();
    }

    /** For bids that repeat none that the folder knows. A listing that is archived or takes another key stops none of those. */
    private List<Bids> comparedIfPossible(List<AuctionInfo> run) {
        List<Bids> listings = run.stream().map(trader::bids).toList();
        for (Bids listing : listings) {
            Comparisons.Outcome outcome =
                    comparisons.briefly(listing.comparisons().next());
            if (!outcome.isRefused() && !comparisons.wasWhole()) {
                outcome.require();
            }
        }
        return listings;
    }

    private List<Optional<OwnBid>> takenBack(
            List<Repeats.Match> matches, Map<Content, List<Word>> byContent, boolean further) {
        Map<Content, Deque<Word>> free = new HashMap<>();
        List<Optional<OwnBid>> bids = new ArrayList<>();
        List<String> mistakes = new ArrayList<>();
        for (Repeats.Match match : matches) {
            Content content = new Content(match.wish());
            boolean lotIsEmpty = views.store().families().onLot(content.lot()).isEmpty();
            Optional<Word> word = Optional.ofNullable(free.computeIfAbsent(
                                    content, _ -> new ArrayDeque<>(byContent.getOrDefault(content, List.of())))
                            .poll())
                    .filter(it -> match.stored().isEmpty() && it.takesBack(content))
                    // The later bid may have been meant beside it, so it is asked about as any further bid is.
                    .filter(it -> !it.isOnlySuperseded(content) || (lotIsEmpty && !further));
            boolean withdrawn = word.filter(it -> it.kind() == Kind.WITHDRAWN).isPresent();
            if (word.isPresent() && !withdrawn && lotIsEmpty) {
                mistakes.add(match.wish()
                        .mistake(
                                "amount",
                                content.amount() + " was changed before the auction was postponed. 'gavel bid again' "
                                        + "places what stood. To place this afresh, give it a new reference"));
            }
            bids.add(word.map(it -> it.history().get(content))
                    .map(bid -> bid.as(withdrawn ? OwnBid.State.WITHDRAWN : OwnBid.State.REPLACED)));
        }
        Mistakes.throwIfAny(Bids.NOTHING_SENT, mistakes);
        return bids;
    }

    private Map<Content, List<Word>> byContent(List<AuctionInfo> run) {
        List<Bids> listings = run.stream().map(trader::bids).toList();
        long storeChanges = listings.stream()
                .map(bids -> bids.views().store())
                .mapToLong(store -> store.locked(store::changes))
                .sum();
        Heard last = heard;
        if (last.storeChanges() == storeChanges) {
            return last.byContent();
        }
        Map<Content, List<Word>> byContent = LastWords.byContent(words(listings));
        heard = new Heard(storeChanges, byContent);
        return byContent;
    }

    /** Another copy of the folder may have changed a bid in any of them, or be the only one that bid there. */
    private List<Bids> compared(List<AuctionInfo> run, boolean force) {
        List<Bids> listings = run.stream().map(trader::bids).toList();
        // Those before the folder's first bid decide nothing of its bids, and may take a key that it never had.
        int first = IntStream.range(0, listings.size())
                .filter(i -> !listings.get(i).stored().isEmpty())
                .findFirst()
                .orElse(0);
        for (Bids listing : listings) {
            Comparisons.Outcome outcome = listing.comparisons().now();
            if (!force && !outcome.isWhole() && !(outcome.isRefused() && listings.indexOf(listing) < first)) {
                throw new ClusterException(
                        outcome.isRefused(),
                        "%s: for the cancelled auction, %s (force it if you mean it)"
                                .formatted(Bids.NOTHING_SENT, outcome.doubt().orElseThrow()));
            }
        }
        return listings;
    }

    private static List<Word> words(List<Bids> listings) {
        return LastWords.through(viewsOf(listings));
    }

    private static List<Views> viewsOf(List<Bids> listings) {
        return listings.stream().map(Bids::views).toList();
    }
}
