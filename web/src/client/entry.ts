/** The bytes of an entry, as docs/wire-format.md lays them out. */

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Unchecked } from "./clock.ts";
import { check, type Hex, hex, int, long, money } from "./codec.ts";
import { hash } from "./hash.ts";

const KIND_AT = 1;
const LOT_AT = 2;
const INDEX_AT = 4;
const REVISION_AT = 8;
export const KEY_AT = 16;
const DEPOSIT_AT = 48;
const TAG_AT = 56;
const LINE_AT = 64;
export const SALT_AT = 80;
const MARK_AT = 88;
export const U_AT = 96;
export const BODY_AT = 128;
export const PROOF_AT = 160;
export const LINK_AT = 288;
export const SIGNATURE_AT = 312;
export const ENTRY_BYTES = 376;

const VERSION = 3;
const BID = 1;
const WITHDRAWAL = 2;
const COMMIT = 3;
// Flags that are added to a kind.
const TIED = 8;
const SWEEP = 16;
const CONDITIONAL = 32;
const SUCCESSOR = 64;
const MAX_LOT = 0xffff;
const LINE_DIGITS = 32;

export const NO_MARK: Hex = "00".repeat(8);
export const NO_TAG: Hex = "00".repeat(8);

/** A bid or a withdrawal, ready to send. Keep it until it has a receipt: a retry must send these very bytes. */
export interface Entry {
  auction: Hex;
  shard: number;
  slot: Hex;
  bytes: Uint8Array;
  /** Present until `place` has checked the date that an old reading gave it. Save it with the rest. */
  unchecked?: Unchecked;
}

/** Tells apart one account's bids on one lot: a number from 1, or 32 hex digits. */
export type Line = number | Hex;

/** What an entry shows to anyone. */
export interface Header {
  lot: number;
  key: Hex;
  line: Line;
  /** 0 in an undated bid, which only listings from before 6.0.0 have. */
  revision: number;
  withdrawal: boolean;
  depositCents: bigint;
  /** Stands for the trader's reference. */
  mark: Hex;
  /** Its set's, or zeros. */
  tag: Hex;
  /** Whether it is a withdrawal that also ends its lot's earlier bids, or a commit that ends all of the account's. */
  sweeps?: boolean;
  /** In a tied change, the revision of the bid that it means. It follows that bid if an earlier book has moved it. */
  tiedTo?: number;
  /** In a conditional change, the revision of the bid that its sender saw. */
  seen?: number;
  /** Whether that is about a new bid, which follows a conditional withdrawal. */
  successor?: boolean;
}

const kindOf = (bytes: Uint8Array) => (bytes[KIND_AT] ?? 0) & ~(TIED | SWEEP | CONDITIONAL | SUCCESSOR);
const has = (bytes: Uint8Array, flag: number) => ((bytes[KIND_AT] ?? 0) & flag) !== 0;

export function lineDigits(line: Line): Hex {
  if (typeof line === "string") {
    check(/^[0-9a-f]{32}$/.test(line) && /[^0]/.test(line), `a line is a number from 1 or 32 hex digits, not ${line}`);
    return line;
  }
  check(Number.isSafeInteger(line) && line >= 1, `lines are numbered from 1, not ${line}`);
  return line.toString(16).padStart(LINE_DIGITS, "0");
}

export function lineOf(digits: Hex): Line {
  const number = Number.parseInt(digits, 16);
  return Number.isSafeInteger(number) ? number : digits;
}

function bareHeader(lot: number, key: Hex, depositCents: bigint): Uint8Array {
  check(Number.isInteger(lot) && lot >= 0 && lot <= MAX_LOT, `no listing has a lot at position ${lot}`);
  const header = new Uint8Array(U_AT);
  header.set([VERSION, BID, lot >> 8, lot & 0xff]);
  header.set(hexToBytes(key), KEY_AT);
  header.set(money.encode(depositCents), DEPOSIT_AT);
  return header;
}

