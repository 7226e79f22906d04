package gavel.core.intake;

import gavel.core.book.DepositCounter;
import gavel.core.host.Self;
import gavel.core.lane.Replica;
import gavel.core.receipt.BookBarrier;
import gavel.core.room.Allotment;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.AuctionKeys;
import gavel.protocol.ledger.Bidders;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What one process has counted of the accounts' entries in one auction, for those outside the lanes. */
public final class Deposits {
    private final Self self;
    private final Supplier<Bidders> bidders;
    private final Replica replica;
    private final Supplier<DepositCounter> counter;
    private final Allotment allotment;
    private final BookBarrier barrier;

    public Deposits(
            Self self,
            Supplier<Bidders> bidders,
            Replica replica,
            Supplier<DepositCounter> counter,
            Allotment allotment,
            BookBarrier barrier) {
        this.self = self;
        this.bidders = bidders;
        this.replica = replica;
        this.counter = counter;
        this.allotment = allotment;
        this.barrier = barrier;
    }

    /** Only the key that counts for it holds anything, and none does while it is suspended. */
    public long heldCents(int account) {
        AuctionKeys keys = bidders.get().keys(account);
        return keys.suspended() ? 0 : counter.get().heldCents(keys.key());
    }

    /** How many of the account's changes have been counted. It is empty while the cut may leave one out. */
    public OptionalInt changeCount(int account) {
        return counter.get().changeCount(bidders.get().keys(account).key());
    }

    /** Tells {@code then} true once every entry that has a receipt by now is counted, or false if that cannot be known. */
    public void whenCounted(Consumer<Boolean> then) {
        barrier.await(then);
    }

    /** Whether some batch here may have the only entry of {@code entry}, certified or not. */
    public boolean holdsCopy(Entries entry) {
        return !replica.leaves().isWhole()
                || replica.leaves().find(entry.leaf(0)).isPresent();
    }

    /** What would now be held against that entry's account. */
    public Optional<Reason> objection(Entries entry) {
        Bidders all = bidders.get();
        return Admission.objectionToKey(all, entry.key(0))
                .or(() -> allotment.objection(
                        all.number(entry.key(0)), entry, entry.slot(replica.auction(), self.shard(), 0)));
    }
}
