package gavel.cli.validator;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.core.lane.ShardLimits;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.node.SpareConfig;
import gavel.node.spare.Spare;
import gavel.node.watch.LogQueue;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "run",
        description =
                "Run one process, or a spare, until it is stopped. It exits with 1, and says why, if it can no longer vote.",
        footer = "  gavel validator run /etc/gavel/validator-0.json")
final class Run extends Action {
    @Mixin
    private ConfigParameter config;

    @Override
    protected Exit run() throws IOException, InterruptedException {
        long heapBytes = Runtime.getRuntime().maxMemory();
        if (heapBytes < ShardLimits.LEAST_HEAP_BYTES) {
            throw new IllegalArgumentException(
                    "a validator needs a heap of %d MB, and this one has %d: raise it with -Xmx in GAVEL_JAVA_OPTS"
                            .formatted(ShardLimits.LEAST_HEAP_BYTES >> 20, heapBytes >> 20));
        }
        Optional<SpareConfig> spare = config.spare();
        LogQueue.install();
        Spare.Relief relief = spare.isPresent()
                ? Spare.standBy(spare.get(), (_, host) -> host)
                : new Spare.Relief(config.read(), Optional.empty());
        NodeConfig own = relief.config();
        Node node = Node.start(own, relief.headStart());
        Runtime.getRuntime().addShutdownHook(new Thread(node::close));
        node.serveMetrics(own);
        node.lendStore();
        node.warmUp();
        node.awaitStop();
        return Exit.OK;
    }
}
