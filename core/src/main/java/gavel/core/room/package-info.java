/**
 * Whether an account may add an entry. {@link gavel.core.room.Allotment} judges its funds and its allowance by the book, and
 * the memory by the {@code Room}, of which {@code KeptRoom} says how much is kept for whom.
 */
package gavel.core.room;
