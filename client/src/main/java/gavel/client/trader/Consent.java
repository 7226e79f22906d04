package gavel.client.trader;

/**
 * What a trader allows of the things that are usually slips. Neither implies the other.
 *
 * @param force an amount outside its lot's range, a deposit equal to its amount, and new bids from a folder that lacks
 *     some of the account's entries
 * @param further a new bid on a lot where the account has another standing bid
 */
public record Consent(boolean force, boolean further) {}
