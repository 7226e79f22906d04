/** The desk on a bad day: slips, odd names, a bare key and a lost quorum. */
import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import type { Locator, Page } from "playwright-core";
import type { Hex } from "../src/client/index.ts";
import { Market } from "./market.ts";
import {
  addFurther,
  button,
  change,
  drop,
  NEW_AMOUNTS,
  PHONE,
  press,
  replace,
  row,
  see,
  text,
  type,
  unsent,
  upload,
  WITHDRAWALS,
  withdraw,
} from "./pages.ts";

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

const bids = (...lines: string[]) => market.file("bids.csv", ["lot,amount", ...lines]);

async function send(page: Page, ...lines: string[]) {
  await upload(page, bids(...lines));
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

test("a choice that is made as soon as the page appears is kept", async () => {
  const page = await openAt(first);
  await page.addInitScript((auction) => {
    const watch = new MutationObserver(() => {
      const list = document.querySelector("select");
      if (list) {
        watch.disconnect();
        list.value = auction;
        list.dispatchEvent(new Event("change", { bubbles: true }));
      }
    });
    watch.observe(document, { childList: true, subtree: true });
  }, second);
  await page.reload();
  await see(page, "Your bids in");
  assert.equal(await page.getByRole("combobox", { name: "Auction" }).inputValue(), second);
});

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
  await desk.getByLabel("I mean it").check();
  await press(desk, "Cancel");
  await type(desk, "south", "4900");
  await row(desk, "4,900.00", "Outside the range").waitFor();
  assert.ok(await button(desk, "Seal and send 1 bid").isDisabled());
  await press(desk, "Cancel");

  await replace(desk, "north", "4900");
  await see(desk, "4900.00 is outside the lot's range");
  assert.ok(await button(desk, "Re-price 1 bid").isDisabled());
  await desk.getByLabel("I mean it").check();
  await press(desk, "Re-price 1 bid");
  await see(desk, "The replacement at 4,900.00 on north in second has a verified receipt");
});

test("'I mean it' is not offered beside a fault that it cannot allow", async () => {
  const desk = await openAt(second);
  await upload(desk, bids("south,4500", "nowhere,1200"));
  await see(desk, "has no lot nowhere");
  assert.equal(await desk.getByText("I mean it").count(), 0);
});

test("'I mean it' for an amount does not cover a deposit that gives another away", async () => {
  const desk = await openAt(second);
  await upload(desk, market.file("bids.csv", ["lot,amount,deposit", "south,4500,", "west,1234.50,1234.51"]));
  await desk.getByLabel("send these amounts").check();
  await row(desk, "west", "Deposit shows the amount").waitFor();
  assert.ok(await button(desk, "Seal and send 2 bids").isDisabled());
});

test("a file with a price beside the amount is refused", async () => {
  const desk = await openAt(second);
  await upload(desk, market.file("bids.csv", ["lot,amount,price", "south,250,1340.00"]));
  await see(desk, 'it has the column "price"');
});

test("two rows that say the same are sent only if the trader means both", async () => {
  const desk = await openAt(second);
  await upload(desk, bids("west,1200", "south,1200", "west,1200"));
  await button(desk, "Seal and send 3 bids").waitFor();
  assert.ok(await button(desk, "Seal and send 3 bids").isDisabled());
  await see(desk, "2 rows bid 1,200.00 on west");
  await desk.getByLabel("send each of these rows").check();
  assert.ok(await button(desk, "Seal and send 3 bids").isEnabled());
});

test("a corrected file is not called new, and both amounts stand only if the trader asks", async () => {
  const desk = await openAt(second);
  await send(desk, "east,3100");
  await upload(desk, bids("east,1300"));
  await see(desk, /^Nothing was sent or stored.*press Change beside it.*Add a further bid/s);
  assert.doesNotMatch(await text(desk), /gavel bid|--line/);
  await addFurther(desk, "east", "1300");
  await row(desk, "1,300.00", "Beside your 3,100.00").waitFor();
  await press(desk, "Seal and send 1 bid");
  await row(desk, "east", "1,300.00", "Sealed").waitFor();
  await row(desk, "east", "3,100.00", "Sealed").waitFor();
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

  assert.ok(await isInView(desk.getByText("or choose one"), "across"));

  await desk.locator("footer").scrollIntoViewIfNeeded();
  await upload(desk, bids("nowhere,1200"));
  const error = desk.getByRole("alert").filter({ hasText: "has no lot nowhere" });
  await error.waitFor();
  assert.ok(await isInView(error, "down"));
});

