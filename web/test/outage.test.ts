/** Several desks through one outage of every validator. The tests follow it in order. */
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import type { Hex } from "../src/client/index.ts";
import { whileOpen } from "./deadline.ts";
import { Market } from "./market.ts";
import { button, choice, drop, press, replace, row, see, text, type, unsent, withdraw } from "./pages.ts";

const NAMES = ["a", "b", "c", "d", "e", "f", "g", "h"].map((letter) => `lot-${letter}`);
const LOTS = NAMES.map((lot) => `${lot},1000,5000,,`);
const POLLS = 60;
const UNDER_WAY = 202;

const market = new Market();
let long: Hex;
let brief: Hex;
let briefCloseMs: number;
let signal: Awaited<ReturnType<Market["freezer"]>>;
let pages: Record<"restarted" | "copied" | "unchanged" | "late" | "standby" | "booked" | "stopped", Page>;
let standby: string;
/** A desk that has heard of the auction, and has never read its lots. */
let newcomer: string;
let unread: Page;

const held = async (account: string): Promise<string> =>
  JSON.parse(await market.gavel("account", "show", "--account", account, "--json")).balance.held;

const bids = (...lines: string[]) => market.file(`${lines.length}.csv`, ["lot,amount", ...lines]);

async function deskWith(account: string, file: string): Promise<Page> {
  await market.bid(account, long, "send", file);
  return market.openAt(long, await market.desk(account));
}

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
  whileOpen("late", 50, async (name, close) => {
    signal("SIGCONT");
    briefCloseMs = Date.parse(close);
    await market.enrol([name], "1000000");
    brief = await market.list(name, close, LOTS);
    const page = await onOldCopy(name, brief);
    signal("SIGSTOP");
    await withdraw(page, "lot-a");
    await unsent(page, "Withdraw from lot-a").waitFor();
    return page;
  });

async function setBook(page: Page, ...lines: string[]) {
  await drop(page, "book.csv", "lot,amount", ...lines);
  await press(page, "My whole book");
  await press(page, /^Set the book/);
}

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["restarted", "copied", "unchanged", "standby", "newcomer", "booked", "stopped"], "1000000");
  long = await market.list("long", "+2h", LOTS);
  const [all, one] = [bids(...NAMES.map((lot) => `${lot},1400`)), bids("lot-a,1400")];
  standby = await market.desk(market.backUp("standby"));
  const [restarted, copied, unchanged, booked, stopped, idle] = await Promise.all([
    deskWith("restarted", all),
    onOldCopy("copied", long),
    deskWith("unchanged", one),
    deskWith("booked", bids("lot-a,1400", "lot-b,1400")),
    deskWith("stopped", one),
    market.openAt(long, standby),
  ]);
  newcomer = await market.desk("newcomer");
  const { origin, hash } = new URL(newcomer);
  // An overview would read the lots too, for the exposure. The search for an unknown auction reads only the list.
  const headers = { authorization: `Bearer ${hash.slice(1)}` };
  assert.equal((await fetch(`${origin}/api/auctions/${"0".repeat(64)}/listing`, { headers })).status, 400);
  // The outage is to begin before this desk has heard of the other bid.
  await idle.route(/\/(pulse|bids\?earlier=recent)$/, (route) => route.abort());
  await type(idle, "lot-b", "1500");
  await see(idle, "Check before you send");
  await market.bid("standby", long, "place", "lot-b", "1200");
  signal = await market.freezer([1, 2, 3, 4]);
  pages = { restarted, copied, unchanged, booked, stopped, standby: idle, late: await withdrawsAsTheOutageBegins() };
  await idle.unrouteAll();
  await press(idle, "Seal and send 1 bid");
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
  await see(desk, "Not sent yet: 7 instructions");
  assert.ok(polls.includes(UNDER_WAY), "a question about a ticket is answered before the work is done");
  await see(desk, "this page may be out of date");
});

test("what waits is still shown after a reload, in its order, and can be dropped there", async () => {
  const desk = pages.restarted;
  await desk.reload();
  await see(desk, "Not sent yet: 7 instructions");
  assert.deepEqual((await unsent(desk).allInnerTexts()).join().match(/lot-./g), NAMES.slice(1));
  await press(desk, "Drop: Withdraw from lot-c");
  await see(desk, "Not sent yet: 6 instructions");
});

test("a page that cannot reach its desk for a moment does not go on saying that the desk has stopped", async () => {
  const desk = pages.copied;
  await desk.route("**/answers/*", (route) => route.abort());
  await see(desk, "when the desk last answered");
  await desk.unrouteAll();
  await unsent(desk, "Withdraw from lot-a").waitFor();
});

test("nor does it lose sight of an instruction whose ticket never came", async () => {
  const desk = pages.stopped;
  await desk.route("**/send", async (route) => {
    await route.fetch();
    await route.abort();
  });
  await replace(desk, "lot-a", "1300");
  await press(desk, "Drop: Re-price lot-a to 1300");
  await see(desk, "It was dropped");
  await desk.unrouteAll();
});

