package gavel.protocol;

import gavel.protocol.market.Capacity;
import gavel.protocol.market.Delivery;
import gavel.protocol.market.Disclosure;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.wire.Added;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The public terms of an auction. A bid names a lot by its position here.
 *
 * @param closeNs nanoseconds since 1970, UTC
 * @param rules empty for the default ones, so that a listing has one encoding. Read them with {@link #market}
 */
public record Listing(String name, long closeNs, @Added Optional<MarketRules> rules, List<Lot> lots) {
    public static final int MAX_LOTS = 50_000;

    /** The same if any lot has a {@link Product}. Such lots are larger, and the listing and the result must each fit one message. */
    public static final int MAX_LOTS_WITH_PRODUCTS = 28_000;

    /** The most divisible lots times shards. A result has a number for each, and its settlement must fit a block. */
    public static final int MAX_MARGINS = 1_000_000;

    private static final Domain ID = new Domain("auction");

    /**
     * One thing for sale.
     *
     * @param deposit what clients put down unless told otherwise
     * @param lowest with {@code highest}, the range outside which a client takes an amount for a slip
     */
    public record Lot(
            String name, @Added Optional<Product> product, Optional<Money> deposit, Money lowest, Money highest) {
        public Lot {
            Names.checkLot(name);
            if (lowest.compareTo(highest) > 0) {
                throw new IllegalArgumentException("the lowest price of lot " + name + " is above its highest");
            }
        }

        public Lot(String name, Optional<Money> deposit, Money lowest, Money highest) {
            this(name, Optional.empty(), deposit, lowest, highest);
        }

        public static Lot named(String name) {
            return new Lot(name, Optional.empty(), Money.ZERO, Money.MAX);
        }

        public Lot with(Product delivered) {
            return new Lot(name, Optional.of(delivered), deposit, lowest, highest);
        }

        /** As listed, which an amendment may have changed. It is also 0 for a lot that is sold whole. */
        public int offeredMw() {
            return product.flatMap(Product::quantity).orElse(0);
        }

        /** The same divisible lot with another offer. */
        public Lot offering(int mw) {
            return with(product.orElseThrow().offering(mw));
        }

        public boolean isDivisible() {
            return product.isPresent() && product.get().quantity().isPresent();
        }

        /** Whether a bid on it may have this quantity, where 0 is none. Any other bid counts as one that does not open. */
        public boolean takes(int quantityMw) {
            return isDivisible() ? quantityMw >= 1 && quantityMw <= Product.MAX_MW : quantityMw == 0;
        }

        /** Empty for a lot that is sold whole, whose amounts are money as they are. */
        public Optional<Delivery> delivery() {
            return product.filter(_ -> isDivisible()).map(sold -> new Delivery(sold.minutes()));
        }
    }

    public Listing {
        Names.check("auction", name);
        lots = List.copyOf(lots);
        if (closeNs <= 0) {
            throw new IllegalArgumentException("the close must be after 1970");
        }
        if (lots.isEmpty() || lots.size() > MAX_LOTS) {
            throw new IllegalArgumentException("an auction has 1 to " + MAX_LOTS + " lots, not " + lots.size());
        }
        if (lots.size() > MAX_LOTS_WITH_PRODUCTS
                && lots.stream().anyMatch(lot -> lot.product().isPresent())) {
            throw new IllegalArgumentException("an auction whose lots have a quantity or a delivery has at most "
                    + MAX_LOTS_WITH_PRODUCTS + " lots, not " + lots.size());
        }
        if (rules.equals(Optional.of(MarketRules.DEFAULT))) {
            throw new IllegalArgumentException("a listing leaves the default rules out");
        }
        Set<String> names = new HashSet<>();
        for (Lot lot : lots) {
            if (!names.add(lot.name())) {
                throw new IllegalArgumentException("lot " + lot.name() + " is listed twice");
            }
        }
    }

    public Listing(String name, long closeNs, MarketRules market, List<Lot> lots) {
        this(name, closeNs, Optional.of(market).filter(chosen -> !chosen.equals(MarketRules.DEFAULT)), lots);
    }

    public Listing(String name, long closeNs, List<Lot> lots) {
        this(name, closeNs, MarketRules.DEFAULT, lots);
    }

    public boolean isConfidential() {
        return market().disclosure() == Disclosure.CONFIDENTIAL;
    }

    public MarketRules market() {
        return rules.orElse(MarketRules.DEFAULT);
    }

    public boolean hasDivisibleLots() {
        return lots.stream().anyMatch(Lot::isDivisible);
    }

    /** Its lots, each with what it offers after these amendments. */
    public List<Lot> lots(Capacity capacity) {
        List<Lot> amended = new ArrayList<>(lots);
        capacity.amended()
                .forEach(it -> amended.set(it.lot(), lots.get(it.lot()).offering(it.mw())));
        return List.copyOf(amended);
    }

    /** The auction id. The cluster's id covers the key, its epoch and the shard count. */
    public Digest id(Cluster cluster) {
        return ID.hash(cluster.id(), this);
    }
}
