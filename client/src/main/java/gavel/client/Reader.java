package gavel.client;

import gavel.client.ask.Inquiry;
import gavel.client.ask.Paging;
import gavel.client.net.Call;
import gavel.client.net.Reply;
import gavel.client.read.Balances;
import gavel.client.read.Endings;
import gavel.client.read.EntrySearch;
import gavel.client.read.ResultWaits;
import gavel.client.read.Revealed;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Names;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Balance;
import gavel.protocol.api.Replies;
import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.HandoverProof;
import gavel.protocol.ledger.Stage;
import gavel.protocol.opening.LotShares;
import gavel.protocol.roll.Schedule;
import gavel.protocol.tally.Bulletin;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.ProvedLot;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Summary;
import gavel.protocol.tally.Win;
import gavel.wire.Digest;
import gavel.wire.MalformedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Reads from the cluster, trusting no single validator. What has a proof is verified against the cluster file, and the
 * rest is the word of 2q - n validators that hear a quorum. A future fails with a {@link ClusterException}.
 */
public final class Reader {
    private static final int ROW_STREAMS = 16;

    private static final String WAIT = "?waitMs=" + Inquiry.POLL.toMillis();
    private static final String COUNTED = "counted=1";

    private final Client client;
    private final Cluster cluster;
    private final Balances funds;
    private final Credential credential;
    private final Optional<Doubt> doubt;
    private final ResultWaits results;

    Reader(Client client, Credential credential, Optional<Doubt> doubt) {
        this.credential = credential;
        this.doubt = doubt;
        this.client = client;
        this.cluster = client.cluster();
        this.results = new ResultWaits(client, client.listings, credential, doubt);
        this.funds = new Balances(client, doubt);
    }

    /** A reader of confidential auctions too: of an account's own {@link #fates} with its key, and of all rows and shares with the exchange's. */
    public Reader as(SigningKey key) {
        return new Reader(client, new Credential.Key(key), doubt);
    }

    /** A reader for an outage. If only validators that hear no quorum answer, it takes their word and raises the doubt. */
    public Reader despite(Doubt doubt) {
        return new Reader(client, credential, Optional.of(doubt));
    }

    /** One process's own word, unverified. */
    public CompletableFuture<Status> status(int validator, int shard) {
        return client.find(validator, shard, Call.get(Urls.STATUS)).thenApply(reply -> reply.as(Status.class));
    }

    /** The time by the validators' clocks, as {@link gavel.client.clock.ClusterClock#estimateNs} has it. */
    public CompletableFuture<Long> clockNs() {
        return client.clock().estimateNs();
    }

    /** The cluster that this one has handed over to, if it has. */
    public CompletableFuture<Optional<Digest>> successor() {
        return byRoll(
                schedule -> Optional.of(schedule.successor()),
                () -> Futures.map(
                        inquire(0, Call.get(Urls.SUCCESSOR), this::successor)
                                .provenOrAgreed(said -> said.proof().isPresent()),
                        Replies.Successor::cluster));
    }

    /** The proof of this cluster's handover, if it has made one. */
    public CompletableFuture<Optional<HandoverProof>> handover() {
        return byRoll(
                schedule -> schedule.successor().isEmpty() ? Optional.of(Optional.empty()) : Optional.empty(),
                this::agreedHandover);
    }

    private CompletableFuture<Optional<HandoverProof>> agreedHandover() {
        return inquire(0, Call.get(Urls.withEdition(Urls.HANDOVER)), reply -> {
                    Optional<HandoverProof> proof =
                            reply.as(Replies.Handover.class).proof();
                    proof.ifPresent(signed -> signed.successor(cluster));
                    return proof;
                })
                .provenOrAgreed(Optional::isPresent);
    }

    /** Whether this cluster has yet to take over from the one before it. Until then it has no accounts and takes no order. */
    public CompletableFuture<Boolean> awaitsInheritance() {
        return cluster.roster().epoch() == 1
                ? CompletableFuture.completedFuture(false)
                : Futures.map(
                        ask(0, Call.get(Urls.INHERITANCE), Replies.Inheritance.class)
                                .lasting(said -> !said.awaited())
                                .agreed(),
                        Replies.Inheritance::awaited);
    }

