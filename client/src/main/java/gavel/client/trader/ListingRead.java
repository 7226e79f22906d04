package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.client.Extent;
import gavel.client.FoundEntries;
import gavel.client.Futures;
import gavel.client.clock.Moment;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Omission;
import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.ledger.Stage;
import gavel.protocol.roll.Cursor;
import gavel.protocol.roll.Own;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One read of the account's entries in one listing, into its store. */
record ListingRead(Trader trader, AuctionInfo auction) {

    /** Why a read of {@link Survey.Depth#PAGE one page} gave up. */
    static final class FarBehind extends ClusterException {

        private static final long serialVersionUID = 1;

        FarBehind() {
            super(false, "the folder is far behind, and has not read all of the account's entries");
        }
    }

    /** A read that has stalled gives up far sooner by itself. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** From so long before a close, validators are short of time, and so is a bid that waits for this read. */
    static final Duration RUSH = Duration.ofMinutes(2);

    /** For so long a command's entry is taken to be on its way. */
    private static final Duration UNDER_WAY = Duration.ofSeconds(5);

    private static final Omission SINGLES = Omission.below(Revision.MOST, IntStream.empty());

    /** Returns why a quorum has not shown everything, if it has not. */
    Optional<ClusterException> read(Survey.Depth depth, Progress progress) {
        return read(depth, progress, auction.hasEnded() ? Optional.empty() : new Extracts(trader).read(auction.id()));
    }

    /** It searches only if the extract does not have all that the folder lacks. */
    Optional<ClusterException> read(Survey.Depth depth, Progress progress, Optional<Extracts.Shown> shown) {

        readBackWithNewKeys();
        boolean complete = trader.stores.look(this::lacksNothing);
        // Early releases did not refill a cancelled listing, so a quorum can gain its entries later.
        boolean mayGrow = auction.stage() == Stage.CANCELLED
                && trader.auction(auction.id()).isOld();
        if (complete && !mayGrow) {
            return Optional.empty();
        }
        try {
            CompletableFuture<Terms> terms = CompletableFuture.supplyAsync(this::terms, Thread::startVirtualThread);
            Optional<Own.Holding> holding = shown.filter(_ -> !auction.hasEnded())
                    .flatMap(it -> it.extract().holding(auction.id()));
            int recalls = trader.stores.look(() -> store().words().recalls());
            Optional<FoundEntries> found = holding.flatMap(it -> take(shown.orElseThrow(), it));
            boolean isIdle = shown.filter(Extracts.Shown::isPushed).isPresent()
                    && found.filter(this::isNoNews).isPresent();
            if (found.isEmpty()) {
                var _ = trader.keys.withAny(key ->
                        conclude(search(key, depth, terms, progress), false).complete());
            } else if (!isIdle) {
                var _ = conclude(keep(found.get(), terms), false);
            }
            // A search shows every certified entry, and began after the extract.
            holding.ifPresent(it -> advance(it.cursor(), recalls));
            if (found.isPresent() && !isIdle) {
                lookUpAmong(shown.orElseThrow(), progress);
            } else if (found.isEmpty() && !auction.hasEnded()) {
                lookUp(SINGLES, progress);
            }
            return Optional.empty();
        } catch (ClusterException e) {
            return Optional.of(e).filter(_ -> !complete);
        }
    }

    /**
     * Takes a push's entries if they are all that the folder lacks, and says whether they were. It asks for none, nor for a receipt.
     * The auction must be as that push has it, since one that shows it settled has the whole cut.
     */
    boolean takeOnly(Extracts.Shown shown) {
        if (trader.stores.look(this::lacksNothing)) {
            return true;
        }
        Optional<Own.Holding> holding = shown.extract().holding(auction.id());
        int recalls = trader.stores.look(() -> store().words().recalls());
        Optional<FoundEntries> found = holding.flatMap(it -> take(shown, it));
        if (found.isPresent() && (auction.hasEnded() || !isNoNews(found.get()))) {
            var _ = conclude(keep(found.get(), CompletableFuture.completedFuture(terms())), false);
            store().keepLearnt();
        }
        holding.filter(_ -> found.isPresent()).ifPresent(it -> advance(it.cursor(), recalls));
        return found.isPresent();
    }

    /** The entries of the extract that the folder lacks, if they are all that it lacks. */
    private Optional<FoundEntries> take(Extracts.Shown shown, Own.Holding holding) {
        boolean follows = trader.stores.look(() -> store().words().skipping().below() == 0
                && shown.question().known(auction.id()).beyond(store().words().cursor()) == 0);
        if (!follows || !shown.question().wanted(shown.extract().holdings()).contains(holding)) {
            return Optional.empty();
        }
        Entries news = shown.extract().newsIn(auction.id());
        return Optional.of(FoundEntries.of(
                auction.id(),
                trader.homes.in(auction.id()),
                holding.keys(),
                news,
                news.count() == 0 ? SlotPrefixes.NONE : knownSlots(),
                shown.extract().throughNs()));
    }

