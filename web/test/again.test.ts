/** The desk after the exchange has stepped in: a postponement, a revoked key and a suspension. */
import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import type { Route } from "playwright-core";
import type { Hex } from "../src/client/index.ts";
import { Market } from "./market.ts";
import { button, change, choice, press, row, see, text, type, withdraw } from "./pages.ts";

const NAMES = ["north", "south", "east", "west"];
const lots = (deposit: number) => NAMES.map((lot) => `${lot},1000,${deposit},100,4000`);
const LOTS = lots(5000);
/** Well under the minute after which the desk reads the auctions anyway. */
const PROMPTLY = { timeout: 20_000 };

const market = new Market();
let address: string;

const send = (folder: string, auction: Hex, ...lines: string[]) =>
  market.bid(folder, auction, "send", market.file("sent.csv", ["lot,amount", ...lines]));

async function postpone(name: string, hours: number, lots = LOTS): Promise<Hex> {
  const file = market.file("again.csv", ["lot,reserve,deposit,lowest,highest", ...lots]);
  const { id } = await market.client.auction(name);
  await market.gavel(
    "exchange",
    "postpone",
    file,
    "--name",
    name,
    "--id",
    id,
    "--close",
    `+${hours}h`,
    "--reason",
    "Gale",
  );
  return (await market.client.auction(name)).id;
}

/** So that the next test finds no other auction open. */
const cancel = (name: string) => market.gavel("exchange", "cancel", name, "--reason", "Done");

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["hydro", "robbed", "barred"], "1000000");
  address = await market.desk("hydro");
});

afterEach(() => market.endTest());
after(() => market.close());

test("after a postponement the desk stops counting, and leads to the new listing with the old bids", async () => {
  const storm = await market.list("storm", "+1h", LOTS);
  await send("hydro", storm, "north,1500", "south,1600");
  const desk = await market.openAt(storm, address);
  await row(desk, "north", "Sealed").waitFor();
  const again = await postpone("storm", 2);
  await row(desk, "north", "Cancelled").waitFor(PROMPTLY);
  assert.doesNotMatch(await text(desk), /Sealed|00:5\d:\d\d\n/);
  await button(desk, "Go to the new listing").click(PROMPTLY);
  await press(desk, "Preview them again");
  await press(desk, "Seal and send 2 bids");
  await row(desk, "south", "1,600.00", "Sealed").waitFor();
  assert.equal(await choice(desk).inputValue(), again);
  await cancel("storm");
});

test("the desk says that bids wait in an auction that it does not show", async () => {
  const [east, west] = [await market.list("east", "+1h", LOTS), await market.list("west", "+1h", LOTS)];
  await send("hydro", west, "north,1500");
  const desk = await market.openAt(east, address);
  await postpone("west", 2);
  const news = desk.getByText(/west was postponed.*You have 1 bid to place again/);
  await news.waitFor(PROMPTLY);
  await desk.reload();
  await news.waitFor();
  await press(desk, "Go to west");
  await row(desk, "north", "1,500.00", "To place again").waitFor();
  await Promise.all([cancel("east"), cancel("west")]);
});

test("a change that meets a postponement is refused, and is given in the new listing before the rest is placed again", async () => {
  const first = await market.list("late", "+1h", LOTS);
  await send("hydro", first, "north,2010", "south,2020", "east,2030");
  const desk = await market.openAt(first, address);
  await change(desk, "north");
  await desk.getByLabel("New amount").fill("1210");
  await desk.route(/\/bids\?/, () => {});
  // A dialog that has heard of the cancellation sends nothing.
  const unheard: Route[] = [];
  await desk.route(/\/overview/, (route) => void unheard.push(route));
  const second = await postpone("late", 2);
  await press(desk, "Replace");
  await see(desk, /^Nothing was sent or stored.*late was cancelled/s);
  assert.deepEqual(await market.standing("hydro", second), []);

  await desk.route(/\/overview/, (route) => route.continue());
  await Promise.all(unheard.map((route) => route.continue()));
  await desk.unroute(/\/bids\?/);
  await press(desk, "Go to the new listing");
  await change(desk, "north");
  await desk.getByLabel("New amount").fill("1210");
  await press(desk, "Place again");
  await row(desk, "1,210.00", "Sealed").waitFor();
  await withdraw(desk, "south");
  await see(desk, /withdrawal.* on south in late has a verified receipt/);
  await market.bid(market.bareKey("hydro"), second, "again");
  assert.deepEqual(await market.standing("hydro", second), ["east 2030.00", "north 1210.00"]);
  await cancel("late");
});

test("a dialog that is open when its auction is cancelled has nothing left to change", async () => {
  const auction = await market.list("fog", "+1h", LOTS);
  await send("hydro", auction, "south,2020");
  const desk = await market.openAt(auction, address);
  await change(desk, "south");
  await cancel("fog");
  await desk.getByText("fog was cancelled, so this bid does not count").waitFor(PROMPTLY);
  assert.ok(await button(desk, "Withdraw").isDisabled());
});