    /** Whether a cluster before a handover had an auction of this name. */
    public CompletableFuture<Boolean> isInheritedName(String auction) {
        Call call = Call.get(Urls.inheritedName(Names.check("auction", auction)) + recovering("?"));
        return Futures.map(ask(0, call, Replies.InheritedName.class).agreed(), Replies.InheritedName::used);
    }

    /** Whether the exchange has revoked this key, or suspended its account. */
    public CompletableFuture<Replies.BarredKey> barredKey(VerifyingKey key) {
        return ask(0, Call.get(Urls.barredKey(key)), Replies.BarredKey.class).agreed();
    }

    /** The certified checkpoint that ends the log, if this validator has it. */
    public CompletableFuture<Optional<CertifiedCheckpoint>> finalState(int validator) {
        return client.call(validator, 0, Call.get(Urls.SUCCESSOR))
                .thenApplyAsync(reply -> successor(reply).proof());
    }

    private Replies.Successor successor(Reply reply) {
        Replies.Successor said = reply.as(Replies.Successor.class);
        return verified(
                said,
                said.proof().stream()
                        .allMatch(last -> said.cluster().isPresent()
                                && last.checkpoint().successor().equals(said.cluster())
                                && last.verify(cluster)));
    }

    /** Every auction, oldest first. */
    public CompletableFuture<List<AuctionInfo>> auctions() {
        return byRoll(
                schedule -> Optional.of(schedule.auctions()).filter(_ -> schedule.first() == 0), this::agreedAuctions);
    }

    private CompletableFuture<List<AuctionInfo>> agreedAuctions() {
        CompletableFuture<List<AuctionInfo>> agreed = Paging.list(
                from -> ask(
                                0,
                                Call.get(Urls.withEdition(Urls.AUCTIONS + "?from=" + from + recovering("&"))),
                                Replies.Auctions.class)
                        .agreed(),
                Replies.Auctions::auctions,
                Replies.Auctions::next);
        return Futures.then(
                agreed,
                all -> Futures.all(all.stream()
                        .map(info -> client.listings.confirmed(info, doubt))
                        .toList()));
    }

    /** The auction with this id, or else the latest with this name. */
    public CompletableFuture<AuctionInfo> auction(String nameOrId) {
        Names.check("auction", nameOrId);
        return byRoll(schedule -> schedule.find(nameOrId), () -> agreedAuction(nameOrId));
    }

    /**
     * A quorum's signatures include an honest one against as many liars as secrecy does, so a roll's auctions need not be {@link
     * gavel.client.read.Listings#confirmed confirmed}.
     */
    private <T> CompletableFuture<T> byRoll(
            Function<Schedule, Optional<T>> read, Supplier<CompletableFuture<T>> otherwise) {
        return Futures.then(
                client.rolls().schedule(),
                roll -> roll.flatMap(read)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(otherwise));
    }

    private CompletableFuture<AuctionInfo> agreedAuction(String nameOrId) {
        return Futures.then(agreed(askAbout(nameOrId), nameOrId), info -> client.listings.confirmed(info, doubt));
    }

    private Inquiry<AuctionInfo> askAbout(String nameOrId) {
        Call call = Call.get(Urls.withEdition(Urls.auction(Names.check("auction", nameOrId)) + recovering("?")));
        return inquire(0, call, reply -> {
            AuctionInfo info = reply.as(AuctionInfo.class);
            // Another auction would match its own listing, and may open sooner.
            return verified(
                    info, info.name().equals(nameOrId) || info.id().toString().equals(nameOrId));
        });
    }

    private CompletableFuture<AuctionInfo> agreed(Inquiry<AuctionInfo> asked, String nameOrId) {
        return Endings.agreed(
                client,
                asked,
                info -> info.hasEnded() && info.id().toString().equals(nameOrId),
                info -> Optional.of(info.id()).filter(_ -> info.stage() == Stage.SETTLED),
                () -> askAbout(nameOrId));
    }

