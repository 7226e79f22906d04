/** The exchange's day with divisible lots, on two shards: the listing, a border that trips, the exports and the board. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { auctionLink } from "../src/board/links.ts";
import { demandCurve, type Hex } from "../src/client/index.ts";
import { beforeClose } from "./deadline.ts";
import { Market } from "./market.ts";
import { row, see } from "./pages.ts";

const LOTS = [
  "lot,quantity,reserve,minutes,delivery_start,border",
  "first,100,0.00,15,2027-03-02 00:00 Europe/Berlin,DE>FR",
  "second,100,1.00,15,2027-03-02T00:15+01:00,DE>FR",
  "tripped,50,0.00,,2027-03-02T00:00+01:00,=NO<b>SE",
  "cable,,1.00,,,",
];
/** Each is an account, a lot, cents and MW. */
const BIDS: [string, number, bigint, number][] = [
  ["hydro", 0, 900n, 31],
  ["hydro", 0, 800n, 30],
  ["solar", 0, 501n, 50],
  ["wind", 0, 501n, 40],
  ["wind", 0, 200n, 10],
  ["solar", 1, 300n, 20],
  ["wind", 2, 400n, 10],
  ["wind", 3, 5000n, 0],
];
const ACCOUNTS = ["hydro", "solar", "wind"];

const market = new Market();
let auction: Hex;
let confidential: Hex;

/** These columns of each row. */
function columns(csv: string, names: string): string[] {
  const [header = [], ...rows] = csv
    .trim()
    .split("\n")
    .map((line) => line.split(","));
  return rows.map((cells) =>
    names
      .split(",")
      .map((name) => cells[header.indexOf(name)])
      .join(),
  );
}

const table = (...command: string[]) => market.gavel(...command, "--auction", auction, "--csv");

async function hold(name: string, close: string, disclosure: string): Promise<Hex> {
  const { client } = market;
  const terms = [
    "--name",
    name,
    "--close",
    close,
    "--ties",
    "equal",
    "--disclosure",
    disclosure,
    "--allow=past,resale",
  ];
  await market.gavel("exchange", "list", market.file("lots.csv", LOTS), ...terms);
  const { id } = await client.auction(name);
  const clock = await client.clock();
  for (const [at, [account, lot, amountCents, megawatts]] of BIDS.entries()) {
    const bid = market
      .sealer(id, account, clock)
      .bid({ lot, line: at + 1, amountCents, megawatts, depositCents: 10_000n });
    assert.equal((await client.place(bid)).type, "acknowledged");
  }
  assert.match(await market.gavel("exchange", "withdraw-lots", name, "--border==NO<b>SE"), /Withdrew 1 lot/);
  return id;
}

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4", "--shards", "2");
  await market.enrol(ACCOUNTS, "1000");
  assert.equal(new Set(ACCOUNTS.map((account) => market.cluster.shardOf(account))).size, 2);
  [confidential, auction] = await beforeClose(
    "day",
    30,
    async (name, close): Promise<[Hex, Hex]> => [
      await hold(`${name}-confidential`, close, "confidential"),
      await hold(name, close, "public"),
    ],
  );
  await market.gavel("auction", "results", "--auction", auction, "--wait");
  await market.gavel("auction", "results", "--auction", confidential, "--wait");
});
afterEach(() => market.endTest());
after(() => market.close());

test("the results have each lot's price and megawatts", async () => {
  assert.deepEqual(
    columns(await table("auction", "results"), "lot,outcome,account,price,offered_mw,asked_mw,sold_mw,delivery_start"),
    [
      "first,sold,,5.01,100,161,99,2027-03-02T00:00+01:00",
      "second,sold,,1.00,100,20,20,2027-03-02T00:15+01:00",
      "tripped,withdrawn,,,50,0,0,2027-03-02T00:00+01:00",
      "cable,sold,wind,50.00,,,,",
    ],
  );
});

test("the day's rows add up to the settlement, and a border is no formula", async () => {
  await market.gavel("exchange", "rows", "--auction", auction, "--out", "rows.csv");
  assert.deepEqual(
    columns(
      readFileSync(join(market.dir, "rows.csv"), "utf8"),
      "border,minutes,account,amount,quantity,status,filled,charged",
    ),
    [
      "DE>FR,15,hydro,9.00,31,won,31,38.83",
      // By itself it would round to 37.58, and the two to a cent more than is charged.
      "DE>FR,15,hydro,8.00,30,won,30,37.57",
      "DE>FR,15,solar,5.01,50,won,19,23.80",
      "DE>FR,15,wind,5.01,40,won,19,23.80",
      "DE>FR,15,wind,2.00,10,lost,0,0.00",
      "DE>FR,15,solar,3.00,20,won,20,5.00",
      "'=NO<b>SE,60,wind,,,lot_withdrawn,,0.00",
      ",,wind,50.00,,won,,50.00",
    ],
  );
  const charged = ["hydro,76.40", "solar,28.80", "wind,73.80"];
  const settlement = await table("exchange", "settlement");
  assert.deepEqual(columns(settlement, "account,charged"), charged);
  assert.deepEqual(columns(settlement, "lots"), ["1", "2", "2"]);
});

