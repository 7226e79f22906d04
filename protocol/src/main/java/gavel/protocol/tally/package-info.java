/** The rules that turn a cut and its amounts into rows and winners, and the proofs that readers check. */
package gavel.protocol.tally;
