package gavel.crypto.dkg;

import gavel.crypto.tdh2.KeyShare;
import gavel.crypto.tdh2.ThresholdKey;
import java.util.List;

/** Where a ceremony stands for one validator. */
public sealed interface Outcome {
    /** The validators whose message for the current step has not come. */
    record Waiting(List<Integer> validators) implements Outcome {}

    /** The key must never be used. Start again with a new context, once the cause is dealt with. */
    record Aborted(int reporter, int culprit, Fault fault) implements Outcome {
        public String describe() {
            return "validator %d reports that validator %d %s".formatted(reporter, culprit, fault.description());
        }
    }

    record Done(Transcript transcript, KeyShare share) implements Outcome {
        public ThresholdKey key() {
            return transcript.key();
        }
    }
}
