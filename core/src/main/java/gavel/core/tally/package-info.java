/** From opened amounts to the signed result and its settlement, and what is kept of both for readers. */
package gavel.core.tally;
