package gavel.client;

import gavel.client.ask.Inquiry;
import gavel.client.ask.Paging;
import gavel.client.exchange.ReserveSealing;
import gavel.client.net.Call;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Names;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.AuctionKeys;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Payout;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Stage;
import gavel.protocol.legacy.InheritedNames;
import gavel.protocol.market.Capacity;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gives the exchange's orders under one of its keys. Each is safe to give again. {@link Orders} takes those that need several keys. Thread-safe. */
public final class Exchange {
    private final Client client;
    private final Cluster cluster;
    private final SigningKey key;
    private final Signing signing;

    Exchange(Client client, SigningKey key) {
        this(client, key, Optional.empty());
    }

    private Exchange(Client client, SigningKey key, Optional<Path> undecided) {
        this.client = client;
        this.cluster = client.cluster();
        this.key = key;
        this.signing = new Signing(client, key, new UndecidedOrders(cluster, key.verifyingKey(), undecided));
    }

    /** In an outage, an urgent order that one of these objects repeats is sent as it was first signed. A folder carries that over to later processes. */
    public Exchange keepingOrdersIn(Path folder) {
        return new Exchange(client, key, Optional.of(folder));
    }

    /**
     * Seals the reserves on this machine, one for each lot in order, and lists the auction. If it is listed already, the
     * outcome is a refusal unless this process listed it, with these reserves.
     */
    public CompletableFuture<Outcome> list(Listing listing, List<Money> reserves) {
        return list(ReserveSealing.terms(cluster, key, ReserveSealing.UNKEPT_SALT, listing, reserves), false);
    }

    /**
     * The same, and any later process with this folder can repeat it too.
     *
     * @param salts keeps a file for each auction. With that and the key a guess at the reserves can be checked, so keep it
     *     where the reserves are
     */
    public CompletableFuture<Outcome> list(Listing listing, List<Money> reserves, Path salts) {
        return list(listing, reserves, salts, false);
    }

    /** With {@code needsNewName} it fails with IllegalArgumentException if another listing has had the name, even a cancelled one. */
    public CompletableFuture<Outcome> list(Listing listing, List<Money> reserves, Path salts, boolean needsNewName) {
        byte[] salt = ReserveSealing.salt(salts, listing.id(cluster));
        return list(ReserveSealing.terms(cluster, key, salt, listing, reserves), needsNewName);
    }

    /**
     * Fails with IllegalArgumentException if a public listing would take the place of a confidential one, whose bids traders
     * carry over. {@link #list} does so too, but a postponement should ask before it cancels.
     */
    public static CompletableFuture<Listing> requireNoWiderDisclosure(Reader reader, Listing listing) {
        if (listing.isConfidential()) {
            return CompletableFuture.completedFuture(listing);
        }
        CompletableFuture<Listing> replaced = Futures.then(
                reader.auctions(),
                all -> all.reversed().stream()
                        .filter(auction -> auction.name().equals(listing.name()))
                        .findFirst()
                        .filter(latest -> latest.stage() != Stage.SETTLED)
                        .map(latest -> reader.listing(latest.id()))
                        .orElseGet(() -> CompletableFuture.completedFuture(listing)));
        return Futures.map(replaced, old -> {
            if (old.isConfidential()) {
                throw new IllegalArgumentException(
                        listing.name()
                                + " was listed as confidential, and its bids would be carried over and published. Keep --disclosure confidential, or choose another name");
            }
            return listing;
        });
    }

    /** Ends an auction without a result, if that is logged before its close entry. */
    public UrgentOrder cancel(Digest auction, String reason) {
        return signing.urgently(new Instruction.Cancel(auction, reason));
    }

    /** The same for one that is to be listed again with this close. Its lots keep their room until then. */
    public UrgentOrder cancel(AuctionInfo auction, String reason, long newCloseNs) {
        return signing.urgently(new Instruction.Cancel(auction.id(), Optional.of(newCloseNs), reason));
    }

