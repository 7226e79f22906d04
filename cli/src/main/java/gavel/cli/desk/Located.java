package gavel.cli.desk;

import gavel.client.Client;
import gavel.client.trader.Trader;
import gavel.protocol.api.AuctionInfo;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;

/** An auction, and the way to the cluster that has it. */
record Located(Client client, Trader trader, AuctionInfo auction) {
    static Optional<Located> among(List<AuctionInfo> auctions, Digest id, Client client, Trader trader) {
        return auctions.reversed().stream()
                .filter(auction -> auction.id().equals(id))
                .findFirst()
                .map(auction -> new Located(client, trader, auction));
    }
}
