/** The desk, the board and the client, against four validators in two shards. */
import assert from "node:assert/strict";
import { request } from "node:http";
import { after, afterEach, before, test } from "node:test";
import type { Page } from "playwright-core";
import { decode } from "../src/client/codec.ts";
import { type AuctionInfo, type Hex, Validator } from "../src/client/index.ts";
import { pinned } from "../src/client/pinned.ts";
import { Auctions } from "../src/client/records.ts";
import { Careless } from "./careless.ts";
import { beforeClose } from "./deadline.ts";
import { Market } from "./market.ts";
import { PHONE, row, see, upload } from "./pages.ts";

const RIVALS = ["solar", "wind", "tidal"];
const LOTS = ["north,1000,5000,,", "coast,1000,5000,100,4000", "valley,3000,5000,,"];

const market = new Market();
let deskAddress: string;
let desk: Page;
let today: Hex;
let tomorrow: Hex;

const press = (name: string | RegExp) => desk.getByRole("button", { name, exact: true }).click();
const fitsWidth = (page: Page) => page.evaluate(() => document.documentElement.scrollWidth <= innerWidth);

const choose = (...lines: string[]) => upload(desk, market.file("bids.csv", lines));

async function rivalBids(account: string, lot: number, amountCents: bigint) {
  const sealer = market.sealer(today, account, await market.client.clock(), Careless);
  const entry = sealer.bid({ lot, amountCents, depositCents: 500_000n });
  assert.equal((await market.client.place(entry)).type, "acknowledged");
  return entry;
}

/** Returns a board that shows the auction. */
async function bidsAtTheDesk(name: string, close: string) {
  today = await market.list(name, close, LOTS);
  await desk.reload();
  await desk.getByRole("combobox", { name: "Auction" }).selectOption(today);
  await see(desk, "You have no bids in this auction.");
  await desk.getByLabel("Lot", { exact: true }).fill("north");
  await desk.keyboard.press("Tab");
  await desk.keyboard.type("1840,50\n");
  await see(desk, "Check before you send");
  await desk.locator("[aria-label=Confirm]:focus").waitFor();
  await desk.keyboard.press("Tab");
  await desk.keyboard.press("Enter");
  await row(desk, "north", "1,840.50", "Sealed").waitFor();
  await Promise.all([rivalBids("solar", 0, 184_050n), rivalBids("wind", 0, 600_000n), rivalBids("tidal", 2, 250_000n)]);

  // A process of the second shard sends the browser on to the first.
  const board = await market.open(market.board(2, 1));
  await row(board, "north", "Sealed").waitFor();
  assert.doesNotMatch(await board.locator("body").innerText(), /hydro|1,840/);
  return board;
}

/** Returns the best bid that stands. */
async function bidsFromTheClient(name: string, close: string) {
  today = await market.list(name, close, LOTS);
  const [best, , withdrawn] = await Promise.all([
    rivalBids("wind", 1, 230_000n),
    rivalBids("solar", 1, 229_999n),
    rivalBids("tidal", 1, 300_000n),
  ]);
  const withdrawal = market.sealer(today, "tidal", await market.client.clock()).withdrawal(withdrawn);
  assert.equal((await market.client.place(withdrawal)).type, "acknowledged");
  return best;
}

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4", "--shards", "2");
  await market.enrol(["hydro", ...RIVALS], "100000");
  tomorrow = await market.list("tomorrow", "+24h", LOTS);
  deskAddress = await market.desk("hydro");
  desk = await market.open(deskAddress);
});

afterEach(() => assert.deepEqual(market.faults.splice(0), []));
after(() => market.close());

test("the desk refuses a spreadsheet with a mistake, and says where it is", async () => {
  await choose("lot;amount", "north;1.200,50", "south;900");
  await see(desk, "row 3, column lot: tomorrow has no lot south");
  await see(desk, "You have no bids in this auction.");
});

test("the desk previews a spreadsheet, sends it once, and shows its text as text", async () => {
  const markup = "<img src=x onerror=alert(1)>";
  const file = ["Lot;Amount;Reference", `north;1.200,50;${markup}`, "coast;1100;"];
  await choose(...file);
  await press("Seal and send 2 bids");
  await see(desk, "verified receipt: 2 of 2 bids");
  await choose(...file);
  await see(desk, "there is nothing to send");
  assert.ok(await desk.getByRole("button", { name: "Seal and send 0 bids" }).isDisabled());
  await press("Cancel");
  await row(desk, "1,200.50", markup, "Sealed").waitFor();
  assert.equal(await row(desk, "Sealed").count(), 2);
  assert.equal(await desk.locator("img").count(), 0);
  await see(desk, "90,000.00");
});

