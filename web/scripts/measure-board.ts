/**
 * Holds an auction of 2,000 lots, and times the board from a cold cache until it has verified and shown the results.
 * Given a folder, it also saves a picture of each page there. Usage: npm run measure -- [VALIDATORS] [FOLDER]
 */
import { join } from "node:path";
import type { Page } from "playwright-core";
import { Market } from "../test/market.ts";

const [validators = "4", pictures] = process.argv.slice(2);
const LOTS = 2_000;
const LOADS = 7;
const ACCOUNTS = ["alpine-hydro", "baltic-wind", "delta-gas", "fjord-power", "helios", "polder-grid"];
const REGIONS = ["north", "coast", "valley", "delta", "uplands"];
const DESKTOP = { width: 1200, height: 860 };
const PHONE = { width: 375, height: 760 };
/** The processor's slowdown, and the network. */
const DEVICES = {
  "this machine": { rate: 1, latency: 0, bytesPerS: -1 },
  "4x slower processor, 20 Mbit/s, 40 ms": { rate: 4, latency: 40, bytesPerS: 2_500_000 },
};

const market = new Market();
const lotName = (lot: number) => `${REGIONS[lot % REGIONS.length]}-${String(1 + Math.floor(lot / 5)).padStart(3, "0")}`;
const worth = (lot: number) => 900 + ((lot * 7919) % 2_200);
const price = (lot: number) => (worth(lot) * (0.6 + 0.3 * (Math.random() + Math.random()))).toFixed(2);

/** A bid on every other lot, and 100 on the first, which so has an average lot's 600. */
function bidFile(account: string): string {
  const lots = Array.from({ length: LOTS }, (_, lot) => lot).filter(() => Math.random() < 0.5);
  return market.file(`${account}.csv`, [
    "lot,amount",
    ...[...lots, ...Array(100).fill(0)].map((lot) => `${lotName(lot)},${price(lot)}`),
  ]);
}

async function picture(page: Page, name: string, shows: string): Promise<void> {
  await page.getByText(shows).first().waitFor();
  if (pictures) {
    await page.setViewportSize(PHONE);
    await page.screenshot({
      path: join(pictures, `${name}-phone.png`),
      fullPage: true,
      clip: { x: 0, y: 0, ...PHONE, height: 1_300 },
    });
    await page.setViewportSize(DESKTOP);
    await page.screenshot({ path: join(pictures, `${name}.png`) });
  }
}

async function loadMs(
  address: string,
  selector: string,
  { rate, latency, bytesPerS }: (typeof DEVICES)["this machine"],
) {
  const page = await market.open("about:blank", { viewport: DESKTOP });
  const tools = await page.context().newCDPSession(page);
  await tools.send("Emulation.setCPUThrottlingRate", { rate });
  const network = { offline: false, latency, downloadThroughput: bytesPerS, uploadThroughput: bytesPerS };
  await tools.send("Network.enable");
  await tools.send("Network.emulateNetworkConditions", network);
  await page.goto(address, { waitUntil: "commit" });
  await page.evaluate(
    `new Promise(function look(found) { document.querySelector("${selector}") ? found() : requestAnimationFrame(() => look(found)); })`,
  );
  const ms = await page.evaluate<number>("new Promise((done) => requestAnimationFrame(() => done(performance.now())))");
  await page.close();
  return Math.round(ms);
}

try {
  await market.gavel("cluster", "up", "--validators", validators);
  await market.enrol(ACCOUNTS, "8000000");
  const lots = Array.from({ length: LOTS }, (_, lot) => `${lotName(lot)},${Math.round(worth(lot) * 0.8)},5000,,`);
  const auction = await market.list("2027-03-01", "+30s", lots);
  const [own = "", ...others] = ACCOUNTS;
  const board = await market.open(market.board());
  const desk = await market.open(await market.desk(own));
  await picture(board, "sealed", "Sealed");
  await desk.getByLabel("Drop a CSV").setInputFiles(bidFile(own));
  await picture(desk, "preview", "Check before you send");
  await desk.getByRole("button", { name: "Seal and send" }).click();
  await picture(desk, "desk", "Change");
  await desk.getByRole("button", { name: "Change" }).first().click();
  await picture(desk, "change", "New amount");
  await desk.keyboard.press("Escape");
  for (const account of others) {
    await market.gavel("bid", "send", bidFile(account), "--account", account);
  }
  await picture(board, "board", "Settled");
  await picture(desk, "winnings", "You won");
  await board.getByRole("link", { name: lotName(0) }).click();
  await picture(board, "lot", "Revealed set");
  await board.getByRole("link", { name: "All auctions" }).click();
  await picture(board, "auctions", "Latest first");

  const pages = { "all results": ["", "table[aria-label=Results]"], "a lot of 600 bids": ["/lots/0", "circle"] };
  for (const [name, [link, selector = ""]] of Object.entries(pages)) {
    for (const [device, limits] of Object.entries(DEVICES)) {
      const times: number[] = [];
      while (times.length < LOADS) {
        times.push(await loadMs(`${market.board()}#/auctions/${auction}${link}`, selector, limits));
      }
      times.sort((a, b) => a - b);
      console.log(`${name}, ${device}: median ${times[LOADS >> 1]} ms, from ${times[0]} to ${times.at(-1)}`);
    }
  }
} finally {
  await market.close();
}