test("a new amount that cannot be sent is stopped at once, and does not wait for the validators", async () => {
  await replace(pages.stopped, "lot-a", "6000");
  await see(pages.stopped, /^Nothing was sent or stored.*deposit/s);
});

test("a desk that is stopped says that nothing was sent", async () => {
  const desk = pages.stopped;
  await withdraw(desk, "lot-a");
  await unsent(desk).waitFor();
  await market.killDesk("stopped", "SIGTERM");
  await see(desk, /^Nothing was sent or stored.\s+The desk was stopped first/);
});

test("the page of one that is killed says until when nothing was, and a new desk takes the change again", async () => {
  await market.killDesk("restarted");
  await see(pages.restarted, /^Not sent by .*, when the desk last answered/);
  const desk = await market.openAt(long, await market.desk("restarted"));
  await withdraw(desk, "lot-a");
  await see(desk, "Not sent yet: 1 instruction");
  await desk.close();
});

test("books wait too, and a later one may bring back what an earlier one leaves out", async () => {
  const desk = pages.booked;
  await setBook(desk, "lot-a,1900");
  await unsent(desk, "Set a book of 1 bid").waitFor();
  await setBook(desk, "lot-a,1100", "lot-b,1200");
  await unsent(desk, "Set a book of 2 bids").waitFor();
});

test("a bid that cannot be previewed is said to be neither sent nor stored", async () => {
  unread = await market.openAt(long, newcomer);
  await type(unread, "lot-a", "1500");
  await see(unread, "Nothing was sent or stored");
  assert.doesNotMatch(await text(unread), /Not sent yet/);
});

test("asking for the amount that stands is not said to have a receipt because the bid has one", async () => {
  await unsent(pages.unchanged, "Re-price lot-a to 1400").waitFor();
  assert.doesNotMatch(await text(pages.unchanged), /verified receipt/);
});

test("once the close has passed, a desk that hears no validator drops what waits, and takes no more bids", async () => {
  const desk = pages.late;
  await sleep(briefCloseMs + 1_000 - Date.now());
  await see(desk, /^Nothing was sent or stored.\s+The auction has closed.*Withdraw from lot-a/s);
  assert.equal(await button(desk, /Preview|Change|Drop/).count(), 0);
  await drop(desk, "late.csv", "lot,amount", "lot-b,1500");
  await see(desk, "late.csv was not used");
});

test("a page that shows another auction leads to that failure", async () => {
  const desk = pages.late;
  await choice(desk).selectOption(long);
  await see(desk, /Not sent in late.*: 1 instruction/);
  await press(desk, "Show it");
  await see(desk, "The auction has closed");
  assert.equal(await choice(desk).inputValue(), brief);
});

test("a desk sends what waits though no page is open, and nothing that a stopped desk had", async () => {
  await pages.standby.close();
  signal("SIGKILL");
  await market.gavel("cluster", "up");
  for (let poll = 0; (await held("restarted")) !== "35000.00"; poll++) {
    assert.ok(poll < POLLS, "the deposit is still held");
    await sleep(1_000);
  }
  assert.deepEqual(
    await market.standing("restarted", long),
    NAMES.slice(1).map((lot) => `${lot} 1400.00`),
  );
  assert.deepEqual(await market.standing("stopped", long), ["lot-a 1400.00"]);
});

test("what was said of the bid that could not be previewed goes when the validators are back", async () => {
  await unread.getByText("Nothing was sent or stored").waitFor({ state: "detached" });
});

test("the withdrawal, the unchanged amount and the books are sent, and their reports follow", async () => {
  await see(pages.copied, "The withdrawal of 2,300.00 on lot-a in long has a verified receipt");
  await see(pages.unchanged, "The replacement at 1,400.00 on lot-a in long has a verified receipt");
  await see(pages.booked, "Your book of 2 bids in long has a verified receipt");
  assert.deepEqual(await market.standing("booked", long), ["lot-a 1100.00", "lot-b 1200.00"]);
});

test("a withdrawal that missed the close is still said not to have been sent when its bid has won", async () => {
  await see(pages.late, "You won 1 lot and were charged 2,300.00");
  await see(pages.late, "Nothing was sent or stored");
  await row(pages.late, "1,300.00", "Replaced").waitFor();
});

test("a waiting bid does not take the place of one that its desk had not read, and the next page is told, once", async () => {
  const desk = await market.openAt(long, standby);
  await see(desk, /^Nothing was sent or stored.*already have a bid of 1200.00.*Bid 1500 on lot-b/s);
  assert.deepEqual(await market.standing("standby", long), ["lot-b 1200.00"]);
  await Promise.all([desk.waitForResponse("**/drop"), press(desk, "Dismiss")]);
  const { origin, hash } = new URL(standby);
  const listed = await fetch(`${origin}/api/waiting`, { headers: { authorization: `Bearer ${hash.slice(1)}` } });
  assert.deepEqual(await listed.json(), []);
});
