package gavel.cli.board;

import gavel.cli.ClusterAction;
import gavel.cli.Exit;
import gavel.client.Client;
import gavel.node.web.LoopbackServer;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "board",
        description = "Serve the board on this machine only, until stopped. It trusts no single validator.",
        footer = "  gavel board")
public final class BoardCommand extends ClusterAction {
    @Option(names = "--port", paramLabel = "N", description = "The port on 127.0.0.1. Default: any free one.")
    private int port;

    @Override
    protected Exit run(Client client) throws IOException, InterruptedException {
        try (LoopbackServer server = new LoopbackServer()) {
            String address = server.listen(port, new BoardRoutes(client)::mount);
            print(Map.of("address", address), out -> out.println("The board: " + address));
            Thread.currentThread().join();
        }
        return Exit.OK;
    }
}
