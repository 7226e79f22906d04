import { ed25519, ristretto255, ristretto255_hasher } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import type { Cluster } from "./cluster.ts";
import { check, type Hex, int, money } from "./codec.ts";
import { hash, ZERO_DIGEST } from "./hash.ts";
import { Digest } from "./records.ts";

const VERSION = 1;
const COUNTED = 2;
const MAX_SHORT = 0xffff;
const REVISION_AT = 2;
const LOT_AT = 4;
const DEPOSIT_AT = 38;
const ORIGINAL_AT = 46;
const U_AT = 78;
const BID = 1;
const WITHDRAWAL = 2;
const DATED = 0x80;
const DATED_WITHDRAWAL = 0xc0;
const HIGH_MASK = 2 ** 30 - 1;
/** A dated revision's lowest ten bits are the top of the deposit's first two bytes. */
const LOW_RANGE = 2 ** 10;
const LOW_SHIFT = 6;
const EPOCH_MS = Date.UTC(2025, 0);
const MAX_REVISION = 2 ** 40 - 1;
const LAST_DATE = MAX_REVISION - 2 ** 20;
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

function view(bytes: Uint8Array): DataView {
  return new DataView(bytes.buffer, bytes.byteOffset);
}

function revisionOf(entry: Uint8Array): number {
  const fields = view(entry);
  if (fields.getUint8(0) < DATED) {
    return fields.getUint8(0) === COUNTED ? fields.getUint16(REVISION_AT) : 0;
  }
  return (fields.getUint32(0) & HIGH_MASK) * LOW_RANGE + (fields.getUint16(DEPOSIT_AT) >> LOW_SHIFT);
}

/** Turns a header of version 1 into a dated one. */
function date(header: Uint8Array, kind: number, revision: number): void {
  const fields = view(header);
  fields.setUint32(0, ((kind === BID ? DATED : DATED_WITHDRAWAL) << 24) | Math.floor(revision / LOW_RANGE));
  fields.setUint16(DEPOSIT_AT, fields.getUint16(DEPOSIT_AT) | ((revision % LOW_RANGE) << LOW_SHIFT));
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

  /** @param nowMs orders its changes among other senders'. `Client.clock` gives the validators' time */
  constructor(
    private readonly cluster: Cluster,
    private readonly auction: Hex,
    account: string,
    seed: Uint8Array,
    private readonly nowMs: () => number = () => Date.now(),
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
    const header = this.header(WITHDRAWAL, view(this.own(latest)).getUint16(LOT_AT), 0n, latest);
    const front = concatBytes(header, new Uint8Array(ELEMENT_BYTES + BODY_BYTES));
    return this.sign(front, new Uint8Array(PROOF_BYTES));
  }

  private header(kind: number, lot: number, depositCents: bigint, latest?: Entry): Uint8Array {
    check(Number.isInteger(lot) && lot >= 0 && lot <= MAX_SHORT, `no listing has a lot at position ${lot}`);
    const { original, revision } = latest ? this.changeAfter(latest) : { original: ZERO_DIGEST, revision: 0 };
    const header = concatBytes(
      Uint8Array.of(VERSION, kind),
      int.encode(lot),
      this.#publicKey,
      money.encode(depositCents),
      Digest.encode(original),
    );
    if (latest) {
      date(header, kind, revision);
    }
    return header;
  }

  private changeAfter(latest: Entry): { original: Hex; revision: number } {
    const bytes = this.own(latest);
    const named = bytesToHex(bytes.subarray(ORIGINAL_AT, U_AT));
    const original = named === ZERO_DIGEST ? latest.slot : named;
    const next = 1 + Math.max(revisionOf(bytes), this.#revisions.get(original) ?? 0);
    const revision = Math.max(next, MAX_SHORT + 1, Math.min(Math.floor(this.nowMs()) - EPOCH_MS, LAST_DATE));
    check(revision <= MAX_REVISION, "this bid can no longer be changed");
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
