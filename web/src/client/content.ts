/** What a bid's body hides. */
import { equalBytes } from "@noble/curves/utils.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { check, type Hex, long, MAX_CENTS, money } from "./codec.ts";
import { BODY_AT, type Entry, PROOF_AT, U_AT } from "./entry.ts";
import { hash } from "./hash.ts";
import { masked } from "./links.ts";

const MAX_MEGAWATTS = 2 ** 31 - 1;
const PADDING = new Uint8Array(16);

export interface Content {
  amountCents: bigint;
  megawatts: number;
}

export function messageOf({ amountCents, megawatts = 0 }: { amountCents: bigint; megawatts?: number }): Uint8Array {
  check(
    Number.isInteger(megawatts) && megawatts >= 0 && megawatts <= MAX_MEGAWATTS,
    `${megawatts} is no whole number of MW`,
  );
  return concatBytes(money.encode(amountCents), long.encode(BigInt(megawatts)), PADDING);
}

/** There is none unless this is the entry's key. */
export function contentOf({ bytes }: Entry, key: Hex | undefined): Content | undefined {
  if (key === undefined) {
    return undefined;
  }
  const plaintext = masked(bytes.subarray(BODY_AT, PROOF_AT), hash("body-mask", key, bytes.subarray(U_AT, U_AT + 4)));
  const fields = new DataView(plaintext.buffer);
  const [amountCents, megawatts] = [fields.getBigUint64(0), fields.getBigUint64(8)];
  return equalBytes(plaintext.subarray(16), PADDING) && amountCents <= MAX_CENTS && megawatts <= MAX_MEGAWATTS
    ? { amountCents, megawatts: Number(megawatts) }
    : undefined;
}
