/** The bids that a false link may keep from opening. Only a program with the account's key can make one. */
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Hex } from "./codec.ts";
import { contentOf } from "./content.ts";
import { type Entry, headerOf, indexOf, NO_TAG } from "./entry.ts";
import { linkedKey, linkedPosition, positionOf } from "./links.ts";
import type { Own } from "./skipping.ts";

/** What each entry links to. */
function targetsOf({ placed, receipts }: Own): Map<Entry, Entry | undefined> {
  const sealed = [...placed].filter(([entry]) => !headerOf(entry).withdrawal);
  const singles = sealed.map(([entry]) => entry).filter((entry) => headerOf(entry).tag === NO_TAG);
  const byPosition = new Map<Hex, Entry>();
  for (const entry of singles) {
    const receipt = receipts.get(entry)?.receipt;
    const position = receipt && positionOf(receipt);
    if (position) {
      byPosition.set(bytesToHex(position), entry);
    }
  }
  const targets = new Map(singles.map((entry) => [entry, byPosition.get(bytesToHex(linkedPosition(entry)))]));
  const lowestSoFar = new Map<Entry, Entry>();
  const members = sealed.filter(([entry, commit]) => entry !== commit).sort(([a], [b]) => indexOf(b) - indexOf(a));
  for (const [member, commit] of members) {
    targets.set(lowestSoFar.get(commit) ?? commit, member);
    lowestSoFar.set(commit, member);
  }
  return targets;
}

/**
 * Their slots.
 *
 * @param keys of the entries that the account's key can read. No other may link to one of those
 */
export function cutOff(own: Own, keys: Map<Entry, Hex | undefined>): Set<Hex> {
  const targets = targetsOf(own);
  const isFalse = (linker: Entry, target: Entry) => {
    const key = keys.get(linker);
    return key && contentOf(linker, key) ? !contentOf(target, linkedKey(linker, key)) : keys.get(target) !== undefined;
  };
  const slots = new Set<Hex>();
  for (const [linker, target] of targets) {
    const first = target && isFalse(linker, target) ? target : undefined;
    for (let bid = first; bid && !slots.has(bid.slot); bid = targets.get(bid)) {
      slots.add(bid.slot);
    }
  }
  return slots;
}
