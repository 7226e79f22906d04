import assert from "node:assert/strict";
import { test } from "node:test";
import { Market } from "./market.ts";

test("demo --keep prints a working board and desk, and cluster down stops the desk", async (t) => {
  const market = new Market();
  t.after(() => market.close());
  const printed = await market.gavel("demo", "--keep", "--validators", "4");
  const [, board, desk] = /The board: (\S+).*The desk: +(\S+)/s.exec(printed) ?? [];
  assert.ok(board && desk, printed);
  await (await market.open(board)).getByText("until the close").waitFor();
  await (await market.open(desk)).getByText("Place a bid").waitFor();
  assert.deepEqual(market.faults, []);
  await market.gavel("cluster", "down");
  await assert.rejects(fetch(desk));
});
