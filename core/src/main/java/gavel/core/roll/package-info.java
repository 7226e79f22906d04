/**
 * Roll calls, by which one process answers a trader with a quorum's signatures. Start at {@link gavel.core.roll.Rolls}. {@code
 * RollCaller} asks the shard, and {@code RollSigner} has the safety rules. Both have the {@code Clerk} work out a {@code Roll} from
 * the ledger and the {@code Chains}. Nothing here is stored, and nothing else waits for it.
 */
package gavel.core.roll;
