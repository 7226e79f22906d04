/**
 * Where a client sends its entries, and when it sends them again. These are deterministic state machines: time, chance
 * and the network reach them only through {@link gavel.client.policy.Transport} and {@link gavel.client.policy.Errands},
 * so the simulator runs them against real validators. One thread runs all those of a client.
 *
 * <ul>
 *   <li>{@code Delivery} carries one request's entries until each has a fate. {@code Attempts} has whom it has
 *       asked, {@code Lookout} says when they are late, and {@code Parcels} weighs their answers. Its {@code Standby}
 *       has them at a second validator, and its {@code Berth} holds them until a connection opens.
 *   <li>{@code Outage} spaces the tries while the whole cluster is in trouble. {@code Backlog} has a {@code Waiter}
 *       for each delivery meanwhile, and a {@code Convoy} carries them together.
 *   <li>{@code Budget} pays for all that goes beyond a first request, and {@code DialBudget} holds the dials that wait for it.
 *   <li>{@code Routes} is the one table of what a client knows about each validator, and ranks them.
 *   <li>{@code Patience} says how long a notice and a receipt may take.
 *   <li>{@code Upkeep} opens connections before they are needed, and keeps them alive.
 * </ul>
 *
 * <p>The reasons are in {@code journal/client-policy.md}.
 */
@org.jspecify.annotations.NullMarked
package gavel.client.policy;