    /** Completes once a quorum says that the listing with this id and name was cancelled. That holds against 13 liars. */
    public CompletableFuture<AuctionInfo> cancellation(AuctionInfo listing) {
        Inquiry<AuctionInfo> asked = inquire(0, Call.get(Urls.withEdition(Urls.auction(listing.id()))), reply -> {
            AuctionInfo info = reply.as(AuctionInfo.class);
            return verified(
                    info,
                    info.id().equals(listing.id())
                            && info.name().equals(listing.name())
                            && info.stage() == Stage.CANCELLED);
        });
        CompletableFuture<AuctionInfo> agreed =
                Futures.map(asked.lasting(_ -> true).ofAtLeast(cluster.quorum()).agreed(_ -> true), List::getFirst);
        return Futures.orElse(
                agreed,
                ClusterException.class::isInstance,
                () -> CompletableFuture.failedFuture(new ClusterException(
                        false,
                        "%d validators must confirm that the listing %s was cancelled, and fewer did"
                                .formatted(cluster.quorum(), listing.id()))));
    }

    /** One process's own word on an auction, unverified. */
    public CompletableFuture<AuctionInfo> auctionAt(int validator, int shard, String nameOrId) {
        return client.find(validator, shard, Call.get(Urls.withEdition(Urls.auction(Names.check("auction", nameOrId)))))
                .thenApply(reply -> reply.as(AuctionInfo.class));
    }

    /** Waits until the auction is settled or cancelled. */
    public CompletableFuture<AuctionInfo> end(Digest auction) {
        // Waiting for a result takes one validator and costs it nothing. A stage takes 2q - n, which must keep looking.
        CompletableFuture<ProvedLot> first = lot(auction, 0);
        CompletableFuture<AuctionInfo> end = Futures.then(first.handle((_, _) -> auction), this::agreedEnd);
        var _ = end.whenComplete((_, _) -> first.cancel(false));
        return end;
    }

    private CompletableFuture<AuctionInfo> agreedEnd(Digest auction) {
        Inquiry<AuctionInfo> asked = inquire(0, Call.get(Urls.withEdition(Urls.auction(auction) + WAIT)), reply -> {
            AuctionInfo info = reply.as(AuctionInfo.class);
            return verified(info, info.hasEnded() && info.id().equals(auction));
        });
        return agreed(asked.patiently(), auction.toString());
    }

    /** Reads that overlap or follow each other share one download, since a listing can take a slow line minutes. */
    public CompletableFuture<Listing> listing(Digest auction) {
        return client.listings.of(auction, doubt);
    }

    /** Waits for the result, for as long as the lots are sealed. It fails if the auction is cancelled. */
    public CompletableFuture<CertifiedResult> result(Digest auction) {
        return results.result(auction);
    }

    /**
     * Waits for the result, and gives all that the account has won. It is empty if the validator that was asked no longer has
     * that at hand. A confidential auction with divisible lots needs {@link #as the account's key}.
     */
    public CompletableFuture<Optional<List<Win>>> wins(AuctionInfo auction, String account) {
        return results.wins(auction, account);
    }

    /** Waits for the result from one validator, also while it is down, until the future is cancelled. */
    public CompletableFuture<CertifiedResult> resultFrom(int validator, Digest auction) {
        return results.resultFrom(validator, auction);
    }

    /** Waits for the result of the lot at this position in the listing. */
    public CompletableFuture<ProvedLot> lot(Digest auction, int lot) {
        return results.lot(auction, lot);
    }

    /** The same for several lots, in the order given, at little more than the cost of one. */
    public CompletableFuture<List<ProvedLot>> lots(Digest auction, List<Integer> lots) {
        return results.lots(auction, lots);
    }

    /** One lot's whole revealed set, in rank order. */
    public CompletableFuture<List<RevealedRow>> rows(ProvedLot lot) {
        return new Revealed(client, lot.summary(), credential).ofLot(lot);
    }

