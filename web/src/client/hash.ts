import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { type Hex, int } from "./codec.ts";
import type { Path } from "./records.ts";

export const ZERO_DIGEST: Hex = "00".repeat(32);

/** SHA-256 in the domain `name`. Each part is an encoding, or a fixed-size value in hex. */
export function hash(name: string, ...parts: (Uint8Array | Hex)[]): Hex {
  const domain = utf8ToBytes(`gavel1/${name}`);
  const content = parts.map((part) => (typeof part === "string" ? hexToBytes(part) : part));
  return bytesToHex(sha256(concatBytes(Uint8Array.of(domain.length), domain, ...content)));
}

export function merkleRoot(leaves: Hex[]): Hex {
  let level = leaves;
  while (level.length > 1) {
    const below = level;
    level = below
      .filter((_, at) => at % 2 === 0)
      .map((left, pair) => {
        const right = below[2 * pair + 1];
        return right === undefined ? left : hash("node", left, right);
      });
  }
  return hash("root", int.encode(leaves.length), level[0] ?? ZERO_DIGEST);
}

export function leadsTo({ index, count, siblings }: Path, leaf: Hex | undefined, root: Hex | undefined): boolean {
  if (leaf === undefined || index < 0 || index >= count) {
    return false;
  }
  let node = leaf;
  let used = 0;
  for (let at = index, last = count - 1; last > 0; at >>= 1, last >>= 1) {
    if ((at ^ 1) <= last) {
      const sibling = siblings[used++];
      if (sibling === undefined) {
        return false;
      }
      node = at % 2 === 0 ? hash("node", node, sibling) : hash("node", sibling, node);
    }
  }
  return used === siblings.length && hash("root", int.encode(count), node) === root;
}
