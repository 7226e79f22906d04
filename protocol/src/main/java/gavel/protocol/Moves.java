package gavel.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Where each process is now. Only a validator's own signature moves its process, and never back to an earlier machine,
 * so the news can be taken from anybody. Thread-safe.
 */
public final class Moves {
    private volatile Cluster cluster;
    private final NavigableMap<Integer, Move> latest = new ConcurrentSkipListMap<>();

    public Moves(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Takes those that are news, and returns them. It stops at a forgery, since only a liar would pass one on. */
    public synchronized List<Move> learn(List<Move> offered) {
        List<Move> news = new ArrayList<>();
        for (Move move : offered.subList(
                0, Math.min(offered.size(), cluster.size() * cluster.roster().addressedShards()))) {
            if (isNews(move)) {
                if (!cluster.identity(move.validator()).verify(move.signed(cluster), move.signature())) {
                    break;
                }
                latest.put(key(move.validator(), move.shard()), move);
                news.add(move);
            }
        }
        return news;
    }

    /** Takes the addresses of the shards that a verified placement has added. Moves from before then no longer count. */
    public synchronized void learn(Placement placement) {
        Cluster before = cluster;
        cluster = before.under(placement);
        latest.values().removeIf(move -> cluster.addressesSince(move.shard()) != before.addressesSince(move.shard()));
    }

    /** Under the placement that it learnt last. */
    public Cluster cluster() {
        return cluster;
    }

    /** The latest move of each process that has made any. */
    public List<Move> all() {
        return List.copyOf(latest.values());
    }

    public List<Move> inShard(int shard) {
        return List.copyOf(latest.subMap(key(1, shard), key(1, shard + 1)).values());
    }

    public Optional<Move> of(int validator, int shard) {
        return Optional.ofNullable(latest.get(key(validator, shard)));
    }

    public Address address(int validator, int shard) {
        Move move = latest.get(key(validator, shard));
        return move == null ? Address.LISTED : move.address();
    }

    public Roster.Endpoint endpoint(int validator, int shard) {
        return address(validator, shard).in(cluster.roster(), validator, shard);
    }

    private boolean isNews(Move move) {
        return cluster.has(move.validator())
                && move.shard() >= 0
                && move.shard() < cluster.roster().addressedShards()
                && of(move.validator(), move.shard()).map(move::outranks).orElse(true);
    }

    private int key(int validator, int shard) {
        return shard * cluster.size() + validator;
    }
}
