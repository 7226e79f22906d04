/** Reads and mends what earlier releases stored, and closes the auctions that they left open. Nothing new passes through it. */
package gavel.core.legacy;
