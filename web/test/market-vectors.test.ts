import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { int } from "../src/client/codec.ts";
import { hash, merkleRoot } from "../src/client/hash.ts";
import { decode, demandCurve, Invalid, Listing, ProvedLot, ProvedPage, verifyRows } from "../src/client/index.ts";
import { Row } from "../src/client/records.ts";
import { verifyFate } from "../src/client/verify.ts";

const vectors = JSON.parse(
  readFileSync(new URL("../../protocol/src/test/resources/market-vectors.json", import.meta.url), "utf8"),
);
const lot = decode(ProvedLot, hexToBytes(vectors.lot));
const page = decode(ProvedPage, hexToBytes(vectors.page));

test("a market's listing and result keep their bytes, and so their hashes", () => {
  const listing = decode(Listing, hexToBytes(vectors.listingBytes));
  assert.deepEqual(listing.rules, vectors.listing.rules);
  assert.deepEqual(listing.lots[0]?.product, vectors.listing.lots[0].product);
  assert.equal(bytesToHex(Listing.encode(listing)), vectors.listingBytes);
  assert.deepEqual(lot.result.cleared, { askedMw: 9n, soldMw: 8, price: 20n, marginMw: [2] });
  assert.equal(bytesToHex(ProvedLot.encode(lot)), vectors.lot);
});

test("rows have the order, statuses and megawatts that the Java code gives them", () => {
  const gist = (row: { slot: string; status: string; megawatts?: object; rank: { member?: number } }) => [
    row.slot,
    row.status,
    row.megawatts,
    row.rank.member,
  ];
  assert.deepEqual(verifyRows(lot, [page]).map(gist), vectors.rows.map(gist));
});

test("the demand curve has only the valid bids", () => {
  assert.deepEqual(demandCurve(verifyRows(lot, [page])), [
    { price: 50n, mw: 6, totalMw: 6 },
    { price: 20n, mw: 3, totalMw: 9 },
  ]);
});

test("verdicts cannot be changed, left out or passed off as amounts", () => {
  const { amounts, verdicts = Uint8Array.of() } = page;
  for (const forged of [
    { verdicts: verdicts.slice().reverse() },
    { verdicts: undefined },
    { amounts: concatBytes(amounts, verdicts), verdicts: undefined },
  ]) {
    assert.throws(() => verifyRows(lot, [{ ...page, ...forged }]), Invalid);
  }
});

test("an extract proves its row, but copies of it are not a lot's rows", () => {
  const [row] = page.page.rows;
  assert.ok(row);
  const secret = "11".repeat(32);
  const amounts = page.amounts.subarray(0, 8);
  const leaf = hash("salted-row", secret, int.encode(page.page.lot), Row.encode(row), amounts);
  const leaves = hexToBytes(leaf + "22".repeat(32 * 63));
  const summary = { ...lot.summary, revealed: [merkleRoot([hash("salted-page", leaves)])] };
  const extract = (number: number): ProvedPage => ({
    page: { ...page.page, shard: 0, number, rows: [row] },
    salt: { secrets: [secret], leaves },
    amounts,
    verdicts: undefined,
    path: { index: 0, count: 1, siblings: [] },
  });
  assert.equal(verifyFate(summary, lot, extract(0))[0]?.slot, row.slot);

  const copies = Array.from({ length: lot.result.rows }, (_, number) => extract(number));
  assert.throws(() => verifyRows({ ...lot, summary }, copies), Invalid);
});
