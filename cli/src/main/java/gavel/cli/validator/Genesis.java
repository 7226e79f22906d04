package gavel.cli.validator;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.node.watch.Probe;
import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "genesis",
        description = {
            "Prepare the data folder of a shard other than 0 for its first start. The ceremony does this for shard 0.",
            "The shard begins once all of its processes are up. A lost disk needs no genesis: it refills."
        },
        footer = "  gavel validator genesis /etc/gavel/validator-1.json")
final class Genesis extends Action {
    record Done(boolean written) {}

    @Mixin
    private ConfigParameter configFile;

    @Override
    protected Exit run() {
        NodeConfig config = configFile.read();
        Cluster cluster = ClusterFile.read(config.cluster());
        boolean unused = awaitsItsOrder(cluster, config.shard());
        boolean written =
                (unused || !hasActiveProcess(cluster, config.shard())) && Node.genesisIfAllAgree(config, unused);
        print(
                new Done(written),
                out -> out.println(
                        written
                                ? config.data()
                                        + " is ready for its first start. The shard begins once every validator's process is"
                                        + " up. If it has begun before, this one refills instead."
                                : "Nothing to do: this shard has begun. Run the process, and it fetches what it lacks."));
        return Exit.OK;
    }

    /** Such a shard has had no auction, whatever an earlier draft has left, and whatever former processes run at its addresses. */
    private static boolean awaitsItsOrder(Cluster cluster, int shard) {
        if (cluster.addressesSince(shard) == 0) {
            return false;
        }
        try (Network network = new Network(cluster)) {
            return Futures.await(network.client().placements().present())
                            .placement()
                            .number()
                    < cluster.addressesSince(shard);
        }
    }

    private static boolean hasActiveProcess(Cluster cluster, int shard) {
        return Probe.shard(cluster, shard).stream()
                .anyMatch(probe ->
                        probe instanceof Probe.Answered peer && peer.health().active());
    }
}
