/** The desk when an outage begins after its entries were sealed, so that they may or may not count. */
import assert from "node:assert/strict";
import { readdirSync, statSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import type { Hex } from "../src/client/index.ts";
import { Market } from "./market.ts";
import { press, row, see, text, upload, WITHDRAWALS } from "./pages.ts";

/** So many that the validators are stopped long before the last has its receipt. */
const LOTS = Array.from({ length: 5_000 }, (_, at) => `lot-${at}`);
const ENTRY_BYTES = 300;

const market = new Market();
let auction: Hex;
let signal: Awaited<ReturnType<Market["freezer"]>>;

const file = (amount: string) => market.file("bids.csv", ["lot,amount", ...LOTS.map((lot) => `${lot},${amount}`)]);

const folderBytes = (account: string) =>
  readdirSync(join(market.dir, account), { recursive: true, encoding: "utf8" })
    .map((name) => statSync(join(market.dir, account, name), { throwIfNoEntry: false })?.size ?? 0)
    .reduce((all, size) => all + size, 0);

/** Confirms the preview, and stops every validator once the desk has stored the entries. */
async function sendIntoAnOutage(desk: Page, account: string, button: RegExp) {
  await see(desk, "Check before you send");
  const before = folderBytes(account);
  const pressed = press(desk, button);
  const deadline = AbortSignal.timeout(60_000);
  while (folderBytes(account) < before + LOTS.length * ENTRY_BYTES) {
    deadline.throwIfAborted();
    await sleep(2);
  }
  signal("SIGSTOP");
  await pressed;
}

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["hydro", "solar"], "1000000");
  auction = await market.list(
    "day",
    "+1h",
    LOTS.map((lot) => `${lot},1,100,,`),
  );
  signal = await market.freezer([1, 2, 3, 4]);
});

after(async () => {
  await market.close();
  assert.deepEqual(market.faults, []);
});

test("withdrawals with no receipt are not called withdrawn, and the desk sends them again", async (t) => {
  t.after(() => signal("SIGCONT"));
  await market.bid("hydro", auction, "send", file("50"));
  const desk = await market.openAt(auction, await market.desk("hydro"));
  await upload(desk, file(""), WITHDRAWALS);
  await sendIntoAnOutage(desk, "hydro", /^Withdraw/);
  await row(desk, "Sealed, withdrawal pending").first().waitFor();
  await see(desk, "may still win at its old amount");
  await see(desk, /^Not withdrawn yet in day: lot-/);
  assert.doesNotMatch(await text(desk), /^Withdrawn in|Not sent yet/m);

  // The request has given up, so only the desk itself can send them again.
  signal("SIGKILL");
  await market.gavel("cluster", "up");
  signal = await market.freezer([1, 2, 3, 4]);
  await see(desk, "now has its answer");
  assert.deepEqual(await market.standing("hydro", auction), []);
  await desk.close();
});

test("that a book will never count stays on the page through typing, a preview and the end of the outage", async (t) => {
  t.after(() => signal("SIGCONT"));
  const desk = await market.openAt(auction, await market.desk("solar"));
  await market.bid("solar", auction, "place", "lot-0", "20");
  await row(desk, "lot-0", "Sealed").waitFor();
  await upload(desk, file("60"), "My whole book");
  await sendIntoAnOutage(desk, "solar", /^Set the book/);
  await see(desk, /^That book will never count/);
  signal("SIGCONT");
  await desk.getByText("lost their quorum").waitFor({ state: "detached" });
  await upload(desk, market.file("one.csv", ["lot,amount", "lot-1,30"]));
  await press(desk, "Cancel");
  await desk.getByLabel("Lot", { exact: true }).press("l");
  assert.match(await text(desk), /That book will never count/);
  assert.deepEqual(await market.standing("solar", auction), ["lot-0 20.00"]);
});
