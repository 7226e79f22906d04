/** Times a book, and its list, from this client on a cluster on this machine. Arguments: the rows (10000), and the validators (4). */
import assert from "node:assert/strict";
import { Market } from "../test/market.ts";

const [rows = 10_000, validators = 4] = process.argv.slice(2).map(Number);
const LOTS = 2_000;
const market = new Market();

async function timed<T>(what: string, work: () => T | Promise<T>): Promise<T> {
  const start = performance.now();
  const result = await work();
  console.log(`${what}: ${Math.round(performance.now() - start)} ms`);
  return result;
}

await market.gavel("cluster", "up", "--validators", String(validators));
try {
  await market.enrol(["wind"], "1000000000");
  await market.gavel("exchange", "allow", market.file("allowances.csv", ["account,bids", `wind,${4 * rows}`]));
  const lots = Array.from({ length: LOTS }, (_, lot) => `lot-${lot},1,200,,`);
  const auction = await market.list("day", "+1h", lots);
  const { client } = market;
  const sealer = market.sealer(auction, "wind", await client.clock());
  const bids = Array.from({ length: rows }, (_, at) => ({
    lot: at % LOTS,
    reference: `r${at}`,
    amountCents: BigInt(100 + Math.floor(Math.random() * 10_000)),
    depositCents: 20_000n,
  }));
  const book = await timed("sealing", () => sealer.book(bids));
  assert.equal((await timed("placing", () => client.placeSet(book))).type, "acknowledged");
  const lines = await timed("listing", () => market.client.lines(market.sealer(auction, "wind")));
  assert.equal(lines.filter(({ state }) => state === "stands").length, rows);
} finally {
  await market.close();
}
