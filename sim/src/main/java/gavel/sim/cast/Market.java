package gavel.sim.cast;

import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Linker;
import gavel.protocol.bid.Sealer;
import gavel.protocol.bid.Sealer.Bidder;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Invents a day's traders, auctions and bids. */
public final class Market {
    /** Above every ordinary amount, and itself never an amount. */
    public static final Money DEPOSIT = new Money((1L << 44) + 1);

    private final Capacity capacity;
    private Cluster cluster;
    private Optional<Cluster> former = Optional.empty();
    private final Dice dice;
    private final List<Trader> traders = new ArrayList<>();

    /** One for all auctions, as in the real client. It is given only receipts that have been verified. */
    private final Linker linker = new Linker(_ -> true);

    /** For dishonest bidders to copy. */
    private final List<Sale> earlier = new ArrayList<>();

    /** With whole lots only. */
    public Market(Cluster cluster, Dice dice) {
        this(cluster, new Capacity(0), dice);
    }

    public Market(Cluster cluster, Capacity capacity, Dice dice) {
        this.capacity = capacity;
        this.cluster = cluster;
        this.dice = dice;
        for (int left = dice.between(3, 12); left > 0; left--) {
            addTrader();
        }
    }

    /** One more to bid in the auctions that follow. */
    public Trader addTrader() {
        traders.add(newcomer());
        return traders.getLast();
    }

    /** A trader that has no part in any auction so far. */
    public Trader newcomer() {
        String account = "trader-" + traders.size() + "-" + dice.nextInt(1000);
        return new Trader(
                account,
                cluster.shardOf(account),
                SigningKey.generate(dice),
                SigningKey.generate(dice),
                SigningKey.generate(dice));
    }

    /** The auctions that follow are under this placement. One bid in ten is from a client that has missed it. */
    public void place(Cluster placed) {
        former = Optional.of(cluster);
        cluster = placed;
        traders.replaceAll(
                it -> new Trader(it.account(), placed.shardOf(it.account()), it.key(), it.nextKey(), it.lastKey()));
    }

    public Cluster cluster() {
        return cluster;
    }

    public Linker linker() {
        return linker;
    }

    public Capacity capacity() {
        return capacity;
    }

    public List<Trader> traders() {
        return List.copyOf(traders);
    }

    /** The trader that bids most, and often with the keys that would replace its first. */
    public Trader robbed() {
        return traders.getFirst();
    }

    /**
     * An auction with this many entries. Half are new bids, a third changes and withdrawals, and the rest flawed.
     *
     * @param rules those that its traders expect. An upgrade may come before its listing
     */
    public Sale roughSale(String name, long closesAtNs, int entries, Edition rules) {
        Drafting sale = drafting(name, closesAtNs);
        while (sale.count() < entries / 2) {
            sale.addNewBid(anyBidder(), rules);
        }
        while (sale.count() < entries) {
            if (dice.chance(0.65)) {
                sale.addChange(rules);
            } else {
                sale.addFlawedEntry();
            }
        }
        for (int left = capacity.sets(entries); left > 0; left--) {
            sale.addSet();
        }
        earlier.add(sale.finish());
        return earlier.getLast();
    }

    /** An auction with a sound bid for each of these, which needs no funds. */
    public Sale plainSale(String name, long closesAtNs, List<Trader> bidders) {
        Drafting sale = drafting(name, closesAtNs);
        bidders.forEach(trader -> sale.addFreeBid(new Bidder(trader.key(), trader.shard())));
        return sale.finish();
    }

    /** Now and then with a key that is not, or not yet, the account's, or for a shard that is not its own. */
    Bidder anyBidder() {
        Trader trader = dice.chance(0.1) ? robbed() : dice.pick(traders);
        SigningKey later = dice.chance(0.8) ? trader.nextKey() : trader.lastKey();
        return new Bidder(
                dice.chance(trader.equals(robbed()) ? 0.4 : 0.03) ? later : trader.key(),
                dice.chance(0.03)
                        ? dice.nextInt(cluster.shards())
                        : former.filter(_ -> dice.chance(0.1))
                                .map(it -> it.shardOf(trader.account()))
                                .filter(shard -> shard < cluster.shards())
                                .orElse(trader.shard()));
    }

    Stream<Bid> earlierBids() {
        return earlier.stream().flatMap(sale -> sale.bids().stream());
    }

    /** A bid's or a reserve's, of an earlier auction. */
    Optional<Ciphertext> anyEarlierCiphertext() {
        List<Ciphertext> all = Stream.concat(
                        earlierBids().filter(Bid::proved).map(bid -> bid.entry().ciphertext(0)),
                        earlier.stream()
                                .flatMap(sale -> sale.reserves().stream().map(Sale.Reserve::sealed)))
                .toList();
        return dice.some(all, 1).stream().findFirst();
    }

    private Drafting drafting(String name, long closesAtNs) {
        List<Listing.Lot> lots = IntStream.range(0, dice.between(1, 6))
                .mapToObj(lot -> capacity.lot("lot-" + lot))
                .toList();
        Listing listing = new Listing(name, Agenda.EPOCH_NS + closesAtNs, capacity.rules(), lots);
        return new Drafting(this, listing, new Sealer(cluster, listing.id(cluster)), dice);
    }
}
