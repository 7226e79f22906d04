package gavel.node.api;

import static gavel.core.host.Archived.Part.BIDS;

import gavel.core.host.Self;
import gavel.core.lane.Held;
import gavel.core.lane.LaneStore;
import gavel.crypto.sign.VerifyingKey;
import gavel.node.port.FairQueue;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Omission;
import gavel.protocol.api.Replies;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Revision;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.AuctionKeys;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Tells an account which of its entries this process holds, and the time. An answer counts towards the asker's quorum, so
 * a process that may lack an entry which it once voted for gives none.
 *
 * <p>The core's thread only checks the asker's right, and hands over the batches that are new since the last question.
 * Unsettled auctions are indexed on a thread of their own, and ended ones on another, so that reading a past day from
 * the disk holds up no bidder. Questions that
 * find the queue full are refused before they are parsed.
 */
final class OwnEntryRoute {
    private static final int OVERHEAD_BYTES = 4096;
    private static final int WAITING_BYTES = 16 << 20;

    /** A question that has been checked, and how many batches its auction's index then had. */
    private record Asked(Digest auction, EntryQuestion question, Omission omission, int bytes, int indexed) {}

    /** What the ledger says of the asker and the auction. */
    private record Granted(Asked asked, String account, AuctionKeys keys, boolean hasLines) {}

    private final Backend backend;
    private final LaterBars laterBars;
    private final Self self;
    private final Bodies bodies = new Bodies(
            Limits.KNOWN_PREFIXES * Long.BYTES + OVERHEAD_BYTES,
            "a question lists at most " + Limits.KNOWN_PREFIXES + " prefixes",
            32 << 20);
    private final FairQueue core;

    private final ReadingThread liveThread;
    private final CheckedAskers askers;
    private final Map<Digest, EntryIndex> live = new ConcurrentHashMap<>();

    private final ReadingThread endedThread;
    private final EndedIndexes ended;

    OwnEntryRoute(Backend backend, LaterBars laterBars) {
        this.laterBars = laterBars;
        this.backend = backend;
        this.self = backend.validator().self();
        this.core = backend.readsOnCore(Backend.TURN, WAITING_BYTES);
        this.liveThread = backend.readingThread("api-own-entries-", WAITING_BYTES);
        this.askers = new CheckedAskers((auction, question) -> question.verify(backend.cluster(), auction));
        this.endedThread = backend.readingThread("api-past-entries-", WAITING_BYTES);
        this.ended =
                new EndedIndexes(self.store(), self.shard(), self.host().heapBytes(), self.heapSpace()::pagesToMove);
        self.heapSpace().whenForgotten(live::remove);
    }

    static Problem incomplete() {
        return new Problem(Problem.Kind.NOT_READY, "it has yet to fetch all of this auction");
    }

    void ask(Request request) {
        request.requireEdition();
        Digest auction = request.auction();
        long since = request.text("since")
                .map(text -> Request.parse("since", () -> new Revision(Long.parseLong(text)).value()))
                .orElse(0L);
        BitSet lots = Request.parse(
                "lots", () -> Omission.parseLots(request.text("lots").orElse("")));
        OptionalLong set = request.text("set").stream()
                .mapToLong(text -> Request.parse("set", () -> Long.parseLong(text)))
                .findAny();
        bodies.read(
                request,
                body -> liveThread.run(request, body.length + OVERHEAD_BYTES, () -> {
                    Asked asked = check(request, auction, new Omission(since, lots, set), body);
                    request.on(core, asked.bytes(), () -> consider(request, asked));
                }));
    }

    private Asked check(Request request, Digest auction, Omission omission, byte[] body) {
        EntryQuestion question = request.decode("the question", EntryQuestion.class, body);
        if (question.body().validator() != self.validator() || !askers.isSigned(auction, question)) {
            throw new Problem(Problem.Kind.UNAUTHORIZED, "the question is not signed for this validator and auction");
        }
        EntryIndex index = live.get(auction);
        return new Asked(auction, question, omission, body.length + OVERHEAD_BYTES, index == null ? 0 : index.added());
    }

    /** On the core's thread. This process may be a block behind an order that the asker has seen confirmed. */
    private void consider(Request request, Asked asked) {
        backend.requireRecovered();
        Runnable asOwner = () -> laterBars.asOwner(
                request, asked.question().key(), objection(asked), account -> grant(request, asked, account));
        if (isUsual(asked) || backend.ledger().successor().isPresent()) {
            asOwner.run();
            return;
        }
        CurrentLedger.read(backend, request, () -> {
            objection(asked).ifPresent(problem -> {
                // No other key would help then.
                backend.requireUnarchived(asked.auction(), BIDS);
                throw problem;
            });
            asOwner.run();
        });
    }

