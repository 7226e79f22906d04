package gavel.node.api;

import gavel.core.Self;
import gavel.core.lane.Held;
import gavel.core.lane.LaneStore;
import gavel.core.refill.Refill;
import gavel.crypto.sign.VerifyingKey;
import gavel.node.net.FairQueue;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Replies;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Tells an account which of its entries this process holds. The core's thread only hands over the batches that are new
 * since the last question. All else, and all the state here, is on a thread of its own.
 */
final class OwnEntryRoute {
    private static final int OVERHEAD_BYTES = 4096;
    private static final int WAITING_BYTES = 16 << 20;
    private static final int ENDED_KEPT = 2;

    /** A question that has been checked, and how many batches its auction's index then had. */
    private record Asked(Digest auction, EntryQuestion question, int bytes, int indexed) {}

    /** What the core's thread adds. {@code news} follows on from {@code asked.indexed()}. */
    private record Granted(
            Asked asked,
            String account,
            List<Digest> unsettled,
            boolean settled,
            List<Held> news,
            int cancelledCopies) {}

    private final Backend backend;
    private final Self self;
    private final Bodies bodies = new Bodies(
            Limits.KNOWN_MARKS * Long.BYTES + OVERHEAD_BYTES,
            "a question lists at most " + Limits.KNOWN_MARKS + " marks",
            32 << 20);

    private final FairQueue thread;
    private final FairQueue core;
    private final Map<Digest, EntryIndex> live = new HashMap<>();
    private final SequencedMap<Digest, EntryIndex> ended = new LinkedHashMap<>();
    private final TimeShares shares = new TimeShares(System::nanoTime);
    private int cancelledCopies;

    OwnEntryRoute(Backend backend) {
        this.backend = backend;
        this.self = backend.validator().self();
        this.thread = backend.queueForOneThread("api-own-entries-", WAITING_BYTES);
        this.core = backend.queueForCore(Backend.TURN, WAITING_BYTES);
    }

    void ask(Request request) {
        Digest auction = request.auction();
        bodies.read(
                request,
                body -> onThread(request, body.length + OVERHEAD_BYTES, () -> {
                    Asked asked = check(auction, body);
                    request.on(core, asked.bytes(), () -> grant(request, asked));
                }));
    }

    private void onThread(Request request, int bytes, Runnable step) {
        request.on(thread, bytes, () -> request.survive(step));
    }

    private Asked check(Digest auction, byte[] body) {
        EntryQuestion question = Request.parse("the question", () -> Wire.decode(EntryQuestion.class, body));
        if (question.body().validator() != self.validator() || !question.verify(self.cluster(), auction)) {
            throw new Problem(Problem.Kind.UNAUTHORIZED, "the question is not signed for this validator and auction");
        }
        EntryIndex index = live.get(auction);
        return new Asked(auction, question, body.length + OVERHEAD_BYTES, index == null ? 0 : index.added());
    }

    /** On the core's thread. */
    private void grant(Request request, Asked asked) {
        backend.requireRecovered();
        if (!Pass.isCurrent(asked.question().body().timeNs(), self.host().wallNs())) {
            throw new Problem(
                    Problem.Kind.UNAUTHORIZED,
                    "the question is more than " + Pass.LIFE.toMinutes() + " minutes off; check your clock");
        }
        Digest auction = asked.auction();
        VerifyingKey key = asked.question().key();
        if (objection(auction, key).isPresent()) {
            // This process may be a block behind an order that the asker has seen confirmed.
            CurrentLedger.read(backend, request, () -> {
                // No other key would help then.
                backend.requireUnarchived(auction);
                request.fail(objection(auction, key)
                        .orElseGet(() -> new Problem(Problem.Kind.NOT_READY, "it was behind; ask again")));
            });
            return;
        }
        String account = backend.ledger().account(key).orElseThrow().name();
        backend.requireHere(account);
        if (backend.validator().isCopying(auction)) {
            throw incomplete();
        }
        List<Digest> unsettled =
                backend.ledger().unsettled().stream().map(Auction::id).toList();
        List<Held> news =
                unsettled.contains(auction) ? backend.validator().heldBatches(auction, asked.indexed()) : List.of();
        boolean settled = backend.ledger()
                .ended(auction)
                .filter(end -> end.stage() == Stage.SETTLED)
                .isPresent();
        Granted granted = new Granted(
                asked, account, unsettled, settled, news, backend.validator().cancelledCopies());
        onThread(request, asked.bytes(), () -> request.replyEncoded(request.encode(answer(granted))));
    }

    private Optional<Problem> objection(Digest auction, VerifyingKey key) {
        Ledger ledger = backend.ledger();
        if (ledger.account(key).isEmpty()) {
            return Optional.of(new Problem(Problem.Kind.FORBIDDEN, "no account has this key"));
        }
        if (ledger.auction(auction).isEmpty() && ledger.ended(auction).isEmpty()) {
            return Optional.of(new Problem(Problem.Kind.NOT_FOUND, "there is no auction " + auction));
        }
        // Another key has no entries there, which would read as if the account had none.
        return ledger.keys(ledger.account(key).get(), auction).key().equals(key)
                ? Optional.empty()
                : Optional.of(new Problem(Problem.Kind.FORBIDDEN, "this auction takes another key of the account"));
    }

    private Replies.OwnEntries answer(Granted granted) {
        Digest auction = granted.asked().auction();
        EntryQuestion question = granted.asked().question();
        live.keySet().retainAll(granted.unsettled());
        if (granted.cancelledCopies() > cancelledCopies) {
            cancelledCopies = granted.cancelledCopies();
            ended.clear();
        }
        if (granted.unsettled().contains(auction)) {
            // This serves every account, so it is charged to none.
            EntryIndex index = live.computeIfAbsent(auction, this::emptyIndex);
            if (index.added() < granted.asked().indexed()) {
                throw new Problem(Problem.Kind.NOT_READY, "the auctions changed while the question waited; ask again");
            }
            granted.news().stream()
                    .skip(index.added() - granted.asked().indexed())
                    .forEach(index::add);
        }
        double start = (self.validator() - 1.0) / self.cluster().size();
        return shares.run(
                granted.account(),
                () -> index(auction, granted.settled()).answer(question.key(), question.body(), start));
    }

    private EntryIndex index(Digest auction, boolean settled) {
        EntryIndex index = live.get(auction);
        if (index == null) {
            backend.requireUnarchived(auction);
            // A part would count towards the asker's quorum as the whole, and be kept.
            if (settled && !ended.containsKey(auction) && !Refill.isWhole(self.store(), auction)) {
                throw incomplete();
            }
            index = ended.computeIfAbsent(auction, this::storedIndex);
            ended.putLast(auction, index);
            if (ended.size() > ENDED_KEPT) {
                ended.pollFirstEntry();
            }
        }
        return index;
    }

    private static Problem incomplete() {
        return new Problem(Problem.Kind.NOT_READY, "it has yet to fetch all of this auction");
    }

    private EntryIndex storedIndex(Digest auction) {
        EntryIndex index = emptyIndex(auction);
        new LaneStore(self.store(), auction).scanBatches(batch -> index.add(new Held(batch, batch.id())));
        return index;
    }

    private EntryIndex emptyIndex(Digest auction) {
        return new EntryIndex(new LaneStore(self.store(), auction), self.shard());
    }
}
