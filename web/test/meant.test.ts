/** The desk sends what the trader last meant and nothing else, while other commands and machines come between. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { utimesSync } from "node:fs";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { after, afterEach, before, test } from "node:test";
import { type Entry, type Hex, Validator } from "../src/client/index.ts";
import { pinned } from "../src/client/pinned.ts";
import { Market } from "./market.ts";
import {
  addFurther,
  button,
  change,
  NEW_AMOUNTS,
  NEW_BIDS,
  press,
  replace,
  row,
  see,
  text,
  type,
  upload,
  WITHDRAWALS,
  withdraw,
} from "./pages.ts";

const LOTS = ["north", "south", "east", "west"].map((lot) => `${lot},1000,5000,100,4000`);

const market = new Market();
let address: string;
const listed: string[] = [];

const bids = (...lines: string[]) => market.file("bids.csv", ["lot,amount", ...lines]);
const send = (folder: string, auction: Hex, ...lines: string[]) => market.bid(folder, auction, "send", bids(...lines));
const standing = (auction: Hex) => market.standing("hydro", auction);

/** Lists an auction in which the account has these bids, and opens the desk there. */
async function deskWith(name: string, ...lines: string[]) {
  const auction = await market.list(name, "+1h", LOTS);
  listed.push(name);
  await send("hydro", auction, ...lines);
  const desk = await market.openAt(auction, address);
  await row(desk, "Sealed").first().waitFor();
  return { auction, desk };
}

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["hydro"], "1000000");
  address = await market.desk("hydro");
});

afterEach(async () => {
  await market.endTest();
  // A cluster has room for only a few open auctions.
  for (const name of listed.splice(0)) {
    await market.gavel("exchange", "cancel", name, "--reason", "Done");
  }
});
after(() => market.close());

test("a re-price sends nothing if a bid has changed since the preview, and is previewed again", async () => {
  const { auction, desk } = await deskWith("priced", "north,2800", "south,1400");
  await upload(desk, bids("north,2800", "south,1450"), NEW_AMOUNTS);
  await row(desk, "1,400.00", "1,450.00").waitFor();
  await market.bid("hydro", auction, "replace", "north", "700");
  await press(desk, "Re-price 2 bids");
  await see(desk, /^Nothing was sent or stored.*on north have changed/s);
  assert.deepEqual(await standing(auction), ["north 700.00", "south 1400.00"]);

  // A script that never stops cannot keep the trader from having the last word.
  await row(desk, "700.00", "2,800.00").waitFor();
  await see(desk, "even if the bids change before you send it");
  await market.bid("hydro", auction, "replace", "north", "701");
  await press(desk, "Re-price 2 bids");
  await see(desk, "verified receipt: 2 of 2 bids");
  assert.deepEqual(await standing(auction), ["north 2800.00", "south 1450.00"]);
  assert.doesNotMatch(await text(desk), /Nothing was sent/);
});

test("an unchanged row does not bring back a bid that another machine has withdrawn since the preview", async () => {
  const { auction, desk } = await deskWith("revived", "north,2800", "south,1400");
  await desk.route("**/pulse", (route) => route.abort());
  await upload(desk, bids("north,2800", "south,1450"), NEW_AMOUNTS);
  await row(desk, "north", "Same amount").waitFor();
  await market.bid(market.bareKey("hydro"), auction, "withdraw", "north");
  await press(desk, "Re-price 2 bids");
  await see(desk, /^Nothing was sent or stored.*north.*withdrawn/s);
  assert.deepEqual(await standing(auction), ["south 1400.00"]);
});

test("a file of withdrawals shows what a bid has become since the preview, and then takes it out", async () => {
  const { auction, desk } = await deskWith("gone", "north,2800", "south,1400", "east,1500");
  await upload(desk, bids("north,", "south,"), WITHDRAWALS);
  await see(desk, "Check before you send");
  await market.bid(market.bareKey("hydro"), auction, "replace", "north", "900");
  await press(desk, "Withdraw 2 bids");
  await see(desk, "on north have changed");
  assert.deepEqual(await standing(auction), ["east 1500.00", "north 900.00", "south 1400.00"]);
  await desk.getByRole("table", { name: "Preview" }).getByText("900.00").waitFor();
  await press(desk, "Withdraw 2 bids");
  await see(desk, "verified receipt: 2 of 2 bids");
  assert.deepEqual(await standing(auction), ["east 1500.00"]);
});

