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

    private static final byte VERSION = 3;
    private static final byte BID = 1;
    private static final byte WITHDRAWAL = 2;
    private static final byte COMMIT = 3;

    // Flags that are added to a kind.
    private static final int TIED = 8;
    private static final int SWEEP = 16;
    private static final int CONDITIONAL = 32;
    private static final int SUCCESSOR = 64;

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

    /** Call it once the header has its kind. A tied change is in no set, and uses the place of a tag. */
    static void putScope(byte[] bytes, int at, Scope scope) {
        if (scope.equals(Scope.SWEEP)) {
            bytes[at + KIND_AT] |= SWEEP;
        } else if (scope instanceof Scope.Tied(long seen)) {
            bytes[at + KIND_AT] |= TIED;
            ByteBuffer.wrap(bytes).putLong(at + TAG_AT, seen);
        }
    }

    /** The same for a conditional change. */
    static void putCondition(ByteBuffer header, Scope.Conditional condition) {
        int flags = condition.isSuccessor() ? CONDITIONAL | SUCCESSOR : CONDITIONAL;
        header.put(KIND_AT, (byte) (header.get(KIND_AT) | flags)).putLong(TAG_AT, condition.seen());
    }

    static Scope scope(byte[] bytes, int at) {
        if (has(bytes, at, CONDITIONAL)) {
            return new Scope.Conditional(ByteBuffer.wrap(bytes).getLong(at + TAG_AT), has(bytes, at, SUCCESSOR));
        } else if (has(bytes, at, TIED)) {
            return new Scope.Tied(ByteBuffer.wrap(bytes).getLong(at + TAG_AT));
        }
        return has(bytes, at, SWEEP) ? Scope.SWEEP : Scope.LINE;
    }

    static long tag(byte[] bytes, int at) {
        return has(bytes, at, CONDITIONAL | TIED)
                ? Entries.NO_TAG
                : ByteBuffer.wrap(bytes).getLong(at + TAG_AT);
    }

    static boolean isCommit(byte[] bytes, int at) {
        return bytes[at] == VERSION && kind(bytes, at) == COMMIT;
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
        boolean inSet = tag(bytes, at) != Entries.NO_TAG;
        if (has(bytes, at, SWEEP) && !isCommit(bytes, at) && !isWithdrawal(bytes, at)) {
            return Optional.of("is a sweep, so must be a commit or a withdrawal");
        }
        long seen = ByteBuffer.wrap(bytes).getLong(at + TAG_AT);
        if (has(bytes, at, CONDITIONAL | TIED) && (seen < 0 || seen >= revision || has(bytes, at, SWEEP))) {
            return Optional.of("is %s, so must name a revision below its own, and be no sweep"
                    .formatted(has(bytes, at, TIED) ? "tied" : "conditional"));
        }
        int index = ByteBuffer.wrap(bytes).getInt(at + INDEX_AT);
        if (index < 0 || (index > 0 && !inSet)) {
            return Optional.of("has an index that is negative, or one with no set's tag");
        }
        if (isCommit(bytes, at) && (index == 0 || lot(bytes, at) != 0 || depositCents(bytes, at) != 0)) {
            return Optional.of("is a commit, so must have members, and no lot or deposit");
        }
        if (isPlain(bytes, at) && inSet) {
            return Optional.of("is in a set, so must name a line");
        }
        boolean hasPosition = !isZero(bytes, at + LINK_AT, at + LINK_AT + Long.BYTES);
        if (inSet ? hasPosition : !hasPosition && !isZero(bytes, at + LINK_AT, at + SIGNATURE_AT)) {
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
        return kind(bytes, at) == BID || isCommit(bytes, at);
    }

    @Override
    public boolean isWithdrawal(byte[] bytes, int at) {
        return kind(bytes, at) == WITHDRAWAL;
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

    private static int kind(byte[] bytes, int at) {
        return bytes[at + KIND_AT] & ~(SWEEP | CONDITIONAL | (has(bytes, at, CONDITIONAL) ? SUCCESSOR : TIED));
    }

    private static boolean has(byte[] bytes, int at, int flag) {
        return (bytes[at + KIND_AT] & flag) != 0;
    }
}
