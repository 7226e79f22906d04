package gavel.protocol.bid;

import gavel.crypto.group.Element;
import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SignatureBatch;
import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Proof;
import gavel.protocol.Money;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.MerkleTree;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Lane entries (bids and withdrawals) laid end to end, read in place: a day is a few thousand arrays, not millions of
 * objects. Entries that exist are well formed; their signatures and proofs are unchecked. Never change the bytes.
 * {@link #isRetired Retired} forms are well formed too, since old auctions have them.
 */
public record Entries(byte[] bytes) {
    private static final int VERSION = 1;

    /** The version of an entry with a counted revision, which takes the lot's upper two bytes. No listing needs them. */
    private static final int COUNTED = 2;

    /** An entry with a dated revision begins with this bit. The kind takes the next, and the revision the rest up to the lot. */
    private static final int DATED = 1 << 31;

    private static final int DATED_UNSEALED = 1 << 30;

    /** No deposit needs more, so the rest of its field has a dated revision's lowest bits. */
    private static final int DEPOSIT_BITS = 54;

    private static final int LOW_BITS = Long.SIZE - DEPOSIT_BITS;

    private static final int BID = 1;
    private static final int WITHDRAWAL = 2;

    private static final int KIND_AT = 1;
    public static final int LOT_AT = 2;
    private static final int REVISION_AT = LOT_AT;
    public static final int KEY_AT = LOT_AT + Integer.BYTES;
    public static final int DEPOSIT_AT = KEY_AT + VerifyingKey.SIZE;
    public static final int LINE_AT = DEPOSIT_AT + Long.BYTES;
    public static final int SALT_AT = LINE_AT + Line.SIZE;
    public static final int MARK_AT = SALT_AT + Long.BYTES;
    public static final int U_AT = MARK_AT + Long.BYTES;
    public static final int BODY_AT = U_AT + Element.SIZE;
    public static final int PROOF_AT = BODY_AT + Amounts.SIZE;
    public static final int SIGNATURE_AT = PROOF_AT + Proof.SIZE;
    public static final int SIZE = SIGNATURE_AT + Signature.SIZE;

    private static final Domain SLOT = new Domain("slot");
    private static final Domain SIGNED = new Domain("entry-signature");
    private static final Domain LEAF = new Domain("entry");
    private static final byte[] ZEROS = new byte[SIZE];

    /** The mark of an entry with no reference. */
    public static final long NO_MARK = 0;

    public static final Entries NONE = new Entries(new byte[0]);

    public Entries {
        if (bytes.length % SIZE != 0) {
            throw new IllegalArgumentException(bytes.length + " bytes are not whole entries of " + SIZE);
        }
        for (int at = 0; at < bytes.length; at += SIZE) {
            checkForm(bytes, at);
        }
    }

    public static Entries concat(List<Entries> parts) {
        ByteBuffer all = ByteBuffer.allocate(
                parts.stream().mapToInt(part -> part.bytes.length).sum());
        parts.forEach(part -> all.put(part.bytes));
        return new Entries(all.array());
    }

    /** Writes a plain bid's bytes up to {@link #U_AT}. */
    static void putPlainHeader(ByteBuffer out, int lot, VerifyingKey key, Money deposit) {
        out.put((byte) VERSION)
                .put((byte) BID)
                .putInt(lot)
                .put(key.bytes())
                .putLong(deposit.cents())
                .put(Digest.ZERO.bytes());
    }

    /**
     * Writes any other entry's.
     *
     * @param names the line, the salt and the mark, or the whole slot of a plain bid
     */
    static void putHeader(
            ByteBuffer out,
            boolean withdrawal,
            int lot,
            VerifyingKey key,
            Money deposit,
            Revision revision,
            Digest names) {
        if (lot != (char) lot) {
            throw new IllegalArgumentException("no listing has a lot at position " + lot);
        }
        out.putInt(DATED | (withdrawal ? DATED_UNSEALED : 0) | (int) (revision.value() >>> LOW_BITS))
                .putChar((char) lot)
                .put(key.bytes())
                .putLong(revision.value() << DEPOSIT_BITS | deposit.cents())
                .put(names.bytes());
    }

    public int count() {
        return bytes.length / SIZE;
    }

    public Entries slice(int from, int to) {
        return new Entries(Arrays.copyOfRange(bytes, from * SIZE, to * SIZE));
    }

    public Entries only(int index) {
        return slice(index, index + 1);
    }

    /** Whether these two entries are the same, byte for byte. */
    public boolean isSame(int index, Entries others, int otherIndex) {
        return Arrays.equals(
                bytes, index * SIZE, (index + 1) * SIZE, others.bytes, otherIndex * SIZE, (otherIndex + 1) * SIZE);
    }

    public boolean isWithdrawal(int index) {
        return !isSealed(index) && !affirms(bytes, index * SIZE);
    }

    /** Whether it has an amount, as a bid or a replacement does. */
    public boolean isSealed(int index) {
        return kind(bytes, index * SIZE) == BID;
    }

    /** The bid that an affirmation let stand, in an auction before lines. */
    public Optional<Digest> affirms(int index) {
        return affirms(bytes, index * SIZE) ? Optional.of(Digest.read(bytes, index * SIZE + U_AT)) : Optional.empty();
    }

    /** The lot's position in the listing. */
    public int lot(int index) {
        int field = ByteBuffer.wrap(bytes).getInt(index * SIZE + LOT_AT);
        return bytes[index * SIZE] == VERSION ? field : field & Character.MAX_VALUE;
    }

    /** 0 for a plain bid. */
    public long revision(int index) {
        return revision(bytes, index * SIZE);
    }

    /** Whether it names no line, and so is alone on the line that its own slot starts with until another names that. */
    public boolean isPlain(int index) {
        return isZero(bytes, index * SIZE + LINE_AT, index * SIZE + U_AT);
    }

    /** Whether it is an affirmation, or a change with no date. Only auctions listed before 4.0.0 took those. */
    public boolean isRetired(int index) {
        return affirms(bytes, index * SIZE) || (!isDated(bytes, index * SIZE) && !isPlain(index));
    }

    /** The line of this entry, given its slot. */
    public Line line(int index, Digest slot) {
        return Line.startOf(isPlain(index) ? slot : Digest.read(bytes, index * SIZE + LINE_AT));
    }

    /** This entry's place on its line, given its slot. */
    public Precedence precedence(int index, Digest slot) {
        return new Precedence(revision(index), isWithdrawal(index), slot);
    }

    /** The {@link KeySecrets#mark mark} of its reference. In a change that names a whole slot, it means nothing. */
    public long mark(int index) {
        return ByteBuffer.wrap(bytes).getLong(index * SIZE + MARK_AT);
    }

    /** The key that names the account and signs the entry. */
    public VerifyingKey key(int index) {
        return VerifyingKey.read(bytes, index * SIZE + KEY_AT);
    }

    public long depositCents(int index) {
        return depositCents(bytes, index * SIZE);
    }

    /** The slot that this entry withdrew or replaced, in an auction before lines. */
    public Optional<Digest> replaces(int index) {
        int at = index * SIZE + LINE_AT;
        return isZero(bytes, at, at + Digest.SIZE) ? Optional.empty() : Optional.of(Digest.read(bytes, at));
    }

    /** A bid's ciphertext. A withdrawal's is all zeros, and fails its proof. */
    public Ciphertext ciphertext(int index) {
        return new Ciphertext(
                Element.fromBytes(part(index, U_AT, BODY_AT)),
                Proof.fromBytes(part(index, PROOF_AT, SIGNATURE_AT)),
                part(index, BODY_AT, PROOF_AT));
    }

    /** The hash of the auction, the shard, the header, u and the body. */
    public Digest slot(Digest auction, int shard, int index) {
        return slot(auction, shard, bytes, index * SIZE);
    }

    /** Adds the check of this entry's signature to {@code batch}, and returns its position there. */
    public int addSignature(SignatureBatch batch, Digest slot, int index) {
        int at = index * SIZE;
        return batch.add(key(index), signed(slot, bytes, at), Signature.read(bytes, at + SIGNATURE_AT));
    }

    /** Which entries are signed by the key in them. */
    public BitSet wellSigned(Digest auction, int shard) {
        SignatureBatch signatures = new SignatureBatch();
        for (int i = 0; i < count(); i++) {
            addSignature(signatures, slot(auction, shard, i), i);
        }
        return signatures.verify();
    }

    /** The Merkle leaf. It covers the signature too, so a receipt is for these very bytes. */
    public Digest leaf(int index) {
        return LEAF.hashRaw(bytes, index * SIZE, SIZE);
    }

    public MerkleTree tree() {
        byte[] leaves = new byte[count() * Digest.SIZE];
        for (int i = 0; i < count(); i++) {
            leaf(i).write(leaves, i * Digest.SIZE);
        }
        return new MerkleTree(leaves);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Entries entries && Arrays.equals(bytes, entries.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return count() + " entries";
    }

    static Digest slot(Digest auction, int shard, byte[] bytes, int at) {
        MessageDigest sha = SLOT.start();
        sha.update(auction.bytes());
        sha.update(ByteBuffer.allocate(Integer.BYTES).putInt(shard).array());
        sha.update(bytes, at, PROOF_AT);
        return Digest.read(sha.digest(), 0);
    }

    static Digest signed(Digest slot, byte[] bytes, int at) {
        MessageDigest sha = SIGNED.start();
        sha.update(slot.bytes());
        sha.update(bytes, at + PROOF_AT, Proof.SIZE);
        return Digest.read(sha.digest(), 0);
    }

    private byte[] part(int index, int from, int to) {
        return Arrays.copyOfRange(bytes, index * SIZE + from, index * SIZE + to);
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

    private static boolean affirms(byte[] bytes, int at) {
        return isDated(bytes, at) && kind(bytes, at) != BID && !isZero(bytes, at + U_AT, at + BODY_AT);
    }

    private static long revision(byte[] bytes, int at) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (isDated(bytes, at)) {
            long high = in.getInt(at) & (DATED_UNSEALED - 1);
            return high << LOW_BITS | in.getLong(at + DEPOSIT_AT) >>> DEPOSIT_BITS;
        }
        return bytes[at] == COUNTED ? in.getChar(at + REVISION_AT) : 0;
    }

    private static long depositCents(byte[] bytes, int at) {
        long field = ByteBuffer.wrap(bytes).getLong(at + DEPOSIT_AT);
        return isDated(bytes, at) ? field & ((1L << DEPOSIT_BITS) - 1) : field;
    }

    private static void checkForm(byte[] bytes, int at) {
        long deposit = depositCents(bytes, at);
        int kind = kind(bytes, at);
        if (bytes[at] != VERSION && bytes[at] != COUNTED && !isDated(bytes, at)) {
            throw malformed(at, "has format version " + bytes[at] + ", which this release does not know");
        }
        if (bytes[at] != VERSION && (revision(bytes, at) == 0 || isZero(bytes, at + LINE_AT, at + U_AT))) {
            throw malformed(at, "is not of format version " + VERSION + ", so must name a line and have a revision");
        }
        if (isDated(bytes, at) && revision(bytes, at) < Revision.LEAST) {
            throw malformed(at, "is dated, so must have a revision of at least " + Revision.LEAST);
        }
        if (kind != BID && kind != WITHDRAWAL) {
            throw malformed(at, "is neither a bid nor a withdrawal");
        }
        if (bytes[at] == VERSION && bytes[at + LOT_AT] < 0) {
            throw malformed(at, "has a negative lot");
        }
        if (!Money.inRange(deposit)) {
            throw malformed(at, "has a deposit outside 0 to 2^53 cents");
        }
        if (affirms(bytes, at)) {
            if (!isZero(bytes, at + BODY_AT, at + SIGNATURE_AT)) {
                throw malformed(at, "is an affirmation, so must have no ciphertext");
            }
        } else if (kind == WITHDRAWAL
                && (deposit != 0
                        || isZero(bytes, at + LINE_AT, at + U_AT)
                        || !isZero(bytes, at + U_AT, at + SIGNATURE_AT))) {
            throw malformed(at, "is a withdrawal, so must name a line and have no deposit or ciphertext");
        }
    }

    private static IllegalArgumentException malformed(int at, String problem) {
        return new IllegalArgumentException("entry " + (at / SIZE + 1) + " " + problem);
    }

    private static boolean isZero(byte[] bytes, int from, int to) {
        return Arrays.equals(bytes, from, to, ZEROS, 0, to - from);
    }
}
