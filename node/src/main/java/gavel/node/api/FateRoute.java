package gavel.node.api;

import gavel.core.tally.OtherShards.Finding;
import gavel.node.net.FairQueue;
import gavel.protocol.api.Replies;
import gavel.protocol.tally.SlotFate;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/**
 * Says what became of slots. One that this shard lacks is excluded only if it is this shard's, as the asker may say,
 * or if no other shard has it either.
 */
final class FateRoute {
    private static final Duration OTHERS_WITHIN = Duration.ofSeconds(2);

    private final Backend backend;

    /** Its thread waits for the other shards, so however many ask here, those get one question at a time. */
    private final FairQueue searches;

    FateRoute(Backend backend) {
        this.backend = backend;
        this.searches = backend.queueForOneYieldingThread("api-fates-");
    }

    void answer(Request request, List<Digest> slots) {
        Digest auction = request.auction();
        int shards = backend.cluster().shards();
        Optional<Integer> named = request.number("shard", shards - 1);
        if (named.isPresent() && named.get() != backend.validator().self().shard()) {
            throw wrongShard(named.get());
        }
        backend.slowly(request, () -> {
            List<SlotFate> fates = fates(auction, slots);
            List<Digest> absent = IntStream.range(0, slots.size())
                    .filter(i -> !(fates.get(i) instanceof SlotFate.Included))
                    .mapToObj(slots::get)
                    .toList();
            if (!fates.contains(new SlotFate.Excluded()) || named.isPresent() || shards == 1) {
                reply(request, fates);
            } else {
                // The rows are read again in its turn, since the queue counts no bytes.
                request.on(searches, () -> request.survive(() -> search(request, auction, slots, absent)));
            }
        });
    }

    private void search(Request request, Digest auction, List<Digest> slots, List<Digest> absent) {
        CompletableFuture<Finding> finding = new CompletableFuture<>();
        request.on(backend.core(), () -> backend.validator().otherShards().search(auction, absent, finding::complete));
        try {
            switch (finding.get(OTHERS_WITHIN.toMillis(), TimeUnit.MILLISECONDS)) {
                case Finding.None _ -> reply(request, fates(auction, slots));
                case Finding.RevealedIn(int shard) -> throw wrongShard(shard);
                case Finding.Unknown _ -> throw cannotTell();
            }
        } catch (TimeoutException | ExecutionException _) {
            throw cannotTell();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private List<SlotFate> fates(Digest auction, List<Digest> slots) {
        backend.requireUnarchived(auction);
        return slots.stream()
                .map(slot -> backend.validator().results().fate(auction, slot))
                .toList();
    }

    private static void reply(Request request, List<SlotFate> fates) {
        request.replyEncoded(request.encode(new Replies.Fates(fates)));
    }

    private static Problem wrongShard(int shard) {
        return new Problem(Problem.Kind.WRONG_SHARD, "a slot in the request belongs to shard " + shard);
    }

    private static Problem cannotTell() {
        return new Problem(
                Problem.Kind.NOT_READY, "it cannot tell whether another shard has a slot; name the slots' shard");
    }
}
