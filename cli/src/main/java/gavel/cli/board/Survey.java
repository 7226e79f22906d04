package gavel.cli.board;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.protocol.Cluster;
import gavel.protocol.api.Status;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A shard's status as this machine finds it by asking every validator. Each speaks only for itself. */
final class Survey {
    /** In place of a validator's number, which tells the page that no validator serves it. */
    private static final int NO_VALIDATOR = 0;

    /** Well within the time after which the page gives up. */
    private static final Duration PATIENCE = Duration.ofMillis(1_500);

    private record Heard(int validator, Status status) {}

    private Survey() {}

    /** It fails if fewer than 2q - n answer. */
    static CompletableFuture<Status> of(Client client, int shard) {
        Cluster cluster = client.cluster();
        List<CompletableFuture<Optional<Heard>>> asked = IntStream.rangeClosed(1, cluster.size())
                .mapToObj(validator -> ask(client, validator, shard))
                .toList();
        return Futures.all(asked).thenCompose(answers -> {
            List<Heard> heard = answers.stream().flatMap(Optional::stream).toList();
            if (heard.size() < cluster.overlap()) {
                throw new ClusterException(
                        false, "%d validators must answer, and %d did".formatted(cluster.overlap(), heard.size()));
            }
            return client.reader().clockNs().thenApply(clockNs -> status(cluster, shard, clockNs, heard));
        });
    }

    private static CompletableFuture<Optional<Heard>> ask(Client client, int validator, int shard) {
        return client.reader()
                .status(validator, shard)
                .thenApply(status -> Optional.of(new Heard(validator, status)))
                .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> Optional.empty());
    }

    private static Status status(Cluster cluster, int shard, long clockNs, List<Heard> heard) {
        List<Integer> voting = heard.stream()
                .filter(it -> it.status().voting().contains(it.validator()))
                .map(Heard::validator)
                .toList();
        // The page reads the auctions again when this grows, so it must be a height that an honest validator has.
        long height = heard.stream()
                .map(it -> it.status().logHeight())
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(cluster.overlap() - 1);
        return new Status(
                cluster.id(), NO_VALIDATOR, shard, clockNs, voting.size() >= cluster.quorum(), voting, 0, height);
    }
}
