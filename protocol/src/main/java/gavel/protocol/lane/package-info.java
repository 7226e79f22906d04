/** Batches, their certificates, and the receipts and ranks that come from them. */
package gavel.protocol.lane;
