package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Balance;
import gavel.protocol.market.Collateral;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * What an account can still bid with. Its balance alone does not tell, since validators cannot see an exposure.
 *
 * @param free empty, like the exposure, if the folder cannot read every amount under a credit limit
 * @param exposure the most that the bids under credit limits could be charged, if any auction has such a limit
 * @param excess as in {@link Caveats}
 * @param doubt the same
 */
public record Means(Optional<Money> free, Optional<Money> exposure, Optional<Money> excess, Optional<String> doubt) {
    private record Part(Optional<Money> exposure, Caveats caveats, boolean isHidden) {}

    /** Reads the bids under credit limits, and all others too if a waiting payout's money may be serving them. */
    public static Means read(Trader trader, AccountInfo account, List<AuctionInfo> auctions) {
        return of(trader, account, auctions, auction -> Survey.await(auction.survey.start(Survey.Depth.WHOLE)));
    }

    /** The same for a folder that has just taken the extract that shows this account. It asks nothing. */
    public static Means stored(Trader trader, AccountInfo account, List<AuctionInfo> auctions) {
        return of(trader, account, auctions, auction -> auction.survey.last());
    }

    private static Means of(
            Trader trader, AccountInfo account, List<AuctionInfo> auctions, Function<OwnAuction, Survey.Reading> read) {
        Balance balance = account.balance();
        boolean mayExceed = balance.held().compareTo(balance.funds()) > 0;
        List<Part> parts = auctions.stream()
                .filter(auction -> account.admission(auction.id()).isPresent())
                .filter(auction ->
                        trader.bids(auction).listing().market().collateral() == Collateral.LIMIT || mayExceed)
                .map(auction -> trader.auction(auction.id()))
                .map(auction -> part(auction, read.apply(auction)))
                .toList();
        Optional<Money> exposure = parts.stream()
                .flatMap(it -> it.exposure().stream())
                .reduce((one, other) -> new Money(Math.min(Money.MAX_CENTS, one.cents() + other.cents())));
        Money free = new Money(
                Math.max(0, balance.free().cents() - exposure.orElse(Money.ZERO).cents()));
        boolean known = parts.stream()
                .noneMatch(it -> it.isHidden() || it.caveats().alerts().contains(Caveats.UNKNOWN_EXPOSURE));
        return new Means(
                Optional.of(free).filter(_ -> known),
                exposure.filter(_ -> known),
                parts.stream().flatMap(it -> it.caveats().excess().stream()).findFirst(),
                parts.stream().flatMap(it -> it.caveats().doubt().stream()).findFirst());
    }

    private static Part part(OwnAuction auction, Survey.Reading reading) {
        auction.sender.collect();
        List<String> unwritten = auction.trader.stores.flush();
        return auction.look(view -> new Part(
                auction.exposure(view),
                auction.caveats(view, reading, List.of(), unwritten),
                reading.refusal().isPresent() && view.present().hasLimit()));
    }
}
