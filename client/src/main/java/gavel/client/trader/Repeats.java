package gavel.client.trader;

import gavel.client.sheet.Mistakes;
import gavel.client.sheet.Texts;
import gavel.client.trader.BidStore.Sealed;
import gavel.protocol.Money;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;

/**
 * Finds which wishes were sealed before. A wish is known by what it says and not by its place, so sorting a file, adding
 * rows or saving it in another format places nothing twice. Twin rows are two bids, and match one stored bid each.
 */
final class Repeats {
    private record Content(String lot, String reference, Money amount) {
        Content(Wish wish) {
            this(wish.lot(), wish.reference(), wish.amount());
        }
    }

    private record Label(String lot, String reference) {
        Label(Wish wish) {
            this(wish.lot(), wish.reference());
        }
    }

    private Repeats() {}

    /** Each wish's stored bid, if any. Throws {@link Mistakes} if a wish looks like a correction of a standing bid. */
    static List<Optional<Sealed>> match(BidStore store, List<Wish> wishes) {
        Map<Content, Queue<Sealed>> unmatched = new HashMap<>();
        for (Sealed bid : store.entries()) {
            if (!bid.isWithdrawal()) {
                unmatched
                        .computeIfAbsent(new Content(bid.wish()), _ -> new ArrayDeque<>())
                        .add(bid);
            }
        }
        List<Optional<Sealed>> matches = new ArrayList<>();
        for (Wish wish : wishes) {
            matches.add(Optional.ofNullable(unmatched.get(new Content(wish))).map(Queue::poll));
        }
        Map<Label, Sealed> standing = new HashMap<>();
        unmatched.values().stream()
                .flatMap(Queue::stream)
                .filter(bid -> !bid.wish().reference().isEmpty() && new Families(store).stands(bid))
                .forEach(bid -> standing.put(new Label(bid.wish()), bid));
        List<String> mistakes = new ArrayList<>();
        for (int i = 0; i < wishes.size(); i++) {
            Wish wish = wishes.get(i);
            Optional<Sealed> match = matches.get(i);
            Sealed namesake = standing.get(new Label(wish));
            if (match.isEmpty() && namesake != null) {
                mistakes.add(wish.mistake(
                        "amount",
                        "%s is already placed at %s: replace that bid, or give this one another reference"
                                .formatted(
                                        Texts.quote(wish.reference()),
                                        namesake.wish().amount())));
            } else if (match.isPresent() && changesDeposit(store, match.get(), wish)) {
                mistakes.add(wish.mistake(
                        "deposit",
                        "this bid is already sealed with a deposit of %s: replace it"
                                .formatted(match.get().deposit())));
            }
        }
        Mistakes.throwIfAny(Bids.NOTHING_SENT, mistakes);
        return matches;
    }

    private static boolean changesDeposit(BidStore store, Sealed bid, Wish wish) {
        return wish.deposit().filter(deposit -> !deposit.equals(bid.deposit())).isPresent()
                && new Families(store).stands(bid);
    }
}
