import { ed25519, ristretto255, ristretto255_hasher } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import type { Cluster } from "./cluster.ts";
import { check, type Hex, int, money } from "./codec.ts";
import { hash, ZERO_DIGEST } from "./hash.ts";
import { Digest } from "./records.ts";

const VERSION = 1;
const BID = 1;
const WITHDRAWAL = 2;
const ELEMENT_BYTES = 32;
const BODY_BYTES = 24;
const PROOF_BYTES = 128;

const { Point } = ristretto255;
const ORDER = Point.Fn.ORDER;

/** A bid or a withdrawal, ready to send. Keep it until it has a receipt: a retry must send these very bytes. */
export interface Entry {
  auction: Hex;
  shard: number;
  slot: Hex;
  bytes: Uint8Array;
}

export interface Draft {
  /** The lot's position in the listing. */
  lot: number;
  amountCents: bigint;
  /** Validators see it, so it must not follow from the amount. */
  depositCents: bigint;
  replaces?: Hex;
}

/** The secret in an account's key file. */
export function readSeed(json: string): Uint8Array {
  const { format, version, seed } = JSON.parse(json);
  check(format === "gavel-key" && version === 1, "this is not a gavel-key file of version 1");
  return Digest.encode(seed);
}

function secondGenerator() {
  const uniform = hexToBytes(hash("tdh2-generator", int.encode(0)) + hash("tdh2-generator", int.encode(1)));
  const point = ristretto255_hasher.deriveToCurve?.(uniform);
  check(point !== undefined, "@noble/curves cannot derive an element");
  return point;
}

/** Makes one account's entries in one auction. It does not check them against the listing or the account's funds. */
export class Sealer {
  readonly #seed: Uint8Array;
  readonly #second = secondGenerator();
  private readonly shard: number;

  constructor(
    private readonly cluster: Cluster,
    private readonly auction: Hex,
    account: string,
    seed: Uint8Array,
  ) {
    this.#seed = seed;
    this.shard = cluster.shardOf(account);
  }

  /** Whoever can predict `random` can read the bid. */
  bid(draft: Draft, random: (size: number) => Uint8Array = randomBytes): Entry {
    const r = bytesToNumberLE(random(64)) % ORDER;
    const s = bytesToNumberLE(random(64)) % ORDER;
    const u = Point.BASE.multiply(r).toBytes();
    const mask = hexToBytes(hash("tdh2-mask", u, Point.fromHex(this.cluster.sealingKey).multiply(r).toBytes()));
    const amount = money.encode(draft.amountCents);
    const body = mask.slice(0, BODY_BYTES).map((byte, at) => byte ^ (amount[at] ?? 0));
    const front = concatBytes(this.header(BID, draft.lot, draft.depositCents, draft.replaces ?? ZERO_DIGEST), u, body);

    const points = [this.#second.multiply(r), Point.BASE.multiply(s), this.#second.multiply(s)];
    const commitments = concatBytes(...points.map((point) => point.toBytes()));
    const label = hash("label-bid", this.slot(front));
    const e = bytesToNumberLE(hexToBytes(hash("tdh2-challenge", this.cluster.sealingKey, label, u, commitments, body)));
    return this.sign(front, concatBytes(commitments, numberToBytesLE((s + e * r) % ORDER, ELEMENT_BYTES)));
  }

  /** Withdraws the bid in `slot`, which is on `lot`. */
  withdrawal(lot: number, slot: Hex): Entry {
    const front = concatBytes(this.header(WITHDRAWAL, lot, 0n, slot), new Uint8Array(ELEMENT_BYTES + BODY_BYTES));
    return this.sign(front, new Uint8Array(PROOF_BYTES));
  }

  private header(kind: number, lot: number, depositCents: bigint, replaces: Hex): Uint8Array {
    check(lot >= 0, "a lot's position is not negative");
    return concatBytes(
      Uint8Array.of(VERSION, kind),
      int.encode(lot),
      ed25519.getPublicKey(this.#seed),
      money.encode(depositCents),
      Digest.encode(replaces),
    );
  }

  private slot(front: Uint8Array): Hex {
    return hash("slot", this.auction, int.encode(this.shard), front);
  }

  private sign(front: Uint8Array, proof: Uint8Array): Entry {
    const slot = this.slot(front);
    const signature = ed25519.sign(hexToBytes(hash("entry-signature", slot, proof)), this.#seed);
    return { auction: this.auction, shard: this.shard, slot, bytes: concatBytes(front, proof, signature) };
  }
}
