package gavel.protocol.api;

/** Why a validator refuses an entry. New reasons go at the end. */
public enum Reason {
    UNKNOWN_AUCTION("no such auction is listed"),
    UNKNOWN_LOT("the auction has no such lot"),
    UNKNOWN_ACCOUNT("no account may bid in this auction with this key"),
    WRONG_SHARD("the account lives in another shard"),
    BAD_SIGNATURE("the signature does not verify"),
    BAD_PROOF("the ciphertext's proof does not verify for this slot"),
    INSUFFICIENT_FUNDS("the deposit is more than the account has free"),
    TOO_MANY_BIDS("the account has used its allowance in this auction, which the exchange can raise"),
    CLOSED("the auction has closed"),
    CANCELLED("the auction was cancelled"),
    BUSY("this validator has more than it can take now"),
    NO_QUORUM("this validator does not reach a quorum"),
    NOT_READY("this validator is still catching up"),
    /** No validator gives it now. It keeps its place because reasons are sent and stored by number. */
    OVERTAKEN("another client has changed the bid since this change was given"),
    OUTDATED_ENTRY("this auction takes no entry in that form of an earlier release. Upgrade the program that made it,"
            + " and give the bid again with a line, a date and no condition"),
    OLD_AUCTION("a release before 4.0.0 listed this auction, so it closes with the entries that it has"),
    KEY_REVOKED("the exchange has revoked this key, so none of its entries count in this auction"),
    ACCOUNT_SUSPENDED("the exchange has suspended the account, so none of its entries count in this auction"),
    NO_ROOM("there is no room for more of this account's entries. The exchange can keep room with an allowance,"
            + " and an empty book still withdraws every bid"),
    LOT_WITHDRAWN("the exchange has withdrawn this lot, so no entry on it counts");

    private final String explanation;

    Reason(String explanation) {
        this.explanation = explanation;
    }

    public String explanation() {
        return explanation;
    }

    /** Whether the refusal is about the validator and not the entry, so that the client should go elsewhere. */
    public boolean isAboutValidator() {
        return this == BUSY || this == NO_QUORUM || this == NOT_READY || this == NO_ROOM;
    }

    /**
     * Whether the entry can never count, whoever has a copy. The other reasons can pass, as when the account is credited,
     * and a copy that was kept may be taken then. A bad proof stops no link from opening a copy that a liar has taken.
     */
    public boolean isFinal() {
        return switch (this) {
            case UNKNOWN_LOT,
                    LOT_WITHDRAWN,
                    WRONG_SHARD,
                    BAD_SIGNATURE,
                    CLOSED,
                    CANCELLED,
                    OUTDATED_ENTRY,
                    OLD_AUCTION,
                    KEY_REVOKED,
                    ACCOUNT_SUSPENDED -> true;
            case UNKNOWN_AUCTION,
                    BAD_PROOF,
                    UNKNOWN_ACCOUNT,
                    INSUFFICIENT_FUNDS,
                    TOO_MANY_BIDS,
                    BUSY,
                    NO_QUORUM,
                    NOT_READY,
                    NO_ROOM,
                    OVERTAKEN -> false;
        };
    }
}
