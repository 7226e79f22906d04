package gavel.core.book;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.CheckedBatch;
import gavel.wire.Digest;
import java.util.OptionalInt;

/**
 * Adds up what each key has put down in one auction. It takes well-signed entries in any order, and a slot any number of
 * times. It only advises this process; the close entry is judged from the cut alone.
 */
public interface DepositCounter {
    /** Above any balance, and far enough below overflow that several auctions' sums can be added up. */
    long MAX_HELD_CENTS = 1L << 55;

    /** Counts the well-signed ones among some entries that have just been filed. */
    default void count(CheckedBatch filed, int from, int to) {
        for (int i = from; i < to; i++) {
            if (filed.wellSigned().get(i)) {
                count(filed.slot(i), filed.batch().entries(), i);
            }
        }
    }

    /** Counts an entry that will be in the cut. */
    void count(Digest slot, Entries entries, int index);

    /** The same for one that the cut may leave out. */
    void hold(Digest slot, Entries entries, int index);

    long heldCents(VerifyingKey key);

    /** It grows with every entry that could lower {@link #heldCents}, and is empty while such an entry is in doubt. */
    OptionalInt changeCount(VerifyingKey key);
}
