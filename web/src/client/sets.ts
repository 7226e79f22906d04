/** Sets, as in docs/wire-format.md: bids and withdrawals that count together, once their commit does. */
import type { Hex } from "./codec.ts";
import { commitOf, type Entry, headerOf, indexOf, NO_TAG } from "./entry.ts";
import { hash } from "./hash.ts";

/** Keep it until its commit has a receipt: a retry must send these very bytes. */
export interface SealedSet {
  members: Entry[];
  commit: Entry;
}

export const slotsHash = (members: Entry[]): Hex => hash("set-slots", members.map(({ slot }) => slot).join(""));

/**
 * Those of one key's entries that are on a line, each with the entry whose receipt makes it count. For a member that is its
 * commit. A set that is not whole is left out, and so is any commit but a book's.
 */
export function onLines(entries: Entry[]): Map<Entry, Entry> {
  const placed = new Map<Entry, Entry>();
  const sets = new Map<string, Entry[]>();
  for (const entry of entries) {
    const { revision, tag } = headerOf(entry);
    if (tag === NO_TAG) {
      placed.set(entry, entry);
    } else {
      const set = sets.get(`${revision}/${tag}`) ?? [];
      sets.set(`${revision}/${tag}`, set);
      set.push(entry);
    }
  }
  for (const set of sets.values()) {
    // Of rivals for one index, validators try the lowest slot.
    const staged = set
      .filter((entry) => !commitOf(entry))
      .sort((a, b) => indexOf(a) - indexOf(b) || (a.slot < b.slot ? -1 : 1))
      .filter((entry, at, all) => at === 0 || indexOf(entry) !== indexOf(all[at - 1] as Entry));
    for (const entry of set) {
      const commit = commitOf(entry);
      const members = staged.slice(0, commit?.count ?? 0);
      if (commit?.count === members.length && commit.slots === slotsHash(members)) {
        for (const member of headerOf(entry).sweeps ? [...members, entry] : members) {
          placed.set(member, entry);
        }
      }
    }
  }
  return placed;
}