    /** A first extract has every entry with a receipt. One that it lacks is often on its way from another command. */
    private void lookUpAmong(Extracts.Shown shown, Progress progress) {
        if (shown.isPushed()) {
            // Whichever process sent the folder's own is about to store their receipts.
            trader.sender(auction.id())
                    .lookUp(
                            inDoubt -> mayHaveReceipts(
                                    inDoubt.stream()
                                            .filter(word -> !word.isOwn())
                                            .toList(),
                                    SINGLES),
                            progress);
            return;
        } else if (!shown.question().known(auction.id()).chains().isEmpty()) {
            lookUp(SINGLES, progress);
            return;
        }
        Entries all = shown.extract().newsIn(auction.id());
        trader.sender(auction.id())
                .lookUp(
                        inDoubt -> {
                            Set<Digest> certified = IntStream.range(0, inDoubt.isEmpty() ? 0 : all.count())
                                    .mapToObj(i -> all.slot(auction.id(), trader.homes.in(auction.id()), i))
                                    .collect(Collectors.toSet());
                            return notUnderWay(inDoubt).stream()
                                    .filter(word -> certified.contains(word.slot))
                                    .toList();
                        },
                        progress);
    }

    /** Commands overlap in the rush. Each stores its own receipts, and asking for another's would take seven handshakes. */
    private List<Word> notUnderWay(List<Word> inDoubt) {
        Moment now = Moment.now();
        return inDoubt.isEmpty() || !isInTheRush()
                ? inDoubt
                : inDoubt.stream()
                        .filter(word -> !word.origin().given().runsTo(now)
                                || word.origin().given().until(now).compareTo(UNDER_WAY) > 0)
                        .toList();
    }

    boolean isInTheRush() {
        return auction.stage() == Stage.OPEN
                && auction.closeNs() - trader.client.clock().guessNs() < RUSH.toNanos();
    }

    private boolean isNoNews(FoundEntries found) {
        return found.entries().count() == 0
                && trader.stores.look(() -> store().words().lastRead().isPresent()
                        && store().words().voided().containsAll(found.voided()));
    }

    private void advance(Cursor shown, int recalls) {
        var _ = trader.stores.look(() -> {
            if (store().words().skipping().below() == 0) {
                store().words().advance(shown, recalls);
            }
            return shown;
        });
    }

    /** From the folder if it has them. They never change, since the listing's id is their hash. */
    Terms terms() {
        return trader.stores.look(() -> store().words().terms()).orElseGet(() -> {
            Listing listing = Futures.await(trader.client.reader().listing(auction.id()));
            return trader.stores.look(() -> {
                store().learn(new Fact.Listed(listing));
                return store().words().terms().orElseThrow();
            });
        });
    }

    void lookUpRows(Progress progress) {
        trader.sender(auction.id())
                .lookUpRows(
                        () -> Futures.await(trader.client.reader().lot(auction.id(), 0))
                                .summary(),
                        trader.keys,
                        progress);
    }

    /** @param omission what it need not ask about, of the folder's own single entries */
    void lookUp(Omission omission, Progress progress) {
        trader.sender(auction.id()).lookUp(inDoubt -> mayHaveReceipts(notUnderWay(inDoubt), omission), progress);
    }

    /**
     * Validators are slow to say that a slot has no receipt, and take few in a question. But a quorum shows any entry that has one,
     * so a search that feigns not to know the folder's own finds those worth asking about.
     */
    private List<Word> mayHaveReceipts(List<Word> inDoubt, Omission omission) {
        Set<Digest> unshared = trader.stores.look(() -> inDoubt.stream()
                .filter(word -> !word.isShared())
                .map(word -> word.slot)
                .collect(Collectors.toCollection(HashSet::new)));
        if (unshared.size() <= Limits.SLOTS) {
            return inDoubt;
        }
        SlotPrefixes others = knownSlots().minus(SlotPrefixes.of(unshared));
        Entries held = trader.keys.withAny(
                key -> entries(key, others, Extent.without(omission)).complete().entries());
        IntStream.range(0, held.count())
                .forEach(i -> unshared.remove(held.slot(auction.id(), trader.homes.in(auction.id()), i)));
        return inDoubt.stream().filter(word -> !unshared.contains(word.slot)).toList();
    }

    private void readBackWithNewKeys() {
        int keys = trader.keys.all().size();
        List<Word> unread =
                trader.stores.look(() -> store().words().terms().isPresent() && store().takeUntriedKeys(keys)
                        ? store().words().unread().toList()
                        : List.of());
        if (!unread.isEmpty()) {
            List<Fact.Found> found = trader.sealing(auction.id()).readBack(Word.bytes(unread), terms().listing());
            var _ = trader.stores.look(() -> {
                found.stream().filter(it -> it.amount().isPresent()).forEach(store()::learn);
                return found;
            });
        }
    }

    private boolean lacksNothing() {
        Words words = store().words();
        return words.isComplete()
                && !words.skipping().mayLackRows()
                && (words.terms().isPresent() || words.isOld());
    }

