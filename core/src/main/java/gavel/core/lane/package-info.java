/**
 * Bidding: admitting entries to this process's lane, and voting for, acking and fetching everyone's batches.
 * docs/architecture.md has the protocol. Start at {@link gavel.core.lane.Lanes}, whose tick runs these in order.
 *
 * <ol>
 *   <li>{@code Ticker} says when. {@code TickInbox} then gives the peers' batches and votes to the {@code Replica}, which
 *       holds every {@code Lane}, over {@code LaneStore}. Its {@code VoteCollector} makes the certificates.
 *   <li>The {@code Proposer} makes this process's next batch. {@code Admission} fills it from the {@code EntryQueue}, as
 *       far as {@code Allotment} and {@code Room} allow. It leaves out whatever {@code LeafIndex} finds in some lane.
 *   <li>The {@code Voter} decides the votes and acks, and after one sync they all leave in one message.
 *   <li>{@code Receipts} answers the clients that wait, as acks arrive. {@code Lookups} finds their slots for them.
 * </ol>
 *
 * <p>Beside the ticks, {@code Repair} makes up for lost messages, and {@code Inheritance} for a lost disk. {@code
 * Checker} checks the signatures that {@code Vouchers} do not cover, and gives {@code FirmLanes} to the opening and the
 * tally. The {@code Book} of lines answers for deposits. {@code Limits}, {@code Allowances} and {@code Suspects} bound what a peer
 * or a bidder can cost.
 */
package gavel.core.lane;
