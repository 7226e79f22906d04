/** An entry for one line must not carry the mark of a bid that stands on another. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { hexToBytes } from "@noble/hashes/utils.js";
import { Cluster, headerOf, Sealer } from "../src/client/index.ts";

const vectors = JSON.parse(
  readFileSync(new URL("../../protocol/src/test/resources/line-vectors.json", import.meta.url), "utf8"),
);
const cluster = new Cluster(JSON.stringify({ format: "gavel-cluster", version: 1, ...vectors.cluster }));
const ROW = { lot: 0, amountCents: 190n, depositCents: 500n };

function swapping() {
  let timeMs = Date.UTC(2027, 0);
  const sealer = new Sealer(cluster, vectors.auction, "hydro", hexToBytes(vectors.seed), { passedMs: () => timeMs++ });
  const base = sealer.bid({ ...ROW, line: 1, reference: "base" });
  sealer.bid({ ...ROW, line: 2, reference: "peak" });
  sealer.book([
    { ...ROW, line: 1, reference: "peak" },
    { ...ROW, line: 2, reference: "base" },
  ]);
  return { sealer, base };
}

test("a book that may never count lends no reference to a later bid", () => {
  const { sealer } = swapping();
  assert.notEqual(headerOf(sealer.bid({ ...ROW, line: 1 })).mark, sealer.mark(0, "peak"));
});

test("a line's withdrawal by an old entry spares the reference that has moved", () => {
  const { sealer, base } = swapping();
  assert.notEqual(headerOf(sealer.withdrawal(base)).mark, sealer.mark(0, "base"));
});
