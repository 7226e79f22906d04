import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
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
    return sodium.crypto_sign_detached(hexToBytes(digest), this.#secret);
  }
}

/** Validators follow ZIP-215, which takes all that libsodium does and a few signatures more. */
export function isWellSigned({ bytes, slot }: Entry): boolean {
  const signed = hexToBytes(signedPart(slot, bytes.subarray(PROOF_AT, SIGNATURE_AT)));
  const [signature, key] = [bytes.subarray(SIGNATURE_AT), bytes.subarray(KEY_AT, KEY_AT + 32)];
  return (
    sodium.crypto_sign_verify_detached(signature, signed, key) ||
    ed25519.verify(signature, signed, key, { zip215: true })
  );
}