    /** One account's rows. Validators go through their whole shard for them, so it is slow. */
    public CompletableFuture<List<RevealedRow>> rows(CertifiedResult result, String account, SigningKey key) {
        return Futures.then(
                client.placements().of(result.auction()),
                placed -> Futures.orElse(
                        new Revealed(client, result.result().summary(), new Credential.Key(key))
                                .ofAccount(account, placed.shardOf(account)),
                        ClusterException.Archived.class::isInstance,
                        () -> Futures.then(
                                listing(result.auction()),
                                listing -> sift(result, listing, account, placed.shardOf(account)))));
    }

    /** Too few validators have the rows to vouch for an account's. One is enough to prove all of them, if they are public. */
    private CompletableFuture<List<RevealedRow>> sift(
            CertifiedResult result, Listing listing, String account, int shard) {
        if (listing.isConfidential()) {
            throw new ClusterException.Archived();
        }
        List<RevealedRow> own = new ArrayList<>();
        List<LotResult> lots = result.result().lots();
        return Futures.map(
                new Revealed(client, result.result().summary(), credential)
                        .rows(
                                shard,
                                0,
                                lots.size() - 1,
                                lots::get,
                                run -> run.stream()
                                        .filter(row -> row.account().equals(account))
                                        .forEach(own::add)),
                _ -> own);
    }

    /** What anyone may know of the bids on a confidential auction's lot. {@link Bulletin#of} gives the same from public rows. */
    public CompletableFuture<Bulletin> bulletin(ProvedLot lot) {
        return new Revealed(client, lot.summary(), credential).bulletin(lot);
    }

    /** A run of that bulletin's pages, with their proofs. */
    public CompletableFuture<Replies.Pages> bulletinPages(ProvedLot lot, int firstPage) {
        return new Revealed(client, lot.summary(), credential).bulletinPages(lot, firstPage);
    }

    /** A run of one shard's pages of a lot's revealed set, with their proofs. */
    public CompletableFuture<Replies.Pages> pages(ProvedLot lot, int shard, int firstPage) {
        return new Revealed(client, lot.summary(), credential)
                .pages(shard, new Replies.Place(lot.lot(), firstPage), lot.lot());
    }

    /**
     * Gives {@code sink} every row of one shard, in runs. A lot's runs come in rank order, but several lots
     * are read at once, from several threads. Completes after the last.
     */
    public CompletableFuture<Void> rows(CertifiedResult result, int shard, Consumer<List<RevealedRow>> sink) {
        List<LotResult> lots = result.result().lots();
        Revealed revealed = new Revealed(client, result.result().summary(), credential);
        int step = Math.ceilDiv(lots.size(), ROW_STREAMS);
        return CompletableFuture.allOf(IntStream.iterate(0, lot -> lot < lots.size(), lot -> lot + step)
                .mapToObj(lot -> revealed.rows(shard, lot, Math.min(lot + step, lots.size()) - 1, lots::get, sink))
                .toArray(CompletableFuture<?>[]::new));
    }

    /**
     * One validator's verified shares of one page of a lot's revealed set in one shard. {@link LotShares#open} opens a
     * quorum's.
     */
    public CompletableFuture<LotShares> shares(int validator, int shard, Digest auction, int lot, int page) {
        return credential
                .show(
                        client,
                        Call.get(Urls.shares(auction, lot) + "?page=" + page),
                        call -> client.placements().inShard(shard, auction, () -> client.call(validator, shard, call)))
                .thenApplyAsync(reply -> {
                    LotShares shares = reply.as(LotShares.class);
                    LotShares.Sealed sealed = shares.sealed();
                    boolean asked = shares.validator() == validator
                            && sealed.shard() == shard
                            && sealed.auction().equals(auction)
                            && sealed.lot() == lot;
                    return verified(shares, asked && shares.verify(cluster));
                });
    }

    /**
     * The final word on each slot, Revealed or Excluded, given a verified result's summary. It asks {@code shard} first, and
     * calls a slot excluded only once every shard has. {@link Bidding#fates} needs only the entries' own.
     */
    public CompletableFuture<List<Fate>> fates(Summary trusted, int shard, List<Digest> slots) {
        return new Revealed(client, trusted, credential).fatesAnywhere(shard, slots);
    }

