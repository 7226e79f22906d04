/**
 * The validator as deterministic state machines. Start at {@link gavel.core.Validator}, which routes every message, and
 * keeps an {@code AuctionRun} for each auction in memory.
 *
 * <p>Each package uses only those that come before it here, and {@code LayersTest} holds it to that.
 *
 * <ol>
 *   <li>{@code message} is what processes send each other. {@code host} is the world and the process itself, and {@code
 *       fetch} asks one peer after another.
 *   <li>{@code lane}, {@code repair}, {@code receipt}, {@code book}, {@code room} and {@code intake} are the jobs of
 *       bidding, and {@code bidding} wires them together for one auction.
 *   <li>{@code close} makes the cut, {@code tally} the result, and {@code opening} the amounts that the tally needs.
 *   <li>{@code log} orders the control log, and {@code roll} has a quorum sign a trader's view. {@code recovery} and {@code refill} bring a process back after a start.
 * </ol>
 */
package gavel.core;
