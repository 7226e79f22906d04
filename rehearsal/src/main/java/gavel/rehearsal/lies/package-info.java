/** Dishonest validators, made by wrapping an honest one's host. The validator that users run has none of this. */
package gavel.rehearsal.lies;
