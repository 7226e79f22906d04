package gavel.cli.validator;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.node.watch.Probe;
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
        boolean begun = Probe.shard(ClusterFile.read(config.cluster()), config.shard()).stream()
                .anyMatch(probe ->
                        probe instanceof Probe.Answered peer && peer.health().active());
        boolean written = !begun && Node.genesisIfAllAgree(config);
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
}
