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
 *
 * @param slots 32 bytes for each entry
 */
public record CheckedBatch(StampedBatch batch, byte[] slots, BitSet wellSigned) {
    /** Checks the batches together, which costs less than one by one. */
    public static List<CheckedBatch> check(List<StampedBatch> batches) {
        SignatureBatch signatures = new SignatureBatch();
        List<byte[]> slots = new ArrayList<>();
        for (StampedBatch batch : batches) {
            Entries entries = batch.entries();
            byte[] packed = new byte[entries.count() * Digest.SIZE];
            for (int i = 0; i < entries.count(); i++) {
                Digest slot =
                        entries.slot(batch.header().auction(), batch.header().shard(), i);
                slot.write(packed, i * Digest.SIZE);
                entries.addSignature(signatures, slot, i);
            }
            slots.add(packed);
        }
        BitSet valid = signatures.verify();
        List<CheckedBatch> checked = new ArrayList<>();
        int position = 0;
        for (StampedBatch batch : batches) {
            int end = position + batch.entries().count();
            checked.add(new CheckedBatch(batch, slots.get(checked.size()), valid.get(position, end)));
            position = end;
        }
        return checked;
    }

    public Digest slot(int index) {
        return Digest.read(slots, index * Digest.SIZE);
    }
}
