package gavel.core.receipt;

import gavel.core.host.Backoff;
import gavel.core.host.Repeat;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.FirmLanes;
import gavel.core.lane.Held;
import gavel.core.lane.Lane;
import gavel.core.lane.Replica;
import gavel.core.message.LaneMessage;
import gavel.protocol.close.Cut;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds a judgement until the {@code Book} has every entry that had a receipt before it came.
 *
 * <p>It asks the shard for its tips, and waits until the book has reached those of a quorum. A receipt takes a quorum's
 * acks, an ack takes the batch's certificate, and two quorums share an honest process. A liar that claims too much is
 * merely left out of that quorum.
 */
public final class BookBarrier {

    private static final int MOST_LOOKS = Timer.BOOK_WAIT.inStepsOf(Timer.LOOKUP_LOOK);

    /** The judgements that came before one question was asked. */
    private static final class Group {
        final long question;
        final List<Consumer<Boolean>> waiters;
        final Map<Integer, List<LaneMessage.Height>> tips = new TreeMap<>();
        int looks;

        Group(long question, List<Consumer<Boolean>> waiters) {
            this.question = question;
            this.waiters = waiters;
        }
    }

    private final Self self;
    private final Replica replica;
    private final FirmLanes firm;
    private final Predicate<Held> isInBook;
    private final Backoff asking;
    private List<Consumer<Boolean>> gathering = new ArrayList<>();
    private @Nullable Group asked;
    private long askedNs;
    private boolean looking;

    /** @param isInBook asked only of certified batches above the firm ones that have been checked */
    public BookBarrier(Self self, Replica replica, FirmLanes firm, Predicate<Held> isInBook) {
        this.self = self;
        this.replica = replica;
        this.firm = firm;
        this.isInBook = isInBook;
        this.asking = new Backoff(self, Repeat.ASK_TIPS);
    }

    /** Tells {@code waiter} true, or false if no quorum is in reach or the book does not catch up in some seconds. */
    public void await(Consumer<Boolean> waiter) {
        gathering.add(waiter);
        if (!looking) {
            looking = true;
            askNext();
            self.repeat(Timer.LOOKUP_LOOK.duration(), this::look);
        }
    }

    public void onAsk(int sender, long question) {
        self.send(sender, new LaneMessage.TipsAre(replica.auction(), question, tips()));
    }

    public void onTips(int sender, LaneMessage.TipsAre answer) {
        if (asked != null
                && asked.question == answer.question()
                && answer.heights().size() <= Cut.MAX_LANES) {
            asked.tips.putIfAbsent(sender, answer.heights());
        }
    }

    private List<LaneMessage.Height> tips() {
        return replica.lanes().stream()
                .filter(lane -> lane.height() > 0)
                .map(lane -> new LaneMessage.Height(lane.id(), lane.height()))
                .toList();
    }

    private boolean hasReached(LaneMessage.Height tip) {
        Lane lane = replica.find(tip.lane()).orElse(null);
        if (lane == null) {
            return false;
        }
        for (int number = firm.firm(lane.id()).size() + 1; number <= tip.number(); number++) {
            if (lane.certified(number).filter(isInBook).isEmpty()) {
                return false;
            }
        }
        return true;
    }

    private void askNext() {
        // At random, so that an answer to an earlier boot does not pass for one to this.
        Group group = new Group(self.host().random().nextLong(), gathering);
        gathering = new ArrayList<>();
        asked = group;
        askedNs = self.host().monotonicNs();
        asking.restart();
        group.tips.put(self.validator(), tips());
        self.broadcast(new LaneMessage.AskTips(replica.auction(), group.question));
    }

    private boolean look() {
        Group group = asked;
        if (group != null) {
            // Tips that have been reached are struck out.
            group.tips.replaceAll((_, tips) -> tips.stream().allMatch(this::hasReached) ? List.of() : tips);
            boolean reached = firm.complete()
                    || group.tips.values().stream().filter(List::isEmpty).count()
                            >= self.cluster().quorum();
            if (reached || ++group.looks >= MOST_LOOKS || !self.liveness().hasQuorum()) {
                asked = null;
                group.waiters.forEach(waiter -> waiter.accept(reached));
            } else if (asking.isDue(Timer.BOOK_ASK_AGAIN.ns())) {
                self.broadcast(new LaneMessage.AskTips(replica.auction(), group.question));
            }
        }
        boolean rested = self.host().monotonicNs() - askedNs >= Timer.BOOK_PERIOD.ns();
        if (asked == null && rested && !gathering.isEmpty()) {
            askNext();
        }
        looking = asked != null || !rested;
        return looking;
    }
}
