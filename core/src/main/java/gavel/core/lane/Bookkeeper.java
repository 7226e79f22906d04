package gavel.core.lane;

import gavel.core.Self;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.ledger.Bidders;
import java.util.BitSet;
import java.util.function.Supplier;

/** Enters other lanes' well-signed entries in the {@link Book}, and those of this validator's earlier lanes in its room. */
record Bookkeeper(Self self, Supplier<Bidders> bidders, Book book, Allotment allotment) {
    private interface EntryAction {
        void apply(int index, int account);
    }

    /** A firm batch. */
    void file(CheckedBatch checked) {
        StampedBatch batch = checked.batch();
        LaneId lane = batch.header().lane();
        boolean fromEarlierBoot =
                lane.owner() == self.validator() && lane.boot() < self.boots().of(self.validator());
        forEachEntry(checked, (i, account) -> {
            book.file(checked.slot(i), account, batch.header(), batch.entries(), i);
            if (fromEarlierBoot) {
                allotment.chargeAgain(account, batch.entries(), i);
            }
        });
    }

    /** Holds the deposits of a batch that is not firm. */
    void hold(CheckedBatch checked) {
        forEachEntry(
                checked,
                (i, account) ->
                        book.hold(checked.slot(i), account, checked.batch().entries(), i));
    }

    /** The same, and frees what the batch withdraws or replaces. */
    void count(CheckedBatch checked) {
        forEachEntry(
                checked,
                (i, account) ->
                        book.count(checked.slot(i), account, checked.batch().entries(), i));
    }

    private void forEachEntry(CheckedBatch checked, EntryAction action) {
        Bidders all = bidders.get();
        BitSet wellSigned = checked.wellSigned();
        for (int i = wellSigned.nextSetBit(0); i >= 0; i = wellSigned.nextSetBit(i + 1)) {
            int account = all.number(checked.batch().entries().key(i));
            if (account >= 0) {
                action.apply(i, account);
            }
        }
    }
}
