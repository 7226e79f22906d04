package gavel.sim.check;

import java.util.Locale;
import java.util.function.Supplier;

/** What must hold on every simulated day. */
public enum Invariant {
    /** No two batches at one place in a lane ever have the votes for a certificate, collected or not. */
    ONE_CERTIFICATE_PER_PLACE,
    /** No two starts of a validator's process vote under one boot number, and a machine that was taken over votes again only if told to. */
    ONE_PROCESS_COUNTS,

    /** When a lost disk is called refilled, each batch that can have a certificate is as widely stored as it was. */
    CERTIFIED_STAYS_STORED,
    /** Every cut that could be made has every batch that could be firm, and every receipt at its rank or an earlier one. */
    RECEIPTS_ARE_REVEALED,
    /** Each batch in the cut had a quorum's votes, given before the close by each voter's clock and before its seal. */
    REVEALED_WAS_CERTIFIED_IN_TIME,
    /** No honest validator acks an aim before its own clock, or signs a time far past every honest clock. */
    STAMPS_FOLLOW_HONEST_CLOCKS,
    /** An honest lane has no more empty batches than the records of its entries can need. */
    LANES_GROW_ONLY_BY_BIDS,
    /**
     * After its close an honest validator acks only the last instant, until it has reported. Then it acks nothing until the
     * cut is logged, and then only the final stamps.
     */
    LATE_ACKS_FOLLOW_THE_CUT,
    /** In one shard and with no liars, a bid that had its receipt before another was sent ranks first. */
    RANKS_FOLLOW_TIME,
    /** Every proof that an honest validator gives a client verifies. Its shares cover every row that counts, and an audit of its evidence finds the true amounts. */
    ANSWERS_VERIFY,
    /** No two blocks are ever committed at one height. */
    ONE_LOG,
    /** Every ledger changes its rules at the block that adopts them, and an auction keeps those of its listing. */
    RULES_FOLLOW_THE_LOG,
    /** No honest validator sends an amount, or anything that helps to open one, before the close entry. */
    SEALED_UNTIL_THE_CLOSE_ENTRY,
    /** No honest validator helps to open a ciphertext that is not well signed and in the cut of its own auction. */
    ONLY_THE_CUT_OPENS,
    /** Every link that the real client made, in an entry of the cut, names a bid of the same key in that cut. Both are write-only, or neither. */
    LINKS_LEAD_INTO_THE_CUT,
    /** The real client gives a slot one link. Two of its bids share no mask and no nonce, even if it draws the same random bytes for both. */
    NO_MASK_SERVES_TWICE,
    /** With no liars, all that was ever sent opens the whole of an auction or none of it. */
    ALL_OPEN_OR_NONE,
    /** No entry of an earlier release's layout gets a receipt or is in a cut, whoever proposes it. */
    RETIRED_FORMS_STAY_OUT,

    /** No entry stands, or wins, on a line where a higher revision has had a receipt. */
    CONFIRMED_VALUES_HOLD,

    /** What any quorum would show an account has every entry of that account that has had a receipt. */
    READS_HAVE_EVERY_RECEIPT,

    /**
     * An extract that verifies shows every receipt and every order that was confirmed before its question, and every receipt before the
     * time that it claims. It shows a revoked key nothing.
     */
    EXTRACTS_ARE_CURRENT,
    /** No entry of a revoked key or a suspended account wins, or is published with an amount. */
    BARRED_KEYS_WIN_NOTHING,

    /** A bar reaches just those auctions that it was signed before the close of, and that no cut at that close has come before. */
    BARS_COME_BEFORE_CUTS,

    /** An order voids bids only if a quorum voted for it, or 2q-n had it, by 10 s after their close, by the honest ones' clocks. */
    BARS_ARE_NOT_BACKDATED,

    /** The log has an order only if keys that work at its block, and did when they signed, have the right to give it. */
    ORDERS_ARE_AUTHORISED,

    /** Every result, row and rank that an honest validator serves is the naive model's. */
    RESULTS_MATCH_THE_MODEL,
    /** Every honest validator's balances are the naive model's, at every height of the log. */
    MONEY_MATCHES_THE_MODEL,
    /** No honest validator sends more certificates at once than its threshold, but for one owner's in a memory. */
    MESSAGES_STAY_SMALL,
    /** Accounts change shards only between auctions and with consent, and every ledger has each auction under the placement of its listing. */
    AUCTIONS_KEEP_THEIR_PLACEMENT,
    /** No honest process throws. */
    NOTHING_THROWS,
    /** On a calm day with an honest quorum, a sound bid given once to one of them soon has its receipt from it. */
    RECEIPTS_COME_IN_TIME,
    /** Once a quorum is healed, each of its members serves every result within 30 seconds. */
    PROGRESS;

    public void require(boolean holds, Supplier<String> otherwise) {
        if (!holds) {
            throw new Violation(this, otherwise.get(), null);
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
