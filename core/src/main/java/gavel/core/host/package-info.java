/**
 * What every other part of the core stands on.
 *
 * <ul>
 *   <li>{@link gavel.core.host.Host} is the world: clocks, network, workers, and a {@code Store} of typed {@code Table}s.
 *       A real process and the simulator each provide one.
 *   <li>{@link gavel.core.host.Self} is this process, with what all its auctions share: whom it hears ({@code Liveness}),
 *       whose links are backed up ({@code Congestion}), and how many signatures each peer may still have checked.
 *   <li>{@link gavel.core.host.Timer} has every wait and period, {@code Threshold} the sizes that the simulator varies, and {@code Mark} the paths that it counts.
 *   <li>The {@link gavel.core.host.Meter} gets the marks too, each {@code TickStep}, and why an entry is {@code Busy}.
 * </ul>
 */
package gavel.core.host;
