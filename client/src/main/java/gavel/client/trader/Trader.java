package gavel.client.trader;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Doubt;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.read.Watch;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.Own;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Win;
import gavel.wire.Digest;
import java.math.BigInteger;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * One account at work on one cluster. Thread-safe. A mistake in what is asked throws IllegalArgumentException, and
 * trouble with the cluster throws {@link ClusterException}.
 */
public final class Trader {
    private static final int PRACTICE_BIDS = 1_024;
    private static final AtomicBoolean LOADED = new AtomicBoolean();
    private static final AtomicBoolean WARMED = new AtomicBoolean();

    final Client client;
    final Homes homes;
    final boolean writeOnly;
    final Keys keys;
    final Stores stores;
    final Catalogue catalogue;
    final AtomicReference<Optional<Extracts.Ahead>> ahead = new AtomicReference<>(Optional.empty());

    /** The auctions of the books that are being set, once for each. */
    final Collection<Digest> booksUnderWay = new ConcurrentLinkedQueue<>();

    private final AccountFolder folder;
    private final Supplier<Arrival> arrivals;
    private final PerListing<OwnAuction> auctions = new PerListing<>(id -> new OwnAuction(this, id));

    private volatile Optional<Watch> latestWatch = Optional.empty();

    public Trader(Client client, AccountFolder folder) {
        this(client, folder, folder::arrive);
    }

    /** @param arrivals gives each request its place, for a process that had its request before it had a trader */
    public Trader(Client client, AccountFolder folder, Supplier<Arrival> arrivals) {
        this(client, folder, arrivals, false);
    }

    private Trader(Client client, AccountFolder folder, Supplier<Arrival> arrivals, boolean writeOnly) {
        this.client = client;
        this.folder = folder;
        this.arrivals = arrivals;
        this.writeOnly = writeOnly;
        this.keys = new Keys(folder);

        this.catalogue =
                new Catalogue(folder.auctions().resolve(client.cluster().id() + ".cache"));
        this.homes = new Homes(client, folder, catalogue);
        this.stores = new Stores(folder, homes, catalogue);
    }

    /** One whose amounts nobody can read back with the key. Only its own folder has them until the close. */
    public static Trader writeOnly(Client client, AccountFolder folder) {
        return new Trader(client, folder, folder::arrive, true);
    }

    public String name() {
        return folder.name();
    }

    public AccountFolder folder() {
        return folder;
    }

    /** Asks with a key that the cluster takes. The client's connections then prove the account with that key. */
    public AccountInfo account() {
        return account(client.reader()::account);
    }

    /** The same for an outage, as {@link Reader#despite} reads. */
    public AccountInfo account(Doubt doubt) {
        return account(client.reader().despite(doubt)::account);
    }

    /** The account once the validators have counted every bid and change that has a receipt by now. */
    public AccountInfo countedAccount() {
        return account(client.reader()::countedAccount);
    }

    /** The same for an outage. */
    public AccountInfo countedAccount(Doubt doubt) {
        return account(client.reader().despite(doubt)::countedAccount);
    }

    /** Asks the cluster for every auction, oldest first, and keeps the answer for {@link #knownAuctions}. */
    public List<AuctionInfo> auctions() {
        return auctions(client.reader());
    }

    /** The same for an outage. */
    public List<AuctionInfo> auctions(Doubt doubt) {
        return auctions(client.reader().despite(doubt));
    }

    private List<AuctionInfo> auctions(Reader reader) {
        List<AuctionInfo> listed = Futures.await(reader.auctions());
        catalogue.hear(listed);
        letGoOfPast();
        return listed;
    }

    /** The same for choosing where to bid. Of those that ended long ago it may give what the folder heard then. */
    public List<AuctionInfo> auctionsToBidIn() {
        Optional<Extracts.Ahead> read = new Extracts(this).readAhead();
        ahead.set(read);
        return read.isPresent() ? catalogue.all() : auctions();
    }

