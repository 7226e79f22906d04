package gavel.rehearsal.sim.cast;

import gavel.crypto.sign.SigningKey;

/**
 * One simulated account.
 *
 * @param nextKey the key that the exchange may or may not change the account to
 */
public record Trader(String account, int shard, SigningKey key, SigningKey nextKey) {}
