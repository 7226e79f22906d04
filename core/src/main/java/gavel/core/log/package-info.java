/**
 * The control log: agreement in the first shard, and following it everywhere. Start at {@link
 * gavel.core.log.ControlLog}. docs/architecture.md has the protocol.
 *
 * <ul>
 *   <li>Commands reach the leader through {@code OrderDesk}, {@code Pool} and {@code Offers}.
 *   <li>{@code Agreement} chooses blocks. Its safety rests on {@code Proofs}, {@code Locks} and {@code Candidates}, and
 *       its progress on {@code Views} and {@code Patience}.
 *   <li>Every process applies blocks to its {@code StoredLedger}, and writes {@code Checkpoints} and the {@code LogArchive}.
 *   <li>{@code Links} shows a process that it is behind. {@code CatchUp}, {@code SnapshotJoin} and {@code Backfill}
 *       fetch what it lacks.
 * </ul>
 */
package gavel.core.log;
