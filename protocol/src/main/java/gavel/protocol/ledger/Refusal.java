package gavel.protocol.ledger;

/** Why an order has no effect. New refusals go at the end. */
public enum Refusal {
    BAD_SIGNATURE("the order is not signed by a key of this cluster's exchange"),
    BUSY("this validator has too many orders waiting; send the same order again"),
    TOO_OLD(
            "another order about the same thing was decided after this one was signed, or it is dated before all that the ledger remembers; if it is still meant, check the clock and give it again"),
    UNKNOWN_ACCOUNT("no such account is enrolled"),
    ACCOUNT_EXISTS("the account is enrolled with another key"),
    KEY_TAKEN("the key has been used before, and a key belongs to one account for ever"),
    REFERENCE_TAKEN("the reference was used for a different order"),
    TOO_MUCH_MONEY("the account's credits would pass 2^53 cents"),
    INSUFFICIENT_FUNDS("the payout is more than the account has free"),
    TOO_MANY_CHANGES("the account has too many key changes, suspensions or waiting payouts"),
    LEDGER_FULL(
            "the ledger has reached its limit of accounts, auctions or changed lots; a handover starts the count of auctions anew"),
    NAME_TAKEN("another unsettled auction has this name"),
    TOO_MANY_AUCTIONS("too many auctions are unsettled, or postponed and yet to be listed again"),
    AUCTION_ENDED("the auction has ended; list it under another name or close time"),
    UNKNOWN_AUCTION("no such auction is listed"),
    PAST_CLOSE_ENTRY("the auction's close entry is in the log, so it can no longer be cancelled"),
    UNSETTLED_AUCTION("the cluster cannot hand over while this auction is unsettled"),
    BAD_SUCCESSOR(
            "the next cluster needs the next epoch, a roster that names this cluster, and a key made for its members"),
    HANDED_OVER("this cluster has handed over to the next epoch"),
    NOT_INHERITED("this cluster has not yet taken over the previous epoch's accounts"),
    BAD_INHERITANCE(
            "this is not the next page of a certified final state that names this cluster, or it has rules that this cluster gets only once its validators have upgraded"),
    OTHER_RESERVES(
            "the auction is listed already, with other reserves or from another folder. Those reserves stand; to change them, postpone it to another close"),
    NO_ROOM(
            "the validators have no memory for so many more lots beside the bids that they hold; list it again once an auction has ended"),
    RETIRED("this form of the order is from a release before 4.0.0; give it again with the present release"),
    INHERITED_NAME("an earlier cluster had an auction of this name; list it under another"),
    NOTHING_TO_REVOKE("this is the only key that the account has had; give the new key that replaces it"),
    NAMES_UNKNOWN(
            "an earlier release made a handover, so this cluster may not know the names of all earlier clusters' auctions; give them once with 'gavel exchange recall'"),
    UNKNOWN_LOT("the auction has no such lot"),
    PAST_CLOSE(
            "the lots were not changed. The order must be signed before the close and reach enough validators within 10 s of it"),
    TOO_MANY_DIVISIBLE_LOTS(
            "the divisible lots times the shards of the cluster may be at most 1,000,000; list them as several auctions"),
    OLDER_RULES(
            "this needs the rules of 6.0.0, and the auction was listed before them or the cluster has yet to adopt them"),
    SOLD_WHOLE("a lot that is sold whole has no megawatts to change"),
    NOT_SETTLED("only a settled auction has awards to cut; before its close, amend it"),
    CUT_FURTHER("a lot has been cut to less already, and a curtailment cannot be undone"),
    REFUND_TOO_LARGE("the refunds exceed what the order proves that the auction charged for megawatts"),
    NOT_PERMITTED(
            "this key may not give this order: it lacks the role, or is revoked or replaced. See 'gavel exchange keys'"),
    TOO_FEW_OF_THE_ROOT("too few of the root's keys have signed. They sign a draft with 'gavel exchange sign'"),
    SECOND_SIGNATURE(
            "this needs two keys with its role, and a revoked one no longer counts. Each signs the order's --draft with 'gavel exchange sign'"),
    NEW_ROOT_UNPROVED("each key that is new to the root must sign too, which shows that it works"),
    KEYS_CHANGED("the order was drafted or signed before its keys had their present rights; make it anew"),
    KEY_GRANTED_BEFORE("this name or this key has been used before, and each is given only once"),
    UNKNOWN_KEY("no key of this name has been granted"),
    TOO_MANY_KEYS("the ledger has reached its limit of the exchange's keys"),
    BAD_PLACEMENT("the placement does not follow the present one; draw it up again with 'gavel exchange placement'"),
    BETWEEN_AUCTIONS("shards and pins change only between auctions; give the order again once this one has ended"),
    UNARCHIVED(
            "an auction was listed after this placement was drawn up, and would be stranded in the shards that go; archive it there, and draw the placement up again"),
    TOO_MANY_PINS(
            "the ledger has reached its limit of pins, over all its placements; a handover starts the count anew");

    private final String explanation;

    Refusal(String explanation) {
        this.explanation = explanation;
    }

    public String explanation() {
        return explanation;
    }
}