    /**
     * The account's entries in an auction, before or after its close, whose slots are not among {@code knownSlots}, and the
     * validators' time. If a quorum answers, they include each that had a receipt when this was called, and may include
     * some that will never count. The future does not fail: what it gives says if there was no quorum.
     *
     * @param key the account's present one, or the one that the auction takes
     * @param patience after so long it gives what it has been shown
     */
    public CompletableFuture<FoundEntries> entries(
            AuctionInfo auction, String account, SigningKey key, Collection<Digest> knownSlots, Duration patience) {
        return entries(auction, account, key, SlotPrefixes.of(knownSlots), patience);
    }

    /** The same for a caller that keeps its slots' short form between reads. */
    public CompletableFuture<FoundEntries> entries(
            AuctionInfo auction, String account, SigningKey key, SlotPrefixes knownSlots, Duration patience) {
        return entries(auction, account, key, knownSlots, Extent.ALL, patience);
    }

    /** The same for a part of the entries. */
    public CompletableFuture<FoundEntries> entries(
            AuctionInfo auction,
            String account,
            SigningKey key,
            SlotPrefixes knownSlots,
            Extent extent,
            Duration patience) {
        CompletableFuture<FoundEntries> found = client.placements()
                .inShardOf(
                        account,
                        auction,
                        shard -> new EntrySearch(client, auction, shard, key, knownSlots, extent).start(patience));
        return auction.placement().isEmpty() ? found : found.exceptionally(FoundEntries::noneAfter);
    }

    /**
     * One account. {@code key} is its present one, one that an unsettled auction takes, or the exchange's. What is held lies between honest validators' views.
     * If too few answer to show that, it may be lower but never higher, which would stop the trader's bids at the check
     * of funds.
     */
    public CompletableFuture<AccountInfo> account(String account, SigningKey key) {
        return funds.account(account, key, "");
    }

    /** The same once the validators have counted every entry that has a receipt by now. In a rush that can take seconds. */
    public CompletableFuture<AccountInfo> countedAccount(String account, SigningKey key) {
        return funds.account(account, key, "?" + COUNTED);
    }

    /**
     * Every account's balance, for the exchange. What is held lies between honest validators' views, but may be lower
     * {@link #despite} a doubt.
     *
     * @param after an auction that has ended, and whose end the balances must include
     */
    public CompletableFuture<List<Balance>> balances(SigningKey exchange, Optional<Digest> after) {
        return funds.ofEveryShard(
                exchange, after.map(auction -> "&after=" + auction).orElse(""));
    }

    /** The same once the validators have counted every entry that has a receipt by now. */
    public CompletableFuture<List<Balance>> countedBalances(SigningKey exchange) {
        return funds.ofEveryShard(exchange, "&" + COUNTED);
    }

    /** The same for the accounts of one shard. */
    public CompletableFuture<List<Balance>> balances(SigningKey exchange, Optional<Digest> after, int shard) {
        return funds.balances(
                exchange, after.map(auction -> "&after=" + auction).orElse(""), shard);
    }

    /** Throws unless {@code sound}, so that an inquiry asks another validator. */
    public static <T> T verified(T answer, boolean sound) {
        if (!sound) {
            throw new MalformedException("its " + answer.getClass().getSimpleName() + " does not verify");
        }
        return answer;
    }

    /** A reader that takes a doubt also takes the word of validators that have restarted in the outage. */
    private String recovering(String separator) {
        return doubt.isPresent() ? separator + Urls.RECOVERING + "=1" : "";
    }

    private <T> Inquiry<T> ask(int shard, Call call, Class<T> type) {
        return inquire(shard, call, reply -> reply.as(type));
    }

    private <T> Inquiry<T> inquire(int shard, Call call, Function<Reply, T> read) {
        return new Inquiry<>(client, shard, call, read).despite(doubt);
    }
}