    /** Brings the folder and the known auctions up to date by one extract, if one comes and the folder's key may read. */
    public Optional<Extract> refresh() {
        keys.reload();
        Extracts extracts = new Extracts(this);
        Optional<Extracts.Shown> shown = extracts.read(Extracts.FEW);
        return shown.map(Extracts.Shown::extract)
                .filter(extract -> extracts.keep(extract.schedule().auctions(), shown));
    }

    void letGoOfPast() {
        homes.keepLatest();
        Set<Digest> over = catalogue.over();
        auctions.letGo(over);
        stores.letGo(over);
    }

    /**
     * Has one validator keep the folder, the known auctions and the validators' time current, until the watch is closed. That takes
     * one request, and each push bears a quorum's signatures.
     *
     * @param prompt whether a change is to show at once, as on a page. Otherwise it shows within 12 s
     * @param changed runs after each push that may have changed something, on a thread of its own
     */
    public Watch watch(boolean prompt, Runnable changed) {
        Watch watch = new Watch(client, client.cluster().shardOf(name()), prompt, new Watching(this, changed));
        latestWatch = Optional.of(watch);
        return watch.start();
    }

    /** Until the client is closed, unless the program has chosen a watch of its own. */
    synchronized void keepCurrent() {
        if (openWatch().isEmpty()) {
            var _ = watch(false, () -> {});
        }
    }

    Optional<Watch> openWatch() {
        return latestWatch.filter(watch -> !watch.isClosed());
    }

    /** The account as an extract has it that the folder has taken, with what the folder's bids hold, if it can read them all. */
    public Optional<AccountInfo> account(Extract current) {
        return current.own()
                .map(Own::account)
                .filter(info -> info.admissions().stream()
                        .allMatch(it -> current.holding(it.auction()).isPresent()))
                .map(info -> new AccountInfo(info.balance().withHeld(held(info)), info.admissions()));
    }

    private Money held(AccountInfo account) {
        return Funds.capped(account.admissions().stream()
                .map(it -> auction(it.auction())
                        .look(view -> view.present().hasLimit()
                                ? BigInteger.ZERO
                                : view.present().holdings().cents()))
                .reduce(BigInteger.ZERO, BigInteger::add));
    }

    /** As the folder last heard them. It asks nothing, so it serves in an outage. */
    public List<AuctionInfo> knownAuctions() {
        return catalogue.all();
    }

    /** The known auctions where {@link Bids#resend} has something to do. It asks nothing. */
    public List<AuctionInfo> unfinished() {
        Set<Digest> over = catalogue.over();
        return knownAuctions().stream()
                .filter(auction -> !over.contains(auction.id()) && new Bids(auction(auction.id())).hasUnfinished())
                .toList();
    }

    /** It asks nothing. All calls about one auction share their reads, writes and requests. */
    public Bids bids(AuctionInfo auction) {
        catalogue.hear(auction);
        OwnAuction own = auction(auction.id());
        if (auction.stage() == Stage.OPEN) {
            var _ = own.sender.bidding();
        }
        return new Bids(own);
    }

    /** Has the JVM compile the sealing of bids, on another thread. It is optional, and shortens the first call with many. */
    public void warmUp() {
        warmUp(PRACTICE_BIDS);
    }

    /** The same with so many practice bids, of which a thousand take about half a second. Only a process's first call does anything. */
    public void warmUp(int bids) {
        if (!WARMED.getAndSet(true)) {
            Thread.ofPlatform().daemon().start(() -> Sealing.practise(client.cluster(), bids));
        }
    }

    /** For a process that is about to give its one instruction: it reads the folder and loads the sealing, while validators are asked. */
    public void preload() {
        // Whatever fails here fails again for the instruction, which reports it.
        var _ = CompletableFuture.runAsync(this::unfinished, Thread::startVirtualThread);
        if (!LOADED.getAndSet(true)) {
            var _ = CompletableFuture.runAsync(() -> Sealing.practise(client.cluster(), 1), Thread::startVirtualThread);
        }
    }

