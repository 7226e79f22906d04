/** Which mark the sealer gives a row that has no reference. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { Cluster, type Entry, headerOf, Sealer } from "../src/client/index.ts";

const vectors = JSON.parse(
  readFileSync(new URL("../../protocol/src/test/resources/line-vectors.json", import.meta.url), "utf8"),
);
const cluster = new Cluster(JSON.stringify({ format: "gavel-cluster", version: 1, ...vectors.cluster }));
const ROW = { lot: 0, amountCents: 190n, depositCents: 500n };

const markOf = (entry: Entry) => headerOf(entry).mark;
const newSealer = () => {
  let timeMs = Date.UTC(2027, 0);
  return new Sealer(cluster, vectors.auction, "hydro", hexToBytes(vectors.seed), { passedMs: () => timeMs++ });
};

test("a line does not keep a reference that another row takes", () => {
  const sealer = newSealer();
  sealer.bid({ ...ROW, line: 1, reference: "base" });
  const { members } = sealer.book([
    { ...ROW, line: 1 },
    { ...ROW, line: 2, reference: "base" },
  ]);
  assert.equal(new Set(members.map(markOf)).size, 2);
});

test("a line does not keep a reference that has moved", () => {
  const sealer = newSealer();
  sealer.bid({ ...ROW, line: 1, reference: "base" });
  const other = newSealer();
  other.bid({ ...ROW, line: 2 });
  const moved = other.bid({ ...ROW, line: 2, reference: "base" });
  sealer.see(moved);
  assert.notEqual(markOf(sealer.bid({ ...ROW, line: 1 })), markOf(moved));
});

test("a book's only row on a lot is the only bid that it has seen there", () => {
  const sealer = newSealer();
  const named = newSealer().bid({ ...ROW, line: 1, reference: "base" });
  // As the command line marks a bid with no reference.
  const unnamed = "0000001234567891";
  sealer.see({ ...named, bytes: hexToBytes(bytesToHex(named.bytes).replace(markOf(named), unnamed)) });
  assert.deepEqual(sealer.book([ROW]).members.map(markOf), [unnamed]);
});

test("a reference is the same however its spaces and accents are typed, as on the command line", () => {
  const sealer = newSealer();
  const [typed, clean] = [" Mu\u0308ller\u00a0\t17 ", "M\u00fcller 17"];
  assert.equal(sealer.mark(0, typed), sealer.mark(0, clean));
  const lineOf = (reference: string) => sealer.furtherLineFrom(vectors.auction, { ...ROW, reference }, 0);
  assert.equal(lineOf(typed), lineOf(clean));
});
