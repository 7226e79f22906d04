package gavel.protocol.bid;

import gavel.crypto.group.Element;
import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SignatureBatch;
import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Proof;
import gavel.protocol.Edition;
import gavel.protocol.legacy.OldLayout;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.MerkleTree;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Lane entries (bids and withdrawals) laid end to end, read in place: a day is a few thousand arrays, not millions of
 * objects. Entries that exist are well formed; their signatures and proofs are unchecked. Never change the bytes.
 * They all have one layout, which may be the {@link #isOld old} one. The constants here are those of today's.
 */
public record Entries(byte[] bytes) {
    public static final int KIND_AT = 1;
    public static final int LOT_AT = 2;
    public static final int INDEX_AT = LOT_AT + Character.BYTES;
    public static final int REVISION_AT = INDEX_AT + Integer.BYTES;
    public static final int KEY_AT = REVISION_AT + Long.BYTES;
    public static final int DEPOSIT_AT = KEY_AT + VerifyingKey.SIZE;
    public static final int TAG_AT = DEPOSIT_AT + Long.BYTES;
    public static final int LINE_AT = TAG_AT + Long.BYTES;
    public static final int SALT_AT = LINE_AT + Line.SIZE;
    public static final int MARK_AT = SALT_AT + Long.BYTES;
    public static final int U_AT = MARK_AT + Long.BYTES;
    public static final int BODY_AT = U_AT + Element.SIZE;
    public static final int PROOF_AT = BODY_AT + Content.SIZE;
    public static final int LINK_AT = PROOF_AT + Proof.SIZE;
    public static final int SIGNATURE_AT = LINK_AT + Link.SIZE;
    public static final int SIZE = SIGNATURE_AT + Signature.SIZE;

    private static final Domain SLOT = new Domain("slot");
    private static final Domain SIGNED = new Domain("entry-signature");
    private static final Domain LEAF = new Domain("entry");

    /** The mark of an entry with no reference. */
    public static final long NO_MARK = 0;

    /** The tag of an entry in no set. */
    public static final long NO_TAG = 0;

    public static final Entries NONE = new Entries(new byte[0]);

    public Entries {
        Layout layout = layout(bytes);
        int size = layout.offsets().size();
        if (bytes.length % size != 0) {
            throw new IllegalArgumentException(bytes.length + " bytes are not whole entries of " + size);
        }
        for (int at = 0; at < bytes.length; at += size) {
            Optional<String> flaw = layout.flaw(bytes, at);
            if (flaw.isPresent()) {
                throw new IllegalArgumentException("entry " + (at / size + 1) + " " + flaw.get());
            }
        }
    }

    /** The size of each of the entries in these bytes, which the first byte tells. */
    public static int sizeIn(byte[] bytes) {
        return layout(bytes).offsets().size();
    }

    public static Entries concat(List<Entries> parts) {
        ByteBuffer all = ByteBuffer.allocate(
                parts.stream().mapToInt(part -> part.bytes.length).sum());
        parts.forEach(part -> all.put(part.bytes));
        return new Entries(all.array());
    }

    /** Whether they have the layout of the releases before 4.0.0, which no auction takes any more. */
    public boolean isOld() {
        return layout(bytes) instanceof OldLayout;
    }

    /** Whether an auction with lines takes entries of these forms, if it was listed under these rules. */
    public boolean isAdmissible(Edition rules) {
        return !isOld()
                && (!rules.has(Edition.V6) || IntStream.range(0, count()).allMatch(this::isDatedAndUnconditional))
                && (rules.has(Edition.V7) || IntStream.range(0, count()).noneMatch(this::needsV7));
    }

    public int entrySize() {
        return sizeIn(bytes);
    }

    public int count() {
        return bytes.length / entrySize();
    }

    public Entries slice(int from, int to) {
        return new Entries(Arrays.copyOfRange(bytes, at(from), at(to)));
    }

    public Entries only(int index) {
        return slice(index, index + 1);
    }

    public boolean isWithdrawal(int index) {
        return layout(bytes).isWithdrawal(bytes, at(index));
    }

    /** Whether it has a ciphertext, as a bid and a commit do. */
    public boolean isSealed(int index) {
        return layout(bytes).isSealed(bytes, at(index));
    }

    /** What all entries of its set have in common, or {@link #NO_TAG}. */
    public long tag(int index) {
        return isOld() ? NO_TAG : CurrentLayout.tag(bytes, at(index));
    }

    public Scope scope(int index) {
        return isOld() ? Scope.LINE : CurrentLayout.scope(bytes, at(index));
    }

    /** Whether it is a bid or a withdrawal that counts only with the rest of its set. */
    public boolean isMember(int index) {
        return tag(index) != NO_TAG && !isCommit(index);
    }

    /** A member's place in its set, from 0. */
    public int memberIndex(int index) {
        return ByteBuffer.wrap(bytes).getInt(at(index) + INDEX_AT);
    }

    /** A commit belongs to no lot and is on no line. */
    public boolean isCommit(int index) {
        return CurrentLayout.isCommit(bytes, at(index));
    }

    public Commit commit(int index) {
        return new Commit(ByteBuffer.wrap(bytes).getInt(at(index) + INDEX_AT), Digest.read(bytes, at(index) + LINE_AT));
    }

    /** The lot's position in the listing. */
    public int lot(int index) {
        return layout(bytes).lot(bytes, at(index));
    }

    /** 0 for a plain bid. */
    public long revision(int index) {
        return layout(bytes).revision(bytes, at(index));
    }

    /** Whether it names no line, and so is alone on the line that its own slot starts with until another names that. */
    public boolean isPlain(int index) {
        return layout(bytes).isPlain(bytes, at(index));
    }

    /** The line of this entry, given its slot. */
    public Line line(int index, Digest slot) {
        return Line.startOf(
                isPlain(index) ? slot : Digest.read(bytes, at(index) + offsets().line()));
    }

    /** This entry's place on its line, given its slot. */
    public Precedence precedence(int index, Digest slot) {
        return new Precedence(revision(index), tag(index), isWithdrawal(index), slot);
    }

    /** The {@link KeySecrets#mark mark} of its reference. In an old entry it means nothing. */
    public long mark(int index) {
        return ByteBuffer.wrap(bytes).getLong(at(index) + offsets().mark());
    }

    /** The key that names the account and signs the entry. */
    public VerifyingKey key(int index) {
        return VerifyingKey.read(bytes, at(index) + offsets().key());
    }

    public long depositCents(int index) {
        return layout(bytes).depositCents(bytes, at(index));
    }

    /** A bid's ciphertext. A withdrawal's is all zeros, and fails its proof. */
    public Ciphertext ciphertext(int index) {
        Layout.Offsets of = offsets();
        return new Ciphertext(
                Element.fromBytes(part(index, of.u(), of.body())),
                Proof.read(bytes, at(index) + of.proof()),
                part(index, of.body(), of.proof()));
    }

    /** What a bid hides, given K = rY for its ciphertext. */
    public Content open(Digest auction, int index, Element k) {
        return isOld() ? new Content(Amounts.open(ciphertext(index), k), 0) : open(index, bidKey(auction, index, k));
    }

    /** A bid's key, given K = rY. An old entry has none. */
    public BidKey bidKey(Digest auction, int index, Element k) {
        return BidKey.derive(auction, bytes, at(index), k);
    }

    /** What a bid hides, or {@link Content#NONE} if this is not its key. */
    public Content open(int index, BidKey key) {
        return Content.decode(
                key.mask(ByteBuffer.wrap(bytes).getInt(at(index) + U_AT), part(index, BODY_AT, PROOF_AT)));
    }

    /** Whether its key may open another entry too. */
    public boolean hasLink(int index) {
        return !isOld()
                && isSealed(index)
                && (tag(index) != NO_TAG || link(index).position() != Link.NO_POSITION);
    }

    public Link link(int index) {
        return Link.read(bytes, at(index));
    }

    /** The hash of the auction, the shard, the header, u and the body. */
    public Digest slot(Digest auction, int shard, int index) {
        return slot(auction, shard, bytes, at(index));
    }

    /** Adds the check of this entry's signature to {@code batch}, and returns its position there. */
    public int addSignature(SignatureBatch batch, Digest slot, int index) {
        int at = at(index);
        return batch.add(
                key(index),
                signed(slot, bytes, at),
                Signature.read(bytes, at + offsets().signature()));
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
        return LEAF.hashRaw(bytes, at(index), entrySize());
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
        sha.update(bytes, at, layout(bytes).offsets().proof());
        return Digest.read(sha.digest(), 0);
    }

    /** The signature covers the slot, and all between the body and itself: the proof and the link. */
    static Digest signed(Digest slot, byte[] bytes, int at) {
        MessageDigest sha = SIGNED.start();
        sha.update(slot.bytes());
        Layout.Offsets of = layout(bytes).offsets();
        sha.update(bytes, at + of.proof(), of.signature() - of.proof());
        return Digest.read(sha.digest(), 0);
    }

    private boolean needsV7(int index) {
        return scope(index) instanceof Scope.Tied
                || (isMember(index) && scope(index).equals(Scope.SWEEP));
    }

    private boolean isDatedAndUnconditional(int index) {
        return revision(index) >= Revision.FIRST_DATE && !(scope(index) instanceof Scope.Conditional);
    }

    private byte[] part(int index, int from, int to) {
        return Arrays.copyOfRange(bytes, at(index) + from, at(index) + to);
    }

    private int at(int index) {
        return index * entrySize();
    }

    private Layout.Offsets offsets() {
        return layout(bytes).offsets();
    }

    private static Layout layout(byte[] bytes) {
        return bytes.length > 0 && OldLayout.startsWith(bytes[0]) ? OldLayout.INSTANCE : CurrentLayout.INSTANCE;
    }
}
