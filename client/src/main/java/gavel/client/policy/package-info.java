/**
 * Where a client sends its entries, and when it sends them again. These are deterministic state machines: time, chance
 * and the network reach them only through {@link gavel.client.policy.Transport} and {@link gavel.client.policy.Errands},
 * so the simulator runs them against real validators. One thread runs all those of a client.
 *
 * <ul>
 *   <li>{@code Pacer} is the client's one timer. Bids, reads ({@code ReadPace}), pings ({@code SilenceWatch}) and dials
 *       ({@code Dials}) take their turns there, and {@code Sent} counts them.
 *   <li>{@code Delivery} carries one request's entries until each has a fate, and has the schedule of its turns. {@code Tries}
 *       chooses the validators, and {@code Parcels} weighs their answers. The {@code Courier} puts those that wait in one {@code Convoy}.
 *   <li>{@code Routes} is the one table of what a client knows about each validator, and ranks them.
 *   <li>{@code Pace} says how long a notice and a receipt may take, and {@code Deadline} how much of that the close allows.
 *   <li>{@code Upkeep} opens connections before they are needed, and keeps them alive.
 * </ul>
 *
 * <p>The reasons are in {@code journal/one-timer.md}.
 */
@org.jspecify.annotations.NullMarked
package gavel.client.policy;
