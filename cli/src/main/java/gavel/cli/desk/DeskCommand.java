package gavel.cli.desk;

import gavel.cli.Exit;
import gavel.cli.trade.TraderAction;
import gavel.client.Client;
import gavel.client.trader.Trader;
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
    protected Exit run(Client client, Trader trader) throws IOException, InterruptedException {
        try (DeskServer server = new DeskServer();
                var _ = new Resender(trader)) {
            String address = server.listen(new Desk(client, trader), port);
            print(Map.of("address", address), out -> out.println("The desk of " + trader.name() + ": " + address));
            Thread.currentThread().join();
        }
        return Exit.OK;
    }
}
