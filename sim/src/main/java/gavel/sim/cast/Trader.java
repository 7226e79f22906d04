package gavel.sim.cast;

import gavel.crypto.sign.SigningKey;

/**
 * One simulated account.
 *
 * @param nextKey the key that the exchange may or may not change the account to
 * @param lastKey the key that may replace that one
 */
public record Trader(String account, int shard, SigningKey key, SigningKey nextKey, SigningKey lastKey) {}
