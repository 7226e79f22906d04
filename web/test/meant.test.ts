/** The desk sends what the trader last meant and nothing else, while other commands, copies and listings come between. */
import assert from "node:assert/strict";
import { utimesSync } from "node:fs";
import { after, afterEach, before, test } from "node:test";
import type { Page } from "playwright-core";
import type { Hex } from "../src/client/index.ts";
import { Market } from "./market.ts";
import { button, press, row, see, type } from "./pages.ts";

const LOTS = ["north", "south", "east", "west"].map((lot) => `${lot},1000,5000,100,4000`);

const market = new Market();
let address: string;

const choose = (page: Page, label: string, ...lines: string[]) =>
  page.getByLabel(label).setInputFiles(market.file("chosen.csv", ["lot,amount", ...lines]));

const send = (folder: string, auction: Hex, ...lines: string[]) =>
  market.bid(folder, auction, "send", market.file("sent.csv", ["lot,amount", ...lines]));

/** Those whose amounts the folder has. */
async function standing(folder: string, auction: Hex): Promise<string[]> {
  const bids: Record<string, string>[] = JSON.parse(await market.bid(folder, auction, "list", "--json"));
  return bids
    .filter(({ state, amount }) => amount && (state === "acknowledged" || state === "unconfirmed"))
    .map(({ lot, amount }) => `${lot} ${amount}`)
    .sort();
}

async function postpone(name: string, hours: number, lots = LOTS): Promise<Hex> {
  const file = market.file("again.csv", ["lot,reserve,deposit,lowest,highest", ...lots]);
  await market.gavel("exchange", "postpone", file, "--name", name, "--close", `+${hours}h`, "--reason", `By ${hours}`);
  return (await market.client.auction(name)).id;
}

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["hydro", "solar"], "1000000");
  address = await market.desk("hydro");
});

afterEach(() => market.endTest());
after(() => market.close());

test("a re-price makes only the changes that its preview showed, from the amounts that it showed", async () => {
  const auction = await market.list("priced", "+1h", LOTS);
  await send("hydro", auction, "north,2800", "south,1400");
  const desk = await market.openAt(auction, address);
  await choose(desk, "Re-price from a file", "north,2800", "south,1450");
  await row(desk, "1,400.00", "1,450.00").waitFor();
  await market.bid("hydro", auction, "replace", "north", "700");
  await press(desk, "Re-price 2 bids");
  await see(desk, /preview did not show|verified receipt:/);
  assert.deepEqual(await standing("hydro", auction), ["north 700.00", "south 1400.00"]);
  await row(desk, "700.00", "2,800.00").waitFor();
  await press(desk, "Re-price 2 bids");
  await see(desk, "Re-priced in priced");
  assert.deepEqual(await standing("hydro", auction), ["north 2800.00", "south 1450.00"]);

  await choose(desk, "Re-price from a file", "south,1300");
  await row(desk, "1,450.00", "1,300.00").waitFor();
  await market.bid("hydro", auction, "replace", "south", "600");
  await press(desk, "Re-price 1 bid");
  await see(desk, "the bid on south has a change that the preview did not show");
  assert.deepEqual(await standing("hydro", auction), ["north 2800.00", "south 600.00"]);

  await row(desk, "600.00", "1,300.00").waitFor();
  await press(desk, "Re-price 1 bid");
  await row(desk, "1,300.00", "Sealed").waitFor();
});

test("an unchanged row does not bring back a bid that another copy has withdrawn since the preview", async () => {
  const auction = await market.list("revived", "+1h", LOTS);
  await send("hydro", auction, "north,2800", "south,1400");
  const copy = market.backUp("hydro");
  const desk = await market.openAt(auction, address);
  await desk.route("**/api/pulse?*", (route) => route.abort());
  await choose(desk, "Re-price from a file", "north,2800", "south,1450");
  const shown = await desk.getByLabel("Confirm the changes").innerText();
  await market.bid(copy, auction, "withdraw", "north");
  await press(desk, "Re-price 2 bids");
  await see(desk, /preview did not show|verified receipt:/);
  assert.deepEqual(await standing("hydro", auction), ["south 1400.00"]);
  await see(desk, "row 2: the bid is withdrawn");
  assert.equal(await button(desk, "Re-price 2 bids").count(), 0);
  assert.match(shown, /Rows that change nothing are sent too/);
  await market.gavel("exchange", "cancel", "revived", "--reason", "Done");
});

test("a row that was shown as withdrawn already does not take out a bid that has come back since", async () => {
  const auction = await market.list("back", "+1h", LOTS);
  await send("hydro", auction, "north,2800", "south,1400");
  const copy = market.backUp("hydro");
  await market.bid("hydro", auction, "withdraw", "north");
  const desk = await market.openAt(auction, address);
  await choose(desk, "Withdraw from a file", "north,", "south,");
  await row(desk, "north", "Given before").waitFor();
  await market.bid(copy, auction, "replace", "north", "900");
  await press(desk, "Withdraw 2 bids");
  await see(desk, /preview did not show|verified receipt:/);
  assert.deepEqual(await standing(copy, auction), ["north 900.00", "south 1400.00"]);
  await row(desk, "north", "Not in this folder", "Withdrawn").waitFor();
  await press(desk, "Withdraw 2 bids");
  await see(desk, "verified receipt: 2 of 2 bids");
  assert.deepEqual(await standing(copy, auction), []);
  await market.gavel("exchange", "cancel", "back", "--reason", "Done");
});

