/** The desk at a close and after it: the last second, an old folder and an archive. */
import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import type { Page } from "playwright-core";
import type { Hex } from "../src/client/index.ts";
import { beforeClose } from "./deadline.ts";
import { Market } from "./market.ts";
import { change, press, row, see, type } from "./pages.ts";

const LOTS = ["north", "south", "east", "west"].map((lot) => `${lot},1000,5000,100,4000`);

const market = new Market();

const place = (account: string, auction: Hex, lot: string, amount: string) =>
  market.bid(account, auction, "place", lot, amount);

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["hydro", "solar", "wind"], "1000000");
  // So that a desk always has other auctions to show than the one that closes.
  await market.list("first", "+2h", LOTS);
  await market.list("second", "+3h", LOTS);
});

afterEach(() => market.endTest());
after(() => market.close());

/** As if it were given then. A call that says it was held up for so long is refused for that. */
const sendsAt = (page: Page, time: string) =>
  page.route("**/send", async (route) => {
    await page.waitForTimeout(Date.parse(time) - Date.now());
    const { "gavel-given": _, ...headers } = route.request().headers();
    await route.continue({ headers });
  });

test("a refusal at the close stays on the page, and so does a preview that was never sent", async () => {
  const address = await market.desk("hydro");
  const { late, idle } = await beforeClose("brief", 20, async (name, close) => {
    const brief = await market.list(name, close, LOTS);
    const [late, idle] = await Promise.all([market.openAt(brief, address), market.openAt(brief, address)]);
    await Promise.all([type(late, "north", "1500"), type(idle, "south", "1500")]);
    await sendsAt(late, close);
    await press(late, "Seal and send 1 bid");
    return { late, idle };
  });
  await late.getByText("Settled", { exact: true }).waitFor();
  await late.waitForTimeout(3_000);
  assert.match(await late.getByRole("alert").innerText(), /auction had closed|has closed/);
  await see(idle, "Not sent: bidding ended while 1 bid waited in the preview");
});

test("asking too late for the amount that stands is not said to have a receipt", async () => {
  const address = await market.desk("hydro");
  const desk = await beforeClose("same", 15, async (name, close) => {
    const auction = await market.list(name, close, LOTS);
    await place("hydro", auction, "north", "1500");
    const desk = await market.openAt(auction, address);
    await sendsAt(desk, close);
    await change(desk, "north");
    await desk.getByLabel("New amount").fill("1500");
    await press(desk, "Replace");
    return desk;
  });
  // The table may hear of the refusal, and say so below, before the answer comes.
  await desk.getByRole("alert").filter({ hasText: "has closed" }).first().waitFor();
  assert.match(await desk.getByRole("alert").first().innerText(), /has closed/);
});

test("a desk on an old copy of the folder shows every bid, and all that was won", async () => {
  const desk = await beforeClose("copied", 35, async (name, close) => {
    const auction = await market.list(name, close, LOTS);
    await place("solar", auction, "north", "1100");
    const copy = market.backUp("solar");
    await place("solar", auction, "south", "1200");
    const desk = await market.openAt(auction, await market.desk(copy));
    await row(desk, "south", "1,200.00", "Sealed").waitFor();
    return desk;
  });
  await see(desk, "You won 2 lots and were charged 2,300.00");
  await row(desk, "south", "1,200.00", "Won").waitFor();
});

test("an auction that was archived before the desk looked shows its bids, and which won", async () => {
  const auction = await beforeClose("bygone", 20, async (name, close) => {
    const auction = await market.list(name, close, LOTS);
    await Promise.all([place("wind", auction, "north", "1100"), place("wind", auction, "south", "900")]);
    return auction;
  });
  await market.gavel("auction", "results", "--auction", auction, "--wait");
  await market.archiveAll(auction);
  const desk = await market.openAt(auction, await market.desk("wind"));
  await row(desk, "north", "1,100.00", "Won").waitFor();
  await row(desk, "south", "900.00", "Did not win").waitFor();
  await see(desk, "You won 1 lot and were charged 1,100.00");
  await see(desk, "archived");
});
