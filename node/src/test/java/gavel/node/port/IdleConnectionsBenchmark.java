package gavel.node.port;

import gavel.core.host.Peer;
import gavel.node.LocalRoster;
import gavel.node.net.Site;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Serves empty replies, and prints its memory and connections for each line of input. Its argument is an empty folder.
 * Hold connections to it with any client, and fix and pre-touch the heap so that resident memory shows what is outside.
 */
final class IdleConnectionsBenchmark {
    private IdleConnectionsBenchmark() {}

    static void main(String[] args) throws IOException {
        Site site = LocalRoster.create(Path.of(args[0]), 3, 2, 1).site(new Peer(1, 0));
        try (HttpsServer server = new HttpsServer(site)) {
            server.listen(
                    router -> router.route().handler(http -> http.response().end()),
                    request -> request.reply(new byte[0]));
            IO.println(site.endpoint(site.self()).apiPort());
            while (IO.readln() != null) {
                System.gc();
                long heapBytes =
                        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
                String resident = Files.readAllLines(Path.of("/proc/self/status")).stream()
                        .filter(line -> line.startsWith("VmRSS"))
                        .findFirst()
                        .orElseThrow();
                IO.println(server.connections() + " connections, heap " + heapBytes / 1024 + " kB, " + resident);
            }
        }
    }
}