    /** What the account won and owes, lot by lot, as a quorum has signed it. It waits for the result. The curtailments are those
     * that {@code auction} shows, so read that anew to see later ones. */
    public List<Award> awards(AuctionInfo auction) {
        Listing listing = bids(auction).listing();
        List<Award> won = signedWins(auction, listing)
                .map(wins -> wins.isEmpty() ? List.<Award>of() : signedAwards(auction, listing, wins))
                .orElseGet(() -> awards(auction, result(auction)));
        return Award.curtailed(
                won,
                listing,
                auction.capacity(),
                lots -> Futures.await(client.reader().lots(auction.id(), lots)));
    }

    /** Another machine may have changed a bid whose reference this folder has, and only a read finds its new slot. */
    private List<Award> signedAwards(AuctionInfo auction, Listing listing, List<Win> wins) {
        List<OwnBid> stored = bids(auction).stored();
        Set<Digest> known = stored.stream().map(OwnBid::slot).collect(Collectors.toSet());
        boolean lacksOne = stored.stream().anyMatch(bid -> !bid.reference().isEmpty())
                && wins.stream().flatMap(win -> win.bids().stream()).anyMatch(bid -> !known.contains(bid.slot()));
        return Award.of(
                listing,
                wins,
                lacksOne ? bids(auction).recent().statement(Progress.NONE).bids() : stored);
    }

    /** The results of the lots in {@link #awards}. */
    public List<LotResult> winnings(AuctionInfo auction) {
        Set<String> won =
                awards(auction).stream().map(award -> award.lot().name()).collect(Collectors.toSet());
        return result(auction).result().lots().stream()
                .filter(lot -> won.contains(lot.lot()))
                .toList();
    }

    /** A refusal is left to the longer way, which knows more about keys and says why it fails. */
    private Optional<List<Win>> signedWins(AuctionInfo auction, Listing listing) {
        try {
            return listing.isConfidential() && listing.hasDivisibleLots()
                    ? keys.withAny(key -> Futures.await(client.reader().as(key).wins(auction, name())))
                    : Futures.await(client.reader().wins(auction, name()));
        } catch (ClusterException e) {
            if (!e.isRefusal()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private CertifiedResult result(AuctionInfo auction) {
        return Futures.await(client.reader().result(auction.id()));
    }

    private List<Award> awards(AuctionInfo auction, CertifiedResult result) {
        Listing listing = bids(auction).listing();
        List<LotResult> results = result.result().lots();
        try {
            // Rows are asked for only once the auction is known to have settled, and the caller's word of it may be
            // older.
            List<OwnBid> own = listing.hasDivisibleLots()
                    ? bids(Futures.await(client.reader().end(auction.id()))).refresh(Progress.NONE)
                    : bids(auction).stored();
            return Award.of(name(), listing, results, own);
        } catch (ClusterException.Archived _) {
            List<RevealedRow> rows =
                    keys.withAny(key -> Futures.join(client.reader().rows(result, name(), key)));
            return Award.of(name(), listing, results, rows, bids(auction).stored());
        }
    }

    /** Of one that the catalogue has heard of. */
    OwnAuction auction(Digest id) {
        return auctions.of(id);
    }

    Sender sender(Digest auction) {
        return auction(auction).sender;
    }

    Sealing sealing(Digest auction) {
        return new Sealing(
                client.cluster(),
                auction,
                homes.in(auction),
                keys.newestFirst(),
                entries -> sender(auction).sign(entries));
    }

    Arrival arrive() {
        return arrivals.get();
    }

    private AccountInfo account(BiFunction<String, SigningKey, CompletableFuture<AccountInfo>> read) {
        keys.reload();
        AccountInfo account = keys.withAny(key -> {
            AccountInfo answer = Futures.await(read.apply(name(), key));
            client.identify(name(), key);
            return answer;
        });
        catalogue.hear(account);
        return account;
    }
}