    /**
     * Whether the key that the auction takes may ask. That needs no word with the peers: if this process has yet to log a
     * revocation, it has yet to hear of the next key too, and so shows the thief only what the stolen one has signed.
     */
    private boolean isUsual(Asked asked) {
        return objection(asked).isEmpty()
                && backend.ledger()
                        .keys(account(asked), asked.auction())
                        .key()
                        .equals(asked.question().key());
    }

    private Optional<Problem> objection(Asked asked) {
        Ledger ledger = backend.ledger();
        return KeyObjections.objection(ledger, asked.auction(), asked.question().key())
                .or(() -> asked.question().body().afterEnd()
                                && ledger.ended(asked.auction()).isEmpty()
                        ? Optional.of(new Problem(Problem.Kind.NOT_READY, "that auction has not ended here"))
                        : Optional.empty());
    }

    private Account account(Asked asked) {
        return backend.ledger().account(asked.question().key()).orElseThrow();
    }

    private void grant(Request request, Asked asked, Account account) {
        Ledger ledger = backend.ledger();
        backend.requireHere(account.name(), asked.auction());
        AuctionKeys keys = ledger.keys(account, asked.auction());
        Optional<Ended> end = ledger.ended(asked.auction());
        if (end.isPresent()) {
            Granted granted = new Granted(asked, account.name(), keys, ledger.hadLines(end.get()));
            answerEnded(request, granted, end.get());
        } else {
            boolean hasLines = ledger.auction(asked.auction()).orElseThrow().hasLines();
            answerLive(request, new Granted(asked, account.name(), keys, hasLines));
        }
    }

    private void answerLive(Request request, Granted granted) {
        Asked asked = granted.asked();
        if (!backend.validator().holdsAllVotedFor(asked.auction())) {
            throw incomplete();
        }
        List<Digest> unsettled =
                backend.ledger().unsettled().stream().map(Auction::id).toList();
        List<Held> news = backend.validator().heldBatches(asked.auction(), asked.indexed());
        PagedRows.Overflow space = self.heapSpace().of(asked.auction(), () -> false);
        liveThread.run(request, asked.bytes(), () -> {
            // Indexing serves every account, so it is charged to none.
            EntryIndex index = liveIndex(asked, unsettled, news, space);
            liveThread.reply(request, granted.account(), () -> answer(granted, index));
        });
    }

    /** @param news follows on from {@code asked.indexed()} */
    private EntryIndex liveIndex(Asked asked, List<Digest> unsettled, List<Held> news, PagedRows.Overflow space) {
        live.keySet().retainAll(unsettled);
        EntryIndex index = live.computeIfAbsent(
                asked.auction(), auction -> new EntryIndex(new LaneStore(self.store(), auction), self.shard(), space));
        if (index.added() < asked.indexed()) {
            throw new Problem(Problem.Kind.NOT_READY, "the auctions changed while the question waited; ask again");
        }
        news.stream().skip(index.added() - asked.indexed()).forEach(index::add);
        return index;
    }

    private void answerEnded(Request request, Granted granted, Ended auction) {
        if (backend.validator().isCopying(auction.id())) {
            throw incomplete();
        }
        int copies = backend.validator().cancelledCopies();
        Supplier<EntryIndex> index = () -> ended.of(auction.id(), auction.stage() == Stage.SETTLED, copies);
        endedThread.run(
                request,
                granted.asked().bytes(),
                () -> endedThread.reply(
                        request,
                        granted.account(),
                        () -> backend.unlessArchived(auction.id(), BIDS, () -> answer(granted, index.get()))));
    }

    private Replies.OwnEntries answer(Granted granted, EntryIndex index) {
        EntryQuestion.Body question = granted.asked().question().body();
        index.trim(granted.keys().voided());
        List<VerifyingKey> keys = granted.keys().all();
        Omission omission = granted.asked().omission();
        byte[] sums =
                BitSet.valueOf(question.groups()).isEmpty() ? index.sums(keys, omission, question.salt()) : new byte[0];
        EntryIndex.Page page = sums.length > 0
                ? new EntryIndex.Page(Entries.NONE, false)
                : index.page(
                        keys,
                        omission,
                        question,
                        (self.validator() - 1.0) / self.cluster().size());
        return new Replies.OwnEntries(
                self.host().wallNs(), granted.hasLines(), granted.keys(), sums, page.entries(), page.more());
    }
}
