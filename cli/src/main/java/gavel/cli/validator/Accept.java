package gavel.cli.validator;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.exchange.PlacementChecks;
import gavel.core.host.Peer;
import gavel.node.NodeConfig;
import gavel.node.keys.KeyFolder;
import gavel.node.watch.Probe;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.Placement;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.PlacementFile;
import gavel.protocol.file.Presence;
import gavel.wire.Digest;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "accept",
        description = {
            "Let this validator vote for a handover to a new cluster, or for a placement. Run it on the host of shard 0.",
            "A handover does not need it if the same key folder took part in that cluster's ceremony.",
            "For a placement it also puts the new shards' addresses in the cluster file, which their hosts need."
        },
        footer = {
            "  gavel validator accept /etc/gavel/validator-0.json FINGERPRINT",
            "  gavel validator accept /etc/gavel/validator-0.json next.json"
        })
final class Accept extends Action {
    record Accepted(Digest cluster) {}

    record AcceptedPlacement(Digest placement, int shards, int pins) {}

    @Mixin
    private ConfigParameter configFile;

    @Parameters(
            index = "1",
            paramLabel = "FINGERPRINT|FILE",
            description =
                    "The new cluster's fingerprint, as its members have confirmed it to you, or the exchange's placement.")
    private String what;

    @Override
    protected Exit run() {
        if (what.strip().matches("\\p{XDigit}{64}")) {
            acceptSuccessor(Digest.fromHex(what.strip()));
        } else if (Presence.exists(Path.of(what))) {
            acceptPlacement(configFile.read(), Path.of(what));
        } else {
            throw new Failure(
                    Exit.BAD_INPUT,
                    what
                            + " is no placement's file, and a cluster's fingerprint has 64 hex digits; 'gavel validator fingerprint' shows it");
        }
        return Exit.OK;
    }

    private void acceptSuccessor(Digest next) {
        NodeConfig config = configFile.read();
        KeyFolder.open(config.keys())
                .acceptSuccessor(ClusterFile.read(config.cluster()).roster().epoch() + 1, next);
        print(
                new Accepted(next),
                out -> out.println(
                        "This validator will vote for a handover to cluster " + next + ", and to no other."));
    }

    private void acceptPlacement(NodeConfig config, Path file) {
        Cluster listed = ClusterFile.read(config.cluster());
        KeyFolder keys = KeyFolder.open(config.keys());
        int validator = keys.validatorIn(listed.roster());
        try (Network network = new Network(listed)) {
            Client client = network.client();
            Cluster present = Futures.await(client.placements().present());
            Placement next = PlacementFile.read(file, present);
            new PlacementChecks(client, present, next).requireOwnArchived(validator);
            for (int shard = present.shards(); shard < next.shards(); shard++) {
                requireFormerGone(present, new Peer(validator, shard), next);
            }
            Cluster placed = present.under(next);
            // A shard that is to go stays in use until the order, and its process needs to find it in the file.
            ClusterFile.write(config.cluster(), next.shards() < present.shards() ? present : placed);
            keys.accept(placed.idOf(next));
            print(
                    new AcceptedPlacement(
                            placed.idOf(next), next.shards(), next.pins().size()),
                    out -> {
                        out.printf(
                                "This validator will vote for placement %d, whose fingerprint is %s. Shards: %d, and %d now. Pinned accounts: %d.%n",
                                next.number(),
                                placed.idOf(next),
                                next.shards(),
                                present.shards(),
                                next.pins().size());
                        for (int shard = present.shards(); shard < next.shards(); shard++) {
                            out.printf(
                                    "Your process of shard %d is to listen at %s. Give its host this cluster file, run 'gavel validator genesis' there, and start it.%n",
                                    shard, Address.of(Address.LISTED.in(placed.roster(), validator, shard)));
                        }
                    });
        }
    }

    /** The shard starts anew, and a process of the one that was taken away could pass for the new one. */
    private static void requireFormerGone(Cluster present, Peer own, Placement next) {
        if (own.shard() < present.roster().addressedShards()
                && present.addressesSince(own.shard()) < next.number()
                && Probe.health(present, own).isPresent()) {
            throw new Failure(
                    Exit.FAILED,
                    "your former process of shard %d still runs. Stop it for good first, since the placement starts that shard anew"
                            .formatted(own.shard()));
        }
    }
}