/** The header of a line's value, with a salt of 0. */
export function datedHeader({
  lot,
  key,
  line,
  revision,
  withdrawal,
  depositCents,
  mark,
  sweeps,
}: Omit<Header, "tag" | "seen" | "tiedTo">): Uint8Array {
  const header = bareHeader(lot, key, depositCents);
  header[KIND_AT] = (withdrawal ? WITHDRAWAL : BID) + (sweeps ? SWEEP : 0);
  header.set(long.encode(BigInt(revision)), REVISION_AT);
  header.set(hexToBytes(lineDigits(line)), LINE_AT);
  header.set(hex(8).encode(mark), MARK_AT);
  return header;
}

/** Makes a salted header that of a set's member. */
export function stage(header: Uint8Array, index: number, tag: Hex): void {
  header.set(int.encode(index), INDEX_AT);
  header.set(hexToBytes(tag), TAG_AT);
}

export function commitHeader(
  key: Hex,
  revision: number,
  tag: Hex,
  count: number,
  slots: Hex,
  sweeps: boolean,
): Uint8Array {
  const header = bareHeader(0, key, 0n);
  header[KIND_AT] = COMMIT + (sweeps ? SWEEP : 0);
  header.set(long.encode(BigInt(revision)), REVISION_AT);
  header.set(hexToBytes(slots), LINE_AT);
  stage(header, count, tag);
  return header;
}

/** A member's place in its set. A commit has the number of members there. */
export const indexOf = ({ bytes }: Entry) => new DataView(bytes.buffer, bytes.byteOffset).getUint32(INDEX_AT);

/** What the entry says of its set, if it is a commit. */
export function commitOf(entry: Entry): { count: number; slots: Hex } | undefined {
  return kindOf(entry.bytes) === COMMIT
    ? { count: indexOf(entry), slots: bytesToHex(entry.bytes.subarray(LINE_AT, U_AT)) }
    : undefined;
}

export function headerOf({ bytes, slot }: Entry): Header {
  check(isCurrentLayout(bytes), "this entry is of a release before 4.0.0");
  const fields = new DataView(bytes.buffer, bytes.byteOffset, ENTRY_BYTES);
  const revision = Number(fields.getBigUint64(REVISION_AT));
  return {
    lot: fields.getUint16(LOT_AT),
    key: bytesToHex(bytes.subarray(KEY_AT, DEPOSIT_AT)),
    line: lineOf(revision === 0 ? slot.slice(0, LINE_DIGITS) : bytesToHex(bytes.subarray(LINE_AT, SALT_AT))),
    revision,
    withdrawal: kindOf(bytes) === WITHDRAWAL,
    depositCents: fields.getBigUint64(DEPOSIT_AT),
    mark: bytesToHex(bytes.subarray(MARK_AT, U_AT)),
    tag: bytesToHex(bytes.subarray(TAG_AT, LINE_AT)),
    ...(has(bytes, SWEEP) && { sweeps: true }),
    ...(has(bytes, TIED) && { tag: NO_TAG, tiedTo: Number(fields.getBigUint64(TAG_AT)) }),
    ...(has(bytes, CONDITIONAL) && {
      tag: NO_TAG,
      successor: has(bytes, SUCCESSOR),
      seen: Number(fields.getBigUint64(TAG_AT)),
    }),
  };
}

/** False of the entries of an auction that was listed before 4.0.0. */
export const isCurrentLayout = (bytes: Uint8Array) => bytes[0] === VERSION;

/** @param bytes an entry's, at least up to its proof */
export const slotOf = (auction: Hex, shard: number, bytes: Uint8Array): Hex =>
  hash("slot", auction, int.encode(shard), bytes.subarray(0, PROOF_AT));

/** What an entry's key signs. */
export const signedPart = (slot: Hex, proofAndLink: Uint8Array): Hex => hash("entry-signature", slot, proofAndLink);
