package gavel.client.trader;

import gavel.protocol.bid.Line;
import gavel.sheet.Texts;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the bids that a trader's names mean. No amount has a part in that. */
final class Finder {
    private final View view;

    /** So that many rows that name only a lot take linear time. */
    private final Map<Map.Entry<String, Boolean>, List<Word>> onLots = new HashMap<>();

    /** Each looks through all slots, so a long file gets only a few. */
    private int hintsLeft = 10;

    Finder(View view) {
        this.view = view;
    }

    /** Whether the bid may stand on the line, or waits there. */
    static boolean isLive(LineView line, Word bid) {
        return line.possibleBids().anyMatch(bid::equals) || line.liveBid().equals(Optional.of(bid));
    }

    /** The other methods take only a name that has come through here. */
    BidName spelledOut(BidName name) {
        return name.spelledOut(word -> view.listings().stream()
                .anyMatch(listing ->
                        listing.terms().flatMap(terms -> terms.lot(word)).isPresent()));
    }

    /** The mistake of a name, as it was given, that cannot be taken for any one bid. */
    Optional<String> unclear(BidName given) {
        BidName name = spelledOut(given);
        if (!name.which().isEmpty()) {
            return Optional.of(bySlot(name.which()));
        } else if (!given.lot().isEmpty() || name.lot().isEmpty()) {
            return Optional.empty();
        }
        return withReference("", name.lot())
                .filter(bid -> !bid.id.lot().equals(name.lot()))
                .findFirst()
                .map(bid ->
                        "%s is a lot, and also the reference of a bid on %s: name the one that you mean by its lot and line"
                                .formatted(Texts.quote(name.lot()), bid.id.lot()));
    }

    /** The bids that may stand or that wait, one for each line. */
    List<Word> live(BidName name) {
        if (name.line().isEmpty() && name.reference().isEmpty()) {
            return onLots.computeIfAbsent(Map.entry(name.lot(), name.unreferenced()), _ -> liveAmong(fitting(name)));
        }
        return liveAmong(fitting(name));
    }

    /** Those, or else for each lot the latest that was withdrawn and is still its line's last bid. */
    List<Word> liveOrWithdrawn(BidName name) {
        List<Word> live = live(name);
        return !live.isEmpty()
                ? live
                : highest(
                        fitting(name)
                                .filter(bid -> view.line(bid.id)
                                        .givenBids()
                                        .findFirst()
                                        .equals(Optional.of(bid))),
                        bid -> bid.id.lot());
    }

    /** The lines that a name means to a reader, as it was given. Those whose bids have ended serve if it finds no other. */
    List<LineView> lines(BidName given) {
        BidName name = spelledOut(given);
        List<Word> bids = liveOrWithdrawn(name);
        if (bids.isEmpty()) {
            bids = highest(
                    fitting(name)
                            .filter(bid -> view.line(bid.id).all().contains(bid)
                                    && view.line(bid.id).liveBid().isEmpty()),
                    bid -> bid.id.lot());
        }
        return bids.isEmpty() && name.isOnlyPlace()
                ? view.on(name.lot()).stream().limit(1).toList()
                : bids.stream().map(bid -> view.line(bid.id)).toList();
    }

    /** The lines that have a void bid that fits. */
    List<LineView> voided(BidName name) {
        return fitting(name)
                .filter(view::isVoid)
                .flatMap(bid -> view.voidLine(bid.id).stream())
                .distinct()
                .toList();
    }

    /** The mistake of a name that finds no live bid. */
    String unknown(BidName name) {
        List<Word> past = fitting(name).toList();
        if (past.isEmpty()) {
            return name.lot().isEmpty() && !withSlot(name.reference()).isEmpty()
                    ? bySlot(name.reference())
                    : "no bid has " + name.describe();
        } else if (past.stream().allMatch(view::isVoid)) {
            return "no bid has %s. An earlier one is void, since %s%s"
                    .formatted(
                            name.describe(),
                            view.whyVoid(past.getFirst()).orElseThrow(),
                            isSold(past.getFirst().id.lot()) ? ": place it anew" : "");
        }
        return past.stream()
                .filter(bid -> view.line(bid.id).liveBid().isPresent())
                .findFirst()
                .map(bid ->
                        "the bid with %s is gone, and another has line %s of %s: if you mean that one, name it by its lot and line"
                                .formatted(name.describe(), bid.id.line(), bid.id.lot()))
                .orElseGet(() -> "the bid with %s was %s: place a new one"
                        .formatted(name.describe(), past.stream().allMatch(Word::hasFailed) ? "refused" : "withdrawn"));
    }

    /** The entries whose slots begin so. */
    Collection<Word> withSlot(String text) {
        String start = text.toLowerCase(Locale.ROOT);
        return BidName.SLOT_START.matcher(start).matches()
                ? view.listings().stream()
                        .flatMap(listing -> listing.startingWith(start))
                        .toList()
                : List.of();
    }

    private boolean isSold(String lot) {
        return !view.present().isWithdrawn(lot)
                && view.present().terms().flatMap(terms -> terms.lot(lot)).isPresent();
    }

    private String bySlot(String start) {
        Collection<Word> known = hintsLeft-- > 0 ? withSlot(start) : List.of();
        return "a slot names no bid: name it by its lot and --line"
                + known.stream()
                        .findFirst()
                        .map(word -> ", as in '%s --line %s'".formatted(word.id.lot(), word.id.line()))
                        .orElse("");
    }

    private List<Word> liveAmong(Stream<Word> bids) {
        return highest(bids.filter(bid -> isLive(view.line(bid.id), bid)), bid -> bid.id);
    }

    private <K> List<Word> highest(Stream<Word> bids, Function<Word, K> group) {
        return bids.collect(Collectors.toMap(group, bid -> bid, BinaryOperator.maxBy(view.order()))).values().stream()
                .sorted(Comparator.comparing((Word bid) -> bid.id.lot()).thenComparing(bid -> bid.id.line()))
                .toList();
    }

    /** Every bid that has ever fitted, the void ones too. */
    private Stream<Word> fitting(BidName name) {
        if (!name.line().isEmpty()) {
            LineId id = new LineId(name.lot(), Line.parse(name.line()));
            return Stream.concat(Stream.of(view.line(id)), view.voidLine(id).stream())
                    .flatMap(line -> line.all().stream())
                    .filter(word -> !word.isWithdrawal() && view.references().fits(word, name.reference()));
        } else if (!name.reference().isEmpty()) {
            return withReference(name.lot(), name.reference());
        }
        boolean meansUnnamed =
                name.unreferenced() && view.bidsEverOn(name.lot()).anyMatch(bid -> !bid.isNamed());
        return view.bidsEverOn(name.lot()).filter(bid -> !(meansUnnamed && bid.isNamed()));
    }

    /** On any lot, if that is empty. */
    private Stream<Word> withReference(String lot, String reference) {
        Stream<String> lots = lot.isEmpty()
                ? view.listings().stream()
                        .flatMap(listing -> listing.lotsThatMayHave(reference))
                        .distinct()
                : Stream.of(lot);
        return lots.flatMap(any -> view.references().bidsWith(any, reference));
    }
}
