/** A program with the account's key can void its own bid with a false link. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { PROOF_AT, SIGNATURE_AT, signedPart } from "../src/client/entry.ts";
import { type Entry, readSeed } from "../src/client/index.ts";
import { Market } from "./market.ts";

const market = new Market();
before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["wind"], "1000");
});
after(() => market.close());

function falsify({ bytes, slot }: Entry): void {
  bytes.fill(0, SIGNATURE_AT - 8, SIGNATURE_AT);
  const seed = readSeed(readFileSync(`${market.dir}/wind/key-1.json`, "utf8"));
  bytes.set(ed25519.sign(hexToBytes(signedPart(slot, bytes.subarray(PROOF_AT, SIGNATURE_AT))), seed), SIGNATURE_AT);
}

test("a bid that a false link keeps from opening is not said to stand", async () => {
  const { client } = market;
  const sealer = market.sealer(await market.list("today", "+1h", ["north,1,,,"]), "wind", await client.clock());
  const on = (line: number) => ({ lot: 0, line, amountCents: 100n, depositCents: 200n });
  const set = sealer.set([on(1), on(2)]);
  falsify(set.commit);
  await client.placeSet(set);
  await client.placeSet(sealer.set([on(3), on(4)]));
  for (const line of [5, 6, 7, 8]) {
    const bid = sealer.bid(on(line));
    if (line === 7) {
      falsify(bid);
    }
    await client.place(bid);
  }

  const lines = await client.lines(sealer);
  const such = (wanted: string) => lines.flatMap(({ top, state }) => (state === wanted ? top.line : [])).sort();
  assert.deepEqual(such("unconfirmed"), [1, 2, 5, 6]);
  assert.deepEqual(such("stands"), [3, 4, 7, 8]);
});