    /** Takes the lots at these positions out of an auction, if that is signed before its close and logged before its cuts. */
    public UrgentOrder withdrawLots(Digest auction, Collection<Integer> lots) {
        return signing.urgently(new Instruction.WithdrawLots(
                auction, lots.stream().distinct().sorted().toList()));
    }

    /** Changes what divisible lots offer, under the same conditions. All bids stand. */
    public UrgentOrder amend(Digest auction, Collection<Capacity.Level> lots) {
        return signing.urgently(new Instruction.Amend(auction, Capacity.Level.merge(List.of(), lots)));
    }

    /** Bars an account, also from the open auctions that its {@link Outcome.Barred} says it reached. */
    public UrgentOrder suspend(String account) {
        return signing.urgently(new Instruction.Suspend(account, true));
    }

    /** Ends a suspension for later auctions. */
    public CompletableFuture<Outcome> readmit(String account) {
        return order(new Instruction.Suspend(account, false));
    }

    public CompletableFuture<Replies.BarDates> barDates(String account) {
        return ask(Urls.barDates(Names.check("account", account)), Replies.BarDates.class, Optional.empty());
    }

    /**
     * Revokes every key of the account but this one, also in the open auctions that its {@link Outcome.Barred} names. After
     * {@link Outcome.Crossed} the account has no key until this is called again.
     */
    public UrgentOrder revoke(String account, VerifyingKey replacement) {
        return signing.urgently(new Instruction.Revoke(account, replacement));
    }

    /** Ends a key that the root has granted, ahead of that key's orders. The root signs this, or the key itself. */
    public UrgentOrder revokeKey(String name) {
        return signing.urgently(new Instruction.RevokeKey(name));
    }

    /**
     * The validators of which some process does not say, within a few seconds, that it has logged the auction's cancellation.
     * Liars could show such a process a log in which the auction closes, and get its shares.
     */
    public CompletableFuture<List<Integer>> validatorsWithoutCancellation(Digest auction) {
        return Futures.then(
                client.placements().present().handle((placed, _) -> Optional.ofNullable(placed)),
                placed -> placed.map(it -> validatorsWithoutCancellation(auction, it.shards()))
                        // There may be shards that it knows nothing of.
                        .orElseGet(() -> CompletableFuture.completedFuture(
                                IntStream.rangeClosed(1, cluster.size()).boxed().toList())));
    }

    private CompletableFuture<List<Integer>> validatorsWithoutCancellation(Digest auction, int shards) {
        List<CompletableFuture<Optional<Integer>>> doubts = new ArrayList<>();
        for (int validator = 1; validator <= cluster.size(); validator++) {
            Optional<Integer> doubt = Optional.of(validator);
            for (int shard = 0; shard < shards; shard++) {
                doubts.add(client.reader()
                        .auctionAt(validator, shard, auction.toString())
                        .thenApply(info -> doubt.filter(_ -> info.stage() != Stage.CANCELLED))
                        .orTimeout(Orders.HOLDER_PATIENCE_S, TimeUnit.SECONDS)
                        .exceptionally(_ -> doubt));
            }
        }
        return Futures.map(
                Futures.all(doubts),
                all -> all.stream().flatMap(Optional::stream).distinct().toList());
    }

    /** Which of an account's keys count in an auction, which may have ended. */
    public CompletableFuture<AuctionKeys> keys(Digest auction, String account) {
        return ask(Urls.keys(auction, Names.check("account", account)), AuctionKeys.class, Optional.empty());
    }

    /** The payouts that wait and the latest that were made, oldest first: all of them, or those with one reference. */
    public CompletableFuture<List<Payout>> payouts(Optional<String> reference) {
        return payouts(reference, Optional.empty());
    }

    /** The same for an outage, as {@link Reader#despite} reads. */
    public CompletableFuture<List<Payout>> payouts(Optional<String> reference, Doubt doubt) {
        return payouts(reference, Optional.of(doubt));
    }

