/** A page that is open while a program gives the same desk direct instructions. */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Market } from "./market.ts";
import { change, row, see, unsent } from "./pages.ts";

const market = new Market();

after(() => market.close());

test("the page outlives the answer to a program's put that had to wait", async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["hydro"], "100000");
  const auction = await market.list("day", "+1h", ["north,10,2000,,", "south,10,2000,,"]);
  const desk = new URL(await market.desk("hydro"));
  const page = await market.openAt(auction, desk.href);
  const give = (path: string, body: object) =>
    fetch(`${desk.origin}/api/auctions/${auction}/${path}`, {
      method: "POST",
      headers: { authorization: `Bearer ${desk.hash.slice(1)}`, prefer: "respond-async" },
      body: JSON.stringify(body),
    });

  const signal = await market.freezer([1, 2, 3, 4]);
  signal("SIGSTOP");
  try {
    await give("send", { kind: "place", rows: [{ lot: "north", amount: "100" }] });
    await give("put", { bids: [{ lot: "south", amount: "200" }] });
    await unsent(page, "south").waitFor();
  } finally {
    signal("SIGCONT");
  }

  await row(page, "north", "Sealed").waitFor();
  await row(page, "south", "Sealed").waitFor();
  await page
    .getByText(/Not sent yet|sending…/)
    .first()
    .waitFor({ state: "detached" });
  await change(page, "south");
  await see(page, "Your bid of 200.00 on south");
  assert.deepEqual(market.faults, []);
});
