/** The desk in a capacity auction under a credit limit: curves, whole books and awards. */
import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import type { Page } from "playwright-core";
import { beforeClose } from "./deadline.ts";
import { Market } from "./market.ts";
import { button, NEW_AMOUNTS, NEW_BIDS, press, row, see, text, unsent, upload } from "./pages.ts";

const BOOK = "My whole book";
const LOTS = [
  "lot,quantity,reserve,minutes,delivery_start,border",
  "first,100,0.00,15,2027-03-02T00:00+01:00,DE>FR",
  "second,100,1.00,15,2027-03-02T00:15+01:00,DE>FR",
  "cable,,1.00,,,",
];

const market = new Market();
let address: string;

const book = (...lines: string[]) => market.file("book.csv", ["lot,amount,quantity,reference", ...lines]);

async function list(name: string, close: string) {
  const lots = market.file("lots.csv", LOTS);
  const terms = ["--name", name, "--close", close, "--collateral", "limit", "--allow=past,resale"];
  await market.gavel("exchange", "list", lots, ...terms);
  return (await market.client.auction(name)).id;
}

async function typeStep(desk: Page, lot: string, price: string, megawatts: string, isFurther = false) {
  await desk.getByLabel("Lot", { exact: true }).fill(lot);
  await desk.getByLabel("Price for each MWh").fill(price);
  await desk.getByLabel("Quantity (MW)").fill(megawatts);
  if (isFurther) {
    await desk.getByLabel("Add a further bid").check();
  }
  await press(desk, "Preview");
}

async function inAnOutage(act: () => Promise<void>) {
  const signal = await market.freezer([1, 2, 3, 4]);
  signal("SIGSTOP");
  try {
    await act();
  } finally {
    signal("SIGCONT");
  }
}

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["hydro", "solar"], "10000");
  address = await market.desk("hydro");
});

afterEach(() => market.endTest());
after(() => market.close());

test("a curve is typed, changed, re-priced and then replaced by a book, with no deposit", async () => {
  const desk = await market.openAt(await list("long", "+2h"), address);
  for (const [price, megawatts, reference] of [
    ["9", "30", "top"],
    ["8", "40", "base"],
  ] as const) {
    await desk.getByLabel("Lot", { exact: true }).fill("first");
    await desk.getByLabel("Price for each MWh").fill(price);
    await desk.getByLabel("Quantity (MW)").fill(megawatts);
    await desk.getByLabel("Your reference").fill(reference);
    await press(desk, "Preview");
    if (reference === "base") {
      await see(desk, "Beside your 30 MW at 9.00");
      await desk.getByLabel("I want both to stand").check();
    }
    await press(desk, "Seal and send 1 bid");
    await row(desk, `${megawatts} MW at ${price}.00`, "Sealed").waitFor();
  }
  await see(desk, "Your exposure is 140.00");
  await desk.getByLabel("Funds").getByText("9,860.00").waitFor();
  assert.doesNotMatch(await text(desk), /Deposit/);

  await press(desk, "Change the bid of 9.00 on first");
  await desk.getByLabel("New price").fill("20");
  await press(desk, "Replace");
  await see(desk, "The replacement for 30 MW at 20.00 on first");
  await see(desk, "Your exposure is 150.00");

  await upload(desk, book("first,7,45,base"), NEW_AMOUNTS);
  await press(desk, "Re-price 1 bid");
  await row(desk, "45 MW at 7.00", "Sealed").waitFor();

  await upload(desk, book("first,7,45,base", "second,3,,"), BOOK);
  await see(desk, /Row 3, column quantity/);
  await upload(desk, book("first,7,45,base", "second,3,20,"), BOOK);
  await row(desk, "30 MW at 20.00", "No bid", "Withdraw").waitFor();
  await press(desk, "Set the book of 2 bids");
  await see(desk, "Your book of 2 bids in long has a verified receipt");
  await see(desk, "Your exposure is 93.75");

  await upload(desk, book(), BOOK);
  await press(desk, "Set the book of 0 bids");
  await see(desk, "Your exposure is 0.00");
});

