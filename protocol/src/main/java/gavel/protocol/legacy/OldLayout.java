package gavel.protocol.legacy;

import static gavel.protocol.bid.Layout.isZero;

import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Layout;
import gavel.protocol.bid.Revision;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Reads the 326-byte entries of the releases up to 3.0.0. A change names the whole slot of its bid. The body has no
 * quantity, and is masked as a reserve's is.
 */
public final class OldLayout implements Layout {
    public static final Layout INSTANCE = new OldLayout();

    private static final int KIND_AT = 1;
    public static final int LOT_AT = 2;
    public static final int KEY_AT = 6;
    public static final int DEPOSIT_AT = 38;
    public static final int REPLACES_AT = 46;
    public static final int U_AT = 78;
    public static final int BODY_AT = 110;
    public static final int PROOF_AT = 134;
    public static final int SIGNATURE_AT = 262;
    public static final int SIZE = 326;

    private static final Offsets OFFSETS =
            new Offsets(KEY_AT, REPLACES_AT, U_AT - Long.BYTES, U_AT, BODY_AT, PROOF_AT, SIGNATURE_AT, SIZE);

    private static final int FIRST_VERSION = 1;

    /** The version of an entry with a counted revision, which takes the lot's upper two bytes. No listing needs them. */
    private static final int COUNTED = 2;

    /** A dated entry begins with a set bit. The kind takes this one, and the revision the rest up to the lot. */
    private static final int DATED_UNSEALED = 1 << 30;

    /** No deposit needs more, so the rest of its field has a dated revision's lowest bits. */
    private static final int DEPOSIT_BITS = 54;

    private static final int BID = 1;
    private static final int WITHDRAWAL = 2;

    private OldLayout() {}

    public static boolean startsWith(byte first) {
        return first == FIRST_VERSION || first == COUNTED || first < 0;
    }

    /** The slot that an old entry withdrew or replaced. */
    public static Optional<Digest> replaces(Entries entries, int index) {
        return entries.isPlain(index)
                ? Optional.empty()
                : Optional.of(Digest.read(entries.bytes(), index * SIZE + REPLACES_AT));
    }

    /** The bid that an old entry let stand, if it is an affirmation. */
    public static Optional<Digest> affirms(Entries entries, int index) {
        return isAffirmation(entries.bytes(), index * SIZE)
                ? Optional.of(Digest.read(entries.bytes(), index * SIZE + U_AT))
                : Optional.empty();
    }

    /** Whether it is an affirmation, or a change with no date. */
    public static boolean isIrregular(Entries entries, int index) {
        return entries.isOld()
                && (isAffirmation(entries.bytes(), index * SIZE)
                        || (!isDated(entries.bytes(), index * SIZE) && !entries.isPlain(index)));
    }

    @Override
    public Offsets offsets() {
        return OFFSETS;
    }

    @Override
    public Optional<String> flaw(byte[] bytes, int at) {
        if (!startsWith(bytes[at])) {
            return Optional.of("has format version " + bytes[at] + ", and follows an entry of an earlier release");
        }
        if (bytes[at] != FIRST_VERSION && (revision(bytes, at) == 0 || isPlain(bytes, at))) {
            return Optional.of("is not of format version 1, so must name a bid and have a revision");
        }
        if (isDated(bytes, at) && revision(bytes, at) < Revision.LEAST) {
            return Optional.of("is dated, so must have a revision of at least " + Revision.LEAST);
        }
        if (kind(bytes, at) != BID && kind(bytes, at) != WITHDRAWAL) {
            return Optional.of("is neither a bid nor a withdrawal");
        }
        if (lot(bytes, at) < 0) {
            return Optional.of("has a negative lot");
        }
        if (!Money.inRange(depositCents(bytes, at))) {
            return Optional.of("has a deposit outside 0 to 2^53 cents");
        }
        if (isAffirmation(bytes, at) && !isZero(bytes, at + BODY_AT, at + SIGNATURE_AT)) {
            return Optional.of("is an affirmation, so must have no ciphertext");
        }
        if (isWithdrawal(bytes, at)
                && (depositCents(bytes, at) != 0
                        || isPlain(bytes, at)
                        || !isZero(bytes, at + U_AT, at + SIGNATURE_AT))) {
            return Optional.of("is a withdrawal, so must name a bid and have no deposit or ciphertext");
        }
        return Optional.empty();
    }

    @Override
    public boolean isSealed(byte[] bytes, int at) {
        return kind(bytes, at) == BID;
    }

    @Override
    public boolean isWithdrawal(byte[] bytes, int at) {
        return !isSealed(bytes, at) && !isAffirmation(bytes, at);
    }

    @Override
    public boolean isPlain(byte[] bytes, int at) {
        return isZero(bytes, at + REPLACES_AT, at + U_AT);
    }

    @Override
    public int lot(byte[] bytes, int at) {
        int field = ByteBuffer.wrap(bytes).getInt(at + LOT_AT);
        return bytes[at] == FIRST_VERSION ? field : field & Character.MAX_VALUE;
    }

    @Override
    public long revision(byte[] bytes, int at) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (isDated(bytes, at)) {
            long high = in.getInt(at) & (DATED_UNSEALED - 1);
            return high << (Long.SIZE - DEPOSIT_BITS) | in.getLong(at + DEPOSIT_AT) >>> DEPOSIT_BITS;
        }
        return bytes[at] == COUNTED ? in.getChar(at + LOT_AT) : 0;
    }

    @Override
    public long depositCents(byte[] bytes, int at) {
        long field = ByteBuffer.wrap(bytes).getLong(at + DEPOSIT_AT);
        return isDated(bytes, at) ? field & ((1L << DEPOSIT_BITS) - 1) : field;
    }

    private static boolean isDated(byte[] bytes, int at) {
        return bytes[at] < 0;
    }

    private static int kind(byte[] bytes, int at) {
        if (isDated(bytes, at)) {
            return (ByteBuffer.wrap(bytes).getInt(at) & DATED_UNSEALED) == 0 ? BID : WITHDRAWAL;
        }
        return bytes[at + KIND_AT];
    }

    private static boolean isAffirmation(byte[] bytes, int at) {
        return isDated(bytes, at) && kind(bytes, at) != BID && !isZero(bytes, at + U_AT, at + BODY_AT);
    }
}
