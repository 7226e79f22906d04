package gavel.core.room;

import gavel.core.lane.ShardLimits;
import gavel.protocol.ledger.EntryAllowances;

/**
 * What one validator keeps of its {@link Room}. The validators that an account has used so far may be gone, so any quorum
 * together keeps room for the account's whole allowance, and for a withdrawal of each of its bids.
 *
 * @param limit the shard's, in entries
 */
public record KeptRoom(int limit, int validators, int quorum) {
    /** Allowances past this sum are all kept in proportion, since the rest stays for the other accounts. */
    public long mostAllowed() {
        return (long) (limit / validators) * quorum * 2 / 3;
    }

    int forAllowance(int bids, EntryAllowances.Total all) {
        return (int) Math.ceilDiv(all.bids() <= mostAllowed() ? bids : bids * mostAllowed() / all.bids(), quorum);
    }

    int forWithdrawalOf(int bids) {
        return ShardLimits.withdrawalsPerOwner(bids, quorum) + Room.FOR_A_BATCH;
    }

    Room.Supply supply(int free, EntryAllowances.Total all, int accounts) {
        int own = limit / validators;
        int kept = (int) (Math.min(all.bids(), mostAllowed()) / quorum);
        int forRounding = Math.min(all.accounts(), own / 10);
        int spare = own / 32 + Math.min(kept / 2, own / 10);
        return new Room.Supply(
                own, free, kept + forRounding, ShardLimits.withdrawalsPerOwner(limit, quorum), spare, accounts);
    }
}
