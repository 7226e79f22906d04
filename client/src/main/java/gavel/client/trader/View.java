package gavel.client.trader;

import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Listing;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.LotHistory;
import gavel.protocol.bid.Precedence;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An account's lines in one listing, as its known entries make them. Below each line's words are those that it had in the auction's
 * cancelled listings, with lots matched by name. It is for one look, while nothing is learnt, and several threads may then read it.
 */
final class View {
    static final String BARRED = "its key was revoked, or the account was suspended";

    /**
     * One lot's lines, in the order in which they became known.
     *
     * @param voided the lines that its {@link #isVoid void} words made
     * @param sweeps the present listing's, highest first, down to one that has its receipt
     * @param earlierSweeps the same of the cancelled listings
     */
    private record Lot(
            Map<Line, LineView> lines, Map<Line, LineView> voided, List<Word> sweeps, List<Word> earlierSweeps) {}

    private final AuctionInfo auction;
    private final List<Words> listings;
    private final Optional<VerifyingKey> admittedKey;
    private final List<SigningKey> keys;
    private final Optional<VerifyingKey> key;
    private final Comparator<Word> order;
    private final References references;
    private final Map<String, Lot> lots = new ConcurrentHashMap<>();
    private final Map<String, List<Word>> plainSweeps = new ConcurrentHashMap<>();
    private @Nullable Map<String, Map<Line, Word>> staged;

    /** The {@link #age} of the latest listing that a revocation or a suspension reached. It is above any, if none did. */
    private final int lastVoiding;

    /** The present listing's words are left out from this revision on. */
    private final long end;

    /**
     * @param listings oldest first, ending with that of {@code auction}
     * @param key the one that the auction takes, if the account is known to be admitted to it
     * @param keys the folder's
     */
    View(AuctionInfo auction, List<Words> listings, Optional<VerifyingKey> key, List<SigningKey> keys) {
        this(auction, listings, key, keys, Long.MAX_VALUE);
    }

    private View(
            AuctionInfo auction, List<Words> listings, Optional<VerifyingKey> key, List<SigningKey> keys, long end) {
        this.auction = auction;
        this.listings = listings;
        this.admittedKey = key;
        this.keys = keys;
        this.end = end;
        // That may move words, which must be done before several threads look.
        listings.forEach(Words::lines);
        this.order = Comparator.<Word, Precedence>comparing(word -> word.precedence.date())
                .thenComparing(word -> word.precedence.withdrawal())
                .thenComparingInt(word -> listings.indexOf(word.listing))
                .thenComparing(word -> word.precedence);
        this.lastVoiding = (int) listings.reversed().stream()
                .takeWhile(listing -> listing.voided().isEmpty())
                .count();
        this.key = key.or(this::lastUsedKey);
        this.references = new References(this, listings, keys);
    }

    /** The lines as an instruction with this revision found them. */
    View before(long revision) {
        return new View(auction, listings, admittedKey, keys, revision);
    }

    AuctionInfo auction() {
        return auction;
    }

    List<Words> listings() {
        return listings;
    }

    Words present() {
        return listings.getLast();
    }

    References references() {
        return references;
    }

    /** Whether the listing takes the account's entries. */
    boolean isOpen() {
        return auction.stage() == Stage.OPEN
                && (admittedKey.isPresent() || present().voided().isEmpty());
    }

    /** Says so if the folder lacks part of a cancelled listing. */
    Optional<String> unreadListing() {
        return listings.stream()
                .filter(words -> !words.equals(present()) && !words.isComplete())
                .findFirst()
                .map(words ->
                        "the cancelled listing %s could not be read, so the folder may lack the last word on a bid"
                                .formatted(words.auction()));
    }

    /** Whether the tally would look at the entry, if it is in the cut. */
    boolean counts(Word word) {
        return word.listing.equals(present()) && auction.stage() != Stage.CANCELLED && !word.isVoided();
    }

    /**
     * Whether something has left a clean slate since it was given: a revocation, a suspension, or a listing that takes
     * another key, lacks its lot or has withdrawn it. A thief may have written any part of that past, a machine with only the new key cannot
     * read it, and no validator takes a change for a lot that is gone. So no plan builds on such a word.
     */
    boolean isVoid(Word word) {
        return whyVoid(word).isPresent();
    }

