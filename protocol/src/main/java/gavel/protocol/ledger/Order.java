package gavel.protocol.ledger;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Tag;
import gavel.wire.Wire;

/**
 * An instruction signed by the exchange for one cluster. The ledger decides each order once: the same bytes sent again
 * get the first outcome, a refusal too. To try again after a refusal, sign anew.
 *
 * @param issuedNs the exchange's clock, which tells apart two orders with the same instruction
 */
@Tag(1)
public record Order(long issuedNs, Instruction instruction, Signature signature) implements Command {
    private static final Domain SIGNED = new Domain("order");
    private static final Domain SUBJECT = new Domain("subject-order");

    public static Order sign(Cluster cluster, SigningKey exchange, long issuedNs, Instruction instruction) {
        return new Order(issuedNs, instruction, exchange.sign(signed(cluster, issuedNs, instruction)));
    }

    /** The signature stands for the content, which may be megabytes. Only the signer could make a second one. */
    @Override
    public Digest subject() {
        return SUBJECT.hash(issuedNs, signature);
    }

    @Override
    public boolean verify(Cluster cluster) {
        return cluster.roster().exchange().verify(signed(cluster, issuedNs, instruction), signature);
    }

    private static Digest signed(Cluster cluster, long issuedNs, Instruction instruction) {
        return SIGNED.hash(cluster.id(), issuedNs, Wire.encode(Instruction.class, instruction));
    }
}