test("the free funds follow within seconds what a command bids, in any open auction", async () => {
  await market.enrol(["tidal"], "10000");
  const [shown, other] = [await list("shown", "+80m"), await list("other", "+85m")];
  const desk = await market.openAt(shown, await market.desk("tidal"));
  // The page's own reads are at least 45 s apart.
  const free = (funds: string) => desk.getByLabel("Funds").getByText(funds).waitFor({ timeout: 20_000 });
  await free("10,000.00");
  await market.bid("tidal", shown, "place", "cable", "400");
  await free("9,600.00");
  await market.bid(market.bareKey("tidal"), other, "place", "cable", "70");
  await free("9,530.00");
  await Promise.all([shown, other].map((id) => market.gavel("exchange", "cancel", id, "--reason", "Done")));
});

test("a curve's steps are listed together, the dearest first", async () => {
  const desk = await market.openAt(await list("sorted", "+70m"), address);
  const steps = async (table: string) =>
    (await desk.getByRole("table", { name: table }).innerText()).match(/(?<=MW at )\d+/g)?.join();
  await upload(desk, book("first,9,10,a", "second,50,10,", "first,100,10,b", "first,20,10,c"), BOOK);
  assert.equal(await steps("Preview"), "100,20,9,50");
  await press(desk, "Set the book of 4 bids");
  await row(desk, "9.00", "Sealed").waitFor();
  assert.match((await steps("Your bids")) ?? "", /100,20,9/);
  await market.gavel("exchange", "cancel", "sorted", "--reason", "Done");
});

test("an amendment shows at once, and a lot of 0 MW still takes a step", async () => {
  const auction = await list("amended", "+75m");
  const desk = await market.openAt(auction, address);
  await market.gavel("exchange", "amend", "amended", market.file("cut.csv", ["lot,offered_mw", "second,0"]));
  await see(desk, "The exchange has amended 1 lot: second to 0 MW. All bids stand.");
  await typeStep(desk, "second", "3", "5");
  await press(desk, "Seal and send 1 bid");
  await row(desk, "5 MW at 3.00", "Sealed").waitFor();
  await market.gavel("exchange", "cancel", "amended", "--reason", "Done");
});

test("the empty form is the one that most lots need", async () => {
  const lots = market.file("whole.csv", ["lot,quantity,reserve,minutes", "split,100,0,15", "a,,1,", "b,,1,"]);
  await market.gavel("exchange", "list", lots, "--name", "whole", "--close", "+1h", "--collateral", "limit");
  const desk = await market.openAt((await market.client.auction("whole")).id, address);
  await see(desk, "A curve is several rows");
  assert.equal(await desk.getByLabel("Price for each MWh").count(), 0);
  await desk.getByLabel("Lot", { exact: true }).fill("split");
  await desk.getByLabel("Price for each MWh").waitFor();
  await market.gavel("exchange", "cancel", "whole", "--reason", "Done");
});

test("an open dialog takes nothing from the step that another machine's book puts on its line", async () => {
  const auction = await list("moved", "+90m");
  await market.bid("hydro", auction, "set", book("first,30,10,", "first,20,20,", "first,10,90,"));
  const desk = await market.openAt(auction, address);
  await press(desk, "Change the bid of 20.00 on first");
  await desk.getByLabel("New price").fill("21");
  await market.bid(market.bareKey("hydro"), auction, "set", book("first,40,5,", "first,9,90,", "first,20,20,"));
  await see(desk, "That has changed since you opened this");
  assert.equal(await desk.getByLabel("New quantity").inputValue(), "20");
  assert.ok((await button(desk, "Replace").isDisabled()) && (await button(desk, "Withdraw").isDisabled()));
  await press(desk, "20 MW at 20.00");
  await press(desk, "Withdraw");
  assert.match(await desk.locator(".answer .bar").innerText(), /^The withdrawal of 20 MW at 20.00/);
  assert.deepEqual(await market.standing("hydro", auction), ["first 40.00", "first 9.00"]);
  await market.gavel("exchange", "cancel", "moved", "--reason", "Done");
});

test("nor does it withdraw that step before the page has heard of the book, though it may one that the book left", async () => {
  const auction = await list("unheard", "+95m");
  const numbered = (...rows: string[]) => market.file("lines.csv", ["lot,amount,quantity,line", ...rows]);
  await market.bid("hydro", auction, "set", numbered("first,35,70,1", "first,25,50,2", "second,8,10,1"));
  const desk = await market.openAt(auction, address);
  await press(desk, "Change the bid of 25.00 on first");
  await desk.route(/\/(bids\?|pulse)/, () => {});
  const steps = ["first,45,10,1", "first,35,70,2", "first,25,50,3", "second,8,10,1"];
  await market.bid(market.bareKey("hydro"), auction, "set", numbered(...steps));
  await press(desk, "Withdraw");
  await see(desk, /^Nothing was sent or stored.*on first have changed/s);
  assert.equal(await desk.getByLabel("Confirm").count(), 0);
  await press(desk, "Change the bid of 8.00 on second");
  await desk.getByLabel("New price").fill("7");
  await press(desk, "Replace");
  await see(desk, "The replacement for 10 MW at 7.00 on second");
  assert.deepEqual(await market.standing("hydro", auction), [
    "first 25.00",
    "first 35.00",
    "first 45.00",
    "second 7.00",
  ]);
  await market.gavel("exchange", "cancel", "unheard", "--reason", "Done");
});

