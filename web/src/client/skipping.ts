/**
 * Leaves the rows of swept books unread. The client chooses where to begin, and trusts that choice only once it has the whole of a
 * book there, with its commit's receipt. So no validator can make it miss a bid that stands.
 */
import { commitOf, type Entry, headerOf } from "./entry.ts";
import { MOST_REVISION } from "./sealer.ts";
import { onLines } from "./sets.ts";
import type { Fate } from "./validator.ts";

export type Receipts = Map<Entry, Extract<Fate, { type: "acknowledged" }>>;

/** One account's entries in one auction, as a quorum has them. */
export interface Source {
  /** Without the members of sets below this revision. */
  entries(since: number): Promise<Entry[]>;
  /** All of them, if they are few. */
  few(): Promise<Entry[] | undefined>;
  receipts(entries: Entry[]): Promise<Receipts>;
}

export interface Own {
  /** The revision below which sets were left out, or 0. */
  since: number;
  entries: Entry[];
  /** As from `onLines`. */
  placed: Map<Entry, Entry>;
  receipts: Receipts;
}

const isBook = (entry: Entry) => commitOf(entry) !== undefined && headerOf(entry).sweeps;

/** Any book may have withdrawn an undated bid, and a tied or conditional change depends on all since what it saw. */
const bearsOnNothingBelow = (since: number, entries: Entry[]) =>
  entries
    .map(headerOf)
    .every(({ revision, tiedTo = since, seen = tiedTo }) => revision > 0 && (revision < since || seen >= since));

async function readSince(source: Source, since: number, known?: Entry[]): Promise<Own> {
  const entries = known ?? (await source.entries(since));
  const placed = onLines(entries);
  return { since, entries, placed, receipts: await source.receipts([...new Set(placed.values())]) };
}

/** All that bears on which bids stand. */
export async function readRecent(source: Source): Promise<Own> {
  const few = await source.few();
  if (few) {
    return readSince(source, 0, few);
  }
  const outline = await source.entries(MOST_REVISION);
  const books = [...(await source.receipts(outline.filter(isBook))).keys()].map((book) => headerOf(book).revision);
  const since = books.sort((a, b) => b - a).find((revision) => bearsOnNothingBelow(revision, outline)) ?? 0;
  const own = await readSince(source, since);
  const isWhole = [...own.receipts.keys()].some((entry) => isBook(entry) && headerOf(entry).revision === since);
  return since === 0 || (isWhole && bearsOnNothingBelow(since, own.entries)) ? own : readSince(source, 0);
}

/**
 * Judges the lines again with the earlier books if their ranks can decide which bids are unfunded.
 *
 * @param byAmounts whether amounts decide that too. Validators see a second read, so there always is one then
 */
export async function withRanks<L extends { unfunded: boolean }>(
  source: Source,
  recent: Own,
  byAmounts: boolean,
  judge: (read: Own) => Promise<L[]>,
): Promise<L[]> {
  const lines = await judge(recent);
  const needsRanks = byAmounts || lines.some(({ unfunded }) => unfunded);
  return recent.since > 0 && needsRanks ? judge(await readSince(source, 0)) : lines;
}
