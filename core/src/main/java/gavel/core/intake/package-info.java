/**
 * Which entries go into this process's own lane. Start at {@link gavel.core.intake.Admission}, which takes an entry
 * through these steps.
 *
 * <ol>
 *   <li>An entry that is already in some lane only waits for that batch's receipts.
 *   <li>Any other waits in the {@code EntryQueue} for the check of its signature and proof, and then for a tick. Senders
 *       take turns, and {@code Suspects} holds back those whose entries were forged.
 *   <li>{@link gavel.core.room.Allotment} judges its account.
 * </ol>
 *
 * <p>The {@code Bookkeeper} enters every lane's checked batches in the book, and {@link gavel.core.intake.Deposits} shows
 * the sums to the rest of the process.
 */
package gavel.core.intake;
