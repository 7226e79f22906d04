/** The desk's page after a program has set many books. */
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Market } from "./market.ts";

const BOOKS = 8;
const ROWS = 1_000;

const market = new Market();
let loadedBytes = 0;

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["hydro"], "1000000");
  const auction = await market.list("day", "+2h", ["north,1,100,,"]);
  for (let book = 0; book <= BOOKS; book++) {
    const rows = Array<string>(book < BOOKS ? ROWS : 1).fill(`north,${20 + book}`);
    await market.bid("hydro", auction, "set", market.file("book.csv", ["lot,amount", ...rows]));
  }
  const page = await market.openAt(auction, await market.desk("hydro"));
  page.on("response", (reply) => {
    loadedBytes = Math.max(loadedBytes, Number(reply.headers()["content-length"] ?? 0));
  });
  // The page asks again only once it has the answer.
  await page.waitForRequest(/\/bids\?/);
  await page.waitForRequest(/\/bids\?/);
});

after(() => market.close());

test("the page does not keep loading every earlier book", () => {
  const slotBytes = 64;
  assert.ok(loadedBytes < BOOKS * ROWS * slotBytes, `it loaded ${loadedBytes} bytes`);
});
