/** What a quorum signs in a roll call, and how a trader verifies one validator's extract of it. */
package gavel.protocol.roll;
