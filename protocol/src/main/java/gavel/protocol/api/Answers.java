package gavel.protocol.api;

import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Receipt;
import gavel.wire.MerkleTree;
import gavel.wire.Tag;
import java.util.Collections;
import java.util.List;

/**
 * What one validator says of some entries or slots, in the order asked. Receipts from one batch share its certificate.
 * Only a receipt is proof; the rest is that validator's word.
 */
public record Answers(List<CertifiedHeader> certificates, List<Answer> answers) {
    public sealed interface Answer {}

    /**
     * The entry has a receipt.
     *
     * @param certificate a position in {@link Answers#certificates}
     */
    @Tag(1)
    public record Acknowledged(int certificate, MerkleTree.Path path) implements Answer {}

    /** Not taken here. Another validator may still have taken it. */
    @Tag(2)
    public record Refused(Reason reason, int retryAfterMs) implements Answer {}

    /** No receipt is known here, and there is no close entry that excludes the slot. */
    @Tag(3)
    public record Pending() implements Answer {}

    public Answers {
        for (Answer answer : answers) {
            if (answer instanceof Acknowledged(int certificate, var _)
                    && (certificate < 0 || certificate >= certificates.size())) {
                throw new IllegalArgumentException("an answer names a certificate that is not there");
            }
        }
    }

    public static Answers all(int count, Answer answer) {
        return new Answers(List.of(), Collections.nCopies(count, answer));
    }

    public Receipt receipt(Acknowledged answer) {
        return new Receipt(certificates.get(answer.certificate()), answer.path());
    }
}
