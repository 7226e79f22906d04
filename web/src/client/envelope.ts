/** TDH2 under the cluster's key, as far as a bidder needs it. */
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { batch } from "#batch";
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

export interface Pair {
  u: Uint8Array;
  k: Uint8Array;
}

interface Claim {
  label: Hex;
  u: Uint8Array;
  body: Uint8Array;
  r: Scalar;
  random: Scalar;
}

/** Multiples of the point, or else of the generator. */
const times = (scalars: Scalar[], point?: Uint8Array) =>
  point
    ? batch("crypto_scalarmult_ristretto255", scalars, point)
    : batch("crypto_scalarmult_ristretto255_base", scalars);

export class Envelopes {
  private readonly second = sodium.crypto_core_ristretto255_from_hash(
    hexToBytes(hash("tdh2-generator", int.encode(0)) + hash("tdh2-generator", int.encode(1))),
  );
  private readonly key: Uint8Array;

  constructor(sealingKey: Hex) {
    this.key = hexToBytes(sealingKey);
  }

  /** For each r, u = rG, which is public, and K = rY, which opens the bid. */
  pairs(rs: Scalar[]): Pair[] {
    const ks = times(rs, this.key);
    return times(rs).map((u, at) => ({ u, k: ks[at] as Uint8Array }));
  }

  /** Each shows that the sealer knew `r`, and binds the ciphertext to `label`. The nonce differs for two bids even if `random` repeats. */
  prove(claims: Claim[]): Uint8Array[] {
    const nonces = claims.map(({ label, r, random }) =>
      sodium.crypto_core_ristretto255_scalar_add(random, scalar(hexToBytes(hash("tdh2-nonce", r, label)))),
    );
    const rs = claims.map(({ r }) => r);
    const points = [times(rs, this.second), times(nonces), times(nonces, this.second)];
    return claims.map((claim, at) =>
      this.answer(claim, nonces[at] as Scalar, concatBytes(...points.map((each) => each[at] as Uint8Array))),
    );
  }

  private answer({ label, u, body, r }: Claim, s: Scalar, commitments: Uint8Array): Uint8Array {
    const e = scalar(hexToBytes(hash("tdh2-challenge", this.key, label, u, commitments, body)));
    const response = sodium.crypto_core_ristretto255_scalar_add(s, sodium.crypto_core_ristretto255_scalar_mul(e, r));
    return concatBytes(commitments, response);
  }
}
