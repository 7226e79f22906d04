package gavel.cli.desk;

import gavel.cli.Exit;
import gavel.cli.trade.TraderAction;
import gavel.client.Client;
import gavel.client.former.Trader;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "desk",
        description = "Serve a page for bidding, on this machine only, until stopped. Keep its address to yourself.",
        footer = "  gavel desk --account hydro")
public final class DeskCommand extends TraderAction {
    @Option(names = "--port", paramLabel = "N", description = "The port on 127.0.0.1. Default: any free one.")
    private int port;

    @Override
    protected Exit run(Client client, gavel.client.trader.Trader account) throws IOException, InterruptedException {
        Trader trader = new Trader(
                client, gavel.client.former.AccountFolder.open(account.folder().path()));
        if (port < 0 || port > 65_535) {
            throw new IllegalArgumentException("a port is from 1 to 65535, not " + port);
        }
        // So that a bid in the last seconds waits for no handshake.
        var _ = client.connect(client.cluster().shardOf(trader.name()));
        Auctions auctions = new Auctions(client, trader.folder());
        Desk desk = new Desk(client, trader, auctions);
        try (DeskServer server = new DeskServer();
                var _ = new Resender(desk, auctions)) {
            String address = server.listen(desk, port);
            print(Map.of("address", address), out -> out.println("The desk of " + trader.name() + ": " + address));
            Thread.currentThread().join();
        }
        return Exit.OK;
    }
}
