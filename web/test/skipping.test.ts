/** Which earlier books the client reads. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { commitOf, NO_TAG } from "../src/client/entry.ts";
import { type Entry, headerOf } from "../src/client/index.ts";
import { type Receipts, readRecent, type Source, withRanks } from "../src/client/skipping.ts";
import { NOW_MS, sealerAt, undated } from "./paper.ts";

const sealer = sealerAt(NOW_MS);
const ROW = { lot: 0, amountCents: 190n, depositCents: 500n };
const [first, second, third] = [sealer.book([ROW]), sealer.book([ROW]), sealer.book([ROW])];
const ALL = [first, second, third].flatMap(({ members, commit }) => [...members, commit]);

/** Validators that hold these entries, and say that they have many. */
const holding = (held: Entry[], unreceipted?: Entry): Source => ({
  few: async () => undefined,
  entries: async (since) =>
    held.filter((entry) => commitOf(entry) || headerOf(entry).tag === NO_TAG || headerOf(entry).revision >= since),
  receipts: async (entries) =>
    new Map(entries.filter((entry) => entry !== unreceipted).map((entry) => [entry, {}])) as Receipts,
});

/** How many books it reads whole. */
async function booksRead(held: Entry[], unreceipted?: Entry): Promise<number> {
  const { placed } = await readRecent(holding(held, unreceipted));
  return [...placed.keys()].filter(commitOf).length;
}

test("it reads only the latest book", async () => assert.equal(await booksRead(ALL), 1));

test("a commit with no receipt hides no book", async () => assert.equal(await booksRead(ALL, third.commit), 2));

test("nor does one that lacks its members", async () =>
  assert.equal(await booksRead(ALL.filter((entry) => !third.members.includes(entry))), 2));

test("any book may have withdrawn an undated bid", async () =>
  assert.equal(await booksRead([...ALL, undated(sealerAt(NOW_MS).bid(ROW))]), 3));

test("under a credit limit, its reads do not show whether the funds cover the amounts", async () => {
  const source = holding(ALL);
  const readsFrom = async (byAmounts: boolean, unfunded: boolean) =>
    (await withRanks(source, await readRecent(source), byAmounts, async ({ since }) => [{ unfunded, since }]))[0]
      ?.since;
  assert.deepEqual(
    [await readsFrom(true, false), await readsFrom(true, true), await readsFrom(false, true)],
    [0, 0, 0],
  );
  assert.notEqual(await readsFrom(false, false), 0);
});
