/** Which line and mark the sealer gives a bid, and what it refuses to seal. */
import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { hexToBytes } from "@noble/hashes/utils.js";
import { NO_MARK } from "../src/client/entry.ts";
import { type Entry, headerOf, type Row, Sealer } from "../src/client/index.ts";
import { BORDER, cluster, list, NOW_MS, sealerAt, undated, vectors } from "./paper.ts";

const ROW = { lot: 0, amountCents: 190n, depositCents: 500n };
const STEP = { ...ROW, lot: BORDER, megawatts: 2 };

const markOf = (entry: Entry) => headerOf(entry).mark;
const lineOf = (entry: Entry) => headerOf(entry).line;
const newSealer = () => sealerAt(NOW_MS);

afterEach(() => list());

test("a reference on a lot that is sold by the megawatt has Java's line", () => {
  assert.ok(vectors.namedLines.length > 0);
  for (const { auctionName, lotName, reference, line } of vectors.namedLines) {
    list(auctionName, lotName);
    assert.equal(lineOf(newSealer().bid({ ...STEP, reference })), line);
    assert.equal(lineOf(newSealer().withdrawal({ lot: BORDER, reference })), line);
  }
});

test("a row's own line comes first, and a lot's other rows are numbered in order", () => {
  const sealer = newSealer();
  const rows = [
    STEP,
    { ...STEP, reference: "a" },
    { ...STEP, line: 7, reference: "b" },
    STEP,
    { ...ROW, reference: "c" },
  ];
  const lines = [1, sealer.namedLine({ lot: BORDER, reference: "a" }), 7, 2, 1];
  assert.deepEqual(sealer.set(rows).members.map(lineOf), lines);
  assert.deepEqual(sealer.book(rows).members.map(lineOf), lines);
  assert.throws(() => sealer.book([ROW, { ...ROW, line: 1 }]), /one value for each line/);
});

test("neither amounts nor what the sealer has seen bear on a line or a mark", () => {
  const names = (amountCents: bigint, megawatts: number, seen: Row[]) => {
    const sealer = newSealer();
    sealer.book(seen);
    const [whole, step] = [
      { ...ROW, amountCents },
      { ...STEP, amountCents, megawatts },
    ];
    const entries = [
      sealer.bid({ ...whole, line: 1 }),
      sealer.bid({ ...step, reference: "base" }),
      sealer.withdrawal({ lot: 0, line: 2 }),
      ...sealer.book([whole, step, step, { ...step, reference: "peak" }]).members,
    ];
    return entries.map((entry) => [lineOf(entry), markOf(entry)]);
  };
  assert.deepEqual(names(190n, 2, []), names(7n, 9, [{ ...ROW, reference: "a" }, { ...ROW, reference: "b" }, STEP]));
});

test("a bid that names no line is on line 1, and does not take the place of one that the sealer knows", () => {
  const sealer = newSealer();
  assert.equal(lineOf(sealer.bid(ROW)), 1);
  assert.throws(() => sealer.bid(ROW), /give that line to replace it/);
  assert.throws(() => sealer.set([{ ...ROW, reference: "a" }]), /give that line to replace it/);
  sealer.lotWithdrawal(0);
  assert.equal(lineOf(sealer.bid(ROW)), 1);
});

test("a bid that only its lot names is write-only, unless it says otherwise", () => {
  const drafts = [ROW, { ...ROW, writeOnly: false }, { ...ROW, line: 1 }, { ...ROW, reference: "a" }];
  assert.deepEqual(
    drafts.map((draft) => newSealer().readBack(newSealer().bid(draft))),
    [undefined, 190n, 190n, 190n],
  );
});

test("a replacement keeps its entry's reference, and any other row has only its own", () => {
  const sealer = newSealer();
  const named = sealer.bid({ ...ROW, line: 3, reference: "a" });
  const replaced = sealer.bid({ ...ROW, replaces: named });
  assert.deepEqual([lineOf(replaced), markOf(replaced)], [3, markOf(named)]);
  assert.equal(markOf(sealer.bid({ ...ROW, line: 3 })), NO_MARK);
});

