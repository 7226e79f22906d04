package gavel.core.room;

import gavel.core.book.Book;
import gavel.core.host.HeapSpace;
import gavel.core.host.Self;
import gavel.core.lane.ShardLimits;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Scope;
import gavel.protocol.ledger.Bidders;
import gavel.protocol.ledger.EntryAllowances;
import gavel.wire.Digest;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/** Judges whether an account may add an entry to this validator's lane: by its allowance, the room and its funds. */
public final class Allotment {
    /** Funds change, so the census is taken again after so many uses. */
    private static final int USES_OF_A_CENSUS = 4_096;

    private final int shard;
    private final int shards;
    private final Supplier<Bidders> bidders;
    private final Supplier<Book> book;
    private final IntToLongFunction committedCents;
    private final IntSupplier free;
    private final Runnable onWalk;
    private final HeapSpace heap;
    private final KeptRoom kept;
    private final Room.Lease lease;

    /** By account, the sender that was last refused for its allowance or room. */
    private final Map<Integer, Source> lastRefused = new HashMap<>();

    private Census census = new Census(0);
    private long censusUses;
    private boolean stopped;

    /**
     * @param committedCents how much of an account's funds in this auction its deposits in all unsettled ones need
     * @param free the room left in this validator's lanes
     * @param onWalk called when the book may have begun one
     */
    public Allotment(
            Self self,
            int shards,
            Supplier<Bidders> bidders,
            Supplier<Book> book,
            IntToLongFunction committedCents,
            Room room,
            IntSupplier free,
            Runnable onWalk) {
        this.shard = self.shard();
        this.shards = shards;
        this.bidders = bidders;
        this.book = book;
        this.committedCents = committedCents;
        this.free = free;
        this.onWalk = onWalk;
        this.heap = self.heapSpace();
        this.kept = new KeptRoom(
                ShardLimits.entriesIn(self.host().heapBytes()),
                self.cluster().size(),
                self.cluster().quorum());
        this.lease = room.new Lease();
    }

    /** The auction leaves memory, and others may have its room. */
    public void stop() {
        stopped = true;
        lease.release();
    }

    /**
     * Counts a sound entry, or says why not.
     *
     * @param index its place in its batch
     */
    public Optional<Reason> admit(Source source, Entries entry, Digest slot, int index) {
        int account = source.account();
        Book.Effect effect = book.get().effect(slot, entry, 0);
        Room.Need need = need(account, entry, slot, effect, index);
        Room.Supply supply = supply(index);
        Optional<Reason> refusal = objection(account, effect, need, supply);
        if (refusal.equals(Optional.of(Reason.BUSY))) {
            book.get().weigh(slot, entry);
            onWalk.run();
            refusal = objection(account, book.get().effect(slot, entry, 0), need, supply);
        }
        if (refusal.isEmpty()) {
            lease.take(need, supply);
            if (effect.kind() == Book.Kind.BID) {
                book.get().count(slot, entry, 0);
            } else {
                // The cut may yet leave it out, so it frees nothing until its batch is firm.
                book.get().hold(slot, entry, 0);
            }
        } else if (isForRoom(refusal.get()) && !effect.isCopy()) {
            lastRefused.put(account, source);
        }
        return refusal;
    }

    /** What {@link #admit} would have against the entry now. It counts nothing. */
    public Optional<Reason> objection(int account, Entries entry, Digest slot) {
        Book.Effect effect = book.get().effect(slot, entry, 0);
        return objection(account, effect, need(account, entry, slot, effect, 0), supply(0));
    }

    /**
     * The same for an entry that may be forged, so that an account which sends on past its room costs no checks. The answer
     * shows whether a line has a bid, so it goes only to a connection whose sound entry for the account has been refused.
     */
    public Optional<Reason> earlyObjection(Source source, Entries entry, Digest slot) {
        return source.equals(lastRefused.get(source.account())) && !entry.isWithdrawal(0)
                ? objection(source.account(), entry, slot).filter(Allotment::isForRoom)
                : Optional.empty();
    }

    private static boolean isForRoom(Reason refusal) {
        return refusal == Reason.NO_ROOM || refusal == Reason.TOO_MANY_BIDS;
    }

