/** Each test here shows a bug that is not fixed, and is expected to fail an assertion. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { after, before, test } from "node:test";
import { Client, Validator } from "../src/client/index.ts";
import { pinned } from "../src/client/pinned.ts";
import { Market } from "./market.ts";
import { press, row, see, upload, WITHDRAWALS } from "./pages.ts";

const market = new Market();
let auction: string;

const expectedToFail = (name: string, body: () => Promise<void>) =>
  test(`expected to fail: ${name}`, () => assert.rejects(body, assert.AssertionError));

/** What the transport throws when its connection is closed in good order during a poll. */
async function errorOfAClosedPoll(): Promise<unknown> {
  const [member] = market.cluster.members;
  const endpoint = member?.endpoints[0];
  if (!endpoint) {
    throw new Error("the cluster has no endpoint");
  }
  const relay = createServer().listen(0, endpoint.host).unref();
  await once(relay, "listening");
  const endpoints = [{ ...endpoint, apiPort: (relay.address() as AddressInfo).port }];
  const validator = new Validator(market.cluster, pinned({ ...member, endpoints }));
  const poll = validator.result(auction, 10_000).catch((error) => error);
  const [near] = await once(relay, "connection");
  const far = connect(endpoint.apiPort, endpoint.host);
  near.pipe(far).pipe(near);
  await validator.status(0);
  near.unpipe(far).resume().end();
  far.destroy();
  return poll;
}

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["hydro"], "10000");
  auction = await market.list("day", "+1h", ["north,10,500,,", "south,10,500,,"]);
});
after(() => market.close());

expectedToFail("a withdrawal file's row for a bid that is gone leaves the next bid on its line", async () => {
  const book = (name: string, north: string) => market.file(name, ["lot,amount,reference", north, "south,200,18"]);
  const first = book("first.csv", "north,100,17");
  await market.bid("hydro", auction, "set", first);
  await market.bid("hydro", auction, "set", book("second.csv", "north,300,19"));
  const desk = await market.openAt(auction, await market.desk("hydro"));
  await row(desk, "Sealed").first().waitFor();
  await upload(desk, first, WITHDRAWALS);
  await press(desk, /^Withdraw \d bids?$/);
  await see(desk, "verified receipt");
  assert.deepEqual(await market.standing("hydro", auction), ["north 300.00"]);
});

expectedToFail("a reader goes on waiting for the result when each validator's connection has closed once", async () => {
  const closed = await errorOfAClosedPoll();
  await market.gavel("exchange", "cancel", "day", "--reason", "Fog");
  const client = new Client(market.cluster, (member) => {
    const transport = pinned(member);
    let calls = 0;
    return (...request) => (calls++ === 0 ? Promise.reject(closed) : transport(...request));
  });
  await assert.rejects(client.result(auction), /cancelled/);
});