test("nor does it take out unseen a new bid that has taken the place of one", async () => {
  const { auction, desk } = await deskWith("taken", "north,2800");
  await upload(desk, bids("north,"), WITHDRAWALS);
  await see(desk, "Check before you send");
  const other = market.bareKey("hydro");
  await market.bid(other, auction, "withdraw", "north");
  await market.bid(other, auction, "place", "north", "1900", "--reference", "new");
  await press(desk, "Withdraw 1 bid");
  await see(desk, "Nothing was sent");
  assert.deepEqual(await standing(auction), ["north 1900.00"]);
});

test("a withdrawal file's row for a bid that is gone leaves the next bid on its line", async () => {
  const { auction, desk } = await deskWith("next", "south,1400");
  const file = (north: string) => market.file("orders.csv", ["lot,amount,reference", north, "south,1400,"]);
  await market.bid("hydro", auction, "set", file("north,1100,old"));
  await market.bid("hydro", auction, "set", file("north,1300,new"));
  await upload(desk, file("north,1100,old"), WITHDRAWALS);
  await see(desk, /^Nothing was sent or stored.*Row 2/s);
  assert.deepEqual(await standing(auction), ["north 1300.00", "south 1400.00"]);
});

test("a withdrawal file's row with only a lot ends a bid that is on its way there", async () => {
  const { auction, desk } = await deskWith("late", "north,2800");
  const { client } = market;
  const sealer = market.sealer(auction, "hydro", await client.clock());
  const late = sealer.bid({ lot: 0, line: 2, amountCents: 390_000n, depositCents: 500_000n });
  await upload(desk, bids("north,"), WITHDRAWALS);
  await press(desk, "Withdraw 1 bid");
  await see(desk, "verified receipt");
  assert.equal((await client.place(late)).type, "acknowledged");
  assert.deepEqual(await standing(auction), []);
});

test("a book withdraws no bid that its preview did not show, until the trader has seen it", async () => {
  const { auction, desk } = await deskWith("booked", "north,2800");
  await upload(desk, bids("north,2700"), "My whole book");
  await see(desk, "Check before you send");
  await market.bid(market.bareKey("hydro"), auction, "place", "west", "1900");
  await press(desk, "Set the book of 1 bid");
  await see(desk, /verified receipt|on west have changed/);
  assert.deepEqual(await standing(auction), ["north 2800.00", "west 1900.00"]);
  await row(desk, "west", "1,900.00", "No bid").waitFor();
  await press(desk, "Set the book of 1 bid");
  await see(desk, "It withdrew 1,900.00 on west");
  assert.deepEqual(await standing(auction), ["north 2700.00"]);
});

test("an open desk shows within seconds what another machine does, in its dialog too", async () => {
  const { auction, desk } = await deskWith("watched", "north,2800");
  await change(desk, "north");
  await see(desk, "Your bid of 2,800.00 on north");
  await market.bid(market.bareKey("hydro"), auction, "replace", "north", "1210");
  // The page's own reads are at least 45 s apart.
  await desk.getByRole("dialog").getByText("That has changed").waitFor({ timeout: 30_000 });
  assert.ok(await button(desk, "Withdraw").isDisabled());
  await press(desk, "1,210.00");
  await press(desk, "Withdraw");
  await see(desk, "The withdrawal of 1,210.00 on north");
});

test("a dialog sends no other deposit than it shows", async () => {
  const { auction, desk } = await deskWith("deposit", "north,2800");
  await change(desk, "north");
  assert.equal(await desk.getByLabel("New deposit").getAttribute("placeholder"), "5,000.00");
  await market.bid("hydro", auction, "set", market.file("book.csv", ["lot,amount,deposit", "north,2800,90000"]));
  await press(desk, "2,800.00, with a deposit of 90,000.00");
  await desk.getByPlaceholder("90,000.00").waitFor();
});

