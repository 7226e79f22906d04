/** A program keeps the ceremony's cluster file while processes change machines. */
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Cluster } from "../src/client/index.ts";
import { pinned } from "../src/client/pinned.ts";
import { freePort, Market } from "./market.ts";

const market = new Market();

before(() => market.gavel("cluster", "up", "--validators", "4", "--shards", "2"));
after(() => market.close());

function members() {
  const cluster = new Cluster(readFileSync(market.env.GAVEL_CLUSTER, "utf8"));
  const [first, second] = cluster.members;
  assert.ok(first && second);
  return { cluster, first, second };
}

test("another shard's process does not answer for the one that was meant", async () => {
  const { cluster, second } = members();
  second.endpoints.reverse();
  await assert.rejects(pinned(second, cluster)(1, "/v1/status"), /another shard/);
});

test("it follows a move that another validator tells of", async () => {
  const own = join(market.dir, "gavel-cluster/validator-1/shard-1/config.json");
  const moved = join(own, "../moved.json");
  const endpoint = { host: "127.0.0.1", peerPort: await freePort(), apiPort: await freePort() };
  writeFileSync(moved, JSON.stringify({ ...JSON.parse(readFileSync(own, "utf8")), data: "moved-data", endpoint }));
  await market.gavel("validator", "replace", moved);
  market.run("validator", "run", moved);

  const { cluster, first, second } = members();
  const [toFirst, toSecond] = [pinned(first, cluster), pinned(second, cluster)];
  const answersThere = async () => {
    await toSecond(1, "/v1/status");
    const [there, health] = await Promise.all([
      pinned({ ...first, endpoints: [endpoint, endpoint] })(1, "/health/ready"),
      toFirst(1, "/health/ready"),
    ]);
    // The old machine is no longer ready by then.
    return there.status === 200 && health.status === 200;
  };
  for (let tries = 0; !(await answersThere().catch(() => false)); tries++) {
    assert.ok(tries < 240, "the first validator was never reached at its new machine");
    await setTimeout(500);
  }
});
