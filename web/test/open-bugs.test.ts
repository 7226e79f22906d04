/** Each test here shows a bug that is not fixed, and is expected to fail an assertion. */
import assert from "node:assert/strict";

import { after, before, test } from "node:test";

import { Market } from "./market.ts";
import { press, row, see, upload, WITHDRAWALS } from "./pages.ts";

const market = new Market();
let auction: string;

const expectedToFail = (name: string, body: () => Promise<void>) =>
  test(`expected to fail: ${name}`, () => assert.rejects(body, assert.AssertionError));

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["hydro"], "10000");
  auction = await market.list("day", "+1h", ["north,10,500,,", "south,10,500,,"]);
});
after(() => market.close());

expectedToFail("a withdrawal file's row for a bid that is gone leaves the next bid on its line", async () => {
  const book = (name: string, north: string) => market.file(name, ["lot,amount,reference", north, "south,200,18"]);
  const first = book("first.csv", "north,100,17");
  await market.bid("hydro", auction, "set", first);
  await market.bid("hydro", auction, "set", book("second.csv", "north,300,19"));
  const desk = await market.openAt(auction, await market.desk("hydro"));
  await row(desk, "Sealed").first().waitFor();
  await upload(desk, first, WITHDRAWALS);
  await press(desk, /^Withdraw \d bids?$/);
  await see(desk, "verified receipt");
  assert.deepEqual(await market.standing("hydro", auction), ["north 300.00"]);
});
