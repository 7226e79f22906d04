package gavel.node.api;

import static gavel.core.host.Archived.Part.ROWS;

import gavel.core.tally.OtherShards.Finding;
import gavel.core.tally.Results;
import gavel.node.port.FairQueue;
import gavel.protocol.api.Replies;
import gavel.protocol.tally.ProvedRow;
import gavel.protocol.tally.SlotFate;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Says what became of slots. One that this shard lacks is excluded only if it is this shard's, as the asker may say,
 * or if no other shard has it either.
 */
final class FateRoute {
    private static final Duration OTHERS_WITHIN = Duration.ofSeconds(2);

    private final Backend backend;
    private final Access access;

    /** Its thread waits for the other shards, so however many ask here, those get one question at a time. */
    private final FairQueue searches;

    FateRoute(Backend backend, Access access) {
        this.access = access;
        this.backend = backend;
        this.searches = backend.queueForOneYieldingThread("api-fates-");
    }

    void answer(Request request, List<Digest> slots) {
        Digest auction = request.auction();
        int shards = backend.placements().of(auction).shards();
        Optional<Integer> named = request.number("shard", shards - 1);
        if (named.isPresent() && named.get() != backend.validator().self().shard()) {
            throw wrongShard(named.get());
        }
        boolean grouped = request.number("grouped", 1).orElse(0) == 1;
        boolean isTheirShard = named.isPresent() || shards == 1;
        Runnable look = () -> {
            backend.requireUnarchived(auction, ROWS);
            if (backend.validator().results().load(auction).isEmpty()) {
                reply(request, Collections.nCopies(slots.size(), new SlotFate.Unknown()));
            } else {
                access.viewer(
                        request,
                        maySee -> answer(request, slots, isTheirShard, () -> fates(auction, slots, grouped, maySee)));
            }
        };
        backend.quickly(
                request,
                () -> ifResultIsAtHand(
                        auction,
                        look,
                        () -> backend.onCore(request, () -> backend.loads().runFromCore(request, look))));
    }

    private void ifResultIsAtHand(Digest auction, Runnable step, Runnable otherwise) {
        backend.validator().results().atHand(auction).ifPresentOrElse(_ -> step.run(), otherwise);
    }

    private void answer(Request request, List<Digest> slots, boolean isTheirShard, Supplier<List<SlotFate>> read) {
        Digest auction = request.auction();
        Runnable step = () -> {
            List<SlotFate> fates = read.get();
            List<Digest> absent = IntStream.range(0, slots.size())
                    .filter(i -> fates.get(i) instanceof SlotFate.Excluded)
                    .mapToObj(slots::get)
                    .toList();
            if (absent.isEmpty() || isTheirShard) {
                reply(request, fates);
            } else {
                // The rows are read again in its turn, since the queue counts no bytes.
                request.on(searches, () -> search(request, absent, read));
            }
        };
        // Readers of other auctions may have displaced the result by now.
        backend.slowly(
                request, () -> ifResultIsAtHand(auction, step, () -> backend.inBulk(request, auction, ROWS, step)));
    }

    private void search(Request request, List<Digest> absent, Supplier<List<SlotFate>> read) {
        Digest auction = request.auction();
        CompletableFuture<Finding> finding = new CompletableFuture<>();
        request.on(
                backend.core(),
                () -> Backend.change(() -> backend.validator()
                        .otherShards()
                        .search(auction, backend.placements().of(auction).shards(), absent, finding::complete)));
        try {
            switch (finding.get(OTHERS_WITHIN.toMillis(), TimeUnit.MILLISECONDS)) {
                case Finding.None _ -> reply(request, read.get());
                case Finding.RevealedIn(int shard) -> throw wrongShard(shard);
                case Finding.Unknown _ -> throw cannotTell();
            }
        } catch (TimeoutException | ExecutionException _) {
            throw cannotTell();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private List<SlotFate> fates(Digest auction, List<Digest> slots, boolean grouped, Predicate<String> maySee) {
        backend.requireUnarchived(auction, ROWS);
        Results results = backend.validator().results();
        List<SlotFate> fates = grouped
                ? results.fates(auction, slots)
                : slots.stream().map(slot -> results.fate(auction, slot)).toList();
        for (SlotFate fate : fates) {
            if (fate instanceof SlotFate.Included(ProvedRow proof)
                    && !proof.page().page().rows().stream().allMatch(row -> maySee.test(row.account()))) {
                throw new Problem(Problem.Kind.FORBIDDEN, "a slot in the request is another account's");
            }
        }
        return fates;
    }

    private static void reply(Request request, List<SlotFate> fates) {
        request.replyHere(new Replies.Fates(fates));
    }

    private static Problem wrongShard(int shard) {
        return new Problem(Problem.Kind.WRONG_SHARD, "a slot in the request belongs to shard " + shard);
    }

    private static Problem cannotTell() {
        return new Problem(
                Problem.Kind.NOT_READY, "it cannot tell whether another shard has a slot; name the slots' shard");
    }
}
