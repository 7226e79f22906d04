package gavel.client.trader;

import gavel.client.FoundEntries;
import gavel.client.Futures;
import gavel.client.Moment;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Omission;
import gavel.protocol.bid.Revision;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Reads only what bears on a withdrawal: all on the lots that it names, the sets from the last book on, and the plain bids.
 * An empty book needs whatever is dated since its request too, and sweeps all else. The folder alone says what is left out, so no
 * validator can hide anything more.
 */
record NarrowRead(ListingRead read, SigningKey key, CompletableFuture<Terms> terms, Progress progress) {
    /** Each takes a round. Any more come in one, with all else that is dated since the earliest of them. */
    private static final int SETS_ASKED_ALONE = 3;

    /** Empty if the listing is to be read whole. */
    Optional<FoundEntries> search() {
        Focus focus = trader().focus;
        Optional<List<BidName>> names = focus.withdrawal()
                .filter(_ -> !auction().hasEnded())
                .map(it -> trader().catalogue
                                .present(it.auction())
                                .id()
                                .equals(auction().id())
                        ? it.names()
                        : List.<BidName>of())
                .filter(all ->
                        all.stream().allMatch(name -> listed().lot(lot(name)).isPresent()));
        if (names.isEmpty()) {
            return Optional.empty();
        }
        FoundEntries found = search(names.get());
        if (!focus.isNarrow(auction().id())
                && (!names.get().stream().allMatch(this::meansItsLot) || isRestSmall(found))) {
            return Optional.empty();
        }
        focus.narrow(auction().id());
        return Optional.of(found);
    }

    private FoundEntries search(List<BidName> names) {
        FoundEntries found = search(Omission.ofAllBut(Revision.MOST, positions(names), 0));
        long since = names.isEmpty() ? beforeTheRequest(found.timeNs().orElseThrow()) : Revision.MOST;
        Set<Long> asked = new HashSet<>();
        List<Long> lacked = lackedSets(found, asked);
        do {
            long set = lacked.isEmpty() ? 0 : lacked.getFirst();
            asked.add(set);
            found = search(Omission.ofAllBut(since, positions(names), set));
            lacked = lackedSets(found, asked);
        } while (!lacked.isEmpty() && asked.size() < SETS_ASKED_ALONE);
        return lacked.isEmpty()
                ? found
                : search(Omission.ofAllBut(Math.min(since, Collections.min(lacked)), positions(names), 0));
    }

    private FoundEntries search(Omission omission) {
        FoundEntries found = read.keepAll(key, omission, terms);
        read.lookUp(omission, progress);
        return found;
    }

    private List<Long> lackedSets(FoundEntries found, Set<Long> asked) {
        return look(words -> words.skipping()
                .lackedSets(found)
                .filter(revision -> !asked.contains(revision))
                .toList());
    }

    /** A revision that is below the request's, however this machine's clocks have run. */
    private long beforeTheRequest(long passedNs) {
        Moment given = trader().given();
        Moment now = Moment.now();
        long sinceNs = given.mostNsUntil(now) + Math.max(0, given.uncounted(now).toNanos());
        return Revision.at(passedNs - sinceNs - Command.BRIEF.toNanos()).value();
    }

    /** Whether the ordinary read has little more to fetch. It then has that already. */
    private boolean isRestSmall(FoundEntries found) {
        long book = look(words -> words.skipping().lastBook(found));
        return read.keepIfUnder(Skipping.FEW, key, Omission.below(book, IntStream.empty()), terms)
                .isPresent();
    }

    /** A word that is the name of a lot with no bid may be the reference of a bid on any other. */
    private boolean meansItsLot(BidName name) {
        return !name.lot().isEmpty()
                || look(words -> words.on(name.which()).values().stream()
                        .anyMatch(line -> line.stream().limit(1).anyMatch(top -> !top.isWithdrawal())));
    }

    private IntStream positions(List<BidName> names) {
        return names.stream().map(NarrowRead::lot).mapToInt(listed()::position);
    }

    private static String lot(BidName name) {
        return name.lot().isEmpty() ? name.which() : name.lot();
    }

    private <T> T look(Function<Words, T> question) {
        return trader().stores
                .look(() -> question.apply(
                        trader().stores.of(auction().id()).words().after(auction())));
    }

    private Terms listed() {
        return Futures.join(terms);
    }

    private Trader trader() {
        return read.trader();
    }

    private AuctionInfo auction() {
        return read.auction();
    }
}