    Optional<String> whyVoid(Word word) {
        if (listings.reversed().subList(0, age(word) + 1).stream().anyMatch(it -> it.isWithdrawn(word.id.lot()))) {
            return Optional.of("the exchange withdrew its lot");
        } else if (isBarred(word)) {
            return Optional.of(BARRED);
        } else if (!key.equals(Optional.of(word.entry.key(0)))) {
            return Optional.of("its key has been replaced");
        }
        boolean dropped = age(word) > 0
                && !word.isCommit()
                && listings.reversed().subList(0, age(word)).stream()
                        .flatMap(later -> later.terms().stream())
                        .anyMatch(terms -> terms.lot(word.id.lot()).isEmpty());
        return Optional.of("a postponement dropped its lot")
                .filter(_ -> dropped)
                .or(() -> Optional.of("a postponement changed what its lot delivers")
                        .filter(_ -> isForOtherGoods(word)));
    }

    /** An amount for a whole lot is no price for each MWh, and one for an hour is none for a day, another hour or another border. */
    private boolean isForOtherGoods(Word word) {
        if (age(word) == 0) {
            return false;
        }
        List<Listing.Lot> since = listings.reversed().subList(0, age(word) + 1).stream()
                .flatMap(listing -> listing.terms().flatMap(terms -> terms.lot(word.id.lot())).stream())
                .toList();
        return since.stream().anyMatch(lot -> StatedDelivery.differ(since.getLast(), lot));
    }

    /** Whether a revocation or a suspension has ended it, in its own listing or a later one. */
    boolean isBarred(Word word) {
        return word.listing.voided().contains(word.entry.key(0)) || age(word) > lastVoiding;
    }

    /** How many postponements ago it was sealed. */
    int age(Word word) {
        return listings.reversed().indexOf(word.listing);
    }

    /** Lowest first. One listing's words are in the tally's order, and a copy is above its original. */
    Comparator<Word> order() {
        return order;
    }

    Stream<String> lots() {
        return listings.stream()
                .flatMap(listing -> listing.lines().lots().stream())
                .distinct();
    }

    Stream<LineView> lines() {
        return lots().flatMap(lot -> on(lot).stream());
    }

    Collection<LineView> on(String lot) {
        return lot(lot).lines().values();
    }

    /** A line that has never been used has only the sweeps over it. */
    LineView line(LineId id) {
        if (isPlain(id.lot()) && !lots.containsKey(id.lot())) {
            // So that an instruction for one line costs the same however many its lot has.
            List<Word> words = present().on(id.lot()).get(id.line());
            return new LineView(this, id, words != null ? words : sweeps(id.lot()), List.of());
        }
        Lot lot = lot(id.lot());
        LineView line = lot.lines().get(id.line());
        return line != null ? line : new LineView(this, id, lot.sweeps(), lot.earlierSweeps());
    }

    /** The present listing's latest sweeps over the lot, highest first. */
    List<Word> sweeps(String lot) {
        return isPlain(lot)
                ? plainSweeps.computeIfAbsent(lot, _ -> latestSweeps(present().lines(), lot))
                : lot(lot).sweeps();
    }

    /** What the lot's void words made of its lines. */
    Collection<LineView> voidOn(String lot) {
        return lot(lot).voided().values();
    }

    Optional<LineView> voidLine(LineId id) {
        return Optional.ofNullable(lot(id.lot()).voided().get(id.line()));
    }

    /** The void lines for which nothing has been given since, nor for their lots or the book. */
    Stream<LineView> voidLines() {
        return lots().flatMap(this::voidLines);
    }

    Stream<LineView> voidLines(String lot) {
        return voidOn(lot).stream()
                .filter(line -> Stream.concat(
                                Stream.of(line.id()), line.shown().stream().flatMap(references::namedLines))
                        .noneMatch(id -> isPast(line, id)));
    }

