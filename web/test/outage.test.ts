/** Several desks through one outage of every validator. The tests follow it in order. */
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import type { Hex } from "../src/client/index.ts";
import { beforeClose } from "./deadline.ts";
import { Market } from "./market.ts";
import { button, drop, press, replace, row, see, text, type, withdraw } from "./pages.ts";

const NAMES = ["a", "b", "c", "d", "e", "f", "g", "h"].map((letter) => `lot-${letter}`);
const LOTS = NAMES.map((lot) => `${lot},1000,5000,,`);
const POLLS = 60;
const UNDER_WAY = 202;

const market = new Market();
let long: Hex;
let briefCloseMs: number;
let signal: Awaited<ReturnType<Market["freezer"]>>;
let pages: Record<"restarted" | "copied" | "unchanged" | "late" | "standby", Page>;
/** A desk that has heard of the auction, and has never read its lots. */
let newcomer: string;
let unread: Page;

const held = async (account: string): Promise<string> =>
  JSON.parse(await market.gavel("account", "show", "--account", account, "--json")).balance.held;

/** A desk on a copy that was made before the account replaced its bid. */
async function onOldCopy(account: string, auction: Hex): Promise<Page> {
  await market.bid(account, auction, "place", "lot-a", "1300");
  const [address] = await Promise.all([
    market.desk(market.backUp(account)),
    market.bid(account, auction, "replace", "lot-a", "2300"),
  ]);
  const page = await market.openAt(auction, address);
  await row(page, "2,300.00", "Sealed").waitFor();
  return page;
}

const withdrawsAsTheOutageBegins = () =>
  beforeClose("late", 50, async (name, close) => {
    signal("SIGCONT");
    briefCloseMs = Date.parse(close);
    await market.enrol([name], "1000000");
    const page = await onOldCopy(name, await market.list(name, close, LOTS));
    signal("SIGSTOP");
    await withdraw(page, "lot-a");
    await row(page, "lot-a", "withdrawal pending").waitFor();
    return page;
  });

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["restarted", "copied", "unchanged", "standby", "newcomer"], "1000000");
  long = await market.list("long", "+2h", LOTS);
  const file = market.file("bids.csv", ["lot,amount", ...NAMES.map((lot) => `${lot},1400`)]);
  const [restarted, copied, unchanged, standby] = await Promise.all([
    market.bid("restarted", long, "send", file).then(async () => market.openAt(long, await market.desk("restarted"))),
    onOldCopy("copied", long),
    market
      .bid("unchanged", long, "place", "lot-a", "1400")
      .then(async () => market.openAt(long, await market.desk("unchanged"))),
    market.desk(market.backUp("standby")).then((address) => market.openAt(long, address)),
  ]);
  newcomer = await market.desk("newcomer");
  const { origin, hash } = new URL(newcomer);
  // An overview would read the lots too, for the exposure. The search for an unknown auction reads only the list.
  const headers = { authorization: `Bearer ${hash.slice(1)}` };
  assert.equal((await fetch(`${origin}/api/auctions/${"0".repeat(64)}/listing`, { headers })).status, 400);
  // The outage is to begin before this desk has heard of the other bid.
  await standby.route(/\/(pulse|bids\?earlier=recent)$/, (route) => route.abort());
  await type(standby, "lot-b", "1500");
  await see(standby, "Check before you send");
  await market.bid("standby", long, "place", "lot-b", "1500");
  signal = await market.freezer([1, 2, 3, 4]);
  pages = { restarted, copied, unchanged, standby, late: await withdrawsAsTheOutageBegins() };
  await standby.unrouteAll();
  await press(standby, "Seal and send 1 bid");
  await withdraw(copied, "lot-a");
  await replace(unchanged, "lot-a", "1400");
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
    const [reply] = await Promise.all([desk.waitForResponse("**/send"), withdraw(desk, lot)]);
    assert.equal(reply.status(), UNDER_WAY);
  }
  for (const lot of NAMES.slice(1)) {
    await row(desk, lot, "withdrawal pending").waitFor();
  }
  assert.ok(polls.includes(UNDER_WAY), "a question about a ticket is answered before the work is done");
  await see(desk, "this page may be out of date");

  await replace(desk, "lot-a", "1200");
  await row(desk, "lot-a", "1,400.00", "replacement pending").waitFor();
});

test("so does a desk that is started in the outage", async () => {
  await market.killDesk("restarted");
  const desk = await market.openAt(long, await market.desk("restarted"));
  await withdraw(desk, "lot-a");
  await row(desk, "lot-a", "1,400.00", "withdrawal pending").waitFor();
});

test("a bid that cannot be taken is said to be neither sent nor stored", async () => {
  await market.killDesk("restarted");
  unread = await market.openAt(long, newcomer);
  await type(unread, "lot-a", "1500");
  await see(unread, "Nothing was sent or stored");
  assert.doesNotMatch(await text(unread), /sends .* again/);
});

test("the withdrawal of a bid that another copy sealed is pending, with no claim of a receipt", async () => {
  await row(pages.copied, "lot-a", "withdrawal pending").waitFor();
  await see(pages.copied, /^Not withdrawn yet in long: lot-a.\s+No receipt yet: 1/);
});

test("asking for the amount that stands is not said to have a receipt because the bid has one", async () => {
  const desk = pages.unchanged;
  await see(desk, "No receipt yet: 1");
  // The second reading of the folder was asked for after the answer, and the third after that was shown.
  for (let reading = 0; reading < 3; reading++) {
    await desk.waitForResponse("**/bids?stored=*");
  }
  assert.match(await text(desk), /No receipt yet: 1.*whose change is pending/s);
});

test("once the close has passed, a desk that hears no validator takes no more bids", async () => {
  const desk = pages.late;
  await sleep(briefCloseMs + 1_000 - Date.now());
  await see(desk, "counts only if the validators had taken it before the close");
  assert.equal(await button(desk, /Preview|Change/).count(), 0);
  assert.doesNotMatch(await text(desk), /sends .* again/);
  await drop(desk, "late.csv", "lot,amount", "lot-b,1500");
  await see(desk, "late.csv was not used");
});

test("a restarted desk sends its pending changes though no page is opened", async () => {
  await market.desk("restarted");
  signal("SIGKILL");
  await market.gavel("cluster", "up");
  // The standing bid of the other desk shows that the validators have counted what they had.
  for (let poll = 0; (await held("standby")) === "0.00" || (await held("restarted")) !== "0.00"; poll++) {
    assert.ok(poll < POLLS, "the deposits are still held");
    await sleep(1_000);
  }
});

test("what was said of the bid that could not be taken goes when the validators are back", async () => {
  await unread.getByText("Nothing was sent or stored").waitFor({ state: "detached" });
});

test("the withdrawal and the unchanged amount are sent again, and their reports follow", async () => {
  await row(pages.copied, "2,300.00", "Withdrawn").waitFor();
  for (const desk of [pages.copied, pages.unchanged]) {
    await see(desk, "now has its answer");
    assert.doesNotMatch(await text(desk), /No receipt yet|pending|failed/);
  }
});

test("a withdrawal that missed the close is not called done because its bid had been replaced", async () => {
  await see(pages.late, "You won 1 lot and were charged 2,300.00");
  await see(pages.late, "1 change did not take effect, on lot-a");
  await row(pages.late, "1,300.00", "Replaced").waitFor();
});

test("a standby desk does not double a bid that was placed after its last read", async () => {
  await row(pages.standby, "1,500.00", "Sealed").waitFor();
  assert.deepEqual(await market.standing("standby", long), ["lot-b 1500.00"]);
  assert.equal(await held("standby"), "5000.00");
});
