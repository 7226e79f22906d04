package gavel.cli;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.former.AccountFolder;
import gavel.client.former.Trader;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What would stand for one account if an auction closed now, worked out from the validators' entries alone. The folders
 * only say which amount is sealed in a slot.
 */
final class OpenBook {
    /** @param euros empty for a withdrawal */
    record Entry(Digest slot, int lot, String euros) {}

    private final String account;
    private final Set<SigningKey> keys = new HashSet<>();
    private final Map<Digest, String> amounts = new HashMap<>();

    OpenBook(String account) {
        this.account = account;
    }

    void read(Client client, Path folder, AuctionInfo auction) {
        AccountFolder own = AccountFolder.open(folder);
        own.keys().stream()
                .filter(key -> keys.stream().noneMatch(it -> it.verifyingKey().equals(key.verifyingKey())))
                .forEach(keys::add);
        new Trader(client, own)
                .bids(auction)
                .stored()
                .forEach(bid -> amounts.put(bid.slot(), bid.amount().toString()));
    }

    String euros(Digest slot) {
        return amounts.get(slot);
    }

    /** For each bid, its entries with the highest revision. Of several, the one that was stamped first counts. */
    List<List<Entry>> latest(Client client, AuctionInfo auction) {
        Entries all = keys.stream()
                .map(key -> Futures.await(client.reader().entries(auction, account, key, List.of(), Futures.PATIENCE)))
                .filter(found -> found.shortfall().isEmpty())
                .findFirst()
                .orElseThrow()
                .entries();
        Map<Digest, List<Integer>> byBid = IntStream.range(0, all.count())
                .boxed()
                .collect(Collectors.groupingBy(i -> all.replaces(i).orElse(all.slot(auction.id(), 0, i))));
        List<List<Entry>> latest = new ArrayList<>();
        for (List<Integer> entries : byBid.values()) {
            long highest = entries.stream().mapToLong(all::revision).max().orElseThrow();
            latest.add(entries.stream()
                    .filter(i -> all.revision(i) == highest)
                    .map(i -> {
                        Digest slot = all.affirms(i).orElse(all.slot(auction.id(), 0, i));
                        return new Entry(slot, all.lot(i), all.isWithdrawal(i) ? "" : euros(slot));
                    })
                    .toList());
        }
        return latest;
    }
}