test("the client and the command give a named step one line, through postponements", async () => {
  const lots = (...names: string[]) => ["lot,reserve,deposit,quantity", ...names.map((lot) => `${lot},1,5000,100`)];
  const terms = (file: string[], hours: number) => [
    market.file("steps.csv", file),
    "--name=steps",
    `--close=+${hours}h`,
  ];
  await market.gavel("exchange", "list", ...terms(lots("east", "west"), 1));
  const first = (await market.client.auction("steps")).id;
  const rows = ["lot,amount,quantity,reference,line", "east,7,1,base,", "east,8,1,peak,", "east,9,1,top,1"];
  await market.bid("hydro", first, "send", market.file("curve.csv", rows));
  await market.gavel("exchange", "postpone", ...terms(lots("west", "east"), 2), "--id", first, "--reason", "Gale");
  const { client } = market;
  const second = (await client.auction("steps")).id;
  const sealer = market.sealer(second, "hydro", await client.clock());
  const lower = sealer.bid({ lot: 1, reference: "base", amountCents: 500n, megawatts: 1, depositCents: 500_000n });
  for (const entry of [lower, sealer.withdrawal({ lot: 1, reference: "peak" })]) {
    assert.equal((await client.place(entry)).type, "acknowledged");
  }
  await market.bid("hydro", second, "again");
  assert.deepEqual(await market.standing("hydro", second), ["east 5.00", "east 9.00"]);
  await market.bid("hydro", second, "withdraw", "base");
  assert.deepEqual(await market.standing("hydro", second), ["east 9.00"]);
  // The copy has the mark of the cancelled listing, in which its lot had another position.
  await client.lines(sealer);
  const top = { lot: 1, reference: "top", amountCents: 100n, megawatts: 1, depositCents: 500_000n };
  assert.throws(() => sealer.withdrawal(top), /another line/);
  assert.throws(() => sealer.bid(top), /another line/);
  assert.equal((await client.place(sealer.bid({ ...top, line: 1 }))).type, "acknowledged");
  assert.deepEqual(await market.standing("hydro", second), ["east 1.00"]);
  await cancel("steps");
});

test("if the new deposits exceed the funds, the trader chooses which bids to place again", async () => {
  await market.enrol(["thrifty"], "15000");
  await send("thrifty", await market.list("dearer", "+1h", LOTS), "north,1400", "south,1500", "east,1600");
  const second = await postpone("dearer", 2, lots(7000));
  const desk = await market.openAt(second, await market.desk("thrifty"));
  await press(desk, "Preview them again");
  await see(desk, "Untick the bids that you can do without");
  assert.ok(await button(desk, "Seal and send 3 bids").isDisabled());
  await desk.getByLabel("Place the bid on south again").uncheck();
  await press(desk, "Seal and send 2 bids");
  await see(desk, "verified receipt: 2 of 2 bids");
  await row(desk, "south", "To place again").waitFor();
  await row(desk, "east", "Sealed").waitFor();
  await cancel("dearer");
});

test("bids are offered after two postponements, a dropped lot and a bid on another lot", async () => {
  const first = await market.list("twice", "+1h", LOTS);
  await send("hydro", first, "north,1400", "west,1600");
  const desk = await market.openAt(first, address);
  await send("hydro", await postpone("twice", 2), "south,1500");
  const third = await postpone("twice", 3, LOTS.slice(0, 3));
  await market.bid("hydro", third, "place", "east", "1700");
  await desk.reload();
  await press(desk, "Go to the new listing");
  await press(desk, "Preview them again");
  await row(desk, "west", "1,600.00", "Left out", "no lot").waitFor();
  await press(desk, "Seal and send 2 bids");
  await see(desk, "verified receipt: 2 of 3 bids");
  for (const [lot, amount] of Object.entries({ north: "1,400.00", south: "1,500.00", east: "1,700.00" })) {
    await row(desk, lot, amount, "Sealed").waitFor();
  }

  const listings = await choice(desk)
    .getByRole("option", { name: /^twice/ })
    .allInnerTexts();
  assert.equal(new Set(listings).size, 3, "listings of one name can be told apart");
  await cancel("twice");
});

test("an old copy of the folder places again what another copy said last", async () => {
  const first = await market.list("restored", "+1h", LOTS);
  await send("hydro", first, "north,2400", "south,2500", "east,2600");
  const copy = market.backUp("hydro");
  await market.bid("hydro", first, "replace", "north", "1100");
  await market.bid("hydro", first, "withdraw", "south");
  const second = await postpone("restored", 2);
  const desk = await market.openAt(second, await market.desk(copy));
  await press(desk, "Preview them again");
  await press(desk, "Seal and send 2 bids");
  await see(desk, "verified receipt: 2 of 2 bids");
  assert.deepEqual(await market.standing(copy, second), ["east 2600.00", "north 1100.00"]);
  await cancel("restored");
});

test("a desk says that its key is revoked, and with the new key the trader starts afresh", async () => {
  const auction = await market.list("theft", "+1h", LOTS);
  await send("robbed", auction, "north,1400");
  const stolen = market.backUp("robbed");
  const thief = await market.openAt(auction, await market.desk(stolen));
  const { key } = JSON.parse(await market.gavel("account", "new-key", "--account", "robbed", "--json"));
  await market.gavel("exchange", "change-key", "robbed", key, "--revoke");
  await thief.reload();
  await thief.getByRole("alert").filter({ hasText: "revoked" }).first().waitFor();
  await row(thief, "north", "Sealed").waitFor({ state: "detached" });

  const desk = await market.openAt(auction, await market.desk("robbed"));
  await row(desk, "north", "1,400.00", "Not counted").waitFor();
  await type(desk, "north", "1400");
  await press(desk, "Seal and send 1 bid");
  await row(desk, "north", "1,400.00", "Sealed").waitFor();
  await cancel("theft");
});

test("a desk says that its account is suspended, and no longer that its bids are sealed", async () => {
  const auction = await market.list("bar", "+1h", LOTS);
  await send("barred", auction, "north,1400");
  const desk = await market.openAt(auction, await market.desk("barred"));
  await row(desk, "north", "Sealed").waitFor();
  await market.gavel("exchange", "suspend", "barred");
  await desk.reload();
  await desk.getByRole("alert").filter({ hasText: "suspended" }).first().waitFor();
  await row(desk, "north", "1,400.00", "Not counted").waitFor();
  assert.equal(await button(desk, /Preview|Change/).count(), 0);
});
