package gavel.core;

import gavel.core.host.Busy;
import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.log.ControlLog;
import gavel.core.receipt.ClientRequest;
import gavel.core.receipt.Sender;
import gavel.core.tally.Results;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Stage;
import gavel.protocol.tally.SlotFate;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Takes clients' entries and questions to their auction's lanes, and answers for an auction that is not in memory. */
final class Intake {
    /** Each reads the disk, and anyone can ask. */
    private static final int MOST_SEARCHES = 4;

    private static final Answers.Answer PENDING = new Answers.Pending();

    private final Self self;
    private final ControlLog log;
    private final Results results;
    private final Map<Digest, AuctionRun> runs;
    private final Refusals refusals;
    private int searches;

    Intake(Self self, ControlLog log, Results results, Map<Digest, AuctionRun> runs, Refusals refusals) {
        this.self = self;
        this.log = log;
        this.results = results;
        this.runs = runs;
        this.refusals = refusals;
    }

    void submit(Digest auction, Entries entries, Sender sender, Consumer<Answers> reply) {
        Consumer<Answers> confirm = answers -> refusals.confirm(auction, entries, sender, answers, reply);
        Optional<Reason> obstacle = obstacle(auction);
        AuctionRun run = runs.get(auction);
        if (obstacle.isPresent()) {
            confirm.accept(Answers.all(entries.count(), ClientRequest.refusal(obstacle.get())));
        } else if (run != null) {
            run.lanes().submit(entries, sender, confirm);
        } else {
            searchRows(auction, entries, reply);
        }
    }

    void standBy(Digest auction, int owner, int entries, Consumer<Boolean> then) {
        AuctionRun run = runs.get(auction);
        if (run != null && obstacle(auction).isEmpty()) {
            run.lanes().standBy(owner, entries, then);
        } else {
            then.accept(false);
        }
    }

    void receipts(Digest auction, List<Digest> slots, Duration wait, Sender sender, Consumer<Answers> reply) {
        Optional<Reason> obstacle = obstacle(auction);
        AuctionRun run = runs.get(auction);
        if (obstacle.isEmpty() && run != null) {
            run.lanes().receipts(slots, wait, sender, reply);
        } else {
            // The listing may be on its way.
            Optional<Reason> sure = obstacle.filter(reason -> reason != Reason.UNKNOWN_AUCTION);
            reply.accept(
                    Answers.all(slots.size(), sure.map(ClientRequest::refusal).orElse(PENDING)));
        }
    }

    /** Empty if the auction is in memory or has settled, and this process may speak for it. */
    private Optional<Reason> obstacle(Digest auction) {
        AuctionRun run = runs.get(auction);
        if (!self.active() || (run != null && run.isSealedEarlyBy(self.validator()))) {
            return Optional.of(Reason.NOT_READY);
        }
        if (run != null) {
            return Optional.empty();
        }
        Optional<Ended> ended = log.ledger().ended(auction);
        if (ended.isEmpty() && log.ledger().auction(auction).isEmpty()) {
            return Optional.of(Reason.UNKNOWN_AUCTION);
        }
        if (ended.isEmpty() || !log.involves(auction)) {
            return Optional.of(Reason.WRONG_SHARD);
        }
        return Optional.of(Reason.CANCELLED).filter(_ -> ended.get().stage() == Stage.CANCELLED);
    }

    /** An entry is too late only if the revealed set lacks it. For one that is there, the row now serves as the receipt. */
    private void searchRows(Digest auction, Entries entries, Consumer<Answers> reply) {
        if (searches >= MOST_SEARCHES) {
            self.host().meter().busy(Busy.LATE_QUEUE, entries.count());
            reply.accept(Answers.all(entries.count(), ClientRequest.refusal(Reason.BUSY)));
            return;
        }
        searches++;
        int shard = self.shard();
        self.host()
                .work(
                        Host.Priority.NORMAL,
                        () -> IntStream.range(0, entries.count())
                                .mapToObj(i -> results.fate(auction, entries.slot(auction, shard, i))
                                        instanceof SlotFate.Excluded)
                                .toList(),
                        excluded -> {
                            searches--;
                            reply.accept(new Answers(
                                    List.of(),
                                    IntStream.range(0, entries.count())
                                            .mapToObj(i -> excluded.get(i) ? absent(auction, entries, i) : PENDING)
                                            .toList()));
                        });
    }

    private Answers.Answer absent(Digest auction, Entries entries, int index) {
        boolean elsewhere = log.ledger()
                .account(entries.key(index))
                .filter(account -> log.ledger().placements().of(auction).shardOf(account.name()) != self.shard())
                .isPresent();
        return ClientRequest.refusal(elsewhere ? Reason.WRONG_SHARD : Reason.CLOSED);
    }
}
