package gavel.cli.board;

import gavel.cli.ClusterAction;
import gavel.cli.Exit;
import gavel.cli.Shifts;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.node.web.LoopbackServer;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "board",
        description = "Serve the board on this machine only, until stopped. It trusts no single validator.",
        footer = "  gavel board")
public final class BoardCommand extends ClusterAction {
    @Option(names = "--port", paramLabel = "N", description = "The port on 127.0.0.1. Default: any free one.")
    private int port;

    private final Shifts<Client> shifts = new Shifts<>();

    /** It outlasts a handover, so that the page keeps its address. */
    private @Nullable LoopbackServer server;

    @Override
    protected Exit run(Client client) throws IOException, InterruptedException {
        // The page takes the number of shards from its cluster file.
        var _ = Futures.await(client.placements().lookAgain());
        shifts.begin(client);
        if (server == null) {
            server = untilTheEnd(new LoopbackServer());
            String address = server.listen(port, new BoardRoutes(shifts)::mount);
            print(Map.of("address", address), out -> out.println("The board: " + address));
        }
        return serveUntilHandover(client, shifts);
    }
}
