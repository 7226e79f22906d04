/** Votes and certificates, which lanes, the log and results all share. */
package gavel.protocol.quorum;
