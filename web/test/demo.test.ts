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

test("on two cores the demo starts no more validators than they can carry, and every bid gets in", async (t) => {
  const market = new Market();
  t.after(() => market.close());
  Object.assign(market.env, { GAVEL_JAVA_OPTS: "-XX:ActiveProcessorCount=2" });
  const printed = await market.gavel("demo");
  assert.match(printed, /Starting 4 validator processes/);
  assert.equal(printed.match(/sign its receipt/g)?.length, 9, printed);
});