test("a dialog does not override a change that its table has yet to show", async () => {
  const { auction, desk } = await deskWith("unseen", "north,1500");
  await change(desk, "north");
  await desk.getByLabel("New amount").fill("1600");
  await desk.route(/\/bids\?/, () => {});
  await market.bid("hydro", auction, "replace", "north", "1100");
  await press(desk, "Replace");
  await see(desk, /^Nothing was sent or stored.*on north have changed/s);
  assert.deepEqual(await standing(auction), ["north 1100.00"]);
});

test("but it may correct the page's own last change at once", async () => {
  const { auction, desk } = await deskWith("corrected", "north,1500");
  await desk.route(/\/bids\?/, () => {});
  await replace(desk, "north", "1900");
  await see(desk, "The replacement at 1,900.00");
  await replace(desk, "north", "1090");
  await see(desk, "The replacement at 1,090.00");
  assert.deepEqual(await standing(auction), ["north 1090.00"]);
  await withdraw(desk, "north");
  await see(desk, "The withdrawal of 1,090.00");
});

test("a change that was stopped is reported even if the next one comes before its preview", async () => {
  const { auction, desk } = await deskWith("outrun", "north,1500", "south,1500");
  const asked = new Promise<() => Promise<void>>((resolve) => {
    void desk.route("**/plan", (route) => resolve(() => route.continue()));
  });
  await replace(desk, "north", "15");
  const answer = await asked;
  await replace(desk, "south", "1400");
  await row(desk, "south", "1,400.00", "Sealed").waitFor();
  await answer();
  await see(desk, /Nothing was sent or stored.*north/s);
  assert.deepEqual(await standing(auction), ["north 1500.00", "south 1400.00"]);
});

test("an open desk shows within seconds that the exchange has withdrawn a lot", async () => {
  const { desk } = await deskWith("shrunk", "north,2800");
  await market.gavel("exchange", "withdraw-lots", "shrunk", "north");
  // The page's own reads are at least 45 s apart.
  await row(desk, "north", "Not counted").waitFor({ timeout: 30_000 });
});

test("the advice for a withdrawn bid that is typed again, and for a row that fits two bids, can be followed", async () => {
  const { auction, desk } = await deskWith("advised", "north,2800", "south,1400", "south,1500");
  await withdraw(desk, "north");
  await see(desk, "verified receipt");
  await type(desk, "north", "2800");
  await see(desk, "give it a new reference");
  const choose = (...lines: string[]) => upload(desk, market.file("changes.csv", lines), NEW_AMOUNTS);
  const cells = row(desk, "south", "1,500.00").getByRole("cell");
  await choose("lot,amount,slot", `south,1450,${await cells.locator("code").innerText()}`);
  await see(desk, "a slot names no bid");
  await choose("lot,amount", "south,1450");
  await see(desk, "name one by its lot and its line");
  await choose("lot,amount,line", `south,1450,${await cells.nth(1).innerText()}`);
  await press(desk, "Re-price 1 bid");
  await see(desk, "The replacement at 1,450.00");
  assert.deepEqual(await standing(auction), ["south 1400.00", "south 1450.00"]);
});

test("a file that was saved again after it was chosen is not blamed on the desk", async () => {
  const { desk } = await deskWith("edited", "south,1400");
  await desk.getByLabel("Drop a CSV").setInputFiles(bids("north,4400"));
  await see(desk, "What is in");
  utimesSync(bids("north,440"), 1, 1);
  await press(desk, NEW_BIDS);
  assert.match(await desk.getByText(/not running|Choose it again/).innerText(), /The file has changed/);
});

test("consent to a second bid covers only the bids that the preview warned of", async () => {
  const { auction, desk } = await deskWith("beside", "north,1400");
  await upload(desk, market.file("further.csv", ["lot,amount,line", "north,1400,2", "west,1600,2"]));
  await desk.getByLabel("I want both to stand").check();
  await market.bid("hydro", auction, "place", "west", "1600");
  await press(desk, "Seal and send 2 bids");
  await see(desk, "Nothing was sent");
  assert.deepEqual(await standing(auction), ["north 1400.00", "west 1600.00"]);
  await row(desk, "west", "Beside your 1,600.00").waitFor();
  assert.ok(await button(desk, "Seal and send 2 bids").isDisabled());
});

