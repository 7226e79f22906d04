/** Keeps the page's calls from whoever takes the port of a desk that has stopped. The other end is `PageCipher`. */
import { sha512 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

const KEY_DIGITS = 64;
const NONCE_BYTES = 12;

const secretOf = (token: string) => bytesToHex(sha512(utf8ToBytes(`page ${token}`)));

/** The token comes in the address's fragment, which no request carries. Programs rely on it too, so only its hash is kept. */
function secret(): string {
  if (location.hash) {
    sessionStorage.setItem("secret", secretOf(location.hash.slice(1)));
    history.replaceState(null, "", "/");
  }
  return sessionStorage.getItem("secret") ?? bytesToHex(crypto.getRandomValues(new Uint8Array(KEY_DIGITS)));
}

export const pass = () => secret().slice(KEY_DIGITS);

const key = () =>
  crypto.subtle.importKey("raw", Uint8Array.from(hexToBytes(secret().slice(0, KEY_DIGITS))), "AES-GCM", false, [
    "encrypt",
    "decrypt",
  ]);

const mode = (iv: BufferSource, direction: "request" | "answer"): AesGcmParams => ({
  name: "AES-GCM",
  iv,
  additionalData: new TextEncoder().encode(direction),
});

export async function encryptRequest(body: BufferSource): Promise<BufferSource> {
  const nonce = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
  return new Blob([nonce, await crypto.subtle.encrypt(mode(nonce, "request"), await key(), body)]).arrayBuffer();
}

/** Throws unless the answer is this desk's. */
export async function decryptAnswer(body: ArrayBuffer): Promise<string> {
  const nonce = body.slice(0, NONCE_BYTES);
  return new TextDecoder().decode(
    await crypto.subtle.decrypt(mode(nonce, "answer"), await key(), body.slice(NONCE_BYTES)),
  );
}