    /** Charges for an entry of this validator's lane in an earlier boot. */
    public void chargeAgain(Entries batch, int index, Digest slot) {
        VerifyingKey key = batch.key(index);
        int account = bidders.get().number(key);
        if (account >= 0 && !stopped) {
            // A withdrawal that is filed before its bid passes for a guard, and so uses up nothing that is kept.
            Book.Kind kind = batch.isWithdrawal(index)
                    ? kindForRoom(book.get().effect(slot, batch, index).kind(), batch, index, slot)
                    : Book.Kind.BID;
            int forAccount = kind == Book.Kind.WITHDRAWAL ? Integer.MAX_VALUE : keptFor(account, key, kind);
            lease.take(new Room.Need(key, kind, forAccount, backed(account), index == 0, false), supply(0));
        }
    }

    private Optional<Reason> objection(int account, Book.Effect effect, Room.Need need, Room.Supply supply) {
        if (effect.leastAllowance() > allowances().of(bidders.get().name(account))) {
            return Optional.of(effect.needsWeighing() ? Reason.BUSY : Reason.TOO_MANY_BIDS);
        }
        if ((effect.kind() == Book.Kind.BID || effect.kind() == Book.Kind.CHANGE)
                && heap.isFull()
                && !lease.isForAllowance(need, supply)) {
            return Optional.of(Reason.NO_ROOM);
        }
        if (!lease.fits(need, supply)) {
            // A guard's bid may just not be counted yet. This reason goes out only once a quorum has shown otherwise.
            return Optional.of(
                    effect.kind() == Book.Kind.GUARD && !need.ofAnEmptyBook() ? Reason.TOO_MANY_BIDS : Reason.NO_ROOM);
        }
        long freeCents = bidders.get().fundsCents(account) - committedCents.applyAsLong(account);
        return effect.addedCents() > Math.max(freeCents, 0)
                ? Optional.of(effect.needsWeighing() ? Reason.BUSY : Reason.INSUFFICIENT_FUNDS)
                : Optional.empty();
    }

    private Room.Need need(int account, Entries entry, Digest slot, Book.Effect effect, int index) {
        VerifyingKey key = entry.key(0);
        Book.Kind kind = kindForRoom(effect.kind(), entry, 0, slot);
        boolean ofAnEmptyBook = entry.isCommit(0)
                ? entry.commit(0).count() == 1 && entry.scope(0).equals(Scope.SWEEP)
                : kind == Book.Kind.GUARD && entry.isMember(0) && entry.memberIndex(0) == 0;
        return new Room.Need(key, kind, keptFor(account, key, kind), backed(account), index == 0, ofAnEmptyBook);
    }

    /**
     * A member takes nothing back unless its commit comes, so the room for withdrawals is not for it. But nothing else in a book
     * ends a plain bid, whose line has no number.
     */
    private static Book.Kind kindForRoom(Book.Kind kind, Entries entries, int index, Digest slot) {
        return kind == Book.Kind.WITHDRAWAL
                        && entries.isMember(index)
                        && entries.line(index, slot).number().isPresent()
                ? Book.Kind.GUARD
                : kind;
    }

    private int keptFor(int account, VerifyingKey key, Book.Kind kind) {
        return switch (kind) {
            case BID, CHANGE, COMMIT ->
                kept.forAllowance(
                        allowances().keptFor(bidders.get().name(account)),
                        allowances().total(shard));
            case WITHDRAWAL -> kept.forWithdrawalOf(book.get().bidCount(key));
            case GUARD -> 0;
        };
    }

    private long backed(int account) {
        if (censusUses++ % USES_OF_A_CENSUS == 0) {
            census = Census.of(bidders.get(), shard, shards, kept.limit());
        }
        return census.entriesBackedBy(bidders.get().fundsCents(account));
    }

    /** @param batched the entries before this one in its batch, which are not in the lane yet */
    private Room.Supply supply(int batched) {
        return kept.supply(
                free.getAsInt() - batched,
                allowances().total(shard),
                bidders.get().count());
    }

    private EntryAllowances allowances() {
        return bidders.get().allowances();
    }
}
