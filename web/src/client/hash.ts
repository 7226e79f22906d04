import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { type Hex, int } from "./codec.ts";
import type { Path } from "./records.ts";

export const ZERO_DIGEST: Hex = "00".repeat(32);

type Hasher = ReturnType<typeof sha256.create>;

const begun = new Map<string, Hasher>();
/** Making a hasher takes as long as using it, so all hashes share one. */
const working = sha256.create();
const digest = new Uint8Array(32);
const DIGITS = "0123456789abcdef";
const digits = new Array<number>(64).fill(0);

function begin(name: string): Hasher {
  const domain = utf8ToBytes(`gavel1/${name}`);
  const hasher = sha256.create().update(concatBytes(Uint8Array.of(domain.length), domain));
  begun.set(name, hasher);
  return hasher;
}

/** SHA-256 in the domain `name`. Each part is an encoding, or a fixed-size value in hex. */
export function hash(name: string, ...parts: (Uint8Array | Hex)[]): Hex {
  const sha = (begun.get(name) ?? begin(name))._cloneInto(working);
  for (const part of parts) {
    sha.update(typeof part === "string" ? hexToBytes(part) : part);
  }
  sha.digestInto(digest);
  // Joining 32 pieces would make a tree of strings, which takes longer to make, compare and collect.
  for (let at = 0; at < digits.length; at++) {
    digits[at] = DIGITS.charCodeAt(((digest[at >> 1] as number) >> (at & 1 ? 0 : 4)) & 15);
  }
  return String.fromCharCode(...digits);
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

/** The last node that was hashed at each height. The paths of neighbouring leaves have most of theirs in common. */
const lastNodes: { left: Hex; right: Hex; node: Hex }[] = [];

function nodeAt(height: number, left: Hex, right: Hex): Hex {
  const last = lastNodes[height];
  const node = last?.left === left && last.right === right ? last.node : hash("node", left, right);
  lastNodes[height] = { left, right, node };
  return node;
}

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
      node = at % 2 === 0 ? nodeAt(used, node, sibling) : nodeAt(used, sibling, node);
    }
  }
  return used === siblings.length ? hash("root", int.encode(count), node) : undefined;
}