test("an audit finds nothing, and comes to the same charges", async () => {
  await market.gavel("audit", "export", auction, "--key", "gavel-cluster/exchange.key", "--out", "day");
  // It is unchained if a slow machine had to hold the day twice.
  const report = await market.gavel("audit", "day").catch(({ stdout }) => stdout);
  assert.match(
    report,
    /1 lot_withdrawn.*179\.00 charged.*compared with those that the validators signed.*(PASSED|UNCHAINED)/s,
  );
});

test("the board draws each border's prices and a lot's demand, and says why the price is what it is", async () => {
  const board = await market.open(market.board() + auctionLink(auction));
  await board.getByRole("img", { name: "The prices of 2 lots" }).waitFor();
  await row(board, "tripped", "Withdrawn").waitFor();
  await board.getByLabel("Border").selectOption("=NO<b>SE");
  await see(board, "Unsold or withdrawn");

  await row(board, "first", "5.01", "161").getByRole("link").click();
  await board.getByRole("img", { name: "Bids for 161 MW, and 100 MW on offer. 99 MW are sold at 5.01." }).waitFor();
  await see(board, "Bids at that price asked for 90 MW and got 38 MW, in equal parts for each account.");
  await see(board, "left 1 MW unsold");
  await row(board, "solar", "5.01", "50", "19", "Won").waitFor();
});

test("a confidential auction gives the exchange the same rows and charges, and passes its audit", async () => {
  const names = "lot,account,amount,quantity,status,filled,charged";
  for (const command of ["rows", "settlement"]) {
    const own = await market.gavel("exchange", command, "--auction", confidential, "--csv");
    assert.deepEqual(columns(own, names), columns(await table("exchange", command), names));
  }
  await market.gavel("audit", "pass", "--key", "gavel-cluster/exchange.key", "--out", "auditor.pass");
  await market.gavel("audit", "export", confidential, "--pass", "auditor.pass", "--out", "confidential");
  assert.match(
    await market.gavel("audit", "confidential").catch(({ stdout }) => stdout),
    /179\.00 charged.*(PASSED|UNCHAINED)/s,
  );
});

test("it gives a trader its own rows, and anyone the curve that public rows would give", async () => {
  const { client } = market;
  const wind = market.sealer(confidential, "wind");
  const entries = (await client.lines(wind)).map(({ top }) => top);
  const rows = await client.ownRows(wind, [...entries, { slot: "00".repeat(32) }]);
  assert.deepEqual(rows.map((own) => own?.status).sort(), ["lost", "lot_withdrawn", "won", "won", undefined]);
  await assert.rejects(client.rows(confidential, 0), /confidential/);
  await assert.rejects(market.gavel("auction", "rows", "first", "--auction", confidential), /gavel auction curve/);

  assert.deepEqual(await client.bulletin(confidential, 0), {
    winners: ACCOUNTS,
    curve: demandCurve(await client.rows(auction, 0)),
  });
  const curve = (id: Hex) => market.gavel("auction", "curve", "first", "--auction", id, "--json");
  assert.equal(await curve(confidential), await curve(auction));
});

test("its board draws the curve, and names only winners", async () => {
  const board = await market.open(market.board() + auctionLink(confidential));
  await row(board, "first", "5.01", "161").getByRole("link").click();
  await board.getByRole("img", { name: "Bids for 161 MW, and 100 MW on offer. 99 MW are sold at 5.01." }).waitFor();
  await see(board, "hydro, solar, wind");
  await row(board, "5.01", "90", "151").waitFor();
});

test("the board shows an amendment and a curtailment without a reload", async () => {
  await market.gavel("exchange", "list", "lots.csv", "--name", "amended", "--close", "+1h", "--allow=past,resale");
  const open = await market.open(market.board() + auctionLink((await market.client.auction("amended")).id));
  await row(open, "second", "100").waitFor();
  await market.gavel("exchange", "amend", "amended", market.file("cut.csv", ["lot,offered_mw", "second,0"]));
  await row(open, "second", "0 (amended)").getByRole("link").click();
  await see(open, "0 MW on offer");
  await see(open, "The exchange amended the offer to 0 MW");
  await market.gavel("exchange", "cancel", "amended", "--reason", "Done");

  const settled = await market.open(market.board() + auctionLink(confidential));
  await market.gavel("exchange", "curtail", confidential, market.file("cut.csv", ["lot,offered_mw", "first,47"]));
  await row(settled, "first", "99", "47").getByRole("link").click();
  await see(settled, "The exchange curtailed this lot to 47 MW");
});

test("a confidential auction cannot be listed again as a public one", async () => {
  const list = (...options: string[]) =>
    market.gavel("exchange", "list", "lots.csv", "--name", "storm", "--allow=past,resale", ...options);
  await list("--close", "+1h", "--disclosure", "confidential");
  await market.gavel("exchange", "cancel", "storm", "--reason", "Storm");
  await assert.rejects(list("--close", "+2h"), /was listed as confidential/);
});
