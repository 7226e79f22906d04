package gavel.client.trader;

import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the lines that a trader's names mean. */
final class Finder {
    /**
     * The bids that fit a name.
     *
     * @param lines those whose present bid fits. If any of them is live, it has only those
     * @param former those where only an earlier bid fits
     */
    record Found(List<LineView> lines, List<LineView> former) {}

    private final View view;

    // Each index is made when it is first needed, so that many names take linear time, and one name little.
    private final Map<String, NavigableMap<String, Word>> bySlot = new HashMap<>();
    private final Map<LineId, Set<Word>> ofPresentBid = new HashMap<>();

    Finder(View view) {
        this.view = view;
    }

    /** @param claimed lines that other rows name, which a name that gives only a lot does not mean */
    Found find(BidName name, Set<LineId> claimed) {
        Set<LineView> lines = new LinkedHashSet<>();
        Set<LineView> former = new LinkedHashSet<>();
        for (Word word : fitting(name)) {
            LineView line = view.line(word.id);
            if (!view.isVoid(word) && (!name.isOnlyLot() || !claimed.contains(word.id))) {
                // A list shows the bid that stands until a new one on its line has a receipt, and gives its slot.
                boolean listed = name.which().equals(word.slot.toString())
                        && line.shown().equals(Optional.of(word));
                boolean present = listed
                        || ofPresentBid
                                .computeIfAbsent(word.id, _ -> Set.copyOf(line.ofPresentBid()))
                                .contains(word);
                (present ? lines : former).add(line);
            }
        }
        List<LineView> live = lines.stream().filter(LineView::isLive).toList();
        return new Found(live.isEmpty() ? List.copyOf(lines) : live, List.copyOf(former));
    }

    /** Whether the rest of a row that names only a lot is true of the bid there, as far as this folder can read it. */
    boolean describes(BidName name, LineView line) {
        if (!name.isOnlyLot() || !line.isWanted()) {
            return true;
        }
        List<Word> words = line.ofPresentBid();
        boolean fitsAnother = name.unreferenced()
                && words.getFirst().mark != Entries.NO_MARK
                && view.wordsOn(line.id().lot()).anyMatch(word -> word.mark == Entries.NO_MARK && !word.isWithdrawal());
        return !fitsAnother
                && name.asked()
                        .map(asked -> words.stream()
                                .anyMatch(word ->
                                        word.amount.map(asked::describes).orElse(true)))
                        .orElse(true);
    }

    /**
     * Whether the name is an old slot that may no longer mean the line's bid. A book deals a lot's changed rows that have no
     * reference to any of its lines, so nothing says which of them an earlier one became.
     */
    boolean isLostInABook(BidName name, LineView line) {
        String lot = line.id().lot();
        List<Word> words = line.ofPresentBid();
        int named = withSlot(lot, name.which()).stream()
                .mapToInt(words::indexOf)
                .max()
                .orElse(0);
        return named > 0
                && words.get(named).mark == Entries.NO_MARK
                && IntStream.range(0, named)
                        .anyMatch(at ->
                                words.get(at).isInSet() && !words.get(at).amount.equals(words.get(at + 1).amount))
                && view.on(lot).stream()
                        .anyMatch(other ->
                                !other.id().equals(line.id()) && other.shown().isPresent());
    }

    /** The void bids that fit the name. */
    List<LineView> voided(BidName name) {
        return fitting(name).stream()
                .filter(view::isVoid)
                .map(view::voidLine)
                .distinct()
                .toList();
    }

    /** The mistake for a name that finds nothing. */
    String unknown(BidName name) {
        return "no bid has " + name.describe()
                + fitting(name).stream()
                        .flatMap(word -> view.whyVoid(word).stream())
                        .findFirst()
                        .map(why -> ". An earlier one is void, since " + why + ": place it anew")
                        .orElse("");
    }

    /** The entries whose slots begin so, on any lot if that is empty. */
    Collection<Word> withSlot(String lot, String text) {
        String start = text.toLowerCase(Locale.ROOT);
        if (!BidName.SLOT_START.matcher(start).matches()) {
            return List.of();
        }
        if (start.length() == 2 * Digest.SIZE) {
            return view.listings().stream()
                    .flatMap(listing -> listing.in(Digest.fromHex(start)).stream())
                    .filter(word -> lot.isEmpty() || lot.equals(word.id.lot()))
                    .toList();
        }
        NavigableMap<String, Word> slots = bySlot.computeIfAbsent(lot, _ -> {
            NavigableMap<String, Word> all = new TreeMap<>();
            view.listings().stream()
                    .flatMap(listing -> lot.isEmpty()
                            ? listing.all().stream()
                            : listing.lines().words(lot))
                    .forEach(word -> all.put(word.slot.toString(), word));
            return all;
        });
        return slots.subMap(start, start + "g").values();
    }

    private Collection<Word> fitting(BidName name) {
        String lot = name.lot();
        List<Collection<Word>> parts = new ArrayList<>();
        if (!name.which().isEmpty()) {
            String which = name.which();
            parts.add(Stream.of(
                            withSlot(lot, which).stream(),
                            lot.isEmpty() || lot.equals(which) ? view.wordsOn(which) : Stream.<Word>empty(),
                            withReference(lot, which).stream())
                    .flatMap(words -> words)
                    .toList());
        }
        if (!name.line().isEmpty() && !lot.isEmpty()) {
            parts.add(view.wordsOn(new LineId(lot, Line.parse(name.line()))));
        }
        if (!name.reference().isEmpty() && parts.isEmpty()) {
            parts.add(withReference(lot, name.reference()));
        }
        Stream<Word> words = parts.isEmpty() ? view.wordsOn(lot) : parts.getFirst().stream();
        return words.filter(word -> name.line().isEmpty() || word.id.line().equals(Line.parse(name.line())))
                .filter(word -> name.reference().isEmpty() || has(word, name.reference()))
                .toList();
    }

    private boolean has(Word word, String reference) {
        return view.marks(word.id.lot(), reference).contains(word.mark);
    }

    private List<Word> withReference(String lot, String reference) {
        if (lot.isEmpty()) {
            return view.listings().stream()
                    .flatMap(listing -> listing.lotsThatMayHave(reference))
                    .distinct()
                    .flatMap(any -> withReference(any, reference).stream())
                    .toList();
        }
        return view.named(lot, reference);
    }
}
