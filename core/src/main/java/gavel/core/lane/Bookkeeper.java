package gavel.core.lane;

import gavel.core.Self;
import gavel.core.message.LaneMessage;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.ledger.Bidders;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Enters other lanes' well-signed entries in the {@link Book}, and those of this validator's earlier lanes in its room. */
final class Bookkeeper {
    private interface EntryAction {
        void apply(int index, int account);
    }

    /** Some entries of one batch. */
    private record Chore(CheckedBatch batch, BitSet entries, EntryAction action) {}

    private final Self self;
    private final Supplier<Bidders> bidders;
    private final Book book;
    private final Allotment allotment;
    private final Set<LaneMessage.Height> heldAhead = new HashSet<>();

    /** Those whose keys had no account. A batch can outrun the block that enrols its bidders. */
    private List<Chore> unenrolled = new ArrayList<>();

    private int accountsKnown;

    Bookkeeper(Self self, Supplier<Bidders> bidders, Book book, Allotment allotment) {
        this.self = self;
        this.bidders = bidders;
        this.book = book;
        this.allotment = allotment;
    }

    /** A firm batch. */
    void file(CheckedBatch checked) {
        StampedBatch batch = checked.batch();
        LaneId lane = batch.header().lane();
        boolean fromEarlierBoot =
                lane.owner() == self.validator() && lane.boot() < self.boots().of(self.validator());
        heldAhead.remove(place(batch.header()));
        forEachEntry(checked, (i, account) -> {
            book.file(checked.slot(i), account, batch.header(), batch.entries(), i);
            if (fromEarlierBoot) {
                allotment.chargeAgain(account, batch.entries(), i);
            }
        });
    }

    /** Holds the deposits of a batch that is not firm. */
    void hold(CheckedBatch checked) {
        heldAhead.add(place(checked.batch().header()));
        forEachEntry(checked, (i, account) -> {
            book.hold(checked.slot(i), account, checked.batch().entries(), i);
            book.placeAhead(checked.slot(i), checked.batch().header(), i);
        });
    }

    /** The same, and frees what the batch withdraws or replaces. */
    void count(CheckedBatch checked) {
        forEachEntry(
                checked,
                (i, account) ->
                        book.count(checked.slot(i), account, checked.batch().entries(), i));
    }

    /** Whether the book has the entries, if any, of a certified batch that has not been filed. */
    boolean holdsAhead(Held batch) {
        return batch.header().count() == 0 || heldAhead.contains(place(batch.header()));
    }

    /** Enters what belongs to the accounts that have been enrolled since the last call. */
    void followLedger() {
        if (bidders.get().count() > accountsKnown) {
            accountsKnown = bidders.get().count();
            List<Chore> chores = unenrolled;
            unenrolled = new ArrayList<>();
            chores.forEach(this::perform);
        }
    }

    private void forEachEntry(CheckedBatch checked, EntryAction action) {
        perform(new Chore(checked, checked.wellSigned(), action));
    }

    private void perform(Chore chore) {
        Bidders all = bidders.get();
        BitSet left = new BitSet(0);
        for (int i = chore.entries().nextSetBit(0); i >= 0; i = chore.entries().nextSetBit(i + 1)) {
            int account = all.number(chore.batch().batch().entries().key(i));
            if (account >= 0) {
                chore.action().apply(i, account);
            } else {
                left.set(i);
            }
        }
        if (!left.isEmpty()) {
            unenrolled.add(new Chore(chore.batch(), left, chore.action()));
        }
    }

    private static LaneMessage.Height place(BatchHeader header) {
        return new LaneMessage.Height(header.lane(), header.number());
    }
}
