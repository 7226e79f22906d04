package gavel.protocol.api;

import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Receipt;
import gavel.wire.Added;
import gavel.wire.MerkleTree;
import gavel.wire.Tag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/**
 * What one validator says of some entries or slots, in the order asked. Receipts from one batch share its certificate.
 * Only a receipt is proof, and an exclusion. The rest is that validator's word.
 *
 * @param exclusion of the {@link #late} entries. Only a client that asks for it gets one
 */
public record Answers(
        List<CertifiedHeader> certificates, @Added Optional<Exclusion> exclusion, List<Answer> answers) {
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

    public Answers(List<CertifiedHeader> certificates, List<Answer> answers) {
        this(certificates, Optional.empty(), answers);
    }

    public Answers with(Optional<Exclusion> proof) {
        return new Answers(certificates, proof, answers);
    }

    /** The positions of the entries that are refused because the auction has closed. */
    public IntStream late() {
        return IntStream.range(0, answers.size())
                .filter(i -> answers.get(i) instanceof Refused refused && refused.reason() == Reason.CLOSED);
    }

    public static Answers all(int count, Answer answer) {
        return new Answers(List.of(), Collections.nCopies(count, answer));
    }

    public Receipt receipt(Acknowledged answer) {
        return new Receipt(certificates.get(answer.certificate()), answer.path());
    }

    /** Each path leaves out the siblings that it shares with the one before. A burst's answers shrink to a quarter. */
    public Answers abridged() {
        List<Answer> brief = new ArrayList<>(answers);
        for (int i = brief.size() - 1; i > 0; i--) {
            rewrite(brief, i, MerkleTree.Path::abridged);
        }
        return new Answers(certificates, exclusion, brief);
    }

    /** Undoes {@link #abridged}. */
    public Answers completed() {
        List<Answer> whole = new ArrayList<>(answers);
        for (int i = 1; i < whole.size(); i++) {
            rewrite(whole, i, MerkleTree.Path::completed);
        }
        return new Answers(certificates, exclusion, whole);
    }

    private static void rewrite(List<Answer> answers, int at, BinaryOperator<MerkleTree.Path> givenThePrevious) {
        if (answers.get(at) instanceof Acknowledged(int certificate, var path)
                && answers.get(at - 1) instanceof Acknowledged(var _, var previous)) {
            answers.set(at, new Acknowledged(certificate, givenThePrevious.apply(path, previous)));
        }
    }
}
