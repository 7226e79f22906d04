package gavel.client.former;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Times;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.tally.LotResult;
import gavel.wire.Digest;
import gavel.wire.MalformedException;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One account at work on one cluster. Thread-safe. A mistake in what is asked throws IllegalArgumentException, and
 * trouble with the cluster throws {@link ClusterException}.
 */
public final class Trader {
    private final Client client;
    private final AccountFolder folder;
    private final InstantSource given;
    private final Map<Digest, BidStore> stores = new ConcurrentHashMap<>();
    private final Map<Digest, Bids> bids = new ConcurrentHashMap<>();

    // These are under the folder's lock.
    private List<Digest> auctions = List.of();
    private long auctionsHold = -1;

    public Trader(Client client, AccountFolder folder) {
        this(client, folder, InstantSource.system());
    }

    /** @param given says when an instruction was given. Of two changes to a bid the later stands, whichever is quicker */
    public Trader(Client client, AccountFolder folder, InstantSource given) {
        this.given = given;
        this.client = client;
        this.folder = folder;
    }

    public String name() {
        return folder.name();
    }

    /** Asks with the newest key that the cluster knows: the exchange may not have changed to the latest yet. The client's connections then prove the account with that key. */
    public AccountInfo account() {
        return account(client.reader()::account);
    }

    /** The same once the validators have counted every bid and change that has a receipt by now. */
    public AccountInfo countedAccount() {
        return account(client.reader()::countedAccount);
    }

    private AccountInfo account(BiFunction<String, SigningKey, CompletableFuture<AccountInfo>> read) {
        List<SigningKey> keys = folder.keys();
        for (SigningKey key : keys) {
            try {
                AccountInfo account = Futures.await(read.apply(name(), key));
                client.identify(name(), key);
                return account;
            } catch (ClusterException e) {
                if (!e.isRefusal() || key.equals(keys.getLast())) {
                    throw e;
                }
            }
        }
        throw new IllegalArgumentException(folder.path() + " holds no key");
    }

    /** The same for every call about one auction, so that threads share their questions, writes and requests. */
    public Bids bids(AuctionInfo auction) {
        Bids own = bids.computeIfAbsent(auction.id(), id -> new Bids(this, auction, store(id)));
        own.hear(auction);
        return own;
    }

    /** Has the JVM compile the sealing of bids, on another thread. It is optional, and shortens the first call with many. */
    public void warmUp() {
        Thread.ofPlatform().daemon().start(() -> Sealing.practise(client.cluster()));
    }

    /** The lots that the account won, from the verified result. It pays each one's winning amount. */
    public List<LotResult> winnings(AuctionInfo auction) {
        return Futures.await(client.reader().result(auction.id())).result().lots().stream()
                .filter(lot -> lot.winner()
                        .filter(offer -> offer.account().equals(name()))
                        .isPresent())
                .toList();
    }

    /** Whether the folder has bids in an auction that is not among these, and that had this name or may have had it. */
    public boolean hasBidElsewhere(String name, List<AuctionInfo> listed) {
        return unlisted(listed)
                .anyMatch(auction -> StoreFiles.nameIn(folder.bids(auction))
                        .map(name::equals)
                        .orElse(true));
    }

    /** The auctions that the folder has bids in, and that are not among these. */
    Stream<Digest> unlisted(List<AuctionInfo> listed) {
        Set<Digest> ids = listed.stream().map(AuctionInfo::id).collect(Collectors.toSet());
        return folder.auctions().stream().filter(auction -> !ids.contains(auction));
    }

    /** What the folder's bids in one auction may hold. */
    long heldCents(Digest auction) {
        return cents(auction, store -> store.families().heldCents());
    }

    /** While this stays the same, no store has learnt of another copy's entry. */
    long finds() {
        return stores.values().stream().mapToLong(BidStore::finds).sum();
    }

    long foundCents(Digest auction) {
        return cents(auction, BidStore::foundCents);
    }

    /** A damaged store must not stop the bidding in another auction. */
    private long cents(Digest auction, ToLongFunction<BidStore> read) {
        BidStore store = store(auction);
        try {
            return store.locked(() -> read.applyAsLong(store));
        } catch (MalformedException | UncheckedIOException _) {
            return 0;
        }
    }

    /** The auctions that the folder has bids in, or is about to. The folder is read once for each hold of its lock. */
    List<Digest> auctionsUnderLock(BidStore locked) {
        if (auctionsHold != locked.hold()) {
            auctions = Stream.concat(folder.auctions().stream(), stores.keySet().stream())
                    .distinct()
                    .toList();
            auctionsHold = locked.hold();
        }
        return auctions;
    }

    Moment given() {
        return new Moment(Times.toNs(given.instant()), Optional.empty());
    }

    Client client() {
        return client;
    }

    public AccountFolder folder() {
        return folder;
    }

    BidStore store(Digest auction) {
        return stores.computeIfAbsent(auction, id -> new BidStore(folder.bids(id)));
    }
}
