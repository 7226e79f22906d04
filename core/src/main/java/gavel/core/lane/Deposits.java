package gavel.core.lane;

import gavel.core.Self;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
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
    private final Book book;
    private final Allotment allotment;
    private final BookBarrier barrier;

    Deposits(
            Self self,
            Supplier<Bidders> bidders,
            Replica replica,
            Book book,
            Allotment allotment,
            BookBarrier barrier) {
        this.self = self;
        this.bidders = bidders;
        this.replica = replica;
        this.book = book;
        this.allotment = allotment;
        this.barrier = barrier;
    }

    public long heldCents(int account) {
        return book.heldCents(account);
    }

    /** How many of the account's changes have been counted. It is empty while the cut may leave one out. */
    public OptionalInt changeCount(int account) {
        return book.changeCount(account);
    }

    /** Tells {@code then} true once every entry that has a receipt by now is counted, or false if that cannot be known. */
    public void whenCounted(Consumer<Boolean> then) {
        barrier.await(then);
    }

    /** Whether some batch here may have the only entry of {@code entry}, certified or not. */
    public boolean holdsCopy(Entries entry) {
        return !replica.leaves().isWhole()
                || replica.leaves().find(entry.leaf(0), entry).isPresent();
    }

    /** What would now be held against that entry's account. */
    public Optional<Reason> objection(Entries entry) {
        int account = bidders.get().number(entry.key(0));
        return account < 0
                ? Optional.of(Reason.UNKNOWN_ACCOUNT)
                : allotment.overreach(account, entry, entry.slot(replica.auction(), self.shard(), 0));
    }
}
