package gavel.client;

import gavel.protocol.Cluster;
import gavel.protocol.api.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A shard without a quorum, which holds up every lot. It is the validators' unsigned word, and so only an explanation.
 *
 * @param missing the names of the validators that do not answer there, or do not vote
 */
public record Outage(int shard, int voting, int quorum, List<String> missing) {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Every trader may be asking at once, so the rest of a shard is asked only if these give cause. */
    private static final int ASKED_FIRST = 2;

    /** None if no validator answers at all, since it is then this machine that may be cut off. */
    public static List<Outage> find(Client client) {
        int shards = Futures.join(client.placements().lookAgain()).shards();
        List<Outage> found =
                Futures.join(Futures.all(IntStream.range(0, shards)
                                .mapToObj(shard -> find(client, shard))
                                .toList()))
                        .stream()
                        .flatMap(Optional::stream)
                        .toList();
        return found.stream().filter(outage -> outage.voting == 0).count() == shards ? List.of() : found;
    }

    @Override
    public String toString() {
        return "shard %d has no quorum: %d validators vote there, %d must, and it misses %s"
                .formatted(shard, voting, quorum, String.join(", ", missing));
    }

    private static CompletableFuture<Optional<Outage>> find(Client client, int shard) {
        Cluster cluster = client.cluster();
        List<Integer> all = IntStream.rangeClosed(1, cluster.size()).boxed().toList();
        List<Integer> drawn = new ArrayList<>(all);
        Collections.shuffle(drawn);
        return ask(client, shard, drawn.subList(0, ASKED_FIRST))
                .thenCompose(first -> !first.isEmpty()
                                && first.values().stream()
                                        .allMatch(it -> it.voting().size() >= cluster.quorum())
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : ask(client, shard, all).thenApply(answers -> of(cluster, shard, answers)));
    }

    private static Optional<Outage> of(Cluster cluster, int shard, Map<Integer, Status> answers) {
        List<String> missing = IntStream.rangeClosed(1, cluster.size())
                .filter(validator -> Optional.ofNullable(answers.get(validator))
                        .filter(status -> status.voting().contains(validator))
                        .isEmpty())
                .mapToObj(validator -> cluster.roster().member(validator).name())
                .toList();
        return Optional.of(new Outage(shard, cluster.size() - missing.size(), cluster.quorum(), missing))
                .filter(outage -> outage.voting < outage.quorum);
    }

    private static CompletableFuture<Map<Integer, Status>> ask(Client client, int shard, List<Integer> validators) {
        return Futures.all(validators.stream()
                        .map(validator -> client.reader()
                                .status(validator, shard)
                                .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                                .handle((status, _) ->
                                        Optional.ofNullable(status).map(it -> Map.entry(validator, it))))
                        .toList())
                .thenApply(answers -> answers.stream()
                        .flatMap(Optional::stream)
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }
}
