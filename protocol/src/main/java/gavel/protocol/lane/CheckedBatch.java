package gavel.protocol.lane;

import gavel.crypto.sign.SignatureBatch;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A batch whose slots have been computed and whose signatures have been checked, each against the key in its entry.
 * Whether that key is an account's is the ledger's to say. Never change the parts.
 */
public record CheckedBatch(StampedBatch batch, BitSet wellSigned) {
    /** @param slots 32 bytes for each entry */
    public CheckedBatch(StampedBatch batch, byte[] slots, BitSet wellSigned) {
        this(
                new StampedBatch(
                        batch.header(), batch.stampNs(), new BatchBody(batch.header(), batch.entries(), slots)),
                wellSigned);
    }

    /** Checks the batches together, which costs less than one by one. */
    public static List<CheckedBatch> check(List<StampedBatch> batches) {
        SignatureBatch signatures = new SignatureBatch();
        for (StampedBatch batch : batches) {
            Entries entries = batch.entries();
            byte[] slots = batch.body().slots();
            for (int i = 0; i < entries.count(); i++) {
                entries.addSignature(signatures, Digest.read(slots, i * Digest.SIZE), i);
            }
        }
        BitSet valid = signatures.verify();
        List<CheckedBatch> checked = new ArrayList<>();
        int position = 0;
        for (StampedBatch batch : batches) {
            int end = position + batch.entries().count();
            checked.add(new CheckedBatch(batch, valid.get(position, end)));
            position = end;
        }
        return checked;
    }

    /** A batch in which enough others have found every signature good. */
    public static CheckedBatch vouchedFor(StampedBatch batch) {
        BitSet all = new BitSet();
        all.set(0, batch.entries().count());
        // Here, on a worker, and not by whoever first needs one.
        var _ = batch.body().slots();
        return new CheckedBatch(batch, all);
    }

    public CheckedBatch stamped(long stampNs) {
        return stampNs == batch.stampNs()
                ? this
                : new CheckedBatch(new StampedBatch(batch.header(), stampNs, batch.body()), wellSigned);
    }

    public Digest slot(int index) {
        return Digest.read(slots(), index * Digest.SIZE);
    }

    public boolean allWellSigned() {
        return wellSigned.cardinality() == batch.header().count();
    }

    /** 32 bytes for each entry. */
    public byte[] slots() {
        return batch.body().slots();
    }
}
