import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { type Hex, int } from "./codec.ts";
import type { Path } from "./records.ts";

export const ZERO_DIGEST: Hex = "00".repeat(32);

const prefixes = new Map<string, Uint8Array>();

function prefixOf(name: string): Uint8Array {
  const known = prefixes.get(name);
  if (known) {
    return known;
  }
  const domain = utf8ToBytes(`gavel1/${name}`);
  prefixes.set(name, concatBytes(Uint8Array.of(domain.length), domain));
  return prefixOf(name);
}

/** SHA-256 in the domain `name`. Each part is an encoding, or a fixed-size value in hex. */
export function hash(name: string, ...parts: (Uint8Array | Hex)[]): Hex {
  const sha = sha256.create().update(prefixOf(name));
  for (const part of parts) {
    sha.update(typeof part === "string" ? hexToBytes(part) : part);
  }
  return bytesToHex(sha.digest());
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

export const leadsTo = (path: Path, leaf: Hex | undefined, root: Hex | undefined): boolean =>
  leaf !== undefined && root !== undefined && rootOf(path, leaf) === root;

/** There is none if the path has the wrong length. */
export function rootOf({ index, count, siblings }: Path, leaf: Hex): Hex | undefined {
  if (index < 0 || index >= count) {
    return undefined;
  }
  let node = leaf;
  let used = 0;
  for (let at = index, last = count - 1; last > 0; at >>= 1, last >>= 1) {
    if ((at ^ 1) <= last) {
      const sibling = siblings[used++];
      if (sibling === undefined) {
        return undefined;
      }
      node = at % 2 === 0 ? hash("node", node, sibling) : hash("node", sibling, node);
    }
  }
  return used === siblings.length ? hash("root", int.encode(count), node) : undefined;
}
