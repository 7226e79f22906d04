/**
 * A trader's day on top of the client. The command line and the desk both use it, and its methods block.
 *
 * <p>Start at {@code Bids}. A {@code Command} has a {@code Survey} read the cluster into {@code Stores}, which keep each
 * listing's {@code Words}: the account's entries and what is known of them. A {@code View} says what stands, the {@code
 * Planner} what a request would change, and {@code Verdicts} what came of it. Those three are pure. {@code Sealing} and the
 * {@code Sender} do the rest. {@code Direct} and {@code Saving} take the same plan and store without the reads.
 */
package gavel.client.trader;
