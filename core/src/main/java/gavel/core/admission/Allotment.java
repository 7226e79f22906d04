package gavel.core.admission;

import gavel.core.host.Busy;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.Proposer;
import gavel.core.lane.ShardLimits;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Bidders;
import gavel.wire.Digest;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Judges whether an account may add a sound entry to this validator's lane: by its limit, its funds and the room. */
public final class Allotment {

    /** A batch takes room itself, and so does the one that records it. Its first entry pays for both. */
    static final int FIRST_ENTRYS_WEIGHT = 3;

    /** The funds are the account's. What it has used goes by its key, which is {@code tenant} in the {@link Rooms}. */
    private record Bidder(int account, VerifyingKey key, int tenant) {}

    private final Self self;
    private final Supplier<Bidders> bidders;
    private final Book book;
    private final Rooms rooms;
    private final Room room;
    private final ChangeRoom changeRoom;
    private final IntToLongFunction committedCents;
    private final UncountedEntries uncounted;

    private @Nullable Census census;
    private long countedNs;
    private long backlogNs;

    /** @param committedCents how much of an account's funds in this auction its deposits in all unsettled ones need */
    public Allotment(
            Self self,
            Supplier<Bidders> bidders,
            Book book,
            IntToLongFunction committedCents,
            Rooms rooms,
            long closeNs) {
        this.self = self;
        this.bidders = bidders;
        this.book = book;
        this.rooms = rooms;
        this.room = new Room(ShardLimits.entriesPerOwner(self), rooms);
        this.changeRoom = new ChangeRoom(
                ShardLimits.entriesPerOwner(self),
                self.cluster().quorum(),
                rooms,
                closeNs,
                new FirstBids(self, bidders, book));
        this.committedCents = committedCents;
        this.uncounted = new UncountedEntries(self.cluster().size());
    }

    /** The auction leaves memory, and others may have its room. */
    public void stop() {
        room.release();
        changeRoom.release();
    }

    /** How far behind the shard is with its share work. */
    public void backlog(long behindNs) {
        backlogNs = behindNs;
    }

    public void closesIn(long leftNs) {
        room.closeIsNear(leftNs <= Timer.LAST_ROOM.ns());
    }

    /** Every firm batch with an earlier stamp is in the book. */
    public void countedUpTo(long stampNs) {
        uncounted.advance(stampNs, self.host().wallNs());
    }

    /**
     * Counts the entry, or says why not.
     *
     * @param index its place in its batch
     * @param free the room left in this validator's lanes
     */
    Optional<Reason> admit(int account, Entries entry, Digest slot, int index, int free) {
        Bidder bidder = bidder(account, entry.key(0));
        Book.Effect effect = book.effect(slot, entry, 0);
        Optional<Reason> refusal = overreach(bidder, effect, entry.isWithdrawal(0));
        if (refusal.isEmpty() && !findRoom(bidder, effect, entry.isWithdrawal(0), weight(index), free)) {
            self.host().meter().busy(Busy.ACCOUNT_ROOM, 1);
            return Optional.of(Reason.BUSY);
        }
        if (refusal.equals(Optional.of(Reason.BUSY))) {
            self.host().meter().busy(Busy.UNCOUNTED, 1);
        }
        if (refusal.isEmpty()) {
            book.count(slot, entry, 0);
            uncounted.add(bidder.tenant());
        }
        return refusal;
    }

    /** What the account's limit and funds have against the entry, by the book. It counts nothing. */
    Optional<Reason> overreach(int account, Entries entry, Digest slot) {
        return overreach(bidder(account, entry.key(0)), book.effect(slot, entry, 0), entry.isWithdrawal(0));
    }

