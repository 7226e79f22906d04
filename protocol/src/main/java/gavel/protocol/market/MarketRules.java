package gavel.protocol.market;

/** What the exchange chooses for a whole auction when it lists it. */
public record MarketRules(Ties ties, Collateral collateral, Disclosure disclosure) {
    public static final MarketRules DEFAULT = new MarketRules(Ties.EARLIEST, Collateral.DEPOSIT, Disclosure.PUBLIC);

    public MarketRules(Ties ties, Collateral collateral) {
        this(ties, collateral, Disclosure.PUBLIC);
    }
}
