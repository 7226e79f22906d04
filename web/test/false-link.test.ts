/** A program with the account's key can void its own bid with a false link. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { PROOF_AT, SIGNATURE_AT, signedPart } from "../src/client/entry.ts";
import { readSeed } from "../src/client/index.ts";
import { Market } from "./market.ts";

const market = new Market();
before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["wind"], "1000");
});
after(() => market.close());

test("a bid that a false link keeps from opening is not said to stand", {
  todo: "it is expected to fail",
}, async () => {
  const { client } = market;
  const sealer = market.sealer(await market.list("today", "+1h", ["north,1,,,"]), "wind", await client.clock());
  const set = sealer.set([{ lot: 0, line: 1, amountCents: 100n, depositCents: 200n }]);
  const { bytes, slot } = set.commit;
  bytes.fill(0, SIGNATURE_AT - 8, SIGNATURE_AT);
  const seed = readSeed(readFileSync(`${market.dir}/wind/key-1.json`, "utf8"));
  bytes.set(ed25519.sign(hexToBytes(signedPart(slot, bytes.subarray(PROOF_AT, SIGNATURE_AT))), seed), SIGNATURE_AT);
  await client.placeSet(set);

  const states = (await client.lines(sealer)).map(({ state }) => state);
  assert.deepEqual(states, ["unconfirmed"]);
});