test("a further bid takes a free line, and asks if another machine has just put a bid there", async () => {
  const { auction, desk } = await deskWith("lined", "north,1400");
  await desk.route(/\/bids\?/, () => {});
  await market.bid("hydro", auction, "place", "north", "1700", "--line", "2");
  await addFurther(desk, "north", "1500");
  await see(desk, "Line 2 of north has your bid of 1,700.00");
  assert.ok(await button(desk, "Seal and send 1 bid").isDisabled());
  await desk.unrouteAll();
  await desk.reload();
  await row(desk, "1,700.00").waitFor();
  await addFurther(desk, "north", "1500");
  await press(desk, "Seal and send 1 bid");
  await see(desk, "verified receipt: 1 of 1 bid");
  assert.deepEqual(await standing(auction), ["north 1400.00", "north 1500.00", "north 1700.00"]);
});

test("'I mean it' for a price does not cover a bid that another machine has placed on the lot since", async () => {
  const { auction, desk } = await deskWith("forced", "south,1400");
  await type(desk, "north", "4400");
  await desk.getByLabel("I mean it").check();
  await send(market.bareKey("hydro"), auction, "north,1400");
  await press(desk, "Seal and send 1 bid");
  await see(desk, /^Nothing was sent or stored.*already have a bid of 1400.00/s);
  assert.deepEqual(await standing(auction), ["north 1400.00", "south 1400.00"]);
});

test("whoever has a stopped desk's port gets no token or amount from an open page, and is not believed", async (t) => {
  const auction = await market.list("stopped", "+1h", LOTS);
  listed.push("stopped");
  const folder = market.bareKey("hydro");
  const stopped = new URL(await market.desk(folder));
  const desk = await market.openAt(auction, stopped.href);
  await market.killDesk(folder);
  let heard = "";
  const squatter = createServer(async (request, reply) => {
    const body = await buffer(request);
    heard += `${request.url} ${request.rawHeaders} ${body}\n`;
    reply.writeHead(400).end(JSON.stringify({ detail: "Forged" }));
  }).listen(Number(stopped.port), stopped.hostname);
  t.after(() => squatter.close().closeAllConnections());
  await once(squatter, "listening");
  await type(desk, "north", "1234.56");
  const answer = await desk.locator(".answer").innerText();
  assert.match(heard, /\/plan /);
  assert.ok(!heard.includes("1234.56") && !heard.includes(stopped.hash.slice(1)));
  assert.match(answer, /^Open the whole address/);
});

/** Validators take bids that exceed the funds together only if each gets one before it has heard of the others. */
async function overspend(auction: Hex, attempt = 1): Promise<{ account: string; excess: number }> {
  const account = `short-${attempt}`;
  await market.enrol([account], "6000");
  const { cluster } = market;
  const validators = cluster.members.map((member) => new Validator(cluster, pinned(member)));
  await Promise.all(validators.map((validator) => validator.status(0)));
  const sealer = market.sealer(auction, account, await market.client.clock());
  const entries = validators.map((_, lot) => sealer.bid({ lot, amountCents: 150_000n, depositCents: 500_000n }));
  const fates = await Promise.all(validators.map((validator, at) => validator.send(entries[at] as Entry)));
  const taken = fates.filter(({ type }) => type === "acknowledged").length;
  assert.ok(attempt < 10, "no two bids were ever taken together");
  return taken > 1 ? { account, excess: 5000 * taken - 6000 } : overspend(auction, attempt + 1);
}

test("the desk says by how much the deposits exceed the funds, until they fit", async () => {
  const auction = await market.list("short", "+1h", LOTS);
  const { account, excess } = await overspend(auction);
  const desk = await market.openAt(auction, await market.desk(account));
  const alert = desk.getByRole("alert").filter({ hasText: "deposits exceed its funds" });
  assert.match(await alert.innerText(), new RegExp(`by ${excess}\\.00`));
  await upload(desk, bids("north,", "south,", "east,"), WITHDRAWALS);
  await press(desk, "Withdraw 3 bids");
  await see(desk, "verified receipt: 3 of 3 bids");
  await alert.waitFor({ state: "detached" });
});
