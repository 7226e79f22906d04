/** The desk on a bad day: outages, slips, a postponement and an old folder. */
import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import type { Locator, Page } from "playwright-core";
import type { Hex } from "../src/client/index.ts";
import { Market } from "./market.ts";
import { button, change, choice, PHONE, press, row, see, type } from "./pages.ts";

const LONG = "W".repeat(64);
const ODD = ["<b>x</b>", "DE-LU>FR 00:00-01:00", "a/b#?%&", "__proto__", "Tromsø"];
const LOTS = ["north", "south", "east", "west"].map((lot) => `${lot},1000,5000,100,4000`);
/** Well under the minute after which the desk reads the auctions anyway. */
const PROMPTLY = { timeout: 20_000 };

const market = new Market();
let address: string;
let first: Hex;
let second: Hex;

const openAt = (auction: Hex, at = address) => market.openAt(auction, at);

const upload = (page: Page, ...lines: string[]) =>
  page.getByLabel("Drop a CSV").setInputFiles(market.file("bids.csv", ["lot,amount", ...lines]));

async function send(page: Page, ...lines: string[]) {
  await upload(page, ...lines);
  await press(page, /Seal and send/);
  await see(page, `verified receipt: ${lines.length} of`);
}

/** Whether all of it lies between the window's edges, and is not cut off by a table that scrolls. */
const isInView = (part: Locator, way: "across" | "down") =>
  part.evaluate((element, way) => {
    const { left, right, top, bottom } = element.getBoundingClientRect();
    const edge = element.closest(".scroll")?.getBoundingClientRect().right ?? innerWidth;
    return way === "across" ? left >= 0 && right <= Math.min(edge, innerWidth) + 1 : top >= 0 && bottom <= innerHeight;
  }, way);

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["hydro", "solar"], "1000000");
  first = await market.list("first", "+2h", LOTS);
  second = await market.list("second", "+3h", LOTS);
  address = await market.desk("hydro");
});

afterEach(() => market.endTest());
after(() => market.close());

test("between two open auctions the desk asks, keeps the choice over a reload, and names it", async () => {
  const desk = await market.open(address);
  await see(desk, "More than one auction is open");
  assert.equal(await button(desk, "Preview").count(), 0);
  await press(desk, "Go to second");
  await see(desk, "Place a bid in second");
  await desk.reload();
  await type(desk, "north", "1900");
  await see(desk, "Check before you send to second");
  await press(desk, "Seal and send 1 bid");
  await see(desk, "Sealed in second, with a verified receipt: 1 of 1 bid");
  assert.match(await market.gavel("bid", "list", "--account", "hydro", "--auction", second), /1,?900\.00/);
  await change(desk, "north");
  await see(desk, "Your bid of 1,900.00 on north in second");
});

test("'I mean it' does not cover an amount that was edited after the warning", async () => {
  const desk = await openAt(second);
  await type(desk, "south", "4100");
  await button(desk, "I mean it").waitFor();
  await desk.getByLabel("Amount", { exact: true }).fill("4900");
  await button(desk, "I mean it").waitFor({ state: "detached", ...PROMPTLY });

  await change(desk, "north");
  await desk.getByLabel("New amount").fill("4100");
  await press(desk, "Replace");
  await button(desk, "I mean it").waitFor();
  await desk.getByLabel("New amount").fill("4900");
  await button(desk, "I mean it").waitFor({ state: "detached", ...PROMPTLY });
  await press(desk, "Replace");
  await see(desk, "4900.00 is outside the lot's range");
  await press(desk, "I mean it");
  await see(desk, "The replacement at 4,900.00 on north in second has a verified receipt");
});

test("a corrected file is not called new, and both amounts stand only if the trader asks", async () => {
  const desk = await openAt(second);
  await send(desk, "east,3100");
  await upload(desk, "east,1300");
  await row(desk, "1,300.00", "Beside your 3,100.00").waitFor();
  assert.ok(await button(desk, "Seal and send 1 bid").isDisabled());
  await desk.getByLabel("I want both to stand").check();
  await press(desk, "Seal and send 1 bid");
  await row(desk, "east", "1,300.00", "Sealed").waitFor();
});

