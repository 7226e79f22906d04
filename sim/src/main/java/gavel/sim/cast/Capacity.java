package gavel.sim.cast;

import gavel.protocol.Listing;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.Disclosure;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.protocol.market.Ties;
import gavel.sim.world.Dice;
import java.util.List;

/** Makes every third day a market for megawatts, with sets, and ten days in each hundred confidential. It has dice of its own, so that it changes no other day. */
public final class Capacity {
    private final boolean forSale;
    private final Disclosure disclosure;
    private final Dice dice;

    public Capacity(long seed) {
        this(seed, seed % 3 == 2);
    }

    public Capacity(long seed, boolean forSale) {
        this.forSale = forSale;
        this.disclosure = seed % 100 >= 84 && seed % 100 < 94 ? Disclosure.CONFIDENTIAL : Disclosure.PUBLIC;

        this.dice = new Dice(~seed);
    }

    MarketRules rules() {
        return forSale
                ? new MarketRules(
                        dice.pick(List.of(Ties.values())), dice.pick(List.of(Collateral.values())), disclosure)
                : new MarketRules(Ties.EARLIEST, Collateral.DEPOSIT, disclosure);
    }

    /** The offers reach from less than any tie to more than all ask for, and the minutes make charges round. */
    Listing.Lot lot(String name) {
        Listing.Lot lot = Listing.Lot.named(name);
        return forSale && dice.chance(0.8)
                ? lot.with(Product.megawatts(dice.pick(List.of(1, 4, 7, 11, 20, 200)), dice.pick(List.of(7, 15, 30))))
                : lot;
    }

    /** Now and then one that the lot does not take. */
    int quantity(Listing.Lot lot) {
        return forSale && lot.isDivisible() == dice.chance(0.97) ? dice.between(1, 6) : 0;
    }

    /** The lots that the exchange tries to take out at about the close. */
    public List<Integer> tripped(Sale sale) {
        return forSale && dice.chance(0.3)
                ? List.of(dice.nextInt(sale.listing().lots().size()))
                : List.of();
    }

    /** How many sets an auction of this size has beside its single entries. */
    int sets(int entries) {
        return forSale ? entries / 12 : 0;
    }

    /** For a price that is sealed again. */
    int mostlyKeep(int megawatts, Listing.Lot lot) {
        return dice.chance(0.7) ? megawatts : quantity(lot);
    }

    @Override
    public String toString() {
        return forSale ? "megawatts" : "whole lots";
    }
}
