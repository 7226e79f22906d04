/**
 * The lanes of one auction, and the rules by which this process votes in them. Nothing here knows of a client. A tick
 * uses the parts in this order.
 *
 * <ol>
 *   <li>The {@link gavel.core.lane.Ticker} says when.
 *   <li>The {@code TickInbox} verifies the peers' batches and votes, and gives them to the {@link gavel.core.lane.Replica}.
 *       That holds every {@code Lane} in memory, over the {@code LaneStore}. Its {@code VoteCollector} makes the
 *       certificates, and its {@code LeafIndex} finds an entry by its bytes.
 *   <li>The {@link gavel.core.lane.Voter} decides the votes and acks. It has the rules that receipts rest on.
 *   <li>After one sync, the {@code Proposer} makes this process's next batch if the {@code Waves} allow, and all of it leaves in one message.
 * </ol>
 *
 * <p>Behind the ticks, the {@code Checker} checks the bids' signatures that {@code Vouchers} do not cover, and shows the
 * opening and the tally the {@code FirmLanes}. {@code ShardLimits}, {@code SharedHeap} and {@code Allowances} bound what a
 * peer can cost.
 */
package gavel.core.lane;