test("the desk replaces and withdraws, and asks before a price outside the range", async () => {
  await press(/Change the bid .* on coast/);
  await desk.getByLabel("New amount").fill("4500");
  await press("Replace");
  await desk.getByLabel("I mean it").check();
  await press("Re-price 1 bid");
  await row(desk, "1,100.00", "Replaced").waitFor();
  await row(desk, "4,500.00", "Sealed").waitFor();
  await press(/Change the bid .* on north/);
  await press("Withdraw");
  await row(desk, "1,200.50", "Withdrawn").waitFor();
  await see(desk, "95,000.00");
});

test("the desk answers only its own page, with its token", async () => {
  const { origin, hash, port } = new URL(deskAddress);
  const authorization = `Bearer ${hash.slice(1)}`;
  const status = (headers: Record<string, string>) =>
    new Promise((resolve, reject) =>
      request(`${origin}/api/overview`, { headers }, (reply) => resolve(reply.resume().statusCode))
        .on("error", reject)
        .end(),
    );
  assert.equal(await status({ authorization, origin }), 200);
  assert.equal(await status({}), 401);
  assert.equal(await status({ authorization: `Bearer ${"0".repeat(32)}` }), 401);
  assert.equal(await status({ authorization, origin: "https://other.example" }), 403);
  assert.equal(await status({ authorization, origin: "null" }), 403);
  assert.equal(await status({ authorization, host: `other.example:${port}` }), 403);
  assert.equal(desk.url(), `${origin}/`);
  await see(await market.open(origin), "Open the whole address");
});

test("a bid typed at the desk is sealed, and wins on the board", async () => {
  const board = await beforeClose("today", 25, bidsAtTheDesk);
  await row(board, "north", "hydro", "1,840.50").waitFor();
  await row(board, "valley", "Unsold").waitFor();
  await board.getByRole("link", { name: "north" }).press("Enter");
  await see(board, "Sold to hydro for 1,840.50");
  await see(board, "a tie goes to the earliest acknowledgment");
  await see(board, "1 bid did not count: the amount was above the deposit");
  assert.equal(await board.locator("circle").count(), 3);
  await see(desk, "You won 1 lot and were charged 1,840.50");
});

test("pages fit a phone", async () => {
  const pages = {
    "": "Bidding",
    [`#/auctions/${today}`]: "Unsold",
    [`#/auctions/${today}/lots/0`]: "Revealed set",
    "#/auctions/00": "One from before a handover",
  };
  for (const [link, text] of Object.entries(pages)) {
    const board = await market.open(market.board() + link, PHONE);
    await see(board, text);
    assert.ok(await fitsWidth(board), link);
    await board.close();
  }
  await desk.setViewportSize(PHONE.viewport);
  assert.ok(await fitsWidth(desk));
});

test("the board shows nothing of a result that was tampered with", async () => {
  const board = await market.open(`${market.board()}#/auctions`);
  await board.route("**/result?*", async (route) => {
    const response = await route.fetch();
    const body = await response.body();
    body.write("solar", body.indexOf("hydro"));
    await route.fulfill({ response, body });
  });
  await board.locator(`a[href$="${today}"]`).click();
  await see(board, "does not verify");
  assert.equal(await board.getByText("solar").count(), 0);
  await board.close();
});

/** A validator's board on which it has changed what it says of every auction. */
async function lyingBoard(link: string, lie: Partial<AuctionInfo>): Promise<Page> {
  const board = await market.open(market.board() + link);
  await board.route("**/v1/auctions?from=*", async (route) => {
    const { auctions } = decode(Auctions, await (await route.fetch()).body());
    const lies = auctions.map((auction) => ({ ...auction, ...lie }));
    await route.fulfill({ body: Buffer.from(Auctions.encode({ auctions: lies, next: undefined })) });
  });
  await board.reload();
  return board;
}

test("the board shows no name or close that is not the listing's", async () => {
  for (const link of ["", `/${tomorrow}`, `/${tomorrow}/lots/0`]) {
    for (const lie of [{ name: "mirage" }, { closeNs: BigInt(Date.UTC(2099, 5)) * 1_000_000n }]) {
      const board = await lyingBoard(`#/auctions${link}`, lie);
      await see(board, "is not its listing's");
      assert.doesNotMatch(await board.locator("main").innerText(), /mirage|2099/);
      await board.close();
    }
  }
});

test("a validator's board says that a stage is that validator's word", async () => {
  const board = await lyingBoard(`#/auctions/${tomorrow}`, { stage: "cancelled", reason: "A lie" });
  await see(board, "Cancelled");
  await see(board, "The stage and the time are the word of validator-1 alone.");
  await board.close();
});

