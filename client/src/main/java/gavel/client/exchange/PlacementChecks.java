package gavel.client.exchange;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.net.Call;
import gavel.protocol.Cluster;
import gavel.protocol.Placement;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** What must hold before a placement is ordered, and the ledger cannot know. Each method blocks, and throws {@link ClusterException} if it does not. */
public record PlacementChecks(Client client, Cluster present, Placement next) {
    private static final int PATIENCE_S = 8;

    /** For the exchange. Without consent the order would wait in the validators, with no answer. */
    public void requireAll() {
        for (int shard = next.shards(); shard < present.shards(); shard++) {
            requireArchived(shard, IntStream.rangeClosed(1, present.size()), present.quorum());
        }
        List<Boolean> said = Futures.await(client.orders().acceptances(present.idOf(next)));
        int accepting = Collections.frequency(said, true);
        if (accepting < present.quorum()) {
            throw new ClusterException(
                    present.size() - Collections.frequency(said, false) < present.quorum(),
                    "only %d validators said that they accept the placement, and %d must. Each administrator who agrees runs: gavel validator accept CONFIG FILE"
                            .formatted(accepting, present.quorum()));
        }
        // A network of its own, since these addresses count for nothing until they are ordered.
        try (Network network = new Network(present.under(next))) {
            Client ahead = network.client();
            IntStream.range(present.shards(), next.shards()).forEach(shard -> requireVoting(ahead, shard));
        }
    }

    /** For one validator's administrator. */
    public void requireOwnArchived(int validator) {
        IntStream.range(next.shards(), present.shards())
                .forEach(shard -> requireArchived(shard, IntStream.of(validator), 1));
    }

    private void requireArchived(int shard, IntStream validators, int needed) {
        // A process that has moved is found through the others.
        var _ = ask(client, shard, IntStream.rangeClosed(1, present.size()), Urls.STATUS, Status.class);
        List<Replies.Unarchived> said = ask(client, shard, validators, Urls.UNARCHIVED, Replies.Unarchived.class);
        if (said.stream().filter(it -> it.count() == 0).count() >= needed) {
            return;
        }
        throw said.stream()
                .filter(it -> it.count() > 0)
                .findFirst()
                .map(kept -> new ClusterException(
                        true,
                        ("shard %d would take with it auctions that are not archived: %s%s. Each administrator first runs 'gavel validator archive'"
                                        + " for that shard. A cancelled auction can be archived once a later one of its name has settled")
                                .formatted(
                                        shard,
                                        String.join(", ", kept.names()),
                                        kept.count() > kept.names().size() ? " and others" : "")))
                .orElseGet(() -> new ClusterException(
                        false,
                        "%d of shard %d's processes must say that their auctions are archived, and %d answered: start them"
                                .formatted(needed, shard, said.size())));
    }

    /** A shard without a quorum would hold up every lot. */
    private void requireVoting(Client ahead, int shard) {
        long voting = ask(ahead, shard, IntStream.rangeClosed(1, present.size()), Urls.STATUS, Status.class).stream()
                .filter(it -> it.cluster().equals(present.id())
                        && it.shard() == shard
                        && it.voting().size() >= present.quorum())
                .count();
        if (voting < present.quorum()) {
            throw new ClusterException(
                    false,
                    "%d processes of the new shard %d are at work, and %d must be. It begins once every administrator has run 'gavel validator genesis' and started it"
                            .formatted(voting, shard, present.quorum()));
        }
    }

    private static <T> List<T> ask(Client client, int shard, IntStream validators, String url, Class<T> type) {
        return Futures.join(Futures.all(validators
                        .mapToObj(validator -> client.find(validator, shard, Call.get(url))
                                .thenApply(reply -> Optional.of(reply.as(type)))
                                .orTimeout(PATIENCE_S, TimeUnit.SECONDS)
                                .exceptionally(_ -> Optional.empty()))
                        .toList()))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }
}
