package gavel.core.lane;

import gavel.core.Self;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Bidders;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Judges whether an account may add a sound entry to this validator's lane: by its limit, its funds and the room. */
final class Allotment {
    private static final long RECOUNT_NS = Duration.ofSeconds(1).toNanos();

    /** Funds alone get no room while share work is this far behind, since the results would wait for it. */
    private static final long MOST_BACKLOG_NS = Duration.ofSeconds(5).toNanos();

    private static final long LAST_SECONDS_NS = Duration.ofSeconds(10).toNanos();

    /** A batch takes room itself, and so does the one that records it. Its first entry pays for both. */
    static final int FIRST_ENTRYS_WEIGHT = 3;

    private final Self self;
    private final Supplier<Bidders> bidders;
    private final Book book;
    private final ToLongFunction<Book.Location> stampNs;
    private final Room room;
    private final ChangeRoom changeRoom;
    private final IntToLongFunction committedCents;
    private final UncountedEntries uncounted;

    private @Nullable Census census;
    private long countedNs;
    private long backlogNs;

    /** @param committedCents how much of an account's funds in this auction its deposits in all unsettled ones need */
    Allotment(
            Self self,
            Supplier<Bidders> bidders,
            Book book,
            ToLongFunction<Book.Location> stampNs,
            IntToLongFunction committedCents,
            Rooms rooms,
            long closeNs) {
        this.self = self;
        this.bidders = bidders;
        this.book = book;
        this.stampNs = stampNs;
        this.room = new Room(Limits.entriesPerOwner(self), rooms);
        this.changeRoom = new ChangeRoom(
                Limits.entriesPerOwner(self),
                self.cluster().quorum(),
                rooms,
                closeNs,
                new FirstBids(self, bidders, book));
        this.committedCents = committedCents;
        this.uncounted = new UncountedEntries(self.cluster().size());
    }

    /** The auction leaves memory, and others may have its room. */
    void stop() {
        room.release();
        changeRoom.release();
    }

    /** How far behind the shard is with its share work. */
    void backlog(long behindNs) {
        backlogNs = behindNs;
    }

    void closesIn(long leftNs) {
        room.closeIsNear(leftNs <= LAST_SECONDS_NS);
    }

    /** Every firm batch with an earlier stamp is in the book. */
    void countedUpTo(long stampNs) {
        uncounted.advance(stampNs, self.host().wallNs());
    }

    /**
     * Counts the entry, or says why not.
     *
     * @param index its place in its batch
     * @param free the room left in this validator's lanes
     */
    Optional<Reason> admit(EntryQueue.Sound sound, int index, int free) {
        int account = sound.arrival().source().account();
        Entries entry = sound.arrival().entry();
        Optional<Reason> refusal = overreach(account, entry, sound.slot());
        if (refusal.isEmpty() && !findRoom(sound, freedCents(account, entry), weight(index), free)) {
            return Optional.of(Reason.BUSY);
        }
        if (refusal.isEmpty()) {
            book.count(sound.slot(), account, entry, 0);
            uncounted.add(account);
        }
        return refusal;
    }

    /** Charges an account for an entry of this validator's lane in an earlier boot, which the book has counted. */
    void chargeAgain(int account, Entries batch, int index) {
        double stake = stake(account, 0, 0);
        boolean isBid = batch.change(index).isEmpty() && batch.depositCents(index) > 0;
        int price =
                isBid ? changeRoom.price(account, weight(index), stake, Limits.entriesPerOwner(self)) : weight(index);
        var _ = takeRoom(account, stake, price, Limits.entriesPerOwner(self));
        if (isBid) {
            changeRoom.add(account, weight(index), stake);
        }
    }

    /** These entries have their receipts, so a lookup of their slots can find them before the batch is firm. */
    void acknowledged(List<EntryQueue.Sound> members, Held batch) {
        for (int i = 0; i < members.size(); i++) {
            book.place(members.get(i).slot(), batch.header(), i);
        }
    }

    private static int weight(int index) {
        return index == 0 ? FIRST_ENTRYS_WEIGHT : 1;
    }

    private boolean findRoom(EntryQueue.Sound sound, long freedCents, int weight, int free) {
        int account = sound.arrival().source().account();
        Entries entry = sound.arrival().entry();
        boolean isWithdrawal = entry.isWithdrawal(0);
        // A change that is already overridden holds nothing, whatever deposit it names.
        long depositCents = Math.min(entry.depositCents(0), freedCents + book.addedCents(account, entry, 0));
        double stake = stake(account, depositCents, isWithdrawal ? freedCents : 0);
        if (entry.change(0).isPresent()) {
            // A copy frees nothing, since the book has already counted it, but the first may be in a dead lane.
            boolean mayMatter = freedCents > 0 || book.counts(sound.slot());
            Book.Funded funded = book.funded(account);
            return takeRoom(account, stake, weight, free)
                    || (mayMatter
                            && changeRoom.take(
                                    account, funded.bids(), census().stake(funded), isWithdrawal, weight, free));
        }
        if (entry.depositCents(0) == 0) {
            // It can win nothing that costs money.
            return takeRoom(account, stake, weight, free);
        }
        if (!takeRoom(account, stake, changeRoom.price(account, weight, stake, free), free)) {
            return false;
        }
        changeRoom.add(account, weight, stake);
        return true;
    }

    private boolean takeRoom(int account, double stake, int weight, int free) {
        boolean funded = backlogNs < MOST_BACKLOG_NS && bidders.get().fundsCents(account) > 0;
        int forBids = free - Proposer.keptForChanges(self);
        return room.take(account, funded, stake, weight, forBids, census().accounts());
    }

    private double stake(int account, long depositCents, long withdrawnCents) {
        return census().stake(book.heldCents(account) + depositCents, book.entryCount(account) + 1, withdrawnCents);
    }

    private Census census() {
        if (census == null || self.host().monotonicNs() - countedNs >= RECOUNT_NS) {
            countedNs = self.host().monotonicNs();
            census = Census.of(
                    bidders.get(),
                    self.shard(),
                    self.cluster().shards(),
                    Limits.entriesIn(self.host().heapBytes()));
        }
        return census;
    }

    private long freedCents(int account, Entries entry) {
        return entry.change(0).map(change -> book.freedCents(account, change)).orElse(0L);
    }

    /** What the account's limits and funds have against the entry, by the book. It changes nothing. */
    Optional<Reason> overreach(int account, Entries entry, Digest slot) {
        if (book.counts(slot)) {
            return Optional.empty();
        }
        Optional<Reason> rival = entry.change(0)
                .flatMap(change -> RivalChanges.objection(book, stampNs, account, change, entry.isWithdrawal(0)));
        if (rival.isPresent()) {
            return rival;
        }
        long freed = freedCents(account, entry);
        long free = bidders.get().fundsCents(account) - committedCents.applyAsLong(account);
        int left = Limits.ENTRIES_PER_ACCOUNT - book.entryCount(account);
        // At its limit an account can still take back a bid that holds money, and replace as many as it may have.
        boolean frees = freed > 0 && (entry.isWithdrawal(0) || left > -Limits.ENTRIES_PER_ACCOUNT);
        if (left <= 0 && !frees) {
            return Optional.of(Reason.TOO_MANY_BIDS);
        }
        if (book.addedCents(account, entry, 0) > Math.max(free, 0)) {
            return Optional.of(Reason.INSUFFICIENT_FUNDS);
        }
        return frees || uncounted.allowsMore(account, left) ? Optional.empty() : Optional.of(Reason.BUSY);
    }
}