test("nor does it change another step if an earlier book lands only afterwards", async () => {
  const auction = await list("landing", "+97m");
  await market.bid("hydro", auction, "set", book("first,30,10,", "first,20,20,", "first,10,30,"));
  const desk = await market.openAt(auction, address);
  const sealer = market.sealer(auction, "hydro", await market.client.clock());
  const step = (price: bigint, megawatts: number) => ({ lot: 0, amountCents: price, megawatts, depositCents: 0n });

  const shorter = sealer.book([step(2000n, 20), step(1000n, 30)]);
  await press(desk, "Change the bid of 20.00 on first");
  await press(desk, "Withdraw");
  await see(desk, /^The withdrawal of 20 MW at 20.00.*verified receipt/);
  assert.equal((await market.client.placeSet(shorter)).type, "acknowledged");
  assert.deepEqual(await market.standing("hydro", auction), ["first 10.00"]);

  await row(desk, "10 MW at 30.00", "Sealed").waitFor({ state: "detached" });
  await market.client.lines(sealer);
  const longer = sealer.book([step(4000n, 5), step(3000n, 10), step(2000n, 20), step(1000n, 30)]);
  await press(desk, "Change the bid of 10.00 on first");
  await desk.getByLabel("New price").fill("15");
  await press(desk, "Replace");
  await see(desk, /^The replacement for 30 MW at 15.00.*verified receipt/);
  assert.equal((await market.client.placeSet(longer)).type, "acknowledged");
  const standing = ["first 15.00", "first 20.00", "first 30.00", "first 40.00"];
  assert.deepEqual(await market.standing("hydro", auction), standing);
  const lines = (await market.client.lines(sealer)).filter(({ state }) => state === "stands");
  assert.deepEqual(lines.map(({ top }) => `${top.line}: ${top.amountCents}`).sort(), [
    "1: 4000",
    "2: 3000",
    "3: 2000",
    "4: 1500",
  ]);
  await market.gavel("exchange", "cancel", "landing", "--reason", "Done");
});

test("the preview of a book says which unnamed steps would rank anew", async () => {
  const auction = await list("ranked", "+97m");
  await market.bid("hydro", auction, "set", book("first,30,10,", "first,20,20,", "second,5,5,"));
  const desk = await market.openAt(auction, address);
  await upload(desk, book("first,20,20,", "second,5,5,"), BOOK);
  await see(desk, "1 unchanged step will move to another line and rank anew in a tie, on first.");
  await row(desk, "20 MW at 20.00", "ranks anew").waitFor();
  await press(desk, "Set the book of 2 bids");
  await see(desk, /Your book of 2 bids.*receipt.\s+It withdrew 10 MW at 30.00 on first.\s+1 .*rank anew/s);
  await market.gavel("exchange", "cancel", "ranked", "--reason", "Done");
});

test("a new price in an outage keeps the megawatts of the change before it", async () => {
  const auction = await list("cut", "+100m");
  await market.bid("hydro", auction, "set", book("first,30,70,"));
  const desk = await market.openAt(auction, address);
  await press(desk, "Change the bid of 30.00 on first");
  await desk.getByLabel("New price").fill("30");
  await desk.getByLabel("New quantity").fill("10");
  await inAnOutage(async () => {
    await press(desk, "Replace");
    await unsent(desk, "to 10 MW at 30").waitFor();
    await press(desk, "Change the bid of 30.00 on first");
    assert.equal(await desk.getByLabel("New quantity").inputValue(), "10");
    await see(desk, "You have since changed it to 10 MW at 30.");
    await desk.getByLabel("New price").fill("12");
    await press(desk, "Replace");
    await unsent(desk, "to 10 MW at 12").waitFor();
  });
  await row(desk, "10 MW at 12.00", "Sealed").waitFor();
  await market.gavel("exchange", "cancel", "cut", "--reason", "Done");
});