test("names stay text, a long one hides nothing, and a file's error comes into view", async () => {
  const names = [LONG, ...ODD];
  const lots = names.map((lot) => `${lot},1000,5000,,`);
  const auction = await market.list("L".repeat(60), "+1h", lots);
  const desk = await openAt(auction);
  await send(desk, ...names.map((lot) => `${lot},1234`));
  const board = await market.open(`${market.board()}#/auctions/${auction}`);
  for (const name of names) {
    await row(desk, name, "1,234.00", "Sealed").waitFor();
    await board.getByRole("link", { name, exact: true }).click();
    await board.getByRole("heading", { name: `Lot ${name}`, exact: true }).waitFor();
    await board.goBack();
  }
  for (const page of [desk, board]) {
    for (const viewport of [{ width: 900, height: 700 }, PHONE.viewport]) {
      await page.setViewportSize(viewport);
      assert.ok(await isInView(row(page, LONG).getByRole("cell").last(), "across"), page.url());
      assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), page.url());
    }
    assert.equal(await page.locator("b").count(), 0);
  }

  await desk.locator("footer").scrollIntoViewIfNeeded();
  await upload(desk, "nowhere,1200");
  const error = desk.getByRole("alert").filter({ hasText: "has no lot nowhere" });
  await error.waitFor();
  assert.ok(await isInView(error, "down"));
});

test("after a postponement the desk stops counting, and leads to the new listing with the old bids", async () => {
  const storm = await market.list("storm", "+1h", LOTS);
  const desk = await openAt(storm);
  await send(desk, "north,1500", "south,1600");
  // Past the look that follows every change.
  await desk.waitForTimeout(3_000);
  await market.gavel("exchange", "postpone", "storm.csv", "--name", "storm", "--close", "+2h", "--reason", "Gale");
  await row(desk, "north", "Cancelled").waitFor(PROMPTLY);
  assert.doesNotMatch(await desk.locator("main").innerText(), /Sealed|00:5\d:\d\d/);
  await button(desk, "Go to the new listing").click(PROMPTLY);
  await press(desk, "Preview them again");
  await press(desk, "Seal and send 2 bids");
  await row(desk, "south", "1,600.00", "Sealed").waitFor();
  assert.equal(await choice(desk).inputValue(), (await market.client.auction("storm")).id);
});

test("a desk on an old copy withdraws a bid that the copy lacks", async () => {
  const auction = await market.list("lacking", "+1h", LOTS);
  const copy = market.backUp("solar");
  await market.bid("solar", auction, "place", "south", "1200");
  const desk = await openAt(auction, await market.desk(copy));
  await see(desk, "1 bid in this auction that this folder does not have, on south");
  desk.on("dialog", (question) => question.accept());
  await press(desk, "Withdraw the bid on south");
  await see(desk, "Withdrawn in lacking, with a verified receipt: 1 of 1 bid");
  await market.gavel("exchange", "cancel", "lacking", "--reason", "Done");
});

test("the desk re-prices and withdraws from a file, after a preview", async () => {
  const desk = await openAt(await market.list("repriced", "+1h", LOTS));
  const choose = (label: string, ...lines: string[]) =>
    desk.getByLabel(label).setInputFiles(market.file("changes.csv", lines));
  await send(desk, "north,1900", "south,1800");
  await choose("Re-price from a file", "lot;amount", "north;1500", "east;1500");
  await see(desk, "row 3: no bid has");
  await choose("Re-price from a file", "lot;amount", "north;1.500,50", "south;4500");
  await press(desk, "I mean it");
  await row(desk, "1,900.00", "1,500.50").waitFor();
  await press(desk, "Re-price 2 bids");
  await see(desk, "Re-priced in repriced, with a verified receipt: 2 of 2 bids");
  await choose("Withdraw from a file", "lot", "south");
  await press(desk, "Withdraw 1 bid");
  await row(desk, "4,500.00", "Withdrawn").waitFor();
  await row(desk, "1,500.50", "Sealed").waitFor();
  await market.gavel("exchange", "cancel", "repriced", "--reason", "Done");
});

test("without a quorum the desk says so, tells a pending change from a lost bid, and sends both again", async () => {
  const desk = await openAt(first);
  await send(desk, "north,1900");
  (await market.freezer([3, 4]))("SIGKILL");
  await desk.getByText("lost their quorum").waitFor(PROMPTLY);

  await change(desk, "north");
  await press(desk, "Withdraw");
  await see(desk, "Closing this does not stop it");
  assert.equal(await button(desk, "Keep it").count(), 0);
  await press(desk, "Close");
  await row(desk, "north", "Sealed, withdrawal pending").waitFor();
  await see(desk, "may still win at its old amount");
  await type(desk, "south", "1200");
  await press(desk, "Seal and send 1 bid");
  // By now both requests have given up, so only the desk itself can send them again.
  await see(desk, "No receipt yet: 1");
  await row(desk, "south", "No receipt yet").waitFor();

  await market.gavel("cluster", "up");
  await row(desk, "north", "Withdrawn").waitFor();
  await row(desk, "south", "Sealed").waitFor();
  await see(desk, "verified receipt: 1 of 1 bid");
  await desk.getByText("lost their quorum").waitFor({ state: "detached" });
});
