/** Bidding: admitting entries to this process's lane, and voting for and fetching everyone's batches. */
package gavel.core.lane;
