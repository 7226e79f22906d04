/**
 * One auction's bidding at one process. {@link gavel.core.bidding.Lanes} wires four packages together and routes their
 * messages, and {@code Ticks} runs the tick. docs/architecture.md has the protocol. A bid passes through them in this order.
 *
 * <ol>
 *   <li>{@link gavel.core.intake} checks it, and chooses it for this process's next batch.
 *   <li>{@link gavel.core.lane} proposes the batch. Every process stores it, votes for it, and then acks its stamp.
 *   <li>{@link gavel.core.receipt} turns a quorum's acks into the client's receipt.
 *   <li>{@link gavel.core.repair} steps in only if a message, a disk or the batch's owner is lost on the way.
 * </ol>
 */
package gavel.core.bidding;
