package gavel.client.former;

import gavel.client.former.BidStore.Sealed;
import gavel.client.sheet.Texts;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.wire.Digest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds which wishes were sealed before. A wish is known by what it says and not by its place, so sorting a file, adding
 * rows or saving it in another format places nothing twice. Twin rows are two bids, and match one stored bid each.
 */
final class Repeats {
    record Content(String lot, String reference, Money amount) {
        Content(Wish wish) {
            this(wish.lot(), wish.reference(), wish.amount());
        }
    }

    private record Funded(Content content, Optional<Money> deposit) {
        Funded(Wish wish, Optional<Money> deposit) {
            this(new Content(wish), deposit);
        }
    }

    private record Label(String lot, String reference) {
        Label(Wish wish) {
            this(wish.lot(), wish.reference());
        }
    }

    /**
     * What a store has of one wish.
     *
     * @param adds sending it would add a bid: it is new, or it was refused or held back
     * @param namesake if it adds, another amount under its lot and reference: a standing bid's, or that of a wish that adds
     * @param beside if it adds, standing bids on its lot that the wishes do not repeat, whichever copy sealed them
     * @param displaces if it is new, a refused bid on its lot that the wishes do not repeat. A validator that lied may yet
     *     deliver that one, so the new bid is sealed as a change to it
     */
    record Match(
            Wish wish,
            Optional<Sealed> stored,
            boolean adds,
            Optional<Wish> namesake,
            List<Sealed> beside,
            Optional<Family> displaces) {}

    private static final int MOST_BESIDE = 10;

    private Repeats() {}

    /** One for each wish. */
    static List<Match> match(BidStore store, List<Wish> wishes) {
        Families families = store.families();
        List<Sealed> onLots = wishes.stream()
                .map(Wish::lot)
                .distinct()
                .flatMap(lot -> families.onLot(lot).stream())
                .filter(entry -> !store.isAffirmation(entry))
                .toList();
        // Standing bids come first: after a change back to an earlier amount, a wish means the bid that has it now.
        List<Sealed> bids = onLots.stream()
                .filter(store::isOwnBid)
                // A refused bid that a change has followed would get a receipt and not count.
                .filter(bid ->
                        !families.isRefused(bid) || families.of(bid).last().equals(bid))
                .sorted(Comparator.comparing(bid -> !families.stands(bid)))
                .toList();
        List<Optional<Sealed>> matches = new ArrayList<>(Collections.nCopies(wishes.size(), Optional.empty()));
        // Twins may differ in their deposits, so a wish that names one has the first pick.
        List<Sealed> rest = pair(
                bids,
                bid -> new Funded(bid.wish(), Optional.of(bid.deposit())),
                wishes,
                wish -> new Funded(wish, wish.deposit()),
                matches);
        List<Sealed> unmatched = pair(rest, bid -> new Content(bid.wish()), wishes, Content::new, matches);
        Set<Family> repeated =
                matches.stream().flatMap(Optional::stream).map(families::of).collect(Collectors.toSet());
        Map<String, List<Sealed>> byLot = new HashMap<>();
        Map<Label, Map<Money, Wish>> byLabel = new HashMap<>();
        for (Sealed bid : onLots) {
            if (families.stands(bid)) {
                if (store.isOwnBid(bid)) {
                    label(byLabel, bid.wish());
                }
                if (!repeated.contains(families.of(bid))) {
                    byLot.computeIfAbsent(bid.wish().lot(), _ -> new ArrayList<>())
                            .add(bid);
                }
            }
        }
        List<Optional<Sealed>> displaced = displaced(
                unmatched.reversed().stream()
                        .filter(bid -> families.of(bid).isRefused())
                        .toList(),
                wishes,
                matches);
        List<Match> all = new ArrayList<>();
        for (Wish wish : wishes) {
            Optional<Sealed> stored = matches.get(all.size());
            if (stored.filter(bid -> !adds(store, bid)).isPresent()) {
                all.add(new Match(wish, stored, false, Optional.empty(), List.of(), Optional.empty()));
            } else {
                List<Sealed> beside = byLot.getOrDefault(wish.lot(), List.of()).stream()
                        .limit(MOST_BESIDE)
                        .toList();
                Optional<Wish> namesake = byLabel.getOrDefault(new Label(wish), Map.of()).values().stream()
                        .filter(other -> !other.amount().equals(wish.amount()))
                        .findFirst();
                label(byLabel, wish);
                all.add(new Match(
                        wish,
                        stored,
                        true,
                        namesake,
                        beside,
                        displaced.get(all.size()).filter(_ -> stored.isEmpty()).map(families::of)));
            }
        }
        return all;
    }

