package gavel.protocol.ledger;

import gavel.wire.Digest;
import gavel.wire.Tag;
import java.util.List;

/** What became of an order. */
public sealed interface Outcome {
    /** Whether an earlier order had already done all that this one asks. */
    default boolean isRepeat() {
        return this instanceof Repeated || (this instanceof Barred barred && barred.repeated());
    }

    default boolean isRefused(Refusal why) {
        return this instanceof Refused refused && refused.refusal() == why;
    }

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

    /**
     * An account is suspended, or its keys are revoked. Each auction that was unsettled is in one of the lists.
     *
     * @param repeated whether an earlier order had already done it all
     * @param reached those in which none of their entries counts
     * @param missed those that it came too late for, or that a release up to 3.0.0 listed. Their entries count there
     */
    @Tag(6)
    record Barred(boolean repeated, List<Digest> reached, List<Digest> missed) implements Outcome {
        public Barred {
            if (reached.size() + missed.size() > Ledger.MAX_UNSETTLED) {
                throw new IllegalArgumentException("an outcome with more auctions than can be unsettled");
            }
            reached = List.copyOf(reached);
            missed = List.copyOf(missed);
        }
    }

    /**
     * Two revocations named different keys, and nothing says which was given last. Either may have been given
     * because the other's key is unsafe, so the account now has {@linkplain NoKey no key} until a further revocation.
     */
    @Tag(7)
    record Crossed() implements Outcome {}

    /** Votes carry outcomes, and a liar's votes are kept for a while. */
    private static void requireShort(String text) {
        if (text.length() > Instruction.Cancel.MAX_REASON_CHARS) {
            throw new IllegalArgumentException("an outcome with " + text.length() + " characters of text");
        }
    }
}
