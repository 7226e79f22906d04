package gavel.client.trader;

import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Listing;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.KeySecrets;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.LotHistory;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Scope;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * An account's lines in one auction, as its known entries make them. The auction's cancelled listings are part of it, with
 * lots matched by name. It is for one look, while nothing is learnt, and several threads may then read it.
 */
final class View {
    /**
     * One lot's lines, in the order in which they became known.
     *
     * @param voided the lines that its {@link #isVoid void} words made
     */
    private record Lot(Map<Line, LineView> lines, Map<Line, LineView> voided) {}

    /** The references on one lot whose text the folder has. */
    private record Names(Map<Long, String> references, Map<String, Set<Long>> marks) {}

    private record Secrets(Terms terms, VerifyingKey key, KeySecrets secrets) {}

    private final AuctionInfo auction;
    private final List<Words> listings;
    private final boolean admitted;
    private final Comparator<Word> order;
    private final Optional<VerifyingKey> key;
    private final List<Secrets> secrets = new ArrayList<>();
    private final Map<String, Lot> lots = new ConcurrentHashMap<>();
    private final Map<String, Names> names = new ConcurrentHashMap<>();
    private final Map<String, Map<Long, List<Word>>> byMark = new ConcurrentHashMap<>();
    private final Map<String, Optional<Word>> floors = new ConcurrentHashMap<>();
    private @Nullable Map<String, Map<Line, Word>> staged;

    /** The {@link #age} of the latest listing that a revocation or a suspension reached. It is above any, if none did. */
    private final int lastVoiding;

    /**
     * @param listings oldest first, ending with that of {@code auction}
     * @param key the one that the auction takes, if the account is known to be admitted to it
     * @param keys the folder's
     */
    View(AuctionInfo auction, List<Words> listings, Optional<VerifyingKey> key, List<SigningKey> keys) {
        this.auction = auction;
        this.listings = listings;
        this.admitted = key.isPresent();
        this.order = Comparator.<Word, Precedence>comparing(word -> word.precedence.date())
                .thenComparing(word -> word.precedence.withdrawal())
                .thenComparingInt(word -> listings.indexOf(word.listing))
                .thenComparing(this::counts)
                .thenComparing(word -> word.precedence);
        this.lastVoiding = (int) listings.reversed().stream()
                .takeWhile(listing -> listing.voided().isEmpty())
                .count();
        this.key = key.or(this::lastUsedKey);
        listings.forEach(listing -> listing.terms()
                .ifPresent(terms -> keys.forEach(own ->
                        secrets.add(new Secrets(terms, own.verifyingKey(), new KeySecrets(own, listing.auction()))))));
    }

    AuctionInfo auction() {
        return auction;
    }

    List<Words> listings() {
        return listings;
    }

    /** Whether a mark names a bid in the present listing. */
    boolean hasMarks() {
        return LotHistory.hasMarks(auction.rules());
    }

    Words present() {
        return listings.getLast();
    }

    /** Whether a word that does not count can still be placed again. */
    boolean isOpen() {
        return auction.stage() == Stage.OPEN && (admitted || present().voided().isEmpty());
    }

    /** Whether a change can still count, here or in a listing that is to come. */
    boolean takesChanges() {
        return isOpen() || auction.stage() == Stage.CANCELLED;
    }

    /** Whether the tally would look at the entry, if it is in the cut. */
    boolean counts(Word word) {
        return word.listing.equals(present()) && auction.stage() != Stage.CANCELLED && !word.isVoided();
    }

