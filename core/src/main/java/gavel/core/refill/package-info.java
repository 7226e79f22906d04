/** Gets back from peers what a process lacks of the auctions that have settled. */
package gavel.core.refill;
