/** TDH2 under the cluster's key, as far as a bidder needs it. */
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { type Hex, int } from "./codec.ts";
import { hash } from "./hash.ts";
import { sodium } from "./sodium.ts";

/** 32 little-endian bytes, below the group's order. */
type Scalar = Uint8Array;

/** Of up to 64 little-endian bytes. */
export function scalar(bytes: Uint8Array): Scalar {
  const wide = new Uint8Array(64);
  wide.set(bytes);
  return sodium.crypto_core_ristretto255_scalar_reduce(wide);
}

export class Envelopes {
  private readonly second = sodium.crypto_core_ristretto255_from_hash(
    hexToBytes(hash("tdh2-generator", int.encode(0)) + hash("tdh2-generator", int.encode(1))),
  );
  private readonly key: Uint8Array;

  constructor(sealingKey: Hex) {
    this.key = hexToBytes(sealingKey);
  }

  /** u = rG, which is public, and K = rY, which opens the bid. */
  pair(r: Scalar): { u: Uint8Array; k: Uint8Array } {
    return { u: sodium.crypto_scalarmult_ristretto255_base(r), k: sodium.crypto_scalarmult_ristretto255(r, this.key) };
  }

  /** Shows that the sealer knew `r`, and binds the ciphertext to `label`. The nonce differs for two bids even if `random` repeats. */
  prove(label: Hex, u: Uint8Array, body: Uint8Array, r: Scalar, random: Scalar): Uint8Array {
    const s = sodium.crypto_core_ristretto255_scalar_add(random, scalar(hexToBytes(hash("tdh2-nonce", r, label))));
    const commitments = concatBytes(
      sodium.crypto_scalarmult_ristretto255(r, this.second),
      sodium.crypto_scalarmult_ristretto255_base(s),
      sodium.crypto_scalarmult_ristretto255(s, this.second),
    );
    const e = scalar(hexToBytes(hash("tdh2-challenge", this.key, label, u, commitments, body)));
    const response = sodium.crypto_core_ristretto255_scalar_add(s, sodium.crypto_core_ristretto255_scalar_mul(e, r));
    return concatBytes(commitments, response);
  }
}