test("a desk with a bare key shows the account's bids with their amounts, and changes them", async () => {
  const auction = await market.list("bare", "+1h", LOTS);
  await market.bid("solar", auction, "send", bids("north,1300", "south,1200"));
  const desk = await openAt(auction, await market.desk(market.bareKey("solar")));
  await row(desk, "north", "1,300.00", "Sealed").waitFor();
  await replace(desk, "north", "1100");
  await see(desk, "The replacement at 1,100.00 on north in bare has a verified receipt");
  await withdraw(desk, "south");
  await see(desk, "The withdrawal of 1,200.00 on south in bare has a verified receipt");
  assert.deepEqual(await market.standing("solar", auction), ["north 1100.00"]);
  await market.gavel("exchange", "cancel", "bare", "--reason", "Done");
});

test("the desk re-prices and withdraws from a file, after a preview", async () => {
  const desk = await openAt(await market.list("repriced", "+1h", LOTS));
  const choose = (holds: string, ...lines: string[]) => upload(desk, market.file("changes.csv", lines), holds);
  await send(desk, "north,1900", "south,1800");
  await row(desk, "south", "Sealed").waitFor();
  await choose(NEW_AMOUNTS, "lot;amount", "north;1500", "east;1500");
  await see(desk, "row 3: no bid has");
  await choose(NEW_AMOUNTS, "lot;amount", "north;1.500,50", "south;4500");
  await desk.getByLabel("I mean it").check();
  await row(desk, "1,900.00", "1,500.50").waitFor();
  await press(desk, "Re-price 2 bids");
  await see(desk, "Re-priced in repriced, with a verified receipt: 2 of 2 bids");
  await choose(WITHDRAWALS, "lot", "south");
  await press(desk, "Withdraw 1 bid");
  await row(desk, "4,500.00", "Withdrawn").waitFor();
  await row(desk, "1,500.50", "Sealed").waitFor();

  // Wherever a file lands, the desk asks what it holds.
  await drop(desk, "prices.csv", "lot,amount", "north,1400");
  await press(desk, NEW_AMOUNTS);
  await press(desk, "Re-price 1 bid");
  await see(desk, "The replacement at 1,400.00 on north");
  await market.gavel("exchange", "cancel", "repriced", "--reason", "Done");
});

test("without a quorum the desk says so, goes on taking instructions, and sends them in order afterwards", async () => {
  const desk = await openAt(first);
  await send(desk, "north,1900", "east,1800", "west,1500");
  (await market.freezer([3, 4]))("SIGKILL");
  await desk.getByText("lost their quorum").waitFor(PROMPTLY);

  await replace(desk, "north", "1100");
  await unsent(desk, "Re-price north to 1100").waitFor();
  await withdraw(desk, "north");
  await type(desk, "south", "1200");
  await press(desk, "Seal and send 1 bid");
  await unsent(desk, "Bid 1200 on south").waitFor();
  await addFurther(desk, "south", "1250");
  await see(desk, "It leaves out 3 instructions not sent yet");
  await press(desk, "Seal and send 1 bid");
  await drop(desk, "prices.csv", "lot,amount", "east,1700");
  await press(desk, NEW_AMOUNTS);
  await press(desk, "Re-price 1 bid");
  await withdraw(desk, "west");
  await see(desk, "Not sent yet: 6 instructions");
  await press(desk, "Drop: Withdraw from west");
  await see(desk, /^Nothing was sent or stored.\s+It was dropped/);
  await press(desk, "Dismiss");

  await desk.setViewportSize(PHONE.viewport);
  assert.equal(await desk.locator(".notice").count(), 2, "the outage is told once, and so is what waits");
  assert.doesNotMatch(await text(desk), /Connection refused|pending/);

  await market.gavel("cluster", "up");
  await unsent(desk).first().waitFor({ state: "detached" });
  await desk.getByRole("progressbar").first().waitFor({ state: "detached" });
  await see(desk, "The withdrawal of 1,100.00 on north in first has a verified receipt");
  assert.deepEqual(await market.standing("hydro", first), [
    "east 1700.00",
    "south 1200.00",
    "south 1250.00",
    "west 1500.00",
  ]);
  await row(desk, "north", "1,100.00", "Withdrawn").waitFor();
  await desk.getByText("lost their quorum").waitFor({ state: "detached" });
});
