package gavel.client.trader;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.bid.KeySecrets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Ties the traders' references to the marks that entries carry. A copy keeps the mark of the listing where its bid was placed, so a
 * reference has a mark for each listing and key. It lasts as long as its {@link View}.
 */
final class References {
    private record Secrets(Terms terms, KeySecrets secrets) {}

    /** One lot's bids that have a reference, and the texts that the folder has. */
    private record Lot(Map<Long, List<Word>> bids, Map<Long, String> texts, Map<String, Set<Long>> marks) {}

    private final View view;
    private final List<Secrets> secrets;
    private final Map<String, Lot> lots = new ConcurrentHashMap<>();

    References(View view, List<Words> listings, List<SigningKey> keys) {
        this.view = view;
        this.secrets = listings.stream()
                .flatMap(listing -> listing.terms().stream()
                        .flatMap(terms ->
                                keys.stream().map(key -> new Secrets(terms, new KeySecrets(key, listing.auction())))))
                .toList();
    }

    /** Empty if it has none, or only another folder has the text. */
    String of(Word word) {
        return word.reference.isEmpty() && word.isNamed()
                ? lot(word.id.lot()).texts().getOrDefault(word.mark, "")
                : word.reference;
    }

    Set<Long> marks(String lot, String reference) {
        Set<Long> marks = new HashSet<>(lot(lot).marks().getOrDefault(reference, Set.of()));
        hashes(lot, reference).forEach(marks::add);
        return marks;
    }

    /** If its reference decided the bid's line, those that it decides under each of the folder's keys. */
    Stream<LineId> namedLines(Word bid) {
        String lot = bid.id.lot();
        List<LineId> lines = secrets.stream()
                .map(it -> new LineId(
                        lot, it.secrets().namedLine(it.terms().listing().name(), lot, of(bid))))
                .toList();
        return lines.contains(bid.id) ? lines.stream() : Stream.empty();
    }

    /** Every bid on the lot that has had the reference, the void ones too. */
    Stream<Word> bidsWith(String lot, String reference) {
        return lot(lot).bids().isEmpty()
                ? Stream.empty()
                : marks(lot, reference).stream().flatMap(mark -> bidsWith(lot, mark));
    }

    Stream<Word> bidsWith(String lot, long mark) {
        return lot(lot).bids().getOrDefault(mark, List.of()).stream();
    }

    /** Whether the bid has the reference. Any has the empty one. */
    boolean fits(Word bid, String reference) {
        return reference.isEmpty()
                || (bid.isNamed()
                        && (reference.equals(bid.reference)
                                || marks(bid.id.lot(), reference).contains(bid.mark)));
    }

    /** Whether both have one reference, or neither has any. */
    boolean areAlike(Word bid, Word other) {
        return bid.name() == other.name() || (!of(bid).isEmpty() && of(bid).equals(of(other)));
    }

    private LongStream hashes(String lot, String reference) {
        return secrets.stream()
                .filter(it -> it.terms().lot(lot).isPresent())
                .mapToLong(it -> it.secrets().mark(it.terms().position(lot), reference));
    }

    private Lot lot(String name) {
        return lots.computeIfAbsent(name, _ -> {
            List<Word> named = view.bidsEverOn(name).filter(Word::isNamed).toList();
            Lot lot = new Lot(
                    named.stream().collect(Collectors.groupingBy(bid -> bid.mark)), new HashMap<>(), new HashMap<>());
            for (Word bid : named) {
                if (!bid.reference.isEmpty()) {
                    lot.texts().put(bid.mark, bid.reference);
                    if (secrets.size() > 1 && !lot.marks().containsKey(bid.reference)) {
                        hashes(name, bid.reference).forEach(mark -> lot.texts().put(mark, bid.reference));
                    }
                    lot.marks()
                            .computeIfAbsent(bid.reference, _ -> new HashSet<>())
                            .add(bid.mark);
                }
            }
            return lot;
        });
    }
}
