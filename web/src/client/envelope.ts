/** TDH2 under the cluster's key, as far as a bidder needs it. */
import { ristretto255, ristretto255_hasher } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { check, type Hex, int } from "./codec.ts";
import { hash } from "./hash.ts";

const SCALAR_BYTES = 32;
/** Tables of multiples make each later bid three times as quick, and cost as much as this many bids without them. */
const USES_BEFORE_TABLES = 12;
const TABLE_WINDOW_BITS = 8;

const { Point } = ristretto255;
const ORDER = Point.Fn.ORDER;

export const scalar = (bytes: Uint8Array) => bytesToNumberLE(bytes) % ORDER;

function secondGenerator() {
  const uniform = hexToBytes(hash("tdh2-generator", int.encode(0)) + hash("tdh2-generator", int.encode(1)));
  const point = ristretto255_hasher.deriveToCurve?.(uniform);
  check(point !== undefined, "@noble/curves cannot derive an element");
  return point;
}

export class Envelopes {
  private readonly second = secondGenerator();
  private readonly key: InstanceType<typeof Point>;
  private uses = 0;

  constructor(private readonly sealingKey: Hex) {
    this.key = Point.fromHex(sealingKey);
  }

  /** u = rG, which is public, and K = rY, which opens the bid. */
  pair(r: bigint): { u: Uint8Array; k: Uint8Array } {
    return { u: this.uOf(r), k: this.key.multiply(r).toBytes() };
  }

  /** Shows that the sealer knew `r`, and binds the ciphertext to `label`. The nonce differs for two bids even if `random` repeats. */
  prove(label: Hex, u: Uint8Array, body: Uint8Array, r: bigint, random: bigint): Uint8Array {
    const s = (random + scalar(hexToBytes(hash("tdh2-nonce", numberToBytesLE(r, SCALAR_BYTES), label)))) % ORDER;
    const points = [this.second.multiply(r), Point.BASE.multiply(s), this.second.multiply(s)];
    const commitments = concatBytes(...points.map((point) => point.toBytes()));
    const e = bytesToNumberLE(hexToBytes(hash("tdh2-challenge", this.sealingKey, label, u, commitments, body)));
    return concatBytes(commitments, numberToBytesLE((s + e * r) % ORDER, SCALAR_BYTES));
  }

  private uOf(r: bigint): Uint8Array {
    if (this.uses++ === USES_BEFORE_TABLES) {
      for (const point of [Point.BASE, this.second, this.key]) {
        point.precompute(TABLE_WINDOW_BITS);
      }
    }
    return Point.BASE.multiply(r).toBytes();
  }
}
