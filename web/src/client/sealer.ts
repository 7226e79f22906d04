import { ed25519, ristretto255, ristretto255_hasher } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import type { Cluster } from "./cluster.ts";
import { check, type Hex, int, money } from "./codec.ts";
import { hash, ZERO_DIGEST } from "./hash.ts";
import { Digest } from "./records.ts";

const VERSION = 1;
const REVISED = 2;
const MAX_SHORT = 0xffff;
const REVISION_AT = 2;
const LOT_AT = 4;
const ORIGINAL_AT = 46;
const U_AT = 78;
const BID = 1;
const WITHDRAWAL = 2;
const ELEMENT_BYTES = 32;
const BODY_BYTES = 24;
const PROOF_BYTES = 128;
/** Tables of multiples make each later bid three times as quick, and cost as much as this many bids without them. */
const BIDS_BEFORE_TABLES = 12;
const TABLE_WINDOW_BITS = 8;

const { Point } = ristretto255;
const ORDER = Point.Fn.ORDER;

/** A bid or a withdrawal, ready to send. Keep it until it has a receipt: a retry must send these very bytes. */
export interface Entry {
  auction: Hex;
  shard: number;
  slot: Hex;
  bytes: Uint8Array;
}

/** Entries that this program has sealed, and that no validator may hold. One that was read back may have been sent before. */
export const untaken = new WeakSet<Entry>();

export interface Draft {
  /** The lot's position in the listing. */
  lot: number;
  amountCents: bigint;
  /** Validators see it, so it must not follow from the amount. */
  depositCents: bigint;
  /** The latest entry sealed for the bid that this one replaces, whether or not it was sent or has a receipt. */
  replaces?: Entry;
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

function short(bytes: Uint8Array, at: number): number {
  return new DataView(bytes.buffer, bytes.byteOffset).getUint16(at);
}

/** The least revision for a change that is made now, as the wire format gives it. */
function revisionBefore(closeNs: bigint): number {
  const leftS = Math.max(0, Number(closeNs) / 1e9 - Date.now() / 1e3);
  return 49_152 - Math.floor(6_000 * Math.log1p(leftS / 600));
}

/** Makes one account's entries in one auction. It does not check them against the listing or the account's funds. */
export class Sealer {
  readonly #seed: Uint8Array;
  readonly #publicKey: Uint8Array;
  readonly #second = secondGenerator();
  readonly #sealingKey: InstanceType<typeof Point>;
  #bids = 0;
  /** The highest revision sealed here for each original, in case the caller passes an entry that is not the latest. */
  readonly #revisions = new Map<Hex, number>();
  private readonly shard: number;

  /** @param closeNs the auction's. With it, a change also outranks earlier ones that other senders have made */
  constructor(
    private readonly cluster: Cluster,
    private readonly auction: Hex,
    account: string,
    seed: Uint8Array,
    private readonly closeNs?: bigint,
  ) {
    this.#seed = seed;
    this.#publicKey = ed25519.getPublicKey(seed);
    this.#sealingKey = Point.fromHex(cluster.sealingKey);
    this.shard = cluster.shardOf(account);
  }

  /** Whoever can predict `random` can read the bid. */
  bid(draft: Draft, random: (size: number) => Uint8Array = randomBytes): Entry {
    if (this.#bids++ === BIDS_BEFORE_TABLES) {
      for (const point of [Point.BASE, this.#second, this.#sealingKey]) {
        point.precompute(TABLE_WINDOW_BITS);
      }
    }
    const r = bytesToNumberLE(random(64)) % ORDER;
    const s = bytesToNumberLE(random(64)) % ORDER;
    const u = Point.BASE.multiply(r).toBytes();
    const mask = hexToBytes(hash("tdh2-mask", u, this.#sealingKey.multiply(r).toBytes()));
    const amount = money.encode(draft.amountCents);
    const body = mask.slice(0, BODY_BYTES).map((byte, at) => byte ^ (amount[at] ?? 0));
    const front = concatBytes(this.header(BID, draft.lot, draft.depositCents, draft.replaces), u, body);

    const points = [this.#second.multiply(r), Point.BASE.multiply(s), this.#second.multiply(s)];
    const commitments = concatBytes(...points.map((point) => point.toBytes()));
    const label = hash("label-bid", this.slot(front));
    const e = bytesToNumberLE(hexToBytes(hash("tdh2-challenge", this.cluster.sealingKey, label, u, commitments, body)));
    return this.sign(front, concatBytes(commitments, numberToBytesLE((s + e * r) % ORDER, ELEMENT_BYTES)));
  }

  /** Withdraws a bid, given the latest entry sealed for it. */
  withdrawal(latest: Entry): Entry {
    const header = this.header(WITHDRAWAL, short(this.own(latest), LOT_AT), 0n, latest);
    const front = concatBytes(header, new Uint8Array(ELEMENT_BYTES + BODY_BYTES));
    return this.sign(front, new Uint8Array(PROOF_BYTES));
  }

  private header(kind: number, lot: number, depositCents: bigint, latest?: Entry): Uint8Array {
    check(Number.isInteger(lot) && lot >= 0 && lot <= MAX_SHORT, `no listing has a lot at position ${lot}`);
    const { original, revision } = latest ? this.changeAfter(latest) : { original: ZERO_DIGEST, revision: 0 };
    return concatBytes(
      Uint8Array.of(latest ? REVISED : VERSION, kind),
      int.encode((revision << 16) | lot),
      this.#publicKey,
      money.encode(depositCents),
      Digest.encode(original),
    );
  }

  private changeAfter(latest: Entry): { original: Hex; revision: number } {
    const bytes = this.own(latest);
    const named = bytesToHex(bytes.subarray(ORIGINAL_AT, U_AT));
    const original = named === ZERO_DIGEST ? latest.slot : named;
    const next = 1 + Math.max(short(bytes, REVISION_AT), this.#revisions.get(original) ?? 0);
    const revision = this.closeNs === undefined ? next : Math.max(next, revisionBefore(this.closeNs));
    check(revision <= MAX_SHORT, "this bid has been changed too often");
    this.#revisions.set(original, revision);
    return { original, revision };
  }

  private own(entry: Entry): Uint8Array {
    check(entry.auction === this.auction, "to change a bid, pass its latest entry in this auction, not its slot");
    return entry.bytes;
  }

  private slot(front: Uint8Array): Hex {
    return hash("slot", this.auction, int.encode(this.shard), front);
  }

  private sign(front: Uint8Array, proof: Uint8Array): Entry {
    const slot = this.slot(front);
    const signature = ed25519.sign(hexToBytes(hash("entry-signature", slot, proof)), this.#seed);
    const entry = { auction: this.auction, shard: this.shard, slot, bytes: concatBytes(front, proof, signature) };
    untaken.add(entry);
    return entry;
  }
}