    private CompletableFuture<List<Payout>> payouts(Optional<String> reference, Optional<Doubt> doubt) {
        String filter = reference
                .map(name -> "&reference=" + Names.check("reference", name))
                .orElse("");
        return Paging.list(
                from -> ask(Urls.PAYOUTS + "?from=" + from + filter, Replies.Payouts.class, doubt),
                Replies.Payouts::payouts,
                Replies.Payouts::next);
    }

    /**
     * Signs the instruction once a quorum is up, and sends it until its outcome is certain or the future is cancelled. From
     * that outcome on, no order on the same {@link Instruction#topic} that was signed earlier takes effect. An urgent one
     * that validators already hold is logged first.
     */
    public CompletableFuture<Outcome> order(Instruction instruction) {
        return signing.withQuorum(instruction);
    }

    /**
     * Tells the ledger the names of earlier clusters' auctions, which it needs once if an earlier release made a handover.
     *
     * @param older those of the clusters before its predecessor, whose own are read from this cluster's log
     */
    public CompletableFuture<Outcome> recall(List<String> older) {
        return Futures.then(loggedNames(new InheritedNames(), 1), logged -> {
            List<String> all = Stream.concat(older.stream(), logged.stream()).toList();
            return order(
                    new Instruction.Recall(all.subList(Math.max(0, all.size() - Ledger.MAX_AUCTIONS), all.size())));
        });
    }

    private CompletableFuture<List<String>> loggedNames(InheritedNames names, long height) {
        return Futures.then(
                client.auditReader().blocks(height, height, new Credential.Key(key)),
                blocks -> names.after(blocks.getFirst())
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> loggedNames(names, height + 1)));
    }

    private CompletableFuture<Outcome> list(Instruction.ListAuction terms, boolean needsNewName) {
        Listing listing = terms.listing();
        Outcome other = new Outcome.Refused(Refusal.OTHER_RESERVES, listing.name());
        Supplier<CompletableFuture<Outcome>> order = () -> signing.withQuorum(
                terms,
                () -> Futures.then(
                        requireNoWiderDisclosure(client.reader(), listing),
                        _ -> needsNewName ? requireNewName(listing) : CompletableFuture.completedFuture(listing)));
        return Futures.then(
                knowingNames(order),
                outcome -> outcome instanceof Outcome.Repeated
                        ? Futures.map(areListed(terms), same -> same ? outcome : other)
                        : CompletableFuture.completedFuture(outcome));
    }

    private CompletableFuture<Listing> requireNewName(Listing listing) {
        Digest id = listing.id(cluster);
        return Futures.map(client.reader().auctions(), all -> {
            if (all.stream()
                    .anyMatch(it -> it.name().equals(listing.name()) && !it.id().equals(id))) {
                throw new IllegalArgumentException("nothing was listed: " + listing.name() + " has been listed before");
            }
            return listing;
        });
    }

    /** The second cluster has every name that it needs in its own log, so nobody has to be asked for them. */
    private CompletableFuture<Outcome> knowingNames(Supplier<CompletableFuture<Outcome>> order) {
        return Futures.then(
                order.get(),
                outcome -> outcome.isRefused(Refusal.NAMES_UNKNOWN)
                                && cluster.roster().epoch() == 2
                        ? Futures.then(recall(List.of()), _ -> order.get())
                        : CompletableFuture.completedFuture(outcome));
    }

    private CompletableFuture<Boolean> areListed(Instruction.ListAuction terms) {
        return Futures.map(
                ask(Urls.terms(terms.listing().id(cluster)), Replies.Terms.class, Optional.empty()),
                listed -> listed.digest().equals(terms.digest()));
    }

    private <T> CompletableFuture<T> ask(String url, Class<T> type, Optional<Doubt> doubt) {
        return client.withPass(
                Call.get(url),
                key,
                call -> new Inquiry<>(client, 0, call, reply -> reply.as(type))
                        .despite(doubt)
                        .agreed());
    }
}