test("a change that the trader's next one has overridden is not left as a failure", async () => {
  const auction = await list("twice", "+100m");
  await market.bid("hydro", auction, "set", book("first,30,70,"));
  const desk = await market.openAt(auction, address);
  // The desk answers so if the second change is stored before the first is read back, which a test cannot time.
  await desk.evaluate(`{
    const parse = JSON.parse;
    JSON.parse = (text) => {
      const said = parse(text);
      return said.conclusion && said.rows[0].step.amount === "20.00"
        ? { ...said, conclusion: "needs_attention", rows: [{ ...said.rows[0], verdict: "overridden" }] }
        : said;
    };
  }`);
  for (const [from, to, said] of [
    ["30.00", "20", "Not re-priced"],
    ["20.00", "12", "The replacement for 70 MW at 12.00"],
  ] as const) {
    await press(desk, `Change the bid of ${from} on first`);
    await desk.getByLabel("New price").fill(to);
    await press(desk, "Replace");
    await see(desk, said);
  }
  await desk.getByText("Not re-priced").waitFor({ state: "detached" });
  await market.gavel("exchange", "cancel", "twice", "--reason", "Done");
});

test("in an outage no step takes the line of one that a waiting file places", async () => {
  const auction = await list("queued", "+101m");
  await market.bid("hydro", auction, "place", "cable", "5");
  const desk = await market.openAt(auction, address);
  await row(desk, "cable", "Sealed").waitFor();
  await inAnOutage(async () => {
    await upload(desk, book("first,30,10,", "first,25,60,", "first,10,10,"), BOOK);
    await press(desk, "Set the book of 3 bids");
    await upload(desk, book("second,31,10,", "second,26,60,"), NEW_BIDS);
    await press(desk, "Seal and send 2 bids");
    for (const lot of ["second", "first"]) {
      await typeStep(desk, lot, "5", "1", true);
      await press(desk, "Seal and send 1 bid");
    }
    await upload(desk, market.file("line.csv", ["lot,amount,quantity,line", "second,4,1,2"]), NEW_BIDS);
    await press(desk, "Seal and send 1 bid");
    await see(desk, "Not sent yet: 5 instructions");
  });
  await see(desk, "Line 2 of second has your bid of 60 MW at 26.00");
  assert.deepEqual(await market.standing("hydro", auction), [
    ...["10", "25", "30", "5"].map((price) => `first ${price}.00`),
    ...["26", "31", "5"].map((price) => `second ${price}.00`),
  ]);
  await market.gavel("exchange", "cancel", "queued", "--reason", "Done");
});

test("in an outage the dialog and the preview go by what waits, which is listed by its step", async () => {
  const auction = await list("behind", "+102m");
  await market.bid("hydro", auction, "set", book("first,30,70,base", "first,20,50,peak"));
  const desk = await market.openAt(auction, address);
  await row(desk, "peak", "Sealed").waitFor();
  await inAnOutage(async () => {
    await upload(desk, book("first,30,10,base"), NEW_AMOUNTS);
    await press(desk, "Re-price 1 bid");
    await press(desk, "Change the bid of 30.00 on first");
    assert.equal(await desk.getByLabel("New quantity").inputValue(), "10");
    await desk.getByLabel("New price").fill("25");
    await press(desk, "Replace");

    await press(desk, "Change the bid of 20.00 on first");
    await press(desk, "Withdraw");
    await see(desk, "Not sent yet: 3 instructions");
    await desk.reload();
    await unsent(desk, "Withdraw 50 MW at 20.00 from first").waitFor();
    await press(desk, "Change the bid of 20.00 on first");
    await see(desk, "Your withdrawal of this bid is not sent yet");
    assert.ok(await button(desk, "Replace").isDisabled());
    await press(desk, "Keep it");

    await typeStep(desk, "second", "400", "1");
    await press(desk, "Seal and send 1 bid");
    await typeStep(desk, "second", "40", "1");
    await see(desk, "A new bid cannot correct it");
    assert.ok(await button(desk, "Seal and send 1 bid").isDisabled());
    await press(desk, "Drop: Bid 1 MW at 400 on second");
    await press(desk, "Seal and send 1 bid");
    await unsent(desk, "Bid 1 MW at 40 on second").waitFor();
  });
  await row(desk, "1 MW at 40.00", "Sealed").waitFor();
  await row(desk, "10 MW at 25.00", "Sealed").waitFor();
  assert.deepEqual(await market.standing("hydro", auction), ["first 25.00", "second 40.00"]);
  await market.gavel("exchange", "cancel", "behind", "--reason", "Done");
});

