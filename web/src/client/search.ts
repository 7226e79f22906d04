/** Reads an account's entries from a quorum. An entry with a receipt is on q disks, so an honest one of them holds it. */
import { hexToBytes } from "@noble/hashes/utils.js";
import { type Sample, sampleOf } from "./clock.ts";
import type { Cluster } from "./cluster.ts";
import { check, type Hex } from "./codec.ts";
import { ENTRY_BYTES, type Entry, headerOf, isCurrentLayout, slotOf } from "./entry.ts";
import type { OwnEntries } from "./records.ts";
import type { Sealer } from "./sealer.ts";
import { wellSigned } from "./signing.ts";
import { Busy, Rejected, type Validator } from "./validator.ts";

/** The least wait before the rest are asked too, or a busy one again. That one's wait doubles each time. */
const PAUSE_MS = 100;
const LONGEST_PAUSE_MS = 1_000;
const BUSY_TRIES = 12;
/** After so long the rest are asked in any case. */
const ALL_AFTER_MS = 4_000;
/** With more in an extract it is quicker to ask a quorum, whose honest validators leave them out. */
const MOST_FORGERIES = 256;
const ALL_GROUPS = new Uint8Array(32).fill(0xff);
const PREFIX_DIGITS = 16;
/** The most that a question may list, and the pages that so many take if each entry has a batch to itself. */
const MOST_KNOWN = 262_144;
const MOST_PAGES = 1_024;

/** All that one validator holds, unverified. */
export interface Holding extends Sample, Pick<OwnEntries, "hasLines" | "keys"> {
  entries: Entry[];
  /** Whether it says that it has more than were asked for. */
  more?: boolean;
}

/**
 * The first q answers. It throws if there cannot be so many, with a refusal's words if 2q - n gave the same. It asks q, and
 * the rest if 2q - n have answered and the others take as long again. When all are slow, more questions would slow them further.
 */
export function ofQuorum<T>(
  cluster: Cluster,
  unasked: Validator[],
  ask: (validator: Validator) => Promise<T>,
): Promise<T[]> {
  return new Promise((resolve, reject) => {
    const answers: T[] = [];
    const errors: Error[] = [];
    const beganMs = performance.now();
    let over = false;
    const end = (settle: () => void) => {
      over = true;
      clearTimeout(timer);
      settle();
    };
    const patiently = async (validator: Validator, tries = 1): Promise<T> =>
      ask(validator).catch(async (error) => {
        if (over || !(error instanceof Busy) || tries === BUSY_TRIES) {
          throw error;
        }
        await new Promise((resume) => setTimeout(resume, Math.min(PAUSE_MS * 2 ** (tries - 1), LONGEST_PAUSE_MS)));
        return patiently(validator, tries + 1);
      });
    const failed = (error: Error) => {
      errors.push(error);
      const alike = errors.filter((other) => other instanceof Rejected && other.message === error.message);
      if (alike.length >= cluster.overlap) {
        end(() => reject(error));
      }
      askMore(1);
    };
    const answered = (answer: T) => {
      if (answers.push(answer) === cluster.overlap && !over) {
        clearTimeout(timer);
        timer = setTimeout(askRest, performance.now() - beganMs + PAUSE_MS);
      }
    };
    const counted = () => {
      if (answers.length === cluster.quorum) {
        end(() => resolve([...answers]));
      } else if (answers.length + errors.length === cluster.members.length) {
        const problem = `${cluster.quorum} validators must answer, and ${answers.length} did (${errors.at(-1)})`;
        end(() => reject(new AggregateError(errors, problem)));
      }
    };
    const askMore = (count: number) => {
      for (const validator of over ? [] : unasked.splice(0, count)) {
        void patiently(validator).then(answered, failed).then(counted);
      }
    };
    const askRest = () => askMore(unasked.length);
    let timer = setTimeout(askRest, ALL_AFTER_MS);
    askMore(cluster.quorum);
  });
}

function split({ auction, shard }: Sealer, all: Uint8Array): Entry[] {
  check(all.length % ENTRY_BYTES === 0, "the entries are not whole");
  return Array.from({ length: all.length / ENTRY_BYTES }, (_, at) => {
    const bytes = all.slice(at * ENTRY_BYTES, (at + 1) * ENTRY_BYTES);
    check(isCurrentLayout(bytes), "it shows an entry of another layout");
    return { auction, shard, slot: slotOf(auction, shard, bytes), bytes };
  });
}

/** Those of an extract's entries that can count, each once. A liar's lane may hold forgeries, and so may an extract. There are none if those are many. */
export function sift(sealer: Sealer, { keys, entries }: Pick<OwnEntries, "keys" | "entries">): Entry[] | undefined {
  const found = new Map<Hex, Entry>();
  const own = keys.suspended ? [] : split(sealer, entries).filter((entry) => headerOf(entry).key === keys.key);
  const good = wellSigned(own, MOST_FORGERIES);
  addNew(found, good ?? []);
  return good && [...found.values()];
}

function addNew(found: Map<Hex, Entry>, entries: Entry[]): void {
  for (const entry of entries) {
    found.set(entry.slot, found.get(entry.slot) ?? entry);
  }
}

/**
 * Asks one validator for page after page.
 *
 * @param since the revision below which it may leave out the members of sets
 * @param most once it has shown so many, it is asked no further
 */
export async function holdingAt(
  validator: Validator,
  number: number,
  sealer: Sealer,
  since: number,
  most: number,
): Promise<Holding> {
  const { auction, shard } = sealer;
  const entries: Entry[] = [];
  for (let pages = 1; ; pages++) {
    const known = hexToBytes(entries.map(({ slot }) => slot.slice(0, PREFIX_DIGITS)).join(""));
    const question = sealer.question({
      validator: number,
      afterEnd: false,
      checked: true,
      salt: 0n,
      groups: ALL_GROUPS,
      known,
    });
    const page = await validator.ownEntries(auction, shard, question, since);
    const sample = sampleOf(page.clockNs);
    if (!page.hasLines) {
      return { ...sample, hasLines: false, keys: page.keys, entries: [] };
    }
    entries.push(...split(sealer, page.entries));
    if (!page.more || entries.length >= most) {
      return { ...sample, hasLines: page.hasLines, keys: page.keys, entries, more: page.more };
    }
    check(entries.length <= MOST_KNOWN && pages < MOST_PAGES, "it shows more than an account can have");
  }
}

/** The entries that can count, each once. They are signed by the key that 2q - n say the auction takes, so a liar adds none. */
export function unite(cluster: Cluster, holdings: Holding[]): Entry[] {
  const agreed = (claim: (holding: Holding) => boolean) => holdings.filter(claim).length >= cluster.overlap;
  if (agreed(({ hasLines }) => !hasLines)) {
    throw new Error("the auction was listed before version 4, and has no lines");
  }
  const taken = holdings.find(({ keys }) => agreed((other) => other.keys.key === keys.key))?.keys.key;
  if (taken === undefined) {
    throw new Error("the account's key was being replaced, so read again");
  }
  const found = new Map<Hex, Entry>();
  for (const { entries } of agreed(({ keys }) => keys.suspended) ? [] : holdings) {
    const news = entries.filter((it) => !found.has(it.slot) && headerOf(it).key === taken);
    // The runs double. Only a liar shows a forgery, and the rest of its word is not worth checking.
    for (let from = 0, isHonest = true; isHonest && from < news.length; from = 2 * from + 1) {
      const run = news.slice(from, 2 * from + 1);
      const good = wellSigned(run) ?? [];
      addNew(found, good);
      isHonest = good.length === run.length;
    }
  }
  return [...found.values()];
}
