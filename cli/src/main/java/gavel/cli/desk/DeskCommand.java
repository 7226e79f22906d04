package gavel.cli.desk;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.trade.TraderAction;
import gavel.client.Client;
import gavel.client.trader.Trader;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "desk",
        description = "Serve a page for bidding, on this machine only, until stopped. Keep its address to yourself.",
        footer = "  gavel desk --account hydro")
public final class DeskCommand extends TraderAction {
    @Option(names = "--port", paramLabel = "N", description = "The port on 127.0.0.1. Default: any free one.")
    private int port;

    private final Shifts shifts = new Shifts();
    /** It outlasts a handover, so that the page and programs keep their address. */
    private @Nullable DeskServer server;

    @Override
    protected Exit run() throws Exception {
        try {
            return super.run();
        } finally {
            if (server != null) {
                server.close();
            }
        }
    }

    @Override
    protected Exit run(Client client, Trader trader) throws IOException, InterruptedException {
        shifts.begin(new Desk(client, trader, shifts));
        if (server == null) {
            server = new DeskServer();
            String address = server.listen(shifts::current, port);
            print(Map.of("address", address), out -> out.println("The desk of " + trader.name() + ": " + address));
        }
        try (var _ = new Resender(trader)) {
            do {
                shifts.awaitDoubt();
            } while (!advance(client));
        }
        throw new Failure(Exit.FAILED, "this cluster has handed over");
    }
}
