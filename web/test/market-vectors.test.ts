import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { decode, demandCurve, Invalid, Listing, ProvedLot, ProvedPage, verifyRows } from "../src/client/index.ts";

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