test("a reference is given to one bid of a lot", () => {
  const sealer = newSealer();
  const named = { ...ROW, line: 1, reference: "a" };
  sealer.bid(named);
  assert.throws(() => sealer.bid({ ...named, line: 2 }), /another line/);
  assert.throws(() => sealer.book([named, { ...named, line: 2 }]), /another line/);
  sealer.withdrawal({ lot: 0, line: 1 });
  assert.equal(lineOf(sealer.bid({ ...named, line: 2 })), 2);
});

test("no entry for one line carries the mark of a bid on another, which it would end in a listing of 5.0.0", () => {
  const sealer = newSealer();
  const base = sealer.bid({ ...ROW, line: 1, reference: "base" });
  sealer.book([
    { ...ROW, line: 1, reference: "peak" },
    { ...ROW, line: 2, reference: "base" },
  ]);
  assert.throws(() => sealer.bid({ ...ROW, replaces: base }), /another line/);
  assert.equal(markOf(sealer.bid({ ...ROW, line: 1 })), NO_MARK);
  assert.equal(markOf(sealer.withdrawal(base)), NO_MARK);
});

test("a withdrawal that would miss its bid is refused", () => {
  const sealer = newSealer();
  sealer.bid({ ...STEP, line: 4, reference: "base" });
  assert.throws(() => sealer.withdrawal({ lot: BORDER, reference: "base" }), /another line/);
  assert.throws(() => sealer.set([], [{ lot: BORDER, reference: "base" }]), /another line/);
  assert.throws(() => sealer.withdrawal({ lot: 0, reference: "base" }), /give the line/);
});

test("an undated bid of an earlier release is withdrawn by its line, since no sweep ends it", () => {
  const old = undated(newSealer().bid(ROW));
  const sealer = newSealer();
  sealer.see(old);
  assert.throws(() => sealer.lotWithdrawal(0), /withdraw that by its line/);
  const kinds = (rows: Row[]) => sealer.book(rows).members.map((entry) => [lineOf(entry), headerOf(entry).withdrawal]);
  assert.deepEqual(kinds([]), [[lineOf(old), true]]);
  assert.deepEqual(kinds([{ ...ROW, line: lineOf(old) }]), [[lineOf(old), false]]);
  assert.ok(headerOf(sealer.lotWithdrawal(0)).sweeps);
});

test("a reference is the same however its spaces and accents are typed, as on the command line", () => {
  const [typed, clean] = [" Mu\u0308ller\u00a0\t17 ", "M\u00fcller 17"].map((reference) =>
    newSealer().bid({ ...STEP, reference }),
  ) as [Entry, Entry];
  assert.deepEqual([lineOf(typed), markOf(typed)], [lineOf(clean), markOf(clean)]);
});

test("a bid that could not win is not sealed, alone or in a set", () => {
  const flawed: [Row, RegExp][] = [
    [{ ...ROW, amountCents: 501n }, /deposit does not cover/],
    [{ ...STEP, amountCents: 667n, megawatts: 3 }, /deposit does not cover/],
    [{ ...ROW, megawatts: 1 }, /sold whole/],
    [{ ...STEP, megawatts: undefined }, /sold by the megawatt/],
    [{ ...STEP, amountCents: 0n, megawatts: 1_000_001 }, /sold by the megawatt/],
    [{ ...ROW, lot: BORDER + 1 }, /no lot at position/],
  ];
  for (const [row, why] of flawed) {
    assert.throws(() => newSealer().bid(row), why);
    assert.throws(() => newSealer().set([row]), why);
    assert.throws(() => newSealer().book([row]), why);
  }
});

test("a deposit that just covers the bid will do, and under a credit limit none is shown, whatever is given", () => {
  const rows = [
    { ...ROW, amountCents: 500n },
    { ...STEP, amountCents: 1_000n },
  ];
  assert.equal(newSealer().book(rows).members.length, 2);
  list("day", "DE-FR", "limit");
  const entries = [newSealer().bid(ROW), ...newSealer().book([{ ...ROW, depositCents: 0n }, STEP]).members];
  assert.deepEqual(
    entries.map((entry) => headerOf(entry).depositCents),
    [0n, 0n, 0n],
  );
});

test("no bid is sealed for a listing that no client has read", () => {
  const sealer = new Sealer(cluster, cluster.id, "hydro", hexToBytes(vectors.seed), { passedMs: () => NOW_MS });
  assert.throws(() => sealer.bid(ROW), /client\.listing/);
});
