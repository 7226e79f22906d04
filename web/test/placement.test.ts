/** A program keeps the ceremony's cluster file while the cluster gains a shard. */
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, Cluster, type Hex, readSeed, Sealer, type Transport } from "../src/client/index.ts";
import { pinned } from "../src/client/pinned.ts";
import { Placement } from "../src/client/placement.ts";
import { freePort, Market } from "./market.ts";

const market = new Market();
let firstFile: string;
let earlier: Hex;

function program(transport = pinned) {
  const cluster = new Cluster(firstFile);
  const client = new Client(cluster, transport);
  const seed = readSeed(readFileSync(join(market.dir, "wind/key-1.json"), "utf8"));
  return { client, sealer: async (id: Hex) => new Sealer(cluster, id, "wind", seed, await client.clock()) };
}

before(async () => {
  await market.gavel("cluster", "up", "--validators", "3");
  firstFile = readFileSync(market.env.GAVEL_CLUSTER, "utf8");
  await market.enrol(["wind"], "1000");
  earlier = await market.list("monday", "+1h", ["north,1,100,,"]);
  await market.bid("wind", earlier, "place", "north", "5");
  await market.gavel("exchange", "cancel", "monday", "--reason", "Growing");

  const machines = ["validator,shard,endpoint"];
  for (const { name } of market.cluster.members) {
    machines.push(`${name},1,127.0.0.1:${await freePort()}:${await freePort()}`);
  }
  const files = [
    "--addresses",
    market.file("machines.csv", machines),
    "--pins",
    market.file("pins.csv", ["account,shard", "wind,1"]),
  ];
  await market.gavel("exchange", "placement", "next.json", "--shards", "2", ...files);
  for (const validator of [1, 2, 3]) {
    const own = join(market.dir, `gavel-cluster/validator-${validator}/shard-0/config.json`);
    await market.gavel("validator", "accept", own, "next.json");
    const added = join(market.dir, `added-${validator}.json`);
    writeFileSync(
      added,
      JSON.stringify({ ...JSON.parse(readFileSync(own, "utf8")), shard: 1, data: `data-${validator}` }),
    );
    await market.gavel("validator", "genesis", added);
    market.run("validator", "run", added);
  }
  // It is unavailable until the new shard has begun.
  while (
    (await market
      .gavel("exchange", "place", "next.json")
      .catch((error) => error.code === 3 || Promise.reject(error))) === true
  ) {
    await setTimeout(500);
  }
});
after(() => market.close());

test("it bids in the account's new shard, and reads the result and the auction before", async () => {
  await market.gavel("exchange", "list", join(market.dir, "monday.csv"), "--name", "tuesday", "--close", "+30s");
  const { client, sealer } = program();
  const { id } = await client.auction("tuesday");
  const wind = await sealer(id);
  const entry = wind.bid({ lot: 0, line: 1, amountCents: 700n, depositCents: 10_000n });
  const fate = await client.place(entry);
  assert.equal(fate.type === "acknowledged" && fate.rank.shard, 1);

  const amounts = async (auction: Hex) => (await client.lines(await sealer(auction))).map(({ top }) => top.amountCents);
  assert.deepEqual(await amounts(id), [700n]);
  assert.deepEqual(await amounts(earlier), [500n]);
  assert.deepEqual(
    (await program().client.rows(id, 0)).map(({ slot }) => slot),
    [entry.slot],
  );
  assert.equal((await client.ownRows(wind, [entry]))[0]?.status, "won");
});

test("no validator can give it another placement", async () => {
  const forged = Placement.encode({ number: 1, shards: 1, auctions: 0, added: [], pins: [] });
  const lying: typeof pinned = (member) => {
    const real = pinned(member);
    const transport: Transport = async (shard, path, ...rest) =>
      path.startsWith("/v1/placements/") ? { status: 200, body: forged } : real(shard, path, ...rest);
    return transport;
  };
  await assert.rejects(program(lying).client.auction("tuesday"), /the placement is another/);
});