    private static boolean adds(BidStore store, Sealed bid) {
        Families families = store.families();
        return families.isRefused(bid)
                ? !families.stands(families.of(bid).latestBid())
                : store.isHeld(bid) && !families.of(bid).isOverridden(bid);
    }

    private static void label(Map<Label, Map<Money, Wish>> byLabel, Wish wish) {
        if (!wish.reference().isEmpty()) {
            byLabel.computeIfAbsent(new Label(wish), _ -> new LinkedHashMap<>()).putIfAbsent(wish.amount(), wish);
        }
    }

    /** Adds to the matches one of the refused bids for each new wish on its lot, by preference one with its reference. */
    private static List<Optional<Sealed>> displaced(
            List<Sealed> refused, List<Wish> wishes, List<Optional<Sealed>> matches) {
        List<Optional<Sealed>> paired = new ArrayList<>(matches);
        List<Sealed> rest = pair(refused, bid -> new Label(bid.wish()), wishes, Label::new, paired);
        var _ = pair(rest, bid -> bid.wish().lot(), wishes, Wish::lot, paired);
        return paired;
    }

    /** Where a wish may be a bid that stands already, or a correction of one. */
    static List<String> mistakes(BidStore store, List<Match> matches, Consent consent) {
        List<String> mistakes = new ArrayList<>();
        if (!consent.coversOldCopy()
                && store.foundCount() > 0
                && matches.stream().anyMatch(Match::adds)) {
            mistakes.add(
                    ("this folder lacks %d of the account's bids and changes in this auction, so it is an old copy, "
                                    + "and a bid given since would be placed twice. Use the newest copy, or see what stands "
                                    + "with 'gavel bid list' (force it if you mean it)")
                            .formatted(store.foundCount()));
        }
        matches.forEach(match -> mistake(store, match, consent).ifPresent(mistakes::add));
        return mistakes;
    }

    private static Optional<String> mistake(BidStore store, Match match, Consent consent) {
        Wish wish = match.wish();
        if (match.namesake().isPresent()) {
            return Optional.of(wish.mistake(
                    "amount",
                    "%s is already placed at %s, or is in another row: replace that bid, or give a further one another reference"
                            .formatted(
                                    Texts.quote(wish.reference()),
                                    match.namesake().get().amount())));
        }
        if (!match.beside().stream().allMatch(bid -> consent.coversBeside(bid.slot()))) {
            if (consent.shown().isPresent()) {
                return Optional.of(wish.mistake(
                        "amount", "your bids on " + wish.lot() + " have changed since the preview: preview it again"));
            }
            return Optional.of(wish.mistake(
                    "amount",
                    ("you already bid %s on %s, which would stand beside %s. To correct it, replace that bid. "
                                    + "To have both, ask for a further bid (--further)")
                            .formatted(
                                    match.beside().stream()
                                            .map(bid -> store.isFound(bid)
                                                    ? "from another copy of the folder"
                                                    : bid.wish().amount().toString())
                                            .distinct()
                                            .collect(Collectors.joining(" and ")),
                                    wish.lot(),
                                    wish.amount())));
        }
        return match.stored()
                .filter(bid -> changesDeposit(store.families(), bid, wish))
                .map(bid -> wish.mistake(
                        "deposit",
                        "this bid is already sealed with a deposit of %s: replace it".formatted(bid.deposit())));
    }

    /** Gives each wish that has no match yet the first free bid with its key, and returns the bids left over. */
    private static <K> List<Sealed> pair(
            List<Sealed> bids,
            Function<Sealed, K> bidKey,
            List<Wish> wishes,
            Function<Wish, K> wishKey,
            List<Optional<Sealed>> matches) {
        if (bids.isEmpty()) {
            return bids;
        }
        Map<K, Queue<Sealed>> free =
                bids.stream().collect(Collectors.groupingBy(bidKey, Collectors.toCollection(ArrayDeque::new)));
        Set<Digest> taken = new HashSet<>();
        for (int i = 0; i < wishes.size(); i++) {
            if (matches.get(i).isEmpty()) {
                matches.set(
                        i,
                        Optional.ofNullable(free.get(wishKey.apply(wishes.get(i))))
                                .map(Queue::poll));
                matches.get(i).ifPresent(bid -> taken.add(bid.slot()));
            }
        }
        return bids.stream().filter(bid -> !taken.contains(bid.slot())).toList();
    }

    /** A refused bid counts too, since a retry sends the stored bytes with their old deposit. */
    private static boolean changesDeposit(Families families, Sealed bid, Wish wish) {
        return wish.deposit().filter(deposit -> !deposit.equals(bid.deposit())).isPresent()
                && (families.stands(bid) || families.isRefused(bid));
    }
}
