package gavel.client;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.AuctionKeys;
import gavel.wire.Digest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/**
 * What validators have shown of an account's entries in one auction.
 *
 * @param entries each is signed by one of the account's keys
 * @param voided the keys whose entries a revocation or a suspension has put out of the auction
 * @param taken the key that the auction takes from the account, unless it takes none or too few have said
 * @param hasLines false if the auction was listed before 4.0.0, so that its entries follow the rules of that time
 * @param timeNs the latest time known to have passed by the validators' clocks, if a quorum answered
 * @param shortfall present unless a quorum answered, in which case there may be more
 */
public record FoundEntries(
        Entries entries,
        Set<VerifyingKey> voided,
        Optional<VerifyingKey> taken,
        boolean hasLines,
        OptionalLong timeNs,
        Optional<ClusterException> shortfall) {
    /** What an extract adds to the known slots. A liar's lane can hold forgeries under any key, and lanes can hold copies. */
    public static FoundEntries of(
            Digest auction, int shard, AuctionKeys keys, Entries news, SlotPrefixes known, long timeNs) {
        Entries unknown = Entries.concat(IntStream.range(0, news.count())
                .filter(i -> !known.has(SlotPrefixes.prefix(news.slot(auction, shard, i))))
                .mapToObj(news::only)
                .toList());
        Map<Digest, Entries> signed = new LinkedHashMap<>();
        unknown.wellSigned(auction, shard).stream()
                .forEach(i -> signed.putIfAbsent(unknown.slot(auction, shard, i), unknown.only(i)));
        return new FoundEntries(
                Entries.concat(List.copyOf(signed.values())),
                Set.copyOf(keys.voided()),
                Optional.of(keys.key()).filter(_ -> !keys.suspended()),
                true,
                OptionalLong.of(timeNs),
                Optional.empty());
    }

    /** For a search that could not begin, since no validator gave the auction's placement. */
    static FoundEntries noneAfter(Throwable failure) {
        if (!(Futures.cause(failure) instanceof ClusterException shortfall)) {
            throw new CompletionException(Futures.cause(failure));
        }
        return new FoundEntries(
                Entries.concat(List.of()),
                Set.of(),
                Optional.empty(),
                true,
                OptionalLong.empty(),
                Optional.of(shortfall));
    }

    /** Throws the shortfall, if there is one. */
    public FoundEntries complete() {
        if (shortfall.isPresent()) {
            throw shortfall.get();
        }
        return this;
    }
}
