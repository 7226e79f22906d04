/**
 * Checks a record against the promises and works out its figures, sharing no code with the validators' tally.
 *
 * <p>A day is checked in slices of its accounts. {@link gavel.rehearsal.check.SliceCheck} boils each slice down to a
 * small {@link gavel.rehearsal.check.Findings}, and {@link gavel.rehearsal.check.Verdict} merges those.
 */
package gavel.rehearsal.check;
