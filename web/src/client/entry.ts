/** The bytes of an entry, as docs/wire-format.md lays them out. */
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { check, type Hex, hex, int, long, money } from "./codec.ts";
import { hash, ZERO_DIGEST } from "./hash.ts";

const LOT_AT = 4;
const KEY_AT = 6;
const DEPOSIT_AT = 38;
const LINE_AT = 46;
export const SALT_AT = 62;
export const MARK_AT = 70;
export const U_AT = 78;
export const BODY_AT = 110;
export const PROOF_AT = 134;
export const SIGNATURE_AT = 262;
export const ENTRY_BYTES = 326;

const PLAIN_BID = [1, 1];
const DATED = 0x80;
const WITHDRAWS = 0x40;
const HIGH_MASK = 2 ** 30 - 1;
/** A revision's lowest ten bits are the top of the deposit's field. */
const LOW_RANGE = 2 ** 10;
const DEPOSIT_BITS = 54n;
const MAX_LOT = 0xffff;
const LINE_DIGITS = 32;

/** A bid or a withdrawal, ready to send. Keep it until it has a receipt: a retry must send these very bytes. */
export interface Entry {
  auction: Hex;
  shard: number;
  slot: Hex;
  bytes: Uint8Array;
}

/** Tells apart one account's bids on one lot: a number from 1, or 32 hex digits. */
export type Line = number | Hex;

/** What an entry shows to anyone. */
export interface Header {
  lot: number;
  key: Hex;
  line: Line;
  /** 0 in a plain bid. */
  revision: number;
  withdrawal: boolean;
  depositCents: bigint;
  /** Stands for the trader's reference. */
  mark: Hex;
}

export function lineDigits(line: Line): Hex {
  if (typeof line === "string") {
    check(/^[0-9a-f]{32}$/.test(line) && /[^0]/.test(line), `a line is a number from 1 or 32 hex digits, not ${line}`);
    return line;
  }
  check(Number.isSafeInteger(line) && line >= 1, `lines are numbered from 1, not ${line}`);
  return line.toString(16).padStart(LINE_DIGITS, "0");
}

function lineOf(digits: Hex): Line {
  const number = Number.parseInt(digits, 16);
  return Number.isSafeInteger(number) ? number : digits;
}

function lotField(lot: number): Uint8Array {
  check(Number.isInteger(lot) && lot >= 0 && lot <= MAX_LOT, `no listing has a lot at position ${lot}`);
  return int.encode(lot);
}

/** The header of a bid that names no line, and so is alone on a new one. */
export function plainHeader(lot: number, key: Hex, depositCents: bigint): Uint8Array {
  const fields = [lotField(lot), hexToBytes(key), money.encode(depositCents), hexToBytes(ZERO_DIGEST)];
  return concatBytes(Uint8Array.from(PLAIN_BID), ...fields);
}

/** The header of a line's value, with a salt of 0. */
export function datedHeader({ lot, key, line, revision, withdrawal, depositCents, mark }: Header): Uint8Array {
  const header = plainHeader(lot, key, depositCents);
  const kind = withdrawal ? DATED | WITHDRAWS : DATED;
  header.set(int.encode((kind << 24) | Math.floor(revision / LOW_RANGE)));
  header.set(long.encode((BigInt(revision % LOW_RANGE) << DEPOSIT_BITS) | depositCents), DEPOSIT_AT);
  header.set(hexToBytes(lineDigits(line)), LINE_AT);
  header.set(hex(8).encode(mark), MARK_AT);
  return header;
}

export function headerOf({ bytes, slot }: Entry): Header {
  const fields = new DataView(bytes.buffer, bytes.byteOffset, ENTRY_BYTES);
  const dated = fields.getUint8(0) >= DATED;
  const deposit = fields.getBigUint64(DEPOSIT_AT);
  const named = bytesToHex(bytes.subarray(LINE_AT, U_AT));
  return {
    lot: fields.getUint16(LOT_AT),
    key: bytesToHex(bytes.subarray(KEY_AT, DEPOSIT_AT)),
    line: lineOf((named === ZERO_DIGEST ? slot : named).slice(0, LINE_DIGITS)),
    revision: dated ? (fields.getUint32(0) & HIGH_MASK) * LOW_RANGE + Number(deposit >> DEPOSIT_BITS) : 0,
    withdrawal: dated && (fields.getUint8(0) & WITHDRAWS) !== 0,
    depositCents: BigInt.asUintN(Number(DEPOSIT_BITS), deposit),
    mark: bytesToHex(bytes.subarray(MARK_AT, U_AT)),
  };
}

/** Whether it has a form that counts: a plain bid, or a dated bid or withdrawal. Earlier releases had others. */
export function isCurrentForm(entry: Entry): boolean {
  const { revision, withdrawal } = headerOf(entry);
  const isZero = (from: number, to: number) => entry.bytes.subarray(from, to).every((byte) => byte === 0);
  return revision === 0 ? isZero(LINE_AT, U_AT) : !withdrawal || isZero(U_AT, BODY_AT);
}

/** @param bytes an entry's, at least up to its proof */
export const slotOf = (auction: Hex, shard: number, bytes: Uint8Array): Hex =>
  hash("slot", auction, int.encode(shard), bytes.subarray(0, PROOF_AT));

/** What an entry's key signs. */
export const signedPart = (slot: Hex, proof: Uint8Array): Hex => hash("entry-signature", slot, proof);

export function isWellSigned({ bytes, slot }: Entry): boolean {
  const signed = hexToBytes(signedPart(slot, bytes.subarray(PROOF_AT, SIGNATURE_AT)));
  return ed25519.verify(bytes.subarray(SIGNATURE_AT), signed, bytes.subarray(KEY_AT, DEPOSIT_AT), { zip215: true });
}
