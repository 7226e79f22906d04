/**
 * The rules that turn a cut and its amounts into rows and winners, and the proofs that readers check. docs/results.md
 * states both. A shard's cut goes through these steps, each as early as it can:
 *
 * <ol>
 *   <li>{@code Register} groups the table's slots by lot during bidding. {@code Copies} ranks each, and
 *       {@code Lines} chains those of one line. {@code Sets} finds which sets are complete.
 *   <li>{@code Standings} judges the funds. The rules that need no amount are here.
 *   <li>{@code Paging} cuts the lots into pages, and {@code HashedPages} sorts and hashes them.
 *   <li>{@code OpenedCut} adds the amounts, and with them the credit limit.
 *   <li>{@code Clearing} prices the divisible lots, from all shards' reports.
 *   <li>{@code OpenedPages} fills and hashes the rows, and {@code Revealed} makes the shard's {@code Tally}.
 *   <li>{@code Result} merges the tallies with the reserves.
 * </ol>
 *
 * <p>Readers get the {@code Certified} and {@code Proved} records, each of which verifies itself.
 */
package gavel.protocol.tally;
