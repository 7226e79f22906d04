/**
 * The clients that wait for an answer. Nothing here decides what is in a lane.
 *
 * <ul>
 *   <li>A {@link gavel.core.receipt.ClientRequest} has a seat for each entry, and is answered when all its seats are.
 *   <li>{@link gavel.core.receipt.Receipts} keeps the seats by batch. The {@code AckCounter} verifies a quorum's acks for
 *       it, {@code RecentAcks} has those that came before the client did, and {@code OldQuestions} rations asking again.
 *   <li>The {@link gavel.core.receipt.Pace} watches how long receipts take. It alone says how long to wait for one, and
 *       when this process is too slow or too cut off to take entries.
 *   <li>{@link gavel.core.receipt.Lookups} answers a client that knows only a slot, from the {@code SlotIndex}. Before it
 *       says that a slot is unknown, the {@code BookBarrier} waits until all that has a receipt has been filed. The {@code
 *       WaitingRoom} bounds how many may wait.
 * </ul>
 */
package gavel.core.receipt;
