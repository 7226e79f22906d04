/**
 * Shoup and Gennaro's TDH2 threshold encryption on ristretto255, in batches. The key is Y = xG, validator j holds
 * x_j with Y_j = x_j G, a ciphertext carries u = rG, its share is x_j u, and a quorum's shares combine into K = xu.
 */
package gavel.crypto.tdh2;
