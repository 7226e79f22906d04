package gavel.core.log;

import gavel.core.host.Self;
import gavel.core.host.Table;
import gavel.core.lane.ShardLimits;
import gavel.protocol.Listing;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.log.Block;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Which cancelled auctions still have their room in this process, so that a listing can take their place. */
final class Postponements {
    /** One whose room is not kept still has it while bids take this part of the limit. In a full heap that is 15 s of the rush. */
    private static final int PARTS_BID_MEANWHILE = 16;

    /** By the height of an auction's cancellation, what the entries took here just then. */
    private static final Table<Integer> TAKEN = new Table<>("taken-at-cancellation", Integer.class);

    private static final Table<Kept> KEPT = new Table<>("kept-for-postponement", Kept.class);

    public record Kept(Ended auction, long untilNs) {}

    private final Self self;
    private final Ledger ledger;
    private final IntSupplier entriesTaken;
    private final List<Kept> kept = new ArrayList<>();
    private int endedSeen;

    Postponements(Self self, Ledger ledger, IntSupplier entriesTaken) {
        this.self = self;
        this.ledger = ledger;
        this.entriesTaken = entriesTaken;
        this.endedSeen = ledger.endedCount();
        KEPT.scan(self.store(), kept::add);
    }

    /** What no bid or other listing may take, though these auctions are cancelled. Those of the {@code listed} names are left out. */
    int kept(ToIntFunction<Ended> room, Set<String> listed) {
        int sum = 0;
        for (Kept one : kept) {
            sum += lasts(one) && !listed.contains(one.auction().name()) ? room.applyAsInt(one.auction()) : 0;
        }
        return sum;
    }

    /** A repeat may move the time or give the room up, but cannot take it back from bids. */
    void onApplied(Block block) {
        if (block.body().order().map(Order::instruction).orElse(null) instanceof Instruction.Cancel cancel) {
            Outcome outcome = block.commit().header().decision().orElseThrow().outcome();
            if (outcome instanceof Outcome.Cancelled || (outcome.isRepeat() && keeps(cancel.auction()))) {
                release(one -> one.auction().id().equals(cancel.auction()));
                cancel.newCloseNs()
                        .ifPresent(closeNs ->
                                keep(new Kept(ledger.ended(cancel.auction()).orElseThrow(), closeNs)));
            }
        }
    }

    /** For a block that a jump to a snapshot had left out. */
    void onFilledIn(Block block) {
        onApplied(block);
        release(one -> isOver(one) || !lastIfCancelled(one.auction().name()).equals(Optional.of(one.auction())));
    }

    void onBlock() {
        for (; endedSeen < ledger.endedCount(); endedSeen++) {
            Ended ended = ledger.ended(endedSeen);
            if (ended.cancelled().isPresent()
                    && TAKEN.get(self.store(), ended.endedAt()).isEmpty()) {
                TAKEN.put(self.store(), entriesTaken.getAsInt(), ended.endedAt());
            }
        }
        release(this::isOver);
    }

    /**
     * Whether it takes the place of a cancelled auction, whose room neither bids nor a new listing have taken since. A refusal would leave that
     * with no successor. A full heap lets it add more lots than an auction can have.
     */
    boolean haveRoomFor(Listing listing) {
        int added = ShardLimits.freeLotsIn(self.host().heapBytes());
        return lastIfCancelled(listing.name())
                .filter(old -> listing.lots().size() <= old.lots() + added)
                .filter(old -> keeps(old.id()) || isUntaken(old))
                .isPresent();
    }

    private boolean isUntaken(Ended old) {
        int bidMeanwhile = ShardLimits.entriesIn(self.host().heapBytes()) / PARTS_BID_MEANWHILE;
        return entriesTaken.getAsInt() <= TAKEN.get(self.store(), old.endedAt()).orElse(0) + bidMeanwhile
                && ledger.unsettled().stream()
                        .allMatch(other -> other.listedAt() < old.endedAt()
                                || lastIfCancelled(other.listing().name())
                                        .filter(its -> its.listedAt() < old.endedAt())
                                        .isPresent());
    }

    /** The last auction of this name that has ended, if it was cancelled. */
    private Optional<Ended> lastIfCancelled(String name) {
        return IntStream.iterate(ledger.endedCount() - 1, at -> at >= 0, at -> at - 1)
                .mapToObj(ledger::ended)
                .filter(ended -> ended.name().equals(name))
                .findFirst()
                .filter(ended -> ended.cancelled().isPresent());
    }

    private boolean keeps(Digest auction) {
        return kept.stream().anyMatch(one -> one.auction().id().equals(auction) && lasts(one));
    }

    private boolean isOver(Kept one) {
        return !lasts(one)
                || ledger.unsettled().stream()
                        .anyMatch(other ->
                                other.listing().name().equals(one.auction().name()));
    }

    private boolean lasts(Kept one) {
        return self.host().wallNs() < one.untilNs();
    }

    private void keep(Kept one) {
        kept.add(one);
        KEPT.put(self.store(), one, one.auction().endedAt());
    }

    private void release(Predicate<Kept> which) {
        for (Kept one : kept.stream().filter(which).toList()) {
            kept.remove(one);
            KEPT.delete(self.store(), one.auction().endedAt());
        }
    }
}
