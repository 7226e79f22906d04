package gavel.protocol.ledger;

import gavel.wire.Digest;
import gavel.wire.Tag;

/** What became of an order. */
public sealed interface Outcome {
    @Tag(1)
    record Applied() implements Outcome {}

    /** An earlier order had already done this, so nothing changed. */
    @Tag(2)
    record Repeated() implements Outcome {}

    @Tag(3)
    record Listed(Digest auction) implements Outcome {}

    @Tag(4)
    record Cancelled(Digest auction, String reason) implements Outcome {
        public Cancelled {
            requireShort(reason);
        }
    }

    /**
     * The order was not carried out.
     *
     * @param culprit the account, auction or reference at fault, or empty
     */
    @Tag(5)
    record Refused(Refusal refusal, String culprit) implements Outcome {
        public Refused {
            requireShort(culprit);
        }

        public String explanation() {
            return culprit.isEmpty() ? refusal.explanation() : culprit + ": " + refusal.explanation();
        }
    }

    /** Votes carry outcomes, and a liar's votes are kept for a while. */
    private static void requireShort(String text) {
        if (text.length() > Instruction.Cancel.MAX_REASON_CHARS) {
            throw new IllegalArgumentException("an outcome with " + text.length() + " characters of text");
        }
    }
}