test("a reader's own board shows bids of every shard, and outlasts a validator", async (t) => {
  const address = await market.ownBoard();
  const board = await market.open(`${address}#/auctions/${today}/lots/0`);
  await see(board, "Sold to hydro for 1,840.50");
  await row(board, "wind", "Over deposit").waitFor();
  await see(board, "Your own machine serves this page");
  const signal = await market.freezer([1]);
  t.after(() => signal("SIGCONT"));
  signal("SIGSTOP");
  await board.goto(`${address}#/auctions/${tomorrow}`);
  await see(board, "3 of 4 validators reachable");
  await row(board, "north", "Sealed").waitFor();
  assert.doesNotMatch(await board.locator("body").innerText(), /this validator|alone/i);
  signal("SIGCONT");
  await see(board, "4 of 4 validators reachable");
  await board.close();
});

test("a board whose validator has gone silent says so once, and no longer claims a quorum", async () => {
  const board = await market.open(market.board());
  await see(board, "4 of 4 validators reachable");
  await board.context().setOffline(true);
  await see(board, "may be out of date");
  await board.getByRole("link", { name: "north" }).click();
  await board.waitForEvent("requestfailed", (request) => request.url().includes("/auctions/"));
  await see(board, "Unknown");
  assert.equal(await board.getByText("validators reachable").count(), 0);
  assert.equal(await board.getByText("not answering").count(), 1);

  await board.context().setOffline(false);
  await board.route("**/cluster.json", (route) => route.fulfill({ status: 503, body: "busy" }));
  await board.reload();
  await see(board, "status 503 for its cluster file");
  await board.close();
});

test("a board whose validator is back no longer says that it is not answering", async () => {
  const board = await market.open(`${market.board()}#/auctions/${tomorrow}`);
  await board.route("**/result?*", (route) => route.abort());
  await board.reload();
  await see(board, "Trying again");
  // An answer that the validator may put off never comes.
  await board.route("**/result?*", (route) =>
    route.request().url().endsWith("waitMs=0") ? route.continue() : undefined,
  );
  await board.waitForRequest("**/result?waitMs=10000");
  assert.equal(await board.getByText("not answering").count(), 0);
  await board.close();
});

test("a dead validator's board does not say what has happened since the close", async (t) => {
  const signal = await market.freezer([4]);
  t.after(() => signal("SIGCONT"));
  const { missed, board } = await beforeClose("missed", 12, async (name, close) => {
    signal("SIGCONT");
    const missed = await market.list(name, close, LOTS);
    const board = await market.open(`${market.board(4)}#/auctions/${missed}`);
    await row(board, "north", "Sealed").waitFor();
    signal("SIGSTOP");
    return { missed, board };
  });
  await market.client.result(missed);
  await see(board, "This page cannot tell what has happened since.");
  assert.doesNotMatch(await board.locator("main").innerText(), /sealed|record/i);
  signal("SIGCONT");
  await row(board, "north", "Unsold").waitFor();
  await board.close();
});

test("the board tells replaced, withdrawn, revoked and suspended bids apart, and a price sealed again keeps its tie", async () => {
  const auction = await beforeClose("lines", 30, async (name, close) => {
    const [robbed, barred] = [`robbed-${name}`, `barred-${name}`];
    await market.enrol([robbed, barred], "100000");
    const auction = await market.list(name, close, LOTS);
    const clock = await market.client.clock();
    const says = async (account: string, line: number, amountCents?: bigint) => {
      const sealer = market.sealer(auction, account, clock);
      const entry = amountCents
        ? sealer.bid({ lot: 0, line, amountCents, depositCents: 500_000n })
        : sealer.withdrawal({ lot: 0, line });
      assert.equal((await market.client.place(entry)).type, "acknowledged");
    };
    await says("solar", 1, 150_000n);
    await says("wind", 1, 170_000n);
    await says("wind", 1, 150_000n);
    await says("wind", 2, 200_000n);
    await says("wind", 2);
    await says("solar", 1, 150_000n);
    await Promise.all([says(robbed, 1, 400_000n), says(barred, 1, 400_000n)]);
    const { key } = JSON.parse(await market.gavel("account", "create", `${robbed}-new`, "--json"));
    await market.gavel("exchange", "change-key", robbed, key, "--revoke");
    await market.gavel("exchange", "suspend", barred);
    return auction;
  });
  const board = await market.open(`${market.board()}#/auctions/${auction}/lots/0`);
  await see(board, "Sold to solar for 1,500.00");
  await see(board, "Its price was first acknowledged at");
  await row(board, "solar", "1,500.00", "Sent again").waitFor();
  await row(board, "wind", "1,700.00", "Replaced").waitFor();
  await row(board, "wind", "2,000.00", "Withdrawn").waitFor();
  await row(board, "wind", "Withdrawal").waitFor();
  await row(board, "robbed", "Key revoked").waitFor();
  await row(board, "barred", "Account suspended").waitFor();
  assert.doesNotMatch(await board.locator("main").innerText(), /4,000/);
  await board.close();
});

