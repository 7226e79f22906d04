package gavel.protocol.ledger;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.wire.Added;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Tag;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An instruction signed by the exchange for one cluster. The ledger decides each order once: the same bytes sent again
 * get the first outcome, a refusal too. To try again after a refusal, sign anew.
 *
 * <p>An order is <i>overtaken</i>, and changes nothing, if another on its {@link Instruction#topic} was decided after it
 * was signed, as its {@link Content} tells. So the outcome of a repeat ends every earlier attempt, wherever that still waits.
 * The one exception is a revocation that has {@linkplain Outcome.Crossed crossed} another.
 *
 * @param issuedNs the exchange's clock, which tells apart two orders with the same instruction
 * @param signers empty if the key in the roster has signed it alone
 */
@Tag(8)
public record Order(long issuedNs, @Added Optional<Signers> signers, Content content, Signature signature)
        implements Command {
    private static final Domain SIGNED = new Domain("order");
    private static final Domain SUBJECT = new Domain("subject-order");
    private static final Domain DRAFTED = new Domain("subject-draft");

    /** A bare instruction is only in the logs of releases up to 3.0.0. There, dates say which order was signed later. */
    public sealed interface Content permits Instruction, After, AtLeast {}

    /**
     * An instruction that needs no clock to say when it was signed.
     *
     * @param height how many blocks the log had by then
     */
    @Tag(13)
    public record After(long height, Instruction instruction) implements Content {}

    /**
     * An urgent instruction, which is signed even if no quorum can tell the log's height. It follows the orders in the blocks up to
     * this height, and of the later ones those that have no later date. So a height that is too low costs it nothing.
     *
     * @param height the log had at least so many blocks by then
     */
    @Tag(31)
    public record AtLeast(long height, Instruction instruction) implements Content {
        /** How far apart two dates that were taken from the validators' clocks at one moment can be. */
        static final long DATES_DIFFER_NS = 2_000_000_000L;

        public AtLeast {
            if (!instruction.isUrgent()) {
                throw new IllegalArgumentException("an order that is not urgent needs the log's exact height");
            }
        }
    }

    /**
     * Who has signed an order's {@link Draft}.
     *
     * @param content the digest of the order's
     * @param last whose the order's own signature is
     */
    public record Signers(Digest content, VerifyingKey last, List<Draft.Approval> others) {
        /** All the keys of a root, and of the one that replaces it. */
        public static final int MAX = 2 * ExchangeKeys.Root.MAX_KEYS;

        private static final int FIXED_BYTES = Digest.SIZE + VerifyingKey.SIZE + Integer.BYTES;

        public Signers {
            if (others.size() >= MAX) {
                throw new IllegalArgumentException("an order has at most " + MAX + " signatures");
            }
            others = List.copyOf(others);
        }

        private List<Draft.Approval> approvals(Signature ofLast) {
            return Stream.concat(others.stream(), Stream.of(new Draft.Approval(last, ofLast)))
                    .toList();
        }
    }

    public Order(long issuedNs, Content content, Signature signature) {
        this(issuedNs, Optional.empty(), content, signature);
    }

    public static Order sign(Cluster cluster, SigningKey key, long issuedNs, Content content) {
        return key.verifyingKey().equals(cluster.roster().exchange())
                ? new Order(issuedNs, content, key.sign(signed(cluster, issuedNs, content)))
                : new Draft(cluster.id(), issuedNs, content, List.of())
                        .signedBy(key)
                        .order();
    }

    /** The keys that it claims, each once. {@link #verify} checks that they have signed. */
    public List<VerifyingKey> keys(Cluster cluster) {
        return signers.map(it -> it.approvals(signature).stream()
                        .map(Draft.Approval::key)
                        .distinct()
                        .toList())
                .orElseGet(() -> List.of(cluster.roster().exchange()));
    }

    public Instruction instruction() {
        return switch (content) {
            case Instruction bare -> bare;
            case After after -> after.instruction();
            case AtLeast urgent -> urgent.instruction();
        };
    }

    /** How many blocks it says that the log had when it was signed. */
    public long height() {
        return switch (content) {
            case Instruction _ -> 0;
            case After after -> after.height();
            case AtLeast urgent -> urgent.height();
        };
    }

    /** Whether the log may have been longer than its {@link #height}. */
    public boolean ranksByDate() {
        return content instanceof AtLeast;
    }

    /** Whether it was signed before the decision of an order that has this date and is in the block at this height. */
    boolean precedes(long otherIssuedNs, long otherHeight) {
        return switch (content) {
            case Instruction _ -> issuedNs < otherIssuedNs;
            case After after -> after.height() < otherHeight;
            case AtLeast urgent -> urgent.height() < otherHeight && issuedNs < otherIssuedNs;
        };
    }

    /** The same, or the dates are too close to tell. */
    boolean mayPrecede(long otherIssuedNs, long otherHeight) {
        return precedes(otherIssuedNs, otherHeight)
                || (ranksByDate() && precedes(otherIssuedNs + AtLeast.DATES_DIFFER_NS, otherHeight));
    }

    /** Whether these bytes of an order name their signers. */
    public static boolean namesSigners(byte[] encoded) {
        return encoded.length > Long.BYTES && encoded[Long.BYTES] == Added.MARK;
    }

    /**
     * Whether a key that the exchange has, or once had, signed these bytes of an order. It decodes none of the content, and
     * proves nothing of the other signatures: only {@link #verify} does.
     */
    public static boolean isWorthDecoding(Cluster cluster, ExchangeKeys keys, byte[] encoded) {
        int end = encoded.length - Signature.SIZE;
        if (end < Long.BYTES) {
            return false;
        }
        if (namesSigners(encoded)) {
            return isApproved(cluster, keys, encoded, end);
        }
        Digest signed =
                signed(cluster, ByteBuffer.wrap(encoded).getLong(), Arrays.copyOfRange(encoded, Long.BYTES, end));
        return cluster.roster().exchange().verify(signed, Signature.read(encoded, end));
    }

    private static boolean isApproved(Cluster cluster, ExchangeKeys keys, byte[] encoded, int end) {
        int from = Long.BYTES + 1;
        ByteBuffer bytes = ByteBuffer.wrap(encoded);
        int others = from + Signers.FIXED_BYTES > end ? -1 : bytes.getInt(from + Signers.FIXED_BYTES - Integer.BYTES);
        int length = Signers.FIXED_BYTES + others * (VerifyingKey.SIZE + Signature.SIZE);
        if (others < 0 || others >= Signers.MAX || from + length > end) {
            return false;
        }
        Signers signers = Wire.decode(Signers.class, bytes.slice(from, length));
        Digest statement = Draft.statement(cluster.id(), bytes.getLong(0), signers.content());
        return signers.approvals(Signature.read(encoded, end)).stream()
                        .filter(approval -> keys.knows(approval.key()))
                        .limit(1)
                        .anyMatch(approval -> approval.key().verify(statement, approval.signature()))
                && Draft.digest(Arrays.copyOfRange(encoded, from + length, end)).equals(signers.content());
    }

    /**
     * A signature stands for the content, which may be megabytes, since only the signer could make a second one. But anyone could leave
     * out or add some of several, and that must not make another order of it.
     */
    @Override
    public Digest subject() {
        return signers.map(it -> DRAFTED.hash(issuedNs, it.content()))
                .orElseGet(() -> SUBJECT.hash(issuedNs, signature));
    }

    @Override
    public boolean isRetired() {
        return content instanceof Instruction || instruction().isRetired();
    }

    /** Whether its keys may give it is for {@link Ledger#wants} to say. */
    @Override
    public boolean verify(Cluster cluster) {
        if (signers.isPresent()) {
            Digest statement =
                    Draft.statement(cluster.id(), issuedNs, signers.get().content());
            return signers.get().approvals(signature).stream()
                            .allMatch(it -> it.key().verify(statement, it.signature()))
                    && Draft.digest(Wire.encode(Content.class, content))
                            .equals(signers.get().content());
        }
        return cluster.roster().exchange().verify(signed(cluster, issuedNs, content), signature);
    }

    private static Digest signed(Cluster cluster, long issuedNs, Content content) {
        return signed(cluster, issuedNs, Wire.encode(Content.class, content));
    }

    private static Digest signed(Cluster cluster, long issuedNs, byte[] content) {
        return SIGNED.hash(cluster.id(), issuedNs, content);
    }
}
