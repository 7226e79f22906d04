package gavel.core.host;

/** One process: a validator, counted from 1, in a shard, counted from 0. */
public record Peer(int validator, int shard) {
    @Override
    public String toString() {
        return validator + "/" + shard;
    }
}
