package gavel.client.trader;

import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.KeySecrets;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Precedence;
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
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An account's lines in one auction, as its known entries make them. The auction's cancelled listings are part of it, with
 * lots matched by name. It is for one look, while nothing is learnt.
 */
final class View {
    /** One lot's lines, in the order in which they became known. */
    private record Lot(Map<Line, LineView> lines, Map<Long, String> references, Map<String, Set<Long>> marks) {}

    private record Secrets(Terms terms, KeySecrets secrets) {}

    private final AuctionInfo auction;
    private final List<Words> listings;
    private final Optional<VerifyingKey> key;
    private final List<Secrets> secrets = new ArrayList<>();
    private final Map<String, Lot> lots = new HashMap<>();

    /**
     * @param listings oldest first, ending with that of {@code auction}
     * @param key the one that the auction takes, if the account is known to be admitted to it
     * @param keys the folder's
     */
    View(AuctionInfo auction, List<Words> listings, Optional<VerifyingKey> key, List<SigningKey> keys) {
        this.auction = auction;
        this.listings = listings;
        this.key = key;
        listings.forEach(listing -> listing.terms()
                .ifPresent(terms ->
                        keys.forEach(own -> secrets.add(new Secrets(terms, new KeySecrets(own, listing.auction()))))));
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

    /** Whether a word that does not count can still be placed again. */
    boolean isOpen() {
        return auction.stage() == Stage.OPEN
                && (key.isPresent() || present().voided().isEmpty());
    }

    /** Whether the tally would look at the entry, if it is in the cut. */
    boolean counts(Word word) {
        return word.listing.equals(present())
                && auction.stage() != Stage.CANCELLED
                && !word.isVoided()
                && isListed(word.id.lot());
    }

    /** A withdrawal from a lot that a postponement has dropped is only kept, in case the next brings the lot back. */
    boolean isListed(String lot) {
        return present().terms().map(terms -> terms.lot(lot).isPresent()).orElse(true);
    }

    /** Whether it was sealed under a key that is out of use. */
    boolean hasOldKey(Word word) {
        return key.map(taken -> !taken.equals(word.entry.key(0))).orElseGet(word::isVoided);
    }

    /** Whether a revocation has ended its key. Every word under the new key is then later, whatever the revisions. */
    boolean isRevoked(Word word) {
        return listings.stream().anyMatch(listing -> !listing.voided().isEmpty()) && hasOldKey(word);
    }

    /** Lowest first. Words that count are in the tally's order, and a copy is above the word that it carries over. */
    Comparator<Word> order() {
        return Comparator.<Word, Boolean>comparing(word -> !isRevoked(word))
                .thenComparing(word -> new Precedence(word.precedence.revision(), word.isWithdrawal(), Digest.ZERO))
                .thenComparingInt(word -> listings.indexOf(word.listing))
                .thenComparing(this::counts)
                .thenComparing(word -> word.precedence);
    }

    Stream<String> lots() {
        return listings.stream().flatMap(listing -> listing.lots().stream()).distinct();
    }

    Stream<LineView> lines() {
        return lots().flatMap(lot -> on(lot).stream());
    }

    Collection<LineView> on(String lot) {
        return lot(lot).lines().values();
    }

    /** It has no words if the line has never been used. */
    LineView line(LineId id) {
        LineView line = lot(id.lot()).lines().get(id.line());
        return line != null ? line : new LineView(this, id, List.of());
    }

    /** Empty if it has none, or only another folder has the text. */
    String reference(Word word) {
        return word.reference.isEmpty() ? lot(word.id.lot()).references().getOrDefault(word.mark, "") : word.reference;
    }

    /** The marks that a reference can have on a lot. A copy keeps the mark of the listing where the bid was first placed. */
    Set<Long> marks(String lot, String reference) {
        Set<Long> marks = new HashSet<>(lot(lot).marks().getOrDefault(reference, Set.of()));
        secrets.stream()
                .filter(it -> it.terms().lot(lot).isPresent())
                .forEach(it -> marks.add(it.secrets().mark(it.terms().position(lot), reference)));
        return marks;
    }

    private Lot lot(String name) {
        return lots.computeIfAbsent(name, _ -> {
            Map<Line, List<Word>> words = new LinkedHashMap<>();
            listings.forEach(listing -> listing.on(name)
                    .forEach((line, some) ->
                            words.computeIfAbsent(line, _ -> new ArrayList<>()).addAll(some)));
            Lot lot = new Lot(new LinkedHashMap<>(), new HashMap<>(), new HashMap<>());
            words.forEach((line, all) -> {
                lot.lines().put(line, new LineView(this, new LineId(name, line), all));
                for (Word word : all) {
                    if (word.mark != Entries.NO_MARK && !word.reference.isEmpty()) {
                        lot.references().put(word.mark, word.reference);
                        lot.marks()
                                .computeIfAbsent(word.reference, _ -> new HashSet<>())
                                .add(word.mark);
                    }
                }
            });
            return lot;
        });
    }
}
