package gavel.client.trader;

import gavel.client.sheet.Texts;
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
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Finds the lines that a trader's names mean. */
final class Finder {
    /**
     * The bids that fit a name.
     *
     * @param lines those whose present bid fits. If any of them is live, it has only those
     * @param former those where only an earlier bid fits
     * @param words on each of all those, the last word that fits
     */
    record Found(List<LineView> lines, List<LineView> former, Map<LineId, Word> words) {
        /** The last word about the named bid on the line. */
        Optional<Word> on(LineView line) {
            return Optional.ofNullable(words.get(line.id()))
                    .map(named -> line.ofPresentBid().contains(named)
                            ? line.ofPresentBid().stream()
                                    .filter(word -> !word.isWithdrawal())
                                    .findFirst()
                                    .orElse(named)
                            : named);
        }
    }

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
        Map<LineId, Word> words = new HashMap<>();
        for (Word word : fitting(name)) {
            if (!view.isVoid(word) && (!name.isOnlyLot() || !claimed.contains(word.id))) {
                (isOfPresentBid(word) ? lines : former).add(view.line(word.id));
                words.merge(word.id, word, BinaryOperator.maxBy(view.order()));
            }
        }
        // A list shows the bid that stands until a new one on its line has a receipt.
        Stream<LineView> listed = former.stream()
                .filter(line -> line.firm()
                        .filter(firm -> !firm.isWithdrawal())
                        .equals(Optional.ofNullable(words.get(line.id()))));
        List<LineView> surest = Stream.of(
                        lines.stream()
                                .filter(line -> line.isWanted()
                                        || (line.possibleBid().isPresent() && !isMovingTo(lines, line))),
                        listed,
                        lines.stream().filter(LineView::isLive))
                .map(Stream::toList)
                .filter(some -> !some.isEmpty())
                .findFirst()
                .orElseGet(() -> lines.stream()
                        .filter(line -> former.isEmpty() || line.shown().isPresent())
                        .toList());
        return new Found(surest, List.copyOf(former), words);
    }

    /** A bid whose move has no receipt yet is still one bid. */
    private boolean isMovingTo(Set<LineView> lines, LineView from) {
        Word last = from.top().orElseThrow().source();
        return view.isWanted(last) && lines.contains(view.line(last.id));
    }

    private boolean isOfPresentBid(Word word) {
        return ofPresentBid
                .computeIfAbsent(word.id, id -> Set.copyOf(view.line(id).ofBidToWithdraw()))
                .contains(word);
    }

    /** A slot names its entry's bid, which may be on another line by now. */
    private Stream<Word> withItsBid(Word word) {
        return view.isVoid(word) || (isOfPresentBid(word) && view.line(word.id).isWanted())
                ? Stream.of(word)
                : Stream.concat(Stream.of(word), view.ofBid(word));
    }

    /**
     * Whether the rest of a row that names only a lot or line is true of the bid there, as far as this folder can read it.
     *
     * @param numbered the lines that the request withdraws by their numbers
     */
    boolean describes(BidName name, LineView line, Set<LineId> numbered) {
        if (!name.isOnlyPlace() || !line.isWanted()) {
            return true;
        } else if (!name.isOnlyLot()) {
            return asksAs(name, line)
                    || view.on(line.id().lot()).stream()
                            .noneMatch(other -> !numbered.contains(other.id()) && asksAs(name, other));
        }
        List<Word> words = line.ofPresentBid();
        boolean fitsAnother = name.unreferenced()
                && words.getFirst().isNamed()
                && view.wordsOn(line.id().lot()).anyMatch(word -> !word.isNamed() && !word.isWithdrawal());
        return !fitsAnother
                && words.stream()
                        .anyMatch(word -> word.amount.map(name::describes).orElse(true));
    }

    private static boolean asksAs(BidName name, LineView line) {
        return (name.amount().isPresent() || name.quantity().isPresent())
                && line.top().flatMap(top -> top.amount).filter(name::describes).isPresent();
    }

    /** The mistake for a word that is both a lot where the trader has bid, and the name of a bid on another. Either may have ended unnoticed. */
    Optional<String> twofold(BidName name) {
        String word = name.which();
        if (!name.lot().isEmpty() || !mayHaveBidOn(word)) {
            return Optional.empty();
        }
        return fitting(name).stream()
                .filter(bid -> !bid.isWithdrawal() && !bid.id.lot().equals(word))
                .findFirst()
                .map(bid -> "%s is a lot, and also names a bid on %s: name the one that you mean by its slot"
                        .formatted(Texts.quote(word), bid.id.lot()));
    }

    private boolean mayHaveBidOn(String lot) {
        return view.wordsOn(lot).anyMatch(word -> !word.isWithdrawal())
                || view.listings().stream()
                        .filter(listing ->
                                listing.lacksPast() || listing.skipping().below() > 0)
                        .anyMatch(listing ->
                                listing.terms().flatMap(terms -> terms.lot(lot)).isPresent());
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
                            withSlot(lot, which).stream().flatMap(this::withItsBid),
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
        List<Word> fitting = words.filter(
                        word -> name.line().isEmpty() || word.id.line().equals(Line.parse(name.line())))
                .filter(word -> name.reference().isEmpty() || has(word, name.reference()))
                .toList();
        // A saved row has the line that its bid had then.
        boolean mayHaveMoved = view.hasMarks()
                && !name.line().isEmpty()
                && !name.isOnlyPlace()
                && fitting.stream().noneMatch(view::isWanted);
        if (mayHaveMoved && name.which().isEmpty() && !fitting.isEmpty()) {
            return withReference(lot, name.reference());
        }
        return mayHaveMoved
                ? fitting.stream().flatMap(this::withItsBid).distinct().toList()
                : fitting;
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
