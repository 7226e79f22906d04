/** Several desks through one outage of every validator. The tests follow it in order. */
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import type { Hex } from "../src/client/index.ts";
import { beforeClose } from "./deadline.ts";
import { Market } from "./market.ts";
import { change, press, row, see, type } from "./pages.ts";

const NAMES = ["a", "b", "c", "d", "e", "f", "g", "h"].map((letter) => `lot-${letter}`);
const LOTS = NAMES.map((lot) => `${lot},1000,5000,,`);
const POLLS = 60;
const UNDER_WAY = 202;

const market = new Market();
let long: Hex;
let briefCloseMs: number;
let signal: Awaited<ReturnType<Market["freezer"]>>;
let pages: Record<"restarted" | "lacking" | "unchanged" | "late" | "standby", Page>;

const held = async (account: string): Promise<string> =>
  JSON.parse(await market.gavel("account", "show", "--account", account, "--json")).balance.held;

async function withdraw(page: Page, lot: string) {
  await press(page, `Change the bid of 1400.00 on ${lot}`);
  await press(page, "Withdraw");
  await page.keyboard.press("Escape");
}

/** A desk on a copy that was made before the account replaced its bid. */
async function onOldCopy(account: string, auction: Hex): Promise<Page> {
  await market.bid(account, auction, "place", "lot-a", "1300");
  const [address] = await Promise.all([
    market.desk(market.backUp(account)),
    market.bid(account, auction, "replace", "lot-a", "2300"),
  ]);
  const page = await market.openAt(auction, address);
  page.on("dialog", (question) => question.accept());
  await see(page, "Bids that this folder does not have");
  return page;
}

const withdrawsAsTheOutageBegins = () =>
  beforeClose("late", 50, async (name, close) => {
    signal("SIGCONT");
    briefCloseMs = Date.parse(close);
    await market.enrol([name], "1000000");
    const page = await onOldCopy(name, await market.list(name, close, LOTS));
    signal("SIGSTOP");
    await press(page, "Withdraw the bid on lot-a");
    await row(page, "lot-a", "Withdrawal pending").waitFor();
    return page;
  });

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["restarted", "lacking", "unchanged", "standby"], "1000000");
  long = await market.list("long", "+2h", LOTS);
  const file = market.file("bids.csv", ["lot,amount", ...NAMES.map((lot) => `${lot},1400`)]);
  const [restarted, lacking, unchanged, standby] = await Promise.all([
    market.bid("restarted", long, "send", file).then(async () => market.openAt(long, await market.desk("restarted"))),
    onOldCopy("lacking", long),
    market
      .bid("unchanged", long, "place", "lot-a", "1400")
      .then(async () => market.openAt(long, await market.desk("unchanged"))),
    market.desk(market.backUp("standby")).then((address) => market.openAt(long, address)),
  ]);
  // The outage is to begin before this desk has heard of the other bid.
  await standby.route(/\/(glance|refresh)\?/, (route) => route.abort());
  await type(standby, "lot-b", "1500");
  await see(standby, "Check before you send");
  await market.bid("standby", long, "place", "lot-b", "1500");
  signal = await market.freezer([1, 2, 3, 4]);
  pages = { restarted, lacking, unchanged, standby, late: await withdrawsAsTheOutageBegins() };
  await standby.unrouteAll();
  await press(standby, "Seal and send 1 bid");
  await press(lacking, "Withdraw the bid on lot-a");
  await change(unchanged, "lot-a");
  await unchanged.getByLabel("New amount").fill("1400");
  await press(unchanged, "Replace");
});

after(async () => {
  await market.close();
  assert.deepEqual(market.faults, []);
});

test("while no validator answers, a reloaded page lists the bids and takes a change to each", async () => {
  const desk = pages.restarted;
  await desk.reload();
  const polls: number[] = [];
  desk.on("response", (reply) => reply.url().includes("/answers/") && polls.push(reply.status()));
  // These are more than the connections that a browser opens to one host, so none may keep one while it waits.
  for (const lot of NAMES.slice(1)) {
    const [reply] = await Promise.all([desk.waitForResponse("**/withdraw?*"), withdraw(desk, lot)]);
    assert.equal(reply.status(), UNDER_WAY);
  }
  for (const lot of NAMES.slice(1)) {
    await row(desk, lot, "withdrawal pending").waitFor();
  }
  assert.ok(polls.includes(UNDER_WAY), "a question about a ticket is answered before the work is done");
  await see(desk, "has not been compared with the cluster");

  await change(desk, "lot-a");
  await desk.getByLabel("New amount").fill("1200");
  await press(desk, "Replace");
  await row(desk, "lot-a", "1,400.00", "replacement pending").waitFor();
});

test("so does a desk that is started in the outage", async () => {
  await market.killDesk("restarted");
  const desk = await market.openAt(long, await market.desk("restarted"));
  await withdraw(desk, "lot-a");
  await row(desk, "lot-a", "1,400.00", "withdrawal pending").waitFor();
});

test("the withdrawal of a bid that the folder lacks is shown as pending, with no claim of a receipt", async () => {
  await row(pages.lacking, "lot-a", "Withdrawal pending").waitFor();
  await see(pages.lacking, "verified receipt: 0 of 1 bid. No receipt yet: 1");
});

test("asking for the amount that stands is not said to have a receipt because the bid has one", async () => {
  const desk = pages.unchanged;
  await see(desk, "The replacement at 1,400.00 on lot-a");
  // The second reading of the folder was asked for after the answer, and the third after that was shown.
  for (let reading = 0; reading < 3; reading++) {
    await desk.waitForResponse("**/bids?*");
  }
  assert.match(await desk.locator("main").innerText(), /has no receipt yet.*whose change is pending/s);
});

test("a restarted desk sends its pending changes though no page is opened", async () => {
  await market.killDesk("restarted");
  await market.desk("restarted");
  signal("SIGKILL");
  await sleep(briefCloseMs + 1_000 - Date.now());
  await market.gavel("cluster", "up");
  // The standing bid of the other desk shows that the validators have counted what they had.
  for (let poll = 0; (await held("standby")) === "0.00" || (await held("restarted")) !== "0.00"; poll++) {
    assert.ok(poll < POLLS, "the deposits are still held");
    await sleep(1_000);
  }
});

test("the withdrawal of a bid that the folder lacks is sent again, and its report follows", async () => {
  await see(pages.lacking, "Withdrawn in long, with a verified receipt: 1 of 1 bid");
});

test("and so does the report of the unchanged amount", async () => {
  await see(pages.unchanged, "The replacement at 1,400.00 on lot-a in long has a verified receipt");
});

test("a withdrawal that missed the close is not called done because its bid had been replaced", async () => {
  await see(pages.late, "You won 1 lot and were charged 2,300.00");
  await see(pages.late, "verified receipt: 0 of 1 bid. Not withdrawn: 1");
  await row(pages.late, "1,300.00", "Replaced").waitFor();
});

test("a standby desk does not double a bid that was placed after its last comparison", async () => {
  await row(pages.standby, "1,500.00", "Held back").waitFor();
  assert.equal(await held("standby"), "5000.00");
});