    /** A thief may have given any date, and whatever has another key came later. */
    private boolean isPast(LineView voided, LineId id) {
        Word last = voided.all().getFirst();
        LineView line = line(id);
        return line.givenBids().findAny().isPresent()
                || voidLine(id)
                        .flatMap(LineView::top)
                        .filter(top -> top.precedence.date().overrides(last.precedence.date()))
                        .isPresent()
                || line.top()
                        .filter(top -> !top.entry.key(0).equals(last.entry.key(0))
                                || top.precedence.date().overrides(last.precedence.date()))
                        .isPresent();
    }

    /** Those that have ended or are void too. */
    Stream<Word> bidsEverOn(String lot) {
        return Stream.concat(on(lot).stream(), voidOn(lot).stream())
                .flatMap(line -> line.all().stream())
                .filter(word -> !word.isWithdrawal());
    }

    /** One for each line that has had a bid. */
    List<OwnBid> bids() {
        return Stream.concat(lines(), voidLines())
                .flatMap(line -> line.bid().stream())
                .toList();
    }

    /** The present listing's other bids. */
    List<OwnBid> earlier() {
        Set<Digest> shown = Stream.concat(lines(), voidLines())
                .flatMap(line -> line.shown().stream())
                .map(word -> word.slot)
                .collect(Collectors.toSet());
        return lots().flatMap(lot -> Stream.concat(voidOn(lot).stream(), on(lot).stream()))
                .flatMap(line -> line.bids(word -> age(word) == 0 && !shown.contains(word.slot)))
                .toList();
    }

    /** By lot and line, the highest {@link Sets staged} member that would override what stands if its commit arrived. */
    Map<String, Map<Line, Word>> staged() {
        if (staged == null) {
            staged = stagedMembers()
                    .collect(Collectors.groupingBy(
                            word -> word.id.lot(),
                            TreeMap::new,
                            Collectors.toMap(word -> word.id.line(), word -> word, BinaryOperator.maxBy(order()))));
        }
        return staged;
    }

    private Stream<Word> stagedMembers() {
        return present()
                .sets()
                .uncommitted()
                .flatMap(List::stream)
                .filter(word -> isOpen()
                        && !isVoid(word)
                        && Stream.concat(
                                        line(word.id)
                                                .firm()
                                                .filter(_ -> !word.sweeps())
                                                .filter(firm -> !firm.endsOnlyItsBid() || firm.mark == word.mark)
                                                .stream(),
                                        present().lines().sweeps(word.id.lot()).filter(Word::isProven))
                                .noneMatch(firm -> !isVoid(firm) && firm.precedence.overrides(word.precedence)));
    }

    /** Says so if a book without a commit would change any of these lots. No folder can tell whether its commit is on its way. */
    Optional<String> uncommitted(Predicate<String> lots) {
        return lotsAwaitingACommit(_ -> true, lots)
                .findFirst()
                .map(
                        lot -> "a book with a change on " + lot
                                + " was sent, and is not known to be committed. It does not stand, but may yet if its sender was left unconfirmed: set a book to settle that");
    }

    /** A member of each set that may yet be committed, and that no later book has swept. */
    Stream<Word> pendingBooks() {
        long swept = present().lines().books().stream()
                .filter(book -> book.isProven() && !isVoid(book))
                .mapToLong(book -> book.precedence.revision())
                .max()
                .orElse(0);
        return present()
                .sets()
                .uncommitted()
                .map(List::getFirst)
                .filter(member -> isOpen() && !isBarred(member) && member.precedence.revision() > swept);
    }

    /** Those of the lots that such a set would change, by its members or by its sweep, if its commit arrived. */
    Stream<String> lotsAwaitingACommit(Predicate<Word> isOfSuchASet, Predicate<String> lots) {
        Stream<String> bySweep =
                pendingBooks().filter(isOfSuchASet.and(member -> !member.isInAPart())).max(order()).stream()
                        .flatMap(member -> lots().filter(lots)
                                .filter(lot -> on(lot).stream()
                                        .flatMap(line -> line.liveBid().stream())
                                        .anyMatch(bid ->
                                                LotHistory.sweeps(member.precedence.date(), bid.precedence.date()))));
        return Stream.concat(
                stagedMembers()
                        .filter(isOfSuchASet.and(member -> member.mark != Word.FILLER))
                        .map(member -> member.id.lot())
                        .filter(lots)
                        .distinct()
                        .sorted(),
                bySweep);
    }

