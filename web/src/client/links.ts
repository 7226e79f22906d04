/**
 * Key links, as in docs/wire-format.md. A bid carries the key of an earlier one, so that validators need no shares of that.
 * They cannot see what a link hides, so it is safe only because nothing but a verified receipt makes a target.
 */
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { type Hex, int } from "./codec.ts";
import { type Entry, LINK_AT, SIGNATURE_AT } from "./entry.ts";
import { hash } from "./hash.ts";
import type { Receipt } from "./records.ts";

const NO_LINK = new Uint8Array(SIGNATURE_AT - LINK_AT);
const NO_POSITION = new Uint8Array(8);
const BOOTS = 2 ** 24;

interface Target {
  position: Uint8Array;
  key: Hex;
}

const awaitingReceipts = new WeakMap<Entry, { auction: Hex; leaf: Hex; key: Hex; targets: Target[] }>();

export function masked(bytes: Uint8Array, mask: Hex): Uint8Array {
  const pad = hexToBytes(mask);
  return new Uint8Array(bytes).map((byte, at) => byte ^ (pad[at] ?? 0));
}

const linkTo = (target: Target, key: Hex) =>
  concatBytes(target.position, masked(hexToBytes(target.key), hash("link-mask", key, target.position)));

/** For one set. Each bid links to the one before, and the commit to the last, so none opens unless the commit does. */
export class Chain {
  #last: Hex | undefined;

  next(key: Hex): Uint8Array {
    const link = this.#last ? linkTo({ position: NO_POSITION, key: this.#last }, key) : NO_LINK;
    this.#last = key;
    return link;
  }
}

/** For the bids of one key in one auction. Write-only bids need one of their own, or the key could read them through a link. */
export class Links {
  readonly #targets: Target[] = [];

  /** The link of a new bid that has this key. */
  next(key: Hex): Uint8Array {
    const target = this.#targets.pop();
    return target ? linkTo(target, key) : NO_LINK;
  }

  /** The bid becomes a target when its receipt comes. */
  expect(entry: Entry, key: Hex): void {
    const leaf = hash("entry", entry.bytes);
    awaitingReceipts.set(entry, { auction: entry.auction, leaf, key, targets: this.#targets });
  }
}

/** Where a link to the receipt's entry leads, unless none can. */
export function positionOf({ next, path }: Receipt): Uint8Array | undefined {
  const { lane, first } = next.header;
  return lane.boot < BOOTS
    ? concatBytes(int.encode(lane.owner * BOOTS + lane.boot), int.encode(first - path.count + path.index))
    : undefined;
}

export const linkedPosition = ({ bytes }: Entry) => bytes.subarray(LINK_AT, LINK_AT + NO_POSITION.length);

/** The key in the link of an entry that has this key. */
export function linkedKey(entry: Entry, key: Hex): Hex {
  const hidden = entry.bytes.subarray(LINK_AT + NO_POSITION.length, SIGNATURE_AT);
  return bytesToHex(masked(hidden, hash("link-mask", key, linkedPosition(entry))));
}

/** The receipt must have been verified for the entry. */
export function noteReceipt(entry: Entry, receipt: Receipt): void {
  const bid = awaitingReceipts.get(entry);
  const position = positionOf(receipt);
  awaitingReceipts.delete(entry);
  if (bid?.auction === receipt.next.header.auction && bid.leaf === hash("entry", entry.bytes) && position) {
    bid.targets.push({ position, key: bid.key });
  }
}