test("an open desk shows within seconds what another copy does", async () => {
  const auction = await market.list("watched", "+1h", LOTS);
  await send("hydro", auction, "north,2800");
  const copy = market.backUp("hydro");
  await market.bid(copy, auction, "place", "south", "1400");
  const desk = await market.openAt(auction, address);
  await see(desk, "Bids that this folder does not have");
  await market.bid(copy, auction, "withdraw", "north");
  // The page's own comparisons are at least 45 s apart.
  await row(desk, "2,800.00", "Withdrawn").waitFor({ timeout: 30_000 });
  await market.gavel("exchange", "cancel", "watched", "--reason", "Done");
});

test("a file that was saved again after it was chosen is not blamed on the desk", async () => {
  const desk = await market.openAt(await market.list("edited", "+1h", LOTS), address);
  await choose(desk, "Drop a CSV", "north,4400");
  await button(desk, "I mean it").waitFor();
  utimesSync(market.file("chosen.csv", ["lot,amount", "north,440"]), 1, 1);
  await press(desk, "I mean it");
  assert.match(await desk.getByText(/not running|Choose it again/).innerText(), /The file has changed/);
  await market.gavel("exchange", "cancel", "edited", "--reason", "Done");
});

test("consent to a second bid covers only the bids that the preview warned of", async () => {
  const auction = await market.list("beside", "+1h", LOTS);
  await send("hydro", auction, "north,1400");
  const desk = await market.openAt(auction, address);
  await choose(desk, "Drop a CSV", "north,1500", "west,1600");
  await desk.getByLabel("I want both to stand").check();
  await market.bid("hydro", auction, "place", "west", "2700");
  await press(desk, "Seal and send 2 bids");
  await see(desk, /since the preview|verified receipt:/);
  assert.deepEqual(await standing("hydro", auction), ["north 1400.00", "west 2700.00"]);
});

test("'I mean it' for a price does not cover an old folder, and another copy's bid needs its own consent", async () => {
  const auction = await market.list("forced", "+1h", LOTS);
  const copy = market.backUp("hydro");
  const desk = await market.openAt(auction, address);
  await type(desk, "north", "4400");
  await press(desk, "I mean it");
  await see(desk, "Check before you send");
  await send(copy, auction, "east,1400");
  await press(desk, "Seal and send 1 bid");
  await see(desk, /it is an old copy|verified receipt:/);
  assert.deepEqual(await standing("hydro", auction), []);

  await press(desk, "Cancel");
  await type(desk, "east", "1500");
  await press(desk, "I mean it");
  await row(desk, "1,500.00", "Beside a bid from another copy").waitFor();
  assert.ok(await button(desk, "Seal and send 1 bid").isDisabled());
  await desk.getByLabel("I want both to stand").check();
  await press(desk, "Seal and send 1 bid");
  await see(desk, "verified receipt: 1 of 1 bid");
});

test("standing bids are offered after two postponements, a dropped lot and a bid on another lot", async () => {
  const first = await market.list("twice", "+1h", LOTS);
  await send("hydro", first, "north,1400", "south,1500", "west,1600");
  const desk = await market.openAt(first, address);
  await postpone("twice", 2);
  const third = await postpone("twice", 3, LOTS.slice(0, 3));
  await market.bid("hydro", third, "place", "east", "1700");
  await desk.reload();
  await press(desk, "Go to the new listing");
  await row(desk, "west", "1,600.00", "has no lot west").waitFor();
  await press(desk, "Preview them again");
  await press(desk, "Seal and send 2 bids");
  await see(desk, "verified receipt: 2 of 2 bids");
  assert.deepEqual(await standing("hydro", third), ["east 1700.00", "north 1400.00", "south 1500.00"]);
  await button(desk, "Preview them again").waitFor({ state: "detached" });
});

test("bids that were passed over after one postponement can still be placed after the next", async () => {
  await send("hydro", await market.list("passed", "+1h", LOTS), "north,1400");
  await send("hydro", await postpone("passed", 2), "south,1500");
  const third = await postpone("passed", 3);
  const desk = await market.openAt(third, address);
  await row(desk, "north", "1,400.00", "earlier postponement").waitFor();
  await press(desk, "Preview with those left out");
  await press(desk, "Seal and send 2 bids");
  await see(desk, "verified receipt: 2 of 2 bids");
  assert.deepEqual(await standing("hydro", third), ["north 1400.00", "south 1500.00"]);
});

test("after a postponement an old folder offers nothing that another copy changed, and names what it lacks", async () => {
  const first = await market.list("restored", "+1h", LOTS);
  await send("solar", first, "north,2400", "south,2500", "east,2600");
  const copy = market.backUp("solar");
  await market.bid("solar", first, "replace", "north", "1100");
  await market.bid("solar", first, "withdraw", "south");
  const second = await postpone("restored", 2);
  const desk = await market.open(await market.desk(copy));
  await desk.evaluate((id) => sessionStorage.setItem("auction", id), second);
  await desk.reload();
  await press(desk, "Preview them again");
  await press(desk, /Seal and send/);
  await see(desk, "verified receipt:");
  assert.deepEqual(await standing(copy, second), ["east 2600.00"]);
  await row(desk, "north", "another copy has the last word").waitFor();
});

test("the page warns of funds that a cluster has handed over", async () => {
  const desk = await market.open(address);
  await desk.route("**/api/overview", async (route) => {
    const { prefer: _, ...headers } = route.request().headers();
    const json = await (await route.fetch({ headers })).json();
    json.funds.handedOverTo = "ab".repeat(32);
    await route.fulfill({ json });
  });
  await desk.reload();
  await see(desk, "This cluster has handed over to another, so these funds are old");
});
