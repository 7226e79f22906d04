package gavel.crypto.dkg;

/** Why a ceremony was aborted. The order is part of the encoding. */
public enum Fault {
    TWO_STATEMENTS("signed two different messages for one step"),
    BAD_ENCRYPTION_KEY("gave an encryption key that is not a group element"),
    FORGED_COMMITS("relayed commits that the validators did not sign"),
    WRONG_DEGREE("dealt a polynomial whose number of commitments is not the threshold"),
    BROKEN_COMMIT("revealed something other than what it had committed to"),
    BAD_COMMITMENT("gave a commitment that is not a group element, or is the identity"),
    NO_POSSESSION("did not prove that it knows its own secret"),
    BAD_SHARE("dealt a share that does not match its commitments"),
    OTHER_KEY("confirmed a different key");

    private final String description;

    Fault(String description) {
        this.description = description;
    }

    /** What the culprit did, to follow its name. */
    public String description() {
        return description;
    }
}