test("the TypeScript client calls the cheapest bids unfunded once the exposure exceeds the funds", async () => {
  const auction = await list("limited", "+1h");
  const { client } = market;
  const sealer = market.sealer(auction, "solar", await client.clock());
  // The exposures are 12 MW at 7.01 for a quarter of an hour, 1 MW of the same rounded up, and 50.00: 72.79 in all.
  for (const draft of [
    { lot: 0, line: 1, amountCents: 701n, megawatts: 7 },
    { lot: 1, line: 1, amountCents: 701n, megawatts: 1 },
    { lot: 0, line: 2, amountCents: 900n, megawatts: 5 },
    { lot: 2, line: 1, amountCents: 5000n },
  ]) {
    assert.equal((await client.place(sealer.bid({ ...draft, depositCents: 0n }))).type, "acknowledged");
  }
  assert.match(await market.bid("solar", auction, "list"), /exposure is 72\.79/);
  const states = async (cents: bigint) => (await client.lines(sealer, cents)).map(({ state }) => state).join();
  assert.equal(await states(7279n), "stands,stands,stands,stands");
  assert.equal(await states(7278n), "stands,unfunded,stands,stands");
  assert.equal(await states(7102n), "unfunded,unfunded,stands,stands");
  await client.place(sealer.bid({ lot: 2, line: 2, amountCents: 1n, depositCents: 0n, writeOnly: true }));
  await assert.rejects(states(7279n), /exposure is not known/);
  await client.place(sealer.withdrawal({ lot: 2, line: 2 }));
  assert.equal(await states(7279n), "stands,stands,stands,stands,withdrawn");
});

test("awards have the MW that were won, the clearing price, the delivery and the charge", async () => {
  const desk = await beforeClose("day", 20, async (name, close) => {
    const auction = await list(name, close);
    await market.bid("solar", auction, "set", book("first,4,5,", "second,9,100,"));
    // The rival changes its book from TypeScript, so the awards also show that such a set counts.
    const { client } = market;
    const sealer = market.sealer(auction, "solar", await client.clock());
    assert.deepEqual(
      (await client.lines(sealer)).map(({ top, state }) => [top.lot, top.megawatts, state]),
      [
        [0, 5, "stands"],
        [1, 100, "stands"],
      ],
    );
    const steps = [1, 2].map((line) => ({ lot: 0, line, amountCents: 1000n, megawatts: 25, depositCents: 0n }));
    assert.equal((await client.placeSet(sealer.set(steps, [{ lot: 1, line: 1 }]))).type, "acknowledged");
    const page = await market.openAt(auction, address);
    await see(page, "Quantity (MW)");
    await upload(page, book("first,9,31,top", "first,5.01,40,base", "second,3,20,", "cable,50,,"), BOOK);
    await press(page, "Set the book of 4 bids");
    await see(page, "has a verified receipt");
    await press(page, "Change the bid of 50.00 on cable");
    return page;
  });
  await desk.getByRole("dialog").getByText("Bidding has ended, so this bid can no longer be changed").waitFor();
  await press(desk, "Keep it");
  await see(desk, "You won on 3 lots and were charged 117.63");
  await row(desk, "first", "DE>FR", "2027-03-02 00:00+01:00, 15 min", "50 of 71", "5.01", "62.63").waitFor();
  await row(desk, "second", "20 of 20", "1.00", "5.00").waitFor();
  await row(desk, "cable", "Whole lot", "50.00").waitFor();
  await row(desk, "base", "Won 19 of 40 MW").waitFor();

  const shown = await desk.getByRole("combobox", { name: "Auction" }).inputValue();
  await market.gavel("exchange", "curtail", shown, market.file("cut.csv", ["lot,offered_mw", "first,60"]));
  await see(desk, "The exchange has curtailed 1 lot that you won on, which refunds 25.05.");
  await see(desk, "After that the auction costs you 92.58.");
  await row(desk, "first", "50 of 71", "62.63", "30", "25.05", "37.58").waitFor();
  await desk.setViewportSize({ width: 340, height: 740 });
  const headings = desk.getByLabel("Your awards").getByRole("columnheader");
  assert.deepEqual(await headings.allTextContents(), ["Lot", "MW left", "Net cost"]);
  const last = await headings.last().boundingBox();
  assert.ok(last && last.x + last.width <= 340);
});