    /** Charges for an entry of this validator's lane in an earlier boot, which the book has counted. */
    void chargeAgain(Digest slot, Entries batch, int index) {
        int account = bidders.get().number(batch.key(index));
        if (account < 0) {
            return;
        }
        Bidder bidder = bidder(account, batch.key(index));
        double stake = stake(bidder, 0, 0);
        int free = ShardLimits.entriesPerOwner(self);
        if (book.effect(slot, batch, index).kind() == Book.Kind.BID && batch.depositCents(index) > 0) {
            var _ = takeRoom(bidder, stake, changeRoom.price(bidder.tenant(), weight(index), stake, free), free);
            changeRoom.add(bidder.tenant(), weight(index), stake);
        } else {
            var _ = takeRoom(bidder, stake, weight(index), free);
        }
    }

    private Bidder bidder(int account, VerifyingKey key) {
        return new Bidder(account, key, rooms.tenant(key));
    }

    private static int weight(int index) {
        return index == 0 ? FIRST_ENTRYS_WEIGHT : 1;
    }

    private Optional<Reason> overreach(Bidder bidder, Book.Effect effect, boolean isWithdrawal) {
        if (effect.isCopy()) {
            return Optional.empty();
        }
        int left = ShardLimits.ENTRIES_PER_ACCOUNT - book.entryCount(bidder.key());
        // At its limit an account can still take back each bid that holds money, and send as many again that are no new
        // bids.
        boolean isSpared = (effect.kind() == Book.Kind.CHANGE && isWithdrawal)
                || (effect.kind() != Book.Kind.BID && left > -ShardLimits.ENTRIES_PER_ACCOUNT);
        if (left <= 0 && !isSpared) {
            return Optional.of(Reason.TOO_MANY_BIDS);
        }
        long freeCents = bidders.get().fundsCents(bidder.account()) - committedCents.applyAsLong(bidder.account());
        if (effect.addedCents() > Math.max(freeCents, 0)) {
            return Optional.of(Reason.INSUFFICIENT_FUNDS);
        }
        return isSpared || uncounted.allowsMore(bidder.tenant(), left) ? Optional.empty() : Optional.of(Reason.BUSY);
    }

    private boolean findRoom(Bidder bidder, Book.Effect effect, boolean isWithdrawal, int weight, int free) {
        double stake = stake(bidder, effect.depositCents(), isWithdrawal ? effect.freedCents() : 0);
        return switch (effect.kind()) {
            case BID ->
                // One with no deposit can win nothing that costs money, so it needs no room for its withdrawal.
                effect.depositCents() == 0
                        ? takeRoom(bidder, stake, weight, free)
                        : takeRoomForBid(bidder, stake, weight, free);
            case CHANGE -> {
                Book.Funded funded = book.funded(bidder.key());
                yield takeRoom(bidder, stake, weight, free)
                        || changeRoom.take(
                                bidder.tenant(), funded.bids(), census().stake(funded), isWithdrawal, weight, free);
            }
            case GUARD ->
                takeRoom(bidder, stake, weight, free) || changeRoom.takeForGuard(bidder.tenant(), weight, free);
        };
    }

    private boolean takeRoomForBid(Bidder bidder, double stake, int weight, int free) {
        if (!takeRoom(bidder, stake, changeRoom.price(bidder.tenant(), weight, stake, free), free)) {
            return false;
        }
        changeRoom.add(bidder.tenant(), weight, stake);
        return true;
    }

    private boolean takeRoom(Bidder bidder, double stake, int weight, int free) {
        boolean funded = backlogNs < Timer.MOST_BACKLOG.ns() && bidders.get().fundsCents(bidder.account()) > 0;
        int forBids = free - Proposer.keptForChanges(self);
        return room.take(bidder.tenant(), funded, stake, weight, forBids, census().accounts());
    }

    private double stake(Bidder bidder, long depositCents, long withdrawnCents) {
        return census().stake(
                        book.heldCents(bidder.key()) + depositCents, book.entryCount(bidder.key()) + 1, withdrawnCents);
    }

    private Census census() {
        if (census == null || self.host().monotonicNs() - countedNs >= Timer.RECOUNT.ns()) {
            countedNs = self.host().monotonicNs();
            census = Census.of(
                    bidders.get(),
                    self.shard(),
                    self.cluster().shards(),
                    ShardLimits.entriesIn(self.host().heapBytes()));
        }
        return census;
    }
}
