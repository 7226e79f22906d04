/** Many calls of one of libsodium's functions. On Node.js, `#batch` is `batch-node.ts`, which shares them among threads. */
import { sodium } from "./sodium.ts";

/** The bytes of each function's result. A verdict takes one. */
export const RESULT_BYTES = {
  crypto_scalarmult_ristretto255_base: 32,
  crypto_scalarmult_ristretto255: 32,
  crypto_sign_detached: 64,
  crypto_sign_verify_detached: 1,
};

/** An argument for each call, all of one size, or one for all. The first column has one for each. */
export type Columns = [Uint8Array[], ...(Uint8Array[] | Uint8Array)[]];

export function batch(call: keyof typeof RESULT_BYTES, ...columns: Columns): Uint8Array[] {
  const run = sodium[call] as (...given: unknown[]) => Uint8Array | boolean;
  return columns[0].map((_, row) => {
    const result = run(...columns.map((column) => (Array.isArray(column) ? column[row] : column)));
    return typeof result === "boolean" ? Uint8Array.of(Number(result)) : result;
  });
}
