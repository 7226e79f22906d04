/** Three people at one desk, each with a page of its own. */
import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { Market } from "./market.ts";
import { button, drop, press, row, see, upload } from "./pages.ts";

const LOTS = [
  "lot,quantity,reserve,minutes,delivery_start,border",
  "DE-FR-1,100,0.00,60,2099-03-02T00:00+01:00,DE>FR",
  "DE-FR-10,400,0.00,60,2099-03-02T09:00+01:00,DE>FR",
  "NO-DK-1,100,0.00,60,2099-03-02T00:00+01:00,NO>DK",
];
const MARKUP = "<img src=x onerror=alert(1)>";

const market = new Market();
const book = (...lines: string[]) => market.file("book.csv", ["lot,amount,quantity,reference", ...lines]);
const firm = (...words: string[]) => market.gavel("firm", ...words, "--account", "hydro");

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["hydro"], "100000");
  await market.gavel(
    "exchange",
    "list",
    market.file("lots.csv", LOTS),
    "--name=day",
    "--close=+2h",
    "--collateral=limit",
  );
});

afterEach(() => market.endTest());
after(() => market.close());

test("each sets a border's book, and all see the curves and who did what", async () => {
  await firm("add", "anna", "--right", "trade", "--border", "DE>FR");
  await firm("add", "bert", "--right", "trade");
  await firm("add", "rita", "--right", "read");
  const { id } = await market.client.auction("day");
  const owner = await market.openAt(id, await market.desk("hydro"));
  const pageOf = async (name: string) =>
    market.openAt(id, (await owner.getByLabel("Users").getByRole("row", { name }).locator("code").textContent()) ?? "");
  const [anna, bert, rita] = [await pageOf("anna"), await pageOf("bert"), await pageOf("rita")];

  await bert.getByLabel("Drop a CSV").setInputFiles(book("NO-DK-1,12,80,north", "NO-DK-1,4,60,spare"));
  await bert.getByLabel("NO>DK").check();
  await press(bert, "My book for NO>DK");
  await press(bert, "Set the book of 2 bids");
  await see(bert, "Your book of 2 bids in day has a verified receipt");
  await bert.getByLabel("Drop a CSV").setInputFiles(book("DE-FR-1,12,80,"));
  await bert.getByLabel("DE>FR").check();
  assert.equal(await bert.getByLabel("NO>DK").isChecked(), false);
  await press(bert, "Cancel");

  await see(anna, "anna may trade only on DE>FR");
  await upload(anna, book("NO-DK-1,1,1,"), "My book for DE>FR");
  await see(anna, 'which has no lot "NO-DK-1"');
  const rows = [`DE-FR-1,30,20,${MARKUP}`, "DE-FR-1,8.50,45,base", "DE-FR-1,21,30,mid", "DE-FR-10,1200,5,"];
  await upload(anna, book(...rows), "My book for DE>FR");
  await see(anna, "other borders stay as they are");
  await press(anna, "Set the book of 4 bids");
  await row(anna, "NO-DK-1", "80 MW at 12.00", "Sealed").waitFor();
  await button(anna, "Change the bid of 8.50 on DE-FR-1").waitFor();
  assert.equal(await button(anna, /Change the bid .* on NO-DK-1/).count(), 0);

  const curve = "20 MW at 30.00, 20 MW in all; 30 MW at 21.00, 50 MW in all; 45 MW at 8.50, 95 MW in all";
  await rita.getByRole("img", { name: `The curve on DE-FR-1: ${curve}` }).waitFor();
  await row(rita, "anna", "set", MARKUP, "confirmed").waitFor();
  assert.equal(await rita.locator("img, form, [aria-label=Users]").count(), 0);
  if (process.env.SCREENSHOT) {
    await anna.screenshot({ path: process.env.SCREENSHOT, fullPage: true });
  }

  await press(anna, "Change the bid of 8.50 on DE-FR-1");
  await press(anna, "Withdraw");
  await row(rita, "anna", "withdraw", "DE-FR-1 45 MW at 8.50 (base)", "confirmed").waitFor();

  await firm("remove", "anna");
  await upload(anna, book(), "My book for DE>FR");
  await see(anna, "ends if its user is removed");
});

test("a bid document is sent, and its acknowledgement saved", async () => {
  const [trader, exchange, from, to] = ["11XHYDRO-------N", "11XVELTGRID----B", "10YNORTH-------T", "10YSOUTH-------5"];
  const lots = market.file("lots.csv", [
    LOTS[0] ?? "",
    `${from}_${to}_20990301T2300Z_60,100,0.00,60,2099-03-01T23:00Z,${from}>${to}`,
  ]);
  await market.gavel("exchange", "list", lots, "--name=iec", "--close=+2h", "--collateral=limit");
  await market.gavel("account", "eic", trader, "--exchange", exchange, "--account", "hydro");
  const desk = await market.openAt((await market.client.auction("iec")).id, await market.desk("hydro"));
  const hour = "<start>2099-03-01T23:00Z</start><end>2099-03-02T00:00Z</end>";
  const coded = (name: string, eic: string) => `<${name}.mRID codingScheme="A01">${eic}</${name}.mRID>`;
  await drop(
    desk,
    "bids.xml",
    '<Bid_MarketDocument xmlns="urn:iec62325.351:tc57wg16:451-3:biddocument:7:1">',
    "<mRID>D1</mRID><revisionNumber>1</revisionNumber><type>A24</type>",
    `${coded("receiver_MarketParticipant", exchange)}<period.timeInterval>${hour}</period.timeInterval>`,
    coded("subject_MarketParticipant", trader),
    "<Bid_TimeSeries><mRID>base</mRID><auction.mRID>iec</auction.mRID><businessType>A42</businessType>",
    coded("in_Domain", to) + coded("out_Domain", from),
    "<quantity_Measurement_Unit.name>MAW</quantity_Measurement_Unit.name><currency_Unit.name>EUR</currency_Unit.name>",
    "<price_Measurement_Unit.name>MWH</price_Measurement_Unit.name><divisible>A01</divisible><blockBid>A02</blockBid>",
    `<Period><timeInterval>${hour}</timeInterval><resolution>PT60M</resolution>`,
    "<Point><position>1</position><quantity>10</quantity><price.amount>7.50</price.amount></Point>",
    "</Period></Bid_TimeSeries></Bid_MarketDocument>",
  );
  await press(desk, "My whole book");
  await press(desk, "Set the book of 1 bid");
  const [saved] = await Promise.all([
    desk.waitForEvent("download"),
    desk.getByText("Save the acknowledgement").click(),
  ]);
  assert.match((await (await saved.createReadStream()).toArray()).join(""), /<code>A01<\/code>/);
  await row(desk, "10 MW at 7.50", "Sealed").waitFor();
});
