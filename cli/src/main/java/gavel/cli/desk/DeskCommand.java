package gavel.cli.desk;

import gavel.cli.Exit;
import gavel.cli.Shifts;
import gavel.cli.trade.TraderAction;
import gavel.client.Client;
import gavel.client.trader.Trader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "desk",
        description = "Serve a page for bidding, on this machine only, until stopped. Keep its address to yourself.",
        footer = "  gavel desk --account hydro")
public final class DeskCommand extends TraderAction {
    /** Enough for the optimising compiler, which takes a third off a first large book. */
    private static final int PRACTICE_BIDS = 16_000;

    @Option(names = "--port", paramLabel = "N", description = "The port on 127.0.0.1. Default: any free one.")
    private int port;

    private final Shifts<Desk> shifts = new Shifts<>();
    /** It outlasts a handover, so that the page and programs keep their address. */
    private @Nullable DeskServer server;

    @Override
    protected Exit run(Client client, Trader trader) throws IOException, InterruptedException {
        trader.warmUp(PRACTICE_BIDS);
        try (var past = new PastClusters(earlierClusters(), trader.folder());
                var _ = new Resender(trader)) {
            shifts.begin(new Desk(client, trader, past, shifts));
            if (server == null) {
                server = untilTheEnd(new DeskServer(trader.folder().path()));
                dropAtExit(server);
                String address = server.listen(shifts::current, port);
                List<DeskServer.Colleague> users = server.colleagues();
                print(
                        users.isEmpty() ? Map.of("address", address) : Map.of("address", address, "users", users),
                        out -> {
                            out.println("The desk of " + trader.name() + ": " + address);
                            users.forEach(it -> out.println("  " + it.user().name() + ", who "
                                    + it.user().rights() + ": " + it.address()));
                        });
            }
            return serveUntilHandover(client, shifts);
        }
    }

    private void dropAtExit(DeskServer running) {
        Thread hook = new Thread(() -> {
            long dropped = running.stopWaiting();
            if (dropped > 0) {
                System.err.println("gavel: instructions that were still waiting, and were never sent: " + dropped);
            }
        });
        Runtime.getRuntime().addShutdownHook(hook);
        AutoCloseable _ = untilTheEnd(() -> Runtime.getRuntime().removeShutdownHook(hook));
    }
}
