/** A running client behind a router that forgets its connections and tells neither end. New ones work. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { after, before, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Hex, Validator } from "../src/client/index.ts";
import { pinned } from "../src/client/pinned.ts";
import { Market } from "./market.ts";

const market = new Market();
let auction: Hex;

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["wind"], "1000");
  auction = await market.list("today", "+1h", ["north,1,,,"]);
});
after(() => market.close());

/** The client has a connection to every validator. */
async function behindARouter(t: TestContext) {
  const flows: [near: Socket, far: Socket][] = [];
  const transports = await Promise.all(
    market.cluster.members.map(async (member) => {
      const [endpoint] = member.endpoints;
      assert.ok(endpoint);
      const router = createServer((near) => {
        const far = connect(endpoint.apiPort, endpoint.host).on("error", () => {});
        near
          .on("error", () => {})
          .pipe(far)
          .pipe(near);
        flows.push([near, far]);
      }).listen(0, endpoint.host);
      await once(router, "listening");
      t.after(() => router.close());
      const transport = pinned({
        ...member,
        endpoints: [{ ...endpoint, apiPort: (router.address() as AddressInfo).port }],
      });
      await new Validator(market.cluster, transport).status(0);
      return [member.name, transport] as const;
    }),
  );
  t.after(() => flows.flat().map((socket) => socket.destroy()));
  const forget = (resets: boolean) => {
    for (const [near, far] of flows) {
      far.unpipe();
      near
        .unpipe()
        .on("data", () => resets && near.resetAndDestroy())
        .resume();
    }
  };
  const byName = new Map(transports);
  const timeouts: unknown[] = [];
  const client = new Client(market.cluster, ({ name }) => (...request) => {
    const reply = byName.get(name)?.(...request) ?? assert.fail();
    reply.catch((error) => error.name === "AbortError" && timeouts.push(error));
    return reply;
  });
  t.after(() => assert.deepEqual(timeouts, []));
  return { client, flows, forget };
}

for (const resets of [false, true]) {
  const router = resets ? "resets them" : "drops their packets";

  test(`reads succeed when the router ${router}`, async (t) => {
    const { client, forget } = await behindARouter(t);
    forget(resets);
    assert.equal((await client.auction("today")).id, auction);
    forget(resets);
    await client.clock();
  });

  test(`a bid gets its receipt when the router ${router}`, async (t) => {
    const { client, forget } = await behindARouter(t);
    const sealer = market.sealer(auction, "wind", await client.clock());
    forget(resets);
    const fate = await client.place(sealer.bid({ lot: 0, line: 1, amountCents: 100n, depositCents: 200n }));
    assert.equal(fate.type, "acknowledged");
  });
}

test("validators that are paused keep their connections", async (t) => {
  const { client, flows } = await behindARouter(t);
  const first = flows.map(([near]) => near);
  const signal = await market.freezer([1, 2, 3, 4]);
  signal("SIGSTOP");
  await Promise.all([client.clock(), sleep(2_000).then(() => signal("SIGCONT"))]);
  await sleep(1_000);
  assert.ok(first.every(({ readableEnded, destroyed }) => !readableEnded && !destroyed));
});
