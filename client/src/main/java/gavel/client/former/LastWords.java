package gavel.client.former;

import gavel.client.former.BidStore.Sealed;
import gavel.client.former.Repeats.Content;
import gavel.client.trader.Wish;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;

/** Follows each bid through the listings of a postponed auction, to the trader's last word on it. */
final class LastWords {
    enum Kind {
        STANDS,
        WITHDRAWN,
        REFUSED,
        /** It was never sent, because the folder proved to be an old copy. */
        HELD,
        /** Another copy of the folder has, or may have, the last word. */
        UNKNOWN,
        /** A later listing lacks it, and has another bid of this folder on its lot. */
        SUPERSEDED
    }

    /**
     * One bid.
     *
     * @param listing the position of the last listing that had it
     * @param wish the last one that this folder knows to have been meant, if it sealed any
     * @param history every form that this folder has given it
     * @param refused a later replacement that validators turned down
     */
    record Word(
            int listing,
            Kind kind,
            String lot,
            Optional<Wish> wish,
            Map<Content, OwnBid> history,
            Optional<OwnBid> refused) {
        /** Whether placing this form of the bid would undo what the trader said last. */
        boolean takesBack(Content form) {
            return kind == Kind.WITHDRAWN
                    || kind == Kind.UNKNOWN
                    || kind == Kind.SUPERSEDED
                    || (kind != Kind.REFUSED
                            && !wish.map(Content::new).equals(Optional.of(form))
                            && refused.filter(bid -> bid.amount().equals(form.amount()))
                                    .isEmpty());
        }

        boolean isOnlySuperseded(Content form) {
            return kind == Kind.SUPERSEDED && wish.map(Content::new).equals(Optional.of(form));
        }

        private Word as(Kind other) {
            return new Word(listing, other, lot, wish, history, refused);
        }

        private Word after(Word earlier) {
            Map<Content, OwnBid> all = new LinkedHashMap<>(earlier.history);
            all.putAll(history);
            return new Word(listing, kind, lot, wish, all, refused);
        }
    }

    private LastWords() {}

    /** @param listings oldest first */
    static List<Word> through(List<Views> listings) {
        List<Word> words = List.of();
        for (int i = 0; i < listings.size(); i++) {
            words = followedBy(words, in(listings.get(i), i));
        }
        return words;
    }

    /** The bids that have had each form. Of twins, those that still have it come first. */
    static Map<Content, List<Word>> byContent(List<Word> words) {
        Map<Content, List<Word>> byContent = new HashMap<>();
        for (Word word : words) {
            for (Content content : word.history().keySet()) {
                List<Word> twins = byContent.computeIfAbsent(content, _ -> new ArrayList<>());
                twins.add(word.takesBack(content) ? twins.size() : 0, word);
            }
        }
        return byContent;
    }

    /** Where another copy sealed any part of a bid that was changed, or that a bid in a later listing may have corrected. */
    static Set<String> lotsChangedUnseen(List<Views> listings) {
        Set<String> changed = new HashSet<>();
        Set<String> unseen = new HashSet<>();
        for (Views listing : listings) {
            BidStore store = listing.store();
            var _ = store.locked(() -> {
                unseen.stream()
                        .filter(lot -> !store.families().onLot(lot).isEmpty())
                        .forEach(changed::add);
                for (Sealed entry : store.foundCount() == 0 ? List.<Sealed>of() : store.entries()) {
                    if (store.isFound(entry)) {
                        boolean isChanged =
                                store.families().of(entry).last().original().isPresent();
                        (isChanged ? changed : unseen).add(entry.wish().lot());
                    }
                }
                return changed;
            });
        }
        return changed;
    }

    /** What one listing has, in the order in which the last words were sealed. It takes the lock itself. */
    static List<Word> in(Views views, int listing) {
        BidStore store = views.store();
        return store.locked(() -> store.entries().stream()
                .filter(entry -> store.families().of(entry).lastWord().equals(entry))
                .map(last -> word(views, last, listing))
                .toList());
    }

    private static Word word(Views views, Sealed last, int listing) {
        BidStore store = views.store();
        Family family = store.families().of(last);
        Map<Content, OwnBid> history = new LinkedHashMap<>();
        family.ownBids().forEach(bid -> history.put(new Content(bid.wish()), views.of(bid)));
        boolean contested = !family.rivals(last).isEmpty()
                || views.revisions().mayBeOutdated(last)
                || family.lastUnchecked()
                        .filter(own ->
                                !own.isWithdrawal() && !family.rivals(own).isEmpty())
                        .isPresent();
        Sealed meant = store.affirmed(last);
        Kind kind;
        if (contested || (store.isFound(meant) && !last.isWithdrawal())) {
            kind = Kind.UNKNOWN;
        } else if (last.isWithdrawal()) {
            kind = Kind.WITHDRAWN;
        } else if (store.mayDouble(last)) {
            kind = Kind.HELD;
        } else {
            kind = family.isTurnedDown(last) ? Kind.REFUSED : Kind.STANDS;
        }
        return new Word(
                listing,
                kind,
                last.wish().lot(),
                (store.isOwnBid(meant) ? Optional.of(meant) : family.latestOwnBid()).map(Sealed::wish),
                history,
                Optional.of(family.last())
                        .filter(latest ->
                                store.isOwnBid(latest) && !store.isAffirmation(latest) && family.isTurnedDown(latest))
                        .map(views::of));
    }

    /** Adds a later listing's words. One that repeats a bid that stood takes its place. */
    static List<Word> followedBy(List<Word> earlier, List<Word> later) {
        List<Word> words = new ArrayList<>(earlier);
        List<Optional<Integer>> origins = origins(earlier, later);
        Map<String, Kind> otherBids = otherBids(later, origins);
        words.replaceAll(word -> word.kind() == Kind.STANDS && otherBids.containsKey(word.lot())
                ? word.as(otherBids.getOrDefault(word.lot(), Kind.SUPERSEDED))
                : word);
        for (int i = 0; i < later.size(); i++) {
            Word word = later.get(i);
            origins.get(i).ifPresentOrElse(at -> words.set(at, word.after(earlier.get(at))), () -> words.add(word));
        }
        return words;
    }

    /** For each later word, the position of the standing one that it repeats. */
    private static List<Optional<Integer>> origins(List<Word> earlier, List<Word> later) {
        Map<Content, Queue<Integer>> standing = new HashMap<>();
        for (int i = 0; i < earlier.size(); i++) {
            if (earlier.get(i).kind() == Kind.STANDS) {
                standing.computeIfAbsent(new Content(earlier.get(i).wish().orElseThrow()), _ -> new ArrayDeque<>())
                        .add(i);
            }
        }
        return later.stream()
                .map(word -> word.history().keySet().stream()
                        .map(standing::get)
                        .filter(queue -> queue != null && !queue.isEmpty())
                        .findFirst()
                        .map(Queue::remove))
                .toList();
    }

    /** The lots with a bid that repeats none, and what that makes of the earlier ones there. */
    private static Map<String, Kind> otherBids(List<Word> later, List<Optional<Integer>> origins) {
        Map<String, Kind> lots = new HashMap<>();
        for (int i = 0; i < later.size(); i++) {
            if (later.get(i).history().isEmpty()) {
                lots.put(later.get(i).lot(), Kind.UNKNOWN);
            } else if (origins.get(i).isEmpty()) {
                lots.putIfAbsent(later.get(i).lot(), Kind.SUPERSEDED);
            }
        }
        return lots;
    }
}
