// Gives the oracle's commands through the client: a line of JSON in, and one out. See docs/oracle.md.
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { type Fate, readSeed, Sealer } from "../src/client/index.ts";
import { connect } from "../src/client/node.ts";

type Row = { lot: string } & Partial<Record<"amount" | "quantity" | "reference" | "line", string>>;
type Command = { verb: "set" | "place" | "withdraw" | "list"; rows: Row[] };

const DEPOSIT_CENTS = 1_000_000n;
const VERDICTS = { acknowledged: "confirmed", refused: "failed", unknown: "unconfirmed" };

const [clusterFile, folder, name] = process.argv.slice(2) as [string, string, string];
const { cluster, client } = await connect(clusterFile);

function newestSeed(): Uint8Array {
  const keys = readdirSync(folder).filter((file) => file.startsWith("key-"));
  return readSeed(readFileSync(join(folder, `key-${keys.length}.json`), "utf8"));
}

async function send({ verb, rows }: Command, sealer: Sealer, lots: string[]): Promise<Fate | undefined> {
  const bids = rows.map(({ lot, amount = "0", quantity = "0", reference, line }) => ({
    lot: lots.indexOf(lot),
    amountCents: BigInt(amount) * 100n,
    megawatts: Number(quantity),
    depositCents: DEPOSIT_CENTS,
    reference,
    line: line ? Number(line) : undefined,
  }));
  const [bid] = bids;
  await client.lines(sealer);
  if (verb === "set") {
    return client.placeSet(sealer.book(bids));
  }
  return (
    bid && client.place(verb === "place" ? sealer.bid(bid) : sealer.withdrawal({ lot: bid.lot, line: bid.line ?? 1 }))
  );
}

async function give(command: Command): Promise<object> {
  const { id } = await client.auction(name);
  const lots = (await client.listing(id)).lots.map((lot) => lot.name);
  const sealer = new Sealer(cluster, id, name, newestSeed(), await client.clock());
  const fate = await send(command, sealer, lots);
  const bids = (await client.lines(sealer)).map(({ top, state }) => ({
    lot: lots[top.lot],
    amount: Number(top.amountCents ?? 0) / 100,
    quantity: top.megawatts,
    line: top.line,
    slot: top.slot,
    state: state === "stands" ? "acknowledged" : state,
  }));
  return { verdict: VERDICTS[fate?.type ?? "acknowledged"], bids };
}

for await (const line of createInterface(process.stdin)) {
  console.log(JSON.stringify(await give(JSON.parse(line))));
}
