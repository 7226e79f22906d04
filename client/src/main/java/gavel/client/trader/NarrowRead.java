package gavel.client.trader;

import gavel.client.FoundEntries;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.Omission;
import gavel.protocol.bid.Revision;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Reads only what says whether a direct request stands: all on its lots, all that is dated since, the sets from the last book on,
 * and the plain bids of old listings. The folder alone says what is left out, so no validator can hide anything more.
 */
record NarrowRead(ListingRead read, Set<String> lots, Revision since) {

    /** Each takes a round. Any more come in one, with all else that is dated since the earliest of them. */
    private static final int SETS_ASKED_ALONE = 3;

    /** Throws unless a quorum has shown that. Returns whether a whole read now has little more to fetch. */
    boolean search(SigningKey key) {
        Set<Long> asked = new HashSet<>();
        FoundEntries found = search(key, since.value(), 0);
        List<Long> lacked = lackedSets(found, asked);
        while (!lacked.isEmpty() && asked.size() < SETS_ASKED_ALONE) {
            asked.add(lacked.getFirst());
            found = search(key, since.value(), lacked.getFirst());
            lacked = lackedSets(found, asked);
        }
        FoundEntries all = read.conclude(
                lacked.isEmpty() ? found : search(key, Math.min(since.value(), Collections.min(lacked)), 0), true);
        Omission swept = Omission.below(read.skipping(skipping -> skipping.lastBook(all)), IntStream.empty());
        return read.keepIfUnder(Skipping.FEW, key, swept, terms()).isPresent();
    }

    private FoundEntries search(SigningKey key, long from, long set) {
        Omission omission = Omission.ofAllBut(from, lots.stream().mapToInt(read.terms()::position), set);
        FoundEntries found = read.keepAll(key, omission, terms());
        read.lookUp(omission, Progress.NONE);
        return found;
    }

    private List<Long> lackedSets(FoundEntries found, Set<Long> asked) {
        return read.skipping(skipping -> skipping.lackedSets(found)
                .filter(revision -> !asked.contains(revision))
                .toList());
    }

    private CompletableFuture<Terms> terms() {
        return CompletableFuture.completedFuture(read.terms());
    }
}