    /** Keeps what it finds. If much is unknown, it first reads all but the members of sets, to see which books it can skip. */
    private FoundEntries search(SigningKey key, Survey.Depth depth, CompletableFuture<Terms> terms, Progress progress) {
        long since = skipping(Skipping::below);
        if (since > 0) {
            return search(key, since, terms, progress);
        }
        FoundEntries few = entries(key, new Extent(Omission.NONE, Skipping.FEW));
        if (few.shortfall().isEmpty() || few.entries().count() < Skipping.FEW) {
            return keep(few, terms);
        } else if (depth == Survey.Depth.PAGE) {
            throw new FarBehind();
        }
        return searchFromLastBook(key, terms, progress);
    }

    private FoundEntries searchFromLastBook(SigningKey key, CompletableFuture<Terms> terms, Progress progress) {
        int worthReading = knownSlots().size() + Skipping.FEW;
        FoundEntries latest = search(key, Revision.MOST, terms, progress);
        if (!skipping(skipping -> skipping.mayHaveSkippedUnder(worthReading))) {
            return latest;
        }
        // The earlier rows give ranks in ties. No commit tells how many of them were never committed.
        Optional<FoundEntries> rest = keepIfUnder(worthReading, key, Omission.NONE, terms);
        rest.ifPresent(all -> skipping(skipping -> skipping.afterReading(0, skipping.wholeLots(), all, false)));
        return rest.orElse(latest);
    }

    /** Empty unless a quorum has shown all, and that is fewer unknown entries than this. */
    Optional<FoundEntries> keepIfUnder(int most, SigningKey key, Omission omission, CompletableFuture<Terms> terms) {
        return Optional.of(entries(key, new Extent(omission, most)))
                .filter(found -> found.shortfall().isEmpty() && found.entries().count() < most)
                .map(found -> keep(found, terms));
    }

    /** Throws unless a quorum has shown all. */
    FoundEntries keepAll(SigningKey key, Omission omission, CompletableFuture<Terms> terms) {
        return keep(entries(key, new Extent(omission, Integer.MAX_VALUE)), terms)
                .complete();
    }

    private FoundEntries search(SigningKey key, long since, CompletableFuture<Terms> terms, Progress progress) {
        Set<String> lots = skipping(Skipping::wholeLots);
        Terms listed = Futures.join(terms);
        Omission omission = Omission.below(
                since, lots.stream().filter(lot -> listed.lot(lot).isPresent()).mapToInt(listed::position));
        FoundEntries found = keepAll(key, omission, terms);
        if (since > 0 && !auction.hasEnded()) {
            lookUp(SINGLES, progress);
        } else if (since > 0 && auction.stage() == Stage.SETTLED) {
            lookUpRows(progress);
        }
        long next = skipping(skipping -> skipping.afterReading(since, lots, found, auction.stage() == Stage.CANCELLED));
        return next == since ? found : search(key, next, terms, progress);
    }

    <T> T skipping(Function<Skipping, T> question) {
        return trader.stores.look(() -> question.apply(store().words().skipping()));
    }

    private FoundEntries entries(SigningKey key, Extent extent) {
        return entries(key, knownSlots(), extent);
    }

    private FoundEntries entries(SigningKey key, SlotPrefixes known, Extent extent) {
        return Futures.join(trader.client.reader().entries(auction, trader.name(), key, known, extent, PATIENCE));
    }

    /** Entries are worth keeping even without a quorum, since each bears the account's signature. */
    private FoundEntries keep(FoundEntries found, CompletableFuture<Terms> terms) {
        List<Fact> facts = new ArrayList<>();
        if (found.entries().count() > 0 || found.shortfall().isEmpty()) {
            Listing listing = Futures.join(terms).listing();
            if (found.hasLines()) {
                facts.addAll(trader.sealing(auction.id()).readBack(found.entries(), listing));
            }
        }
        return trader.stores.look(() -> {
            facts.forEach(store()::learn);
            return found;
        });
    }

    /** Notes that the listing has been read, if it has. */
    FoundEntries conclude(FoundEntries found, boolean isPartial) {
        List<Fact> facts = new ArrayList<>();
        int unshown = found.hasLines() ? 0 : found.entries().count();
        if (found.timeNs().isPresent()) {
            long timeNs = isInTheRush()
                    ? trader.client.clock().leastNs()
                    : Futures.join(trader.client.clock().checkedNs());
            facts.add(new Fact.Read(
                    timeNs,
                    Moment.now(),
                    List.copyOf(found.voided()),
                    found.hasLines(),
                    Optional.of(true).filter(_ -> isPartial),
                    unshown));
        }
        return trader.stores.look(() -> {
            facts.forEach(store()::learn);
            if (auction.hasEnded() && found.shortfall().isEmpty()) {
                store().learn(new Fact.Complete(store().words().count()));
            }
            return found;
        });
    }

    private SlotPrefixes knownSlots() {
        return trader.stores.look(() -> store().words().slots());
    }

    private Stores.Store store() {
        return trader.stores.of(auction.id());
    }
}
