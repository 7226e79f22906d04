package gavel.protocol.bid;

import static gavel.protocol.bid.Entries.BODY_AT;
import static gavel.protocol.bid.Entries.DEPOSIT_AT;
import static gavel.protocol.bid.Entries.INDEX_AT;
import static gavel.protocol.bid.Entries.KEY_AT;
import static gavel.protocol.bid.Entries.KIND_AT;
import static gavel.protocol.bid.Entries.LINE_AT;
import static gavel.protocol.bid.Entries.LINK_AT;
import static gavel.protocol.bid.Entries.LOT_AT;
import static gavel.protocol.bid.Entries.MARK_AT;
import static gavel.protocol.bid.Entries.PROOF_AT;
import static gavel.protocol.bid.Entries.REVISION_AT;
import static gavel.protocol.bid.Entries.SALT_AT;
import static gavel.protocol.bid.Entries.SIGNATURE_AT;
import static gavel.protocol.bid.Entries.SIZE;
import static gavel.protocol.bid.Entries.TAG_AT;
import static gavel.protocol.bid.Entries.U_AT;
import static gavel.protocol.bid.Layout.isZero;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import java.nio.ByteBuffer;
import java.util.Optional;

/** The layout of every entry that is sealed today. docs/wire-format.md has its table. */
final class CurrentLayout implements Layout {
    static final Layout INSTANCE = new CurrentLayout();

    /** What a plain bid has in place of a line. */
    static final Line NO_LINE = new Line(0, 0);

    private static final byte VERSION = 3;
    private static final byte BID = 1;
    private static final byte WITHDRAWAL = 2;
    private static final byte COMMIT = 3;
    private static final Offsets OFFSETS =
            new Offsets(KEY_AT, LINE_AT, MARK_AT, U_AT, BODY_AT, PROOF_AT, SIGNATURE_AT, SIZE);

    private CurrentLayout() {}

    /** Writes an entry's bytes up to {@link Entries#U_AT}, with a salt of 0. */
    static void putHeader(
            ByteBuffer out,
            boolean withdrawal,
            int lot,
            long revision,
            VerifyingKey key,
            Money deposit,
            Line line,
            long mark) {
        if (lot != (char) lot) {
            throw new IllegalArgumentException("no listing has a lot at position " + lot);
        }
        out.put(VERSION)
                .put(withdrawal ? WITHDRAWAL : BID)
                .putChar((char) lot)
                .putInt(0)
                .putLong(revision)
                .put(key.bytes())
                .putLong(deposit.cents())
                .putLong(0)
                .put(line.bytes())
                .putLong(0)
                .putLong(mark);
    }

    /** The same for a commit, with no tag yet. */
    static void putCommitHeader(ByteBuffer out, long revision, VerifyingKey key, Commit commit) {
        out.put(VERSION)
                .put(COMMIT)
                .putChar((char) 0)
                .putInt(commit.count())
                .putLong(revision)
                .put(key.bytes())
                .putLong(0)
                .putLong(0)
                .put(commit.slots().bytes());
    }

    static boolean isCommit(byte[] bytes, int at) {
        return bytes[at] == VERSION && bytes[at + KIND_AT] == COMMIT;
    }

    @Override
    public Offsets offsets() {
        return OFFSETS;
    }

    @Override
    public Optional<String> flaw(byte[] bytes, int at) {
        long revision = revision(bytes, at);
        if (bytes[at] != VERSION) {
            return Optional.of("has format version " + Byte.toUnsignedInt(bytes[at]) + ", not " + VERSION);
        }
        if (!isSealed(bytes, at) && !isWithdrawal(bytes, at)) {
            return Optional.of("is not a bid, a withdrawal or a commit");
        }
        int index = ByteBuffer.wrap(bytes).getInt(at + INDEX_AT);
        if (index < 0 || (index > 0 && isZero(bytes, at + TAG_AT, at + LINE_AT))) {
            return Optional.of("has an index that is negative, or one with no set's tag");
        }
        if (isCommit(bytes, at) && (index == 0 || lot(bytes, at) != 0 || depositCents(bytes, at) != 0)) {
            return Optional.of("is a commit, so must have members, and no lot or deposit");
        }
        if (isPlain(bytes, at) && !isZero(bytes, at + TAG_AT, at + LINE_AT)) {
            return Optional.of("is in a set, so must name a line");
        }
        boolean hasPosition = !isZero(bytes, at + LINK_AT, at + LINK_AT + Long.BYTES);
        if (isZero(bytes, at + TAG_AT, at + LINE_AT)
                ? !hasPosition && !isZero(bytes, at + LINK_AT, at + SIGNATURE_AT)
                : hasPosition) {
            return Optional.of(
                    "has a link, which must name a position unless it is in a set, and there must name none");
        }
        if (isPlain(bytes, at) ? revision != 0 : revision < Revision.LEAST || revision > Revision.MOST) {
            return Optional.of("must have both a line and a revision from 2^16 to 2^40 - 1, or neither");
        }
        if (!Money.inRange(depositCents(bytes, at))) {
            return Optional.of("has a deposit outside 0 to 2^53 cents");
        }
        if (isWithdrawal(bytes, at)
                && (isPlain(bytes, at)
                        || depositCents(bytes, at) != 0
                        || !isZero(bytes, at + U_AT, at + SIGNATURE_AT))) {
            return Optional.of("is a withdrawal, so must name a line and have no deposit, ciphertext or link");
        }
        return Optional.empty();
    }

    @Override
    public boolean isSealed(byte[] bytes, int at) {
        return bytes[at + KIND_AT] == BID || isCommit(bytes, at);
    }

    @Override
    public boolean isWithdrawal(byte[] bytes, int at) {
        return bytes[at + KIND_AT] == WITHDRAWAL;
    }

    @Override
    public boolean isPlain(byte[] bytes, int at) {
        return isZero(bytes, at + LINE_AT, at + SALT_AT);
    }

    @Override
    public int lot(byte[] bytes, int at) {
        return ByteBuffer.wrap(bytes).getChar(at + LOT_AT);
    }

    @Override
    public long revision(byte[] bytes, int at) {
        return ByteBuffer.wrap(bytes).getLong(at + REVISION_AT);
    }

    @Override
    public long depositCents(byte[] bytes, int at) {
        return ByteBuffer.wrap(bytes).getLong(at + DEPOSIT_AT);
    }
}
