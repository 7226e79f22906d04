/** Entries as they are signed, their slots and labels, and sealing them. */
package gavel.protocol.bid;
