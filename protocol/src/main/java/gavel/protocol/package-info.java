/** Bids, receipts, listings and results, and how anyone verifies them. */
package gavel.protocol;