test("a search ignores accents, and is still there on coming back from a lot", async () => {
  const lots = ["Tromsø", "Malmö", ..."abcdefgh"].map((lot) => `${lot},1000,5000,,`);
  const board = await market.open(`${market.board()}#/auctions/${await market.list("nordic", "+48h", lots)}`);
  await board.getByLabel("Search lots").fill("malmo");
  await row(board, "Malmö").waitFor();
  await board.getByLabel("Search lots").fill("tromso");
  await board.getByRole("link", { name: "Tromsø" }).click();
  await see(board, "Lot Tromsø");
  await board.goBack();
  assert.equal(await board.getByLabel("Search lots").inputValue(), "tromso");
  assert.equal(await row(board, "Sealed").count(), 1);
  await board.close();
});

test("the board says why an auction was cancelled, shows no steps to come, and leads to its next listing", async () => {
  const storm = await market.list("storm", "+1h", LOTS);
  await market.gavel("exchange", "cancel", "storm", "--reason", "<b>Gale</b>");
  const board = await market.open(`${market.board()}#/auctions/${storm}`);
  await see(board, "The exchange's reason: “<b>Gale</b>”");
  await row(board, "north", "Never opened").waitFor();
  assert.equal(await board.locator(".steps").count(), 0);
  const again = await market.list("storm", "+2h", LOTS);
  await board.getByRole("link", { name: "It was listed again" }).click();
  await row(board, "north", "Sealed").waitFor();
  assert.ok(board.url().endsWith(again));
  await board.close();
  await market.gavel("exchange", "cancel", again, "--reason", "Done");
});

test("the desk and the client bid at the first try when the close is far off", async () => {
  const board = await bidsAtTheDesk("typed", "+1h");
  await board.close();
  await market.gavel("exchange", "cancel", "typed", "--reason", "Done");
  await bidsFromTheClient("sent", "+1h");
  await market.gavel("exchange", "cancel", "sent", "--reason", "Done");
});

test("the client refuses a validator with another's TLS key", async () => {
  const [first, second] = market.cluster.members;
  assert.ok(first && second);
  const impostor = new Validator(market.cluster, pinned({ ...first, endpoints: second.endpoints }));
  await assert.rejects(impostor.status(0), /is not validator-1/);
});

test("the client's bid stays sealed without a quorum, and wins when it returns", async (t) => {
  const signal = await market.freezer([3, 4]);
  t.after(() => signal("SIGCONT"));
  const best = await beforeClose("stalled", 12, async (name, close) => {
    signal("SIGCONT");
    const best = await bidsFromTheClient(name, close);
    signal("SIGSTOP");
    return best;
  });
  const board = await market.open(`${market.board()}#/auctions/${today}/lots/1`);
  await see(await market.open(`${market.board()}#/auctions/${tomorrow}`), "this validator can give no receipt");
  await see(board, "It needs 1 more of: validator-3, validator-4.");
  // It would see the same if it were cut off, and the others had the result.
  for (const link of [`/${today}`, ""]) {
    const page = await market.open(`${market.board()}#/auctions${link}`);
    await row(page, link ? "north" : "stalled")
      .first()
      .waitFor();
    assert.doesNotMatch(await page.locator("main").innerText(), /sealed/i);
  }
  signal("SIGCONT");

  const { winner } = (await market.client.result(today))[1] ?? {};
  assert.deepEqual([winner?.slot, winner?.account, winner?.amount], [best.slot, "wind", 230_000n]);
  const rows = await market.client.rows(today, 1);
  assert.deepEqual(rows.map(({ status }) => status).sort(), ["applied", "lost", "withdrawn", "won"]);
  await see(board, "Sold to wind for 2,300.00");
  const late = market
    .sealer(today, "wind", await market.client.clock())
    .bid({ lot: 1, amountCents: 1n, depositCents: 2n });
  assert.deepEqual(await market.client.place(late), { type: "refused", reason: "closed" });
});

test("a search for 'sold' finds the lots that were sold, and no unsold one", async () => {
  const auction = await beforeClose("searched", 15, async (name, close) => {
    const id = await market.list(
      name,
      close,
      [..."abcdefghij"].map((lot) => `${lot},1000,5000,,`),
    );
    await market.bid("solar", id, "send", market.file("two.csv", ["lot,amount", "a,1100", "b,1200"]));
    return id;
  });
  const board = await market.open(`${market.board()}#/auctions/${auction}`);
  await row(board, "1,200.00").waitFor();
  await board.getByLabel("Search lots").fill("unsold");
  await row(board, "solar").first().waitFor({ state: "detached" });
  assert.equal(await row(board, "Unsold").count(), 8);
  await board.getByLabel("Search lots").fill("sold");
  await row(board, "solar").nth(1).waitFor({ timeout: 5_000 });
  assert.equal(await row(board, "Unsold").count(), 0);
});
