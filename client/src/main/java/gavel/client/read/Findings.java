package gavel.client.read;

import gavel.client.ClusterException;
import gavel.client.FoundEntries;
import gavel.client.Reader;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Replies;
import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.AuctionKeys;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * What one search has been shown and believes. A liar can add nothing: an entry must be signed by the asker's own key, or
 * by one that 2q - n validators call the account's. Thread-safe.
 */
final class Findings {
    /** What an answer had. */
    enum Shown {
        NOTHING_NEW,
        NEW_ENTRIES,
        /** None of that answer's entries is taken. */
        FORGERY
    }

    /** A page is checked in slices, which use every core and stop at the first forgery. */
    private static final int SLICE = 256;

    private final Digest auction;
    private final int shard;
    private final int overlap;
    private final VerifyingKey asker;
    private final Map<Integer, AuctionKeys> keysByValidator = new HashMap<>();
    private final BitSet denyingLines = new BitSet();
    private final Map<Digest, Entries> found = new LinkedHashMap<>();

    /** Validators show the same entries at the same moment. Their answers take turns, so that each entry is checked once. */
    private final Object checking = new Object();

    private volatile SlotPrefixes known;

    Findings(Digest auction, int shard, int overlap, VerifyingKey asker, SlotPrefixes known) {
        this.auction = auction;
        this.shard = shard;
        this.overlap = overlap;
        this.asker = asker;
        this.known = known;
    }

    /** The slots that were known beforehand, and those found. */
    SlotPrefixes known() {
        return known;
    }

    /** Takes an answer's new entries. It waits until their keys are vouched for, which a liar's never are. */
    Shown take(int validator, Replies.OwnEntries answer) throws InterruptedException {
        Entries entries = Reader.verified(answer.entries(), answer.entries().count() <= Limits.OWN_ENTRIES);
        Map<Digest, Entries> news = new LinkedHashMap<>();
        IntStream.range(0, entries.count()).forEach(i -> news.put(entries.slot(auction, shard, i), entries.only(i)));
        Set<VerifyingKey> signers =
                news.values().stream().map(entry -> entry.key(0)).collect(Collectors.toCollection(HashSet::new));
        awaitVouching(validator, answer, signers);
        if (news.isEmpty()) {
            return Shown.NOTHING_NEW;
        }
        synchronized (checking) {
            news.keySet().removeIf(slot -> known.has(SlotPrefixes.prefix(slot)));
            return news.isEmpty() ? Shown.NOTHING_NEW : check(news);
        }
    }

    synchronized int count() {
        return found.size();
    }

    synchronized FoundEntries report(OptionalLong timeNs, Optional<ClusterException> shortfall) {
        return new FoundEntries(
                Entries.concat(List.copyOf(found.values())),
                vouched(AuctionKeys::voided),
                vouched(keys -> keys.suspended() ? List.of() : List.of(keys.key())).stream()
                        .findAny(),
                denyingLines.cardinality() < overlap,
                timeNs,
                shortfall);
    }

    private Shown check(Map<Digest, Entries> news) {
        List<Entries> slices = news.values().stream()
                .gather(Gatherers.windowFixed(SLICE))
                .map(Entries::concat)
                .toList();
        if (!slices.parallelStream()
                .allMatch(slice -> slice.wellSigned(auction, shard).cardinality() == slice.count())) {
            return Shown.FORGERY;
        }
        synchronized (this) {
            found.putAll(news);
            known = known.plus(news.keySet().stream().mapToLong(SlotPrefixes::prefix));
        }
        return Shown.NEW_ENTRIES;
    }

    private synchronized void awaitVouching(int validator, Replies.OwnEntries answer, Set<VerifyingKey> signers)
            throws InterruptedException {
        keysByValidator.put(validator, answer.keys());
        denyingLines.set(validator, !answer.hasLines());
        notifyAll();
        signers.remove(asker);
        while (!signers.isEmpty() && !vouched(AuctionKeys::all).containsAll(signers)) {
            wait();
        }
    }

    /** The keys that are among these in the answers of 2q - n validators. */
    private Set<VerifyingKey> vouched(Function<AuctionKeys, List<VerifyingKey>> these) {
        Map<VerifyingKey, Long> witnesses = keysByValidator.values().stream()
                .flatMap(keys -> these.apply(keys).stream().distinct())
                .collect(Collectors.groupingBy(key -> key, HashMap::new, Collectors.counting()));
        witnesses.values().removeIf(count -> count < overlap);
        return Set.copyOf(witnesses.keySet());
    }
}
