package gavel.protocol.ledger;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Tag;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An instruction signed by the exchange for one cluster. The ledger decides each order once: the same bytes sent again
 * get the first outcome, a refusal too. To try again after a refusal, sign anew.
 *
 * <p>An order is <i>overtaken</i>, and changes nothing, if another on its {@link Instruction#topic} was decided after it
 * was signed. So the outcome of a repeat ends every earlier attempt, wherever that still waits. The one exception
 * is a revocation that has {@linkplain Outcome.Crossed crossed} another.
 *
 * @param issuedNs the exchange's clock, which tells apart two orders with the same instruction
 */
@Tag(8)
public record Order(long issuedNs, Content content, Signature signature) implements Command {
    private static final Domain SIGNED = new Domain("order");
    private static final Domain SUBJECT = new Domain("subject-order");

    /** A bare instruction is only in the logs of releases up to 3.0.0. There, dates say which order was signed later. */
    public sealed interface Content permits Instruction, After {}

    /**
     * An instruction that needs no clock to say when it was signed.
     *
     * @param height how many blocks the log had by then
     */
    @Tag(13)
    public record After(long height, Instruction instruction) implements Content {}

    public static Order sign(Cluster cluster, SigningKey exchange, long issuedNs, Content content) {
        return new Order(issuedNs, content, exchange.sign(signed(cluster, issuedNs, content)));
    }

    public Instruction instruction() {
        return switch (content) {
            case Instruction bare -> bare;
            case After after -> after.instruction();
        };
    }

    /** How many blocks the log had when it was signed, or 0 if it does not say. */
    public long height() {
        return content instanceof After after ? after.height() : 0;
    }

    /** Whether it was signed before the decision of an order that has this date and is in the block at this height. */
    boolean precedes(long otherIssuedNs, long otherHeight) {
        return content instanceof After after ? after.height() < otherHeight : issuedNs < otherIssuedNs;
    }

    /** Whether these bytes of an order have the exchange's signature, which takes no decoding to tell. */
    public static boolean isSigned(Cluster cluster, byte[] encoded) {
        int end = encoded.length - Signature.SIZE;
        if (end < Long.BYTES) {
            return false;
        }
        Digest signed =
                signed(cluster, ByteBuffer.wrap(encoded).getLong(), Arrays.copyOfRange(encoded, Long.BYTES, end));
        return cluster.roster().exchange().verify(signed, Signature.read(encoded, end));
    }

    /** The signature stands for the content, which may be megabytes. Only the signer could make a second one. */
    @Override
    public Digest subject() {
        return SUBJECT.hash(issuedNs, signature);
    }

    @Override
    public boolean isRetired() {
        return !(content instanceof After after) || after.instruction().isRetired();
    }

    @Override
    public boolean verify(Cluster cluster) {
        return cluster.roster().exchange().verify(signed(cluster, issuedNs, content), signature);
    }

    private static Digest signed(Cluster cluster, long issuedNs, Content content) {
        return signed(cluster, issuedNs, Wire.encode(Content.class, content));
    }

    private static Digest signed(Cluster cluster, long issuedNs, byte[] content) {
        return SIGNED.hash(cluster.id(), issuedNs, content);
    }
}