    /** Validators name the key only of an unsettled auction. Of any other, the entries that they took show it. */
    private Optional<VerifyingKey> lastUsedKey() {
        return listings.reversed().stream()
                .flatMap(
                        listing -> Stream.concat(listing.all().stream().filter(Word::isShared), listing.all().stream()))
                .filter(word -> !isBarred(word))
                .map(word -> word.entry.key(0))
                .findFirst();
    }

    /** Where nothing is left out the words are in order, so a line's past costs nothing until it is looked at. */
    private boolean isWhole(String lot) {
        return end == Long.MAX_VALUE && present().isAllUnder(key) && !present().isWithdrawn(lot);
    }

    /** Whether the lot's lines are just the present listing's. */
    private boolean isPlain(String lot) {
        return listings.size() == 1 && isWhole(lot);
    }

    private Lot lot(String name) {
        return lots.computeIfAbsent(name, _ -> {
            LineIndex here = isWhole(name)
                    ? present().lines()
                    : index(List.of(present()), name, word -> !isVoid(word) && word.precedence.revision() < end);
            List<Word> sweeps = latestSweeps(here, name);
            Map<Line, LineView> lines = new LinkedHashMap<>();
            // The trader was told that a refused word never counts, so a postponement does not bring it back.
            LineIndex before = index(
                    listings.subList(0, listings.size() - 1),
                    name,
                    word -> !isVoid(word) && !word.wasRefusedForItself());
            before.on(name)
                    .forEach((line, earlier) -> lines.put(
                            line, new LineView(this, new LineId(name, line), since(here, earlier, sweeps), earlier)));
            here.on(name)
                    .forEach((line, words) -> lines.computeIfAbsent(
                            line, _ -> new LineView(this, new LineId(name, line), words, List.of())));
            return new Lot(lines, isPlain(name) ? Map.of() : indexVoid(name), sweeps, latestSweeps(before, name));
        });
    }

    private static List<Word> latestSweeps(LineIndex index, String lot) {
        List<Word> sweeps = new ArrayList<>();
        for (Word sweep : index.sweeps(lot)
                .sorted(Comparator.comparing((Word word) -> word.precedence).reversed())
                .toList()) {
            sweeps.add(sweep);
            if (sweep.isProven()) {
                break;
            }
        }
        return sweeps;
    }

    /** What the present listing has for a line of the cancelled ones. Where marks end bids, that includes its bid's word on another. */
    private static List<Word> since(LineIndex here, List<Word> earlier, List<Word> sweeps) {
        LineId id = earlier.getLast().id;
        Word last = earlier.getFirst();
        List<Word> own = here.on(id.lot()).getOrDefault(id.line(), List.of());
        Stream<Word> moves = own.isEmpty() && !last.isWithdrawal() && last.mark != Entries.NO_MARK
                ? here.endingMark(id.lot(), last.mark).map(word -> word.asEnding(word.precedence))
                : Stream.empty();
        return Stream.of(own.stream(), sweeps.stream(), moves)
                .flatMap(words -> words)
                .distinct()
                .toList();
    }

    private Map<Line, LineView> indexVoid(String lot) {
        LineIndex voided = index(listings, lot, this::isVoid);
        // A book with a row here was set while the lot took bids, so it withdrew the others before they were void.
        voided.words(lot)
                .filter(Word::isInABook)
                .map(Word::witness)
                .distinct()
                .filter(book -> !isVoid(book))
                .toList()
                .forEach(voided::add);
        Map<Line, LineView> lines = new LinkedHashMap<>();
        voided.on(lot)
                .forEach((line, words) -> lines.put(line, new LineView(this, new LineId(lot, line), List.of(), words)));
        return lines;
    }

    /** A conditional change that counts goes by the cut alone. Any other goes by all that is known. */
    private LineIndex index(List<Words> from, String lot, Predicate<Word> such) {
        LineIndex index = new LineIndex(order, (change, other) -> !counts(change) || other.isProven());
        index.setHasMarks(from.stream().anyMatch(listing -> listing.lines().hasMarks()));
        from.stream()
                .flatMap(listing -> Stream.concat(listing.lines().words(lot), listing.lines().books().stream()))
                .filter(such)
                .forEach(index::add);
        return index;
    }
}
