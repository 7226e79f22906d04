/** Reads and mends what releases before 4.0.0 stored, and closes the auctions that they left open. Nothing new passes through it. */
package gavel.core.legacy;
