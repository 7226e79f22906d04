import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { batch } from "#batch";
import type { IsSigned } from "./cluster.ts";
import type { Hex } from "./codec.ts";
import { type Entry, KEY_AT, PROOF_AT, SIGNATURE_AT, signedPart } from "./entry.ts";
import { sodium } from "./sodium.ts";

export class SigningKey {
  readonly key: Hex;
  readonly #secret: Uint8Array;

  constructor(seed: Uint8Array) {
    const { publicKey, privateKey } = sodium.crypto_sign_seed_keypair(seed);
    this.key = bytesToHex(publicKey);
    this.#secret = privateKey;
  }

  sign(digest: Hex): Uint8Array {
    return this.signAll([digest])[0] as Uint8Array;
  }

  signAll(digests: Hex[]): Uint8Array[] {
    return batch("crypto_sign_detached", digests.map(hexToBytes), this.#secret);
  }
}

/** Validators follow ZIP-215, which takes all that libsodium does and a few signatures more. */
const isSignedByZip215: IsSigned = (signature, signed, key) => ed25519.verify(signature, signed, key, { zip215: true });

export const isSigned: IsSigned = (signature, signed, key) =>
  sodium.crypto_sign_verify_detached(signature, signed, key) || isSignedByZip215(signature, signed, key);

/** All but the forgeries, unless so many may be. Ruling one out takes twenty times as long as checking a good signature. */
export function wellSigned(entries: Entry[], mostDoubts = entries.length): Entry[] | undefined {
  const signatures = entries.map(({ bytes }) => bytes.subarray(SIGNATURE_AT));
  const signed = entries.map(({ bytes, slot }) => hexToBytes(signedPart(slot, bytes.subarray(PROOF_AT, SIGNATURE_AT))));
  const keys = entries.map(({ bytes }) => bytes.subarray(KEY_AT, KEY_AT + 32));
  const verdicts = batch("crypto_sign_verify_detached", signatures, signed, keys);
  if (verdicts.filter(([isGood]) => !isGood).length > mostDoubts) {
    return undefined;
  }
  return entries.filter(
    (_, at) =>
      verdicts[at]?.[0] === 1 ||
      isSignedByZip215(signatures[at] as Uint8Array, signed[at] as Uint8Array, keys[at] as Uint8Array),
  );
}