    /** The key of the words that are not void. */
    Optional<VerifyingKey> key() {
        return key;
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
            return Optional.of("its key was revoked, or the account was suspended");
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

    /** An amount for a whole lot is no price for each MWh, and one for an hour is none for a day. */
    private boolean isForOtherGoods(Word word) {
        return age(word) > 0
                && listings.reversed().subList(0, age(word) + 1).stream()
                                .flatMap(listing -> listing.terms().flatMap(terms -> terms.lot(word.id.lot())).stream())
                                .map(Listing.Lot::delivery)
                                .distinct()
                                .count()
                        > 1;
    }

    /** Whether a revocation or a suspension has ended it, in its own listing or a later one. */
    boolean isBarred(Word word) {
        return word.listing.voided().contains(word.entry.key(0)) || age(word) > lastVoiding;
    }

    /** How many postponements ago it was sealed. */
    int age(Word word) {
        return listings.reversed().indexOf(word.listing);
    }

    /** Lowest first. Words that count are in the tally's order, and a copy is above the word that it carries over. */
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

    /** By lot and line, the highest {@link Sets staged} member that would override what stands if its commit arrived. */
    Map<String, Map<Line, Word>> staged() {
        if (staged == null) {
            staged = present()
                    .sets()
                    .uncommitted()
                    .flatMap(List::stream)
                    .filter(word -> isOpen()
                            && !isVoid(word)
                            && Stream.concat(
                                            line(word.id)
                                                    .firm()
                                                    .filter(firm -> !firm.endsOnlyItsBid() || firm.mark == word.mark)
                                                    .stream(),
                                            present()
                                                    .lines()
                                                    .sweeps(word.id.lot())
                                                    .filter(Word::isProven))
                                    .noneMatch(firm -> !isVoid(firm) && firm.precedence.overrides(word.precedence)))
                    .collect(Collectors.groupingBy(
                            word -> word.id.lot(),
                            TreeMap::new,
                            Collectors.toMap(word -> word.id.line(), word -> word, BinaryOperator.maxBy(order()))));
        }
        return staged;
    }

    /** Says so if a book without a commit would change any of these lots. No folder can tell whether its commit is on its way. */
    Optional<String> uncommitted(Predicate<String> lots) {
        return lotsAwaitingACommit(_ -> true, lots)
                .findFirst()
                .map(
                        lot -> "a book with a change on " + lot
                                + " was sent, and is not known to be committed. It does not stand, but may yet if its sender was left unconfirmed: set a book to settle that");
    }

    /** Those of the lots that such a set would change, by its members or by its sweep, if its commit arrived. */
    Stream<String> lotsAwaitingACommit(Predicate<Word> isOfSuchASet, Predicate<String> lots) {
        long swept = present().lines().books().stream()
                .filter(book -> book.isProven() && !isVoid(book))
                .mapToLong(book -> book.precedence.revision())
                .max()
                .orElse(0);
        Stream<String> bySweep = present()
                .sets()
                .uncommitted()
                .map(List::getFirst)
                .filter(member -> isOpen()
                        && isOfSuchASet.test(member)
                        && !isVoid(member)
                        && member.precedence.revision() > swept)
                .max(order())
                .stream()
                .flatMap(member -> lots().filter(lots)
                        .filter(lot -> on(lot).stream()
                                .flatMap(line -> line.possibleBid().stream())
                                .anyMatch(bid -> LotHistory.sweeps(member.precedence.date(), bid.precedence.date()))));
        return Stream.concat(
                staged().entrySet().stream()
                        .filter(lot -> lots.test(lot.getKey())
                                && lot.getValue().values().stream().anyMatch(isOfSuchASet))
                        .map(Map.Entry::getKey),
                bySweep);
    }

    /** The latest sweep over the lot, which a new word must be above even on a line of its own. */
    Optional<Word> floor(String lot) {
        return floors.computeIfAbsent(
                lot,
                _ -> listings.stream()
                        .flatMap(listing -> listing.lines().sweeps(lot))
                        .sorted(Comparator.comparing((Word sweep) -> sweep.precedence)
                                .reversed())
                        .filter(sweep -> !isVoid(sweep))
                        .findFirst());
    }

    /** Whether it is a withdrawal that ends its bid on any line, and no other bid. */
    boolean isByMark(Word word) {
        return hasMarks() && Scope.isByMark(word.scope(), word.source().isWithdrawal(), word.sealedMark);
    }

    /** Whether it is such a withdrawal, and another bid has its line. */
    boolean isAside(Word word) {
        return isByMark(word) && !line(word.id).all().contains(word.source());
    }

    /** Whether it is a withdrawal that reaches beyond its line. */
    boolean isWide(Word word) {
        return word.sweeps() || isByMark(word);
    }

    Stream<Word> wideWithdrawals(String lot) {
        return listings.stream().flatMap(listing -> listing.lines().words(lot)).filter(this::isWide);
    }

    /** Whether another word does this wide withdrawal's work, and has its receipt or is this folder's to send. */
    boolean hasHeir(Word wide) {
        Comparator<Word> copiesLast = Comparator.<Word, Precedence>comparing(word -> word.precedence.date())
                .thenComparingInt(word -> -age(word))
                .thenComparing(word -> word.id.line());
        Stream<Word> others = Stream.concat(
                listings.stream().flatMap(listing -> listing.lines().sweeps(wide.id.lot())),
                withMark(wide.id.lot(), wide.mark).filter(other -> !wide.sweeps() && !other.mayLapse()));
        return others.filter(other -> copiesLast.compare(other, wide) > 0 && counts(other) && !isVoid(other))
                .anyMatch(other ->
                        other.isProven() || (other.isOwn() && (!other.hasFailed() || other.hasOriginOf(wide))));
    }

    /** Whether it is a conditional change that the tally would leave out. */
    boolean hasLapsed(Word word) {
        return word.scope() instanceof Scope.Conditional
                && !isByMark(word)
                && !isVoid(word)
                && !line(word.id).all().contains(word);
    }

    /** The lines that have only void words. */
    Stream<LineView> voidLines() {
        return lots().map(this::lot)
                .flatMap(lot -> lot.voided().values().stream()
                        .filter(line -> !lot.lines().containsKey(line.id().line())));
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
        return lots().map(this::lot)
                .flatMap(lot -> Stream.concat(lot.voided().values().stream(), lot.lines().values().stream()))
                .flatMap(line -> line.all().reversed().stream()
                        .filter(word -> age(word) == 0 && !word.isWithdrawal() && !shown.contains(word.slot))
                        .filter(word -> line.lastSealOf(word).equals(word)
                                || line.lastSealOf(word).isWithdrawal())
                        .map(line::bid))
                .toList();
    }

    Collection<LineView> on(String lot) {
        return lot(lot).lines().values();
    }

    /** The lot's words with this reference, the void ones too. */
    List<Word> named(String lot, String reference) {
        return marks(lot, reference).stream()
                .flatMap(mark -> withMark(lot, mark))
                .toList();
    }

    /** The words on any line that are about the word's bid. There are none for one with no mark. */
    Stream<Word> ofBid(Word word) {
        return marksOf(word).stream()
                .filter(mark -> mark != Entries.NO_MARK)
                .flatMap(mark -> withMark(word.id.lot(), mark))
                .filter(other -> !isVoid(other));
    }

    /** Whether a bid on another line has its mark, as after a move, or where 4.0.0 gave two bids one reference. */
    boolean sharesMark(Word word) {
        return ofBid(word).anyMatch(other -> !other.id.equals(word.id) && isWanted(other));
    }

    boolean isOneBid(Word word, Word other) {
        return word.mark == other.mark || marksOf(word).contains(other.mark);
    }

    /** What a new word with this mark must be above, on whichever line it goes. */
    Optional<Word> lastWith(String lot, long mark) {
        return mark == Entries.NO_MARK
                ? Optional.empty()
                : withMark(lot, mark).filter(word -> !isVoid(word)).max(order);
    }

    private Set<Long> marksOf(Word word) {
        Set<Long> marks = new HashSet<>(Set.of(word.mark));
        if (listings.size() > 1 && word.isNamed() && !word.reference.isEmpty()) {
            marks.addAll(marks(word.id.lot(), word.reference));
        }
        return marks;
    }

    private Stream<Word> withMark(String lot, long mark) {
        return byMark
                .computeIfAbsent(
                        lot,
                        _ -> Stream.concat(wordsOn(lot), wideWithdrawals(lot))
                                .distinct()
                                .collect(Collectors.groupingBy(word -> word.mark)))
                .getOrDefault(mark, List.of())
                .stream();
    }

    /** Whether it is a bid, and its line's last word. */
    boolean isWanted(Word word) {
        return !word.isWithdrawal() && line(word.id).top().equals(Optional.of(word));
    }

    /** The lot's words, the void ones too. */
    Stream<Word> wordsOn(String lot) {
        return Stream.concat(on(lot).stream(), voidOn(lot).stream()).flatMap(LineView::own);
    }

    /** What the lot's void words made of its lines. */
    Collection<LineView> voidOn(String lot) {
        return lot(lot).voided().values();
    }

    /** The line's words, the void ones too. */
    List<Word> wordsOn(LineId id) {
        return Stream.concat(
                        Stream.of(line(id)),
                        Stream.ofNullable(lot(id.lot()).voided().get(id.line())))
                .flatMap(LineView::own)
                .toList();
    }

    /** The line of a void word. */
    LineView voidLine(Word word) {
        return Objects.requireNonNull(lot(word.id.lot()).voided().get(word.id.line()));
    }

    /** It has no words if the line has never been used. */
    LineView line(LineId id) {
        LineView line = lot(id.lot()).lines().get(id.line());
        return line != null ? line : new LineView(this, id, List.of());
    }

    /** Empty if it has none, or only another folder has the text. */
    String reference(Word word) {
        return word.reference.isEmpty() && word.isNamed()
                ? names(word.id.lot()).references().getOrDefault(word.mark, "")
                : word.reference;
    }

    /** The marks that a reference can have on a lot. A copy keeps the mark of the listing where the bid was first placed. */
    Set<Long> marks(String lot, String reference) {
        Set<Long> marks = new HashSet<>(names(lot).marks().getOrDefault(reference, Set.of()));
        secrets.stream()
                .filter(it -> it.terms().lot(lot).isPresent())
                .forEach(it -> marks.add(it.secrets().mark(it.terms().position(lot), reference)));
        return marks;
    }

    /** The one of those that a new word gets, if the folder has the key: that of the reference's last word, or else the first. */
    Optional<Long> mark(String lot, String reference) {
        List<Word> used = listings.size() == 1 || reference.isEmpty() ? List.of() : named(lot, reference);
        return used.stream()
                .filter(word -> !isVoid(word))
                .max(order)
                .map(word -> word.mark)
                .or(() -> firstSecrets(lot)
                        .map(first -> first.secrets().mark(first.terms().position(lot), reference)));
    }

    /** Those of the first listing that had the lot, so that machines on either side of a postponement agree on lines and marks. */
    private Optional<Secrets> firstSecrets(String lot) {
        return secrets.stream()
                .filter(it ->
                        key.equals(Optional.of(it.key())) && it.terms().lot(lot).isPresent())
                .findFirst();
    }

    long unnamedMark(Wish wish, int twin) {
        Secrets first = firstSecrets(wish.lot()).orElseThrow();
        return first.secrets()
                .unnamedMark(
                        first.terms().position(wish.lot()),
                        wish.amount(),
                        wish.ask().mw(),
                        twin);
    }

    Line furtherLine(Wish wish, int twin) {
        Secrets first = firstSecrets(wish.lot()).orElseThrow();
        int lot = first.terms().position(wish.lot());
        return wish.quantity()
                .map(mw -> first.secrets().furtherLine(lot, wish.amount(), mw, wish.reference(), twin))
                .orElseGet(() -> first.secrets().furtherLine(lot, wish.amount(), wish.reference(), twin));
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

    private Lot lot(String name) {
        return lots.computeIfAbsent(name, _ -> {
            if (listings.size() == 1 && present().isAllUnder(key) && !present().isWithdrawn(name)) {
                // Nothing is void and the words are in order, so a line's past costs nothing until it is looked at.
                return new Lot(lines(name, present().lines()), Map.of());
            }
            LineIndex live = new LineIndex(order(), this::binds);
            LineIndex voided = new LineIndex(order(), this::binds);
            Stream.of(live, voided).forEach(index -> index.setHasMarks(hasMarks()));
            // The trader was told that a refused word never counts, so a postponement does not bring it back.
            listings.stream()
                    .flatMap(listing -> Stream.concat(listing.lines().words(name), listing.lines().books().stream()))
                    .filter(word -> age(word) == 0 || isVoid(word) || !word.wasRefusedForItself())
                    .forEach(word -> (isVoid(word) ? voided : live).add(word));
            // A book with a row here was set while the lot took bids, so it withdrew the others before they were void.
            voided.words(name)
                    .filter(Word::isInABook)
                    .map(Word::witness)
                    .distinct()
                    .filter(book -> !isVoid(book))
                    .toList()
                    .forEach(voided::add);
            return new Lot(lines(name, live), lines(name, voided));
        });
    }

    private Names names(String name) {
        return names.computeIfAbsent(name, _ -> {
            Names lot = new Names(new HashMap<>(), new HashMap<>());
            for (Word word : wordsOn(name).toList()) {
                if (word.isNamed() && !word.reference.isEmpty()) {
                    lot.references().put(word.mark, word.reference);
                    lot.marks()
                            .computeIfAbsent(word.reference, _ -> new HashSet<>())
                            .add(word.mark);
                }
            }
            return lot;
        });
    }

    /** A conditional change that counts goes by the cut alone. One that waits goes by all that waits with it. */
    private boolean binds(Word change, Word other) {
        return !counts(change) || (counts(other) && other.isProven());
    }

    private Map<Line, LineView> lines(String lot, LineIndex index) {
        Map<Line, LineView> lines = new LinkedHashMap<>();
        index.on(lot).forEach((line, words) -> lines.put(line, new LineView(this, new LineId(lot, line), words)));
        return lines;
    }
}
