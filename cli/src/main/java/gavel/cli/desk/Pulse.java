package gavel.cli.desk;

import gavel.client.Reader;
import gavel.client.read.QuorumWatch;
import gavel.protocol.api.AuctionInfo;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One validator's word on the present, and another's each time, which is cheap enough for every open page to ask every few seconds. The page takes
 * news of an auction only as a reason to ask 2q - n validators.
 *
 * @param witness that validator, if the account's shard can give receipts, as far as a {@link QuorumWatch} can tell
 * @param latest the latest auction with the name that was asked for
 */
record Pulse(Optional<Integer> witness, Optional<AuctionInfo> latest) {
    /** Time enough to pass over n - q of 21 validators that are silent. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    static Pulse take(Reader reader, QuorumWatch watch, int shard, String auctionName) {
        Optional<Integer> ready = soon(watch.look());
        return new Pulse(ready, ready.flatMap(validator -> soon(reader.auctionAt(validator, shard, auctionName))));
    }

    private static <T> Optional<T> soon(CompletableFuture<T> answer) {
        return answer.orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .handle((value, _) -> Optional.ofNullable(value))
                .join();
    }
}
