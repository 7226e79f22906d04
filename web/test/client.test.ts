/** What the client makes of refusals. The cluster is real, and each test puts some answers in the validators' mouths. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { type AddressInfo, connect, createServer as createRelay } from "node:net";
import { after, before, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Member } from "../src/client/cluster.ts";
import {
  Answers,
  Client,
  decode,
  type Hex,
  type Reason,
  readSeed,
  Sealer,
  type Transport,
  Unsent,
  Validator,
} from "../src/client/index.ts";
import { pinned } from "../src/client/pinned.ts";
import { AuctionInfo } from "../src/client/records.ts";
import { Extract } from "../src/client/roll.ts";
import { Market } from "./market.ts";

type Reply = ReturnType<Transport>;
/** What becomes of one copy of a bid. `deliver` gives it to the real validator. */
type Turn = (deliver: () => Reply) => Reply;

const market = new Market();
let auction: Hex;
let wind: Sealer;
let lines = 0;

const saying =
  (answer: Parameters<typeof Answers.encode>[0]["answers"][number]): Turn =>
  async () => ({ status: 200, body: Answers.encode({ certificates: [], answers: [answer] }) });
const refusing = (reason: Reason) => saying({ type: "refused", reason, retryAfterMs: 0 });
const closed = refusing("closed");
const failing = (error: Error) => () => Promise.reject(error);
const bid = (amountCents = 100n, depositCents = 200n) => wind.bid({ lot: 0, line: ++lines, amountCents, depositCents });

/** A client whose copies meet these turns, in order, and after them the close. */
function meeting(...turns: Turn[]): Client {
  return new Client(market.cluster, (member) => (shard, path, body) => {
    const deliver = () => pinned(member)(shard, path, body);
    return path.endsWith("/entries") ? (turns.shift() ?? closed)(deliver) : deliver();
  });
}

before(async () => {
  await market.gavel("cluster", "up", "--validators", "4");
  await market.enrol(["wind"], "1000");
  auction = await market.list("today", "+1h", ["north,1,,,"]);
});
beforeEach(async () => {
  wind = market.sealer(auction, "wind", await market.client.clock());
});
after(() => market.close());

test("the doctor passes a practice cluster, which has no warm-up", async () => {
  const config = `${market.dir}/gavel-cluster/validator-1/shard-0/config.json`;
  assert.match(await market.gavel("validator", "doctor", config), /skipped its warm-up/);
});

test("a bid goes through HTTPS_PROXY, which alone knows the validators' name", async (t) => {
  const proxy = createServer().on("connect", ({ url = "", headers }, client) => {
    if (headers["proxy-authorization"] !== `Basic ${btoa("wind:p@ss")}`) {
      client.end("HTTP/1.1 407 Who\r\n\r\n");
      return;
    }
    const server = connect(Number(url.replace("gavel.example:", "")), "127.0.0.1");
    t.after(() => [client.destroy(), server.destroy()]);
    client.write("HTTP/1.1 200 OK\r\n\r\n");
    client.pipe(server).pipe(client);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const usual = process.env;
  t.after(() => {
    process.env = usual;
    proxy.close();
  });
  const named = (member: Member) =>
    pinned({ ...member, endpoints: member.endpoints.map((endpoint) => ({ ...endpoint, host: "gavel.example" })) });
  const address = `127.0.0.1:${(proxy.address() as AddressInfo).port}`;

  process.env = { HTTPS_PROXY: `http://wind:p%40ss@${address}` };
  assert.equal((await new Client(market.cluster, named).place(bid())).type, "acknowledged");
  process.env = { HTTPS_PROXY: address };
  for (const member of market.cluster.members) {
    await assert.rejects(named(member)(0, "/v1/status"), /the proxy answered 407/);
  }
});

test("a bid that a slow validator holds gets its receipt, though others refuse it meanwhile", async () => {
  const slow: Turn = (deliver) => sleep(2_000).then(deliver);
  const funds = refusing("insufficient_funds");
  assert.equal((await meeting(slow, funds, funds, funds).place(bid())).type, "acknowledged");
});

test("a bid that waits for its turn in an overload is offered only to quicker validators, ever more seldom", async () => {
  const paths: string[] = [];
  const client = new Client(market.cluster, (member) => async (...request) => {
    const deliver = () => pinned(member)(...request);
    const [, path, , , onNotice] = request;
    if (paths.push(path) > 1) {
      return refusing("busy")(deliver);
    }
    onNotice?.();
    return sleep(2_000).then(deliver);
  });
  assert.equal((await client.place(bid())).type, "acknowledged");
  assert.match(paths.at(-1) ?? "", /withinMs=/);
  assert.ok(paths.length <= 8, paths.join());
});

test("a bid that a slow validator holds at the close gets its receipt, though a liar says closed", async () => {
  const slow: Turn = (deliver) => sleep(2_000).then(deliver);
  const pending = saying({ type: "pending" });
  assert.equal((await meeting(slow, closed, pending, pending).place(bid())).type, "acknowledged");
});

test("a bid that was taken before is not refused on a liar's word when it is placed again", async () => {
  const entry = bid();
  assert.equal((await market.client.place(entry)).type, "acknowledged");
  const real: Turn = (deliver) => deliver();
  assert.equal((await meeting(closed, real, real, real).place({ ...entry })).type, "acknowledged");
});

test("a lack of funds is no refusal, and no objection to an entry that an earlier run may have sent", async () => {
  const [entry, funds] = [bid(), refusing("insufficient_funds")];
  assert.deepEqual(await meeting(funds, funds).place({ ...entry }), { type: "unknown" });
  assert.deepEqual(await meeting(funds, funds).place(entry), { type: "unknown", objection: "insufficient_funds" });
});

test("no objection is given while a validator may hold a copy, on a repeat either", async () => {
  const funds = refusing("insufficient_funds");
  for (const holder of [saying({ type: "pending" }), refusing("no_quorum"), failing(new Error("the reply was lost"))]) {
    const [client, entry] = [meeting(holder, funds, funds, funds, funds), bid()];
    assert.deepEqual(await client.place(entry), { type: "unknown" });
    assert.deepEqual(await client.place(entry), { type: "unknown" });
  }
});

test("bids placed together share requests, and pass validators that never answer", async () => {
  const sizes: number[] = [];
  const silent = new Set<string>();
  const client = new Client(market.cluster, (member) => {
    const real = pinned(member);
    return (shard, path, body) => {
      sizes.push(body?.length ?? 0);
      return silent.size === 0 || silent.has(member.name)
        ? new Promise(() => silent.add(member.name))
        : real(shard, path, body);
    };
  });
  const entries = Array.from({ length: 300 }, () => bid(1n, 2n));
  const fates = await Promise.all(entries.map((entry) => client.place(entry)));
  assert.deepEqual(new Set(fates.map(({ type }) => type)), new Set(["acknowledged"]));
  assert.ok(sizes.length <= 2 * market.cluster.members.length);
});

test("a slow cluster gets no more copies at once than it takes to reach a validator that works", async () => {
  let [flying, most] = [0, 0];
  const slow: Turn = async (deliver) => {
    most = Math.max(most, ++flying);
    await sleep(1_500);
    return deliver().finally(() => flying--);
  };
  assert.equal((await meeting(slow, slow, slow, slow).place(bid())).type, "acknowledged");
  assert.equal(most, market.cluster.members.length - market.cluster.quorum + 1);
});

test("each bid in a request has its own fate, and a receipt for another bid is no receipt", async () => {
  const [good, unfunded] = [bid(), bid(1n, 1n << 40n)];
  const swapping: Turn = async (deliver) => {
    const reply = decode(Answers, (await deliver()).body);
    return { status: 200, body: Answers.encode({ ...reply, answers: reply.answers.toReversed() }) };
  };
  const honest: Turn = (deliver) => deliver();
  const client = meeting(swapping, swapping, honest, honest);
  const fates = await Promise.all([client.place(good), client.place(unfunded)]);
  assert.deepEqual(
    fates.map(({ type }) => type),
    ["acknowledged", "unknown"],
  );
});

test("a refusal takes 2q - n validators that give the same reason", async () => {
  const [funds, down] = [refusing("insufficient_funds"), failing(new Unsent("it is down"))];
  assert.deepEqual(await meeting(funds, closed, down, down).place(bid()), { type: "unknown" });
  assert.deepEqual(await meeting(funds, down).place(bid()), { type: "refused", reason: "closed" });
});

/** Without an extract, a client goes by validators' words. */
const noRolls =
  (member: Member): Transport =>
  (shard, path, ...rest) =>
    path.startsWith("/v1/roll")
      ? Promise.resolve({ status: 503, body: Uint8Array.of() })
      : pinned(member)(shard, path, ...rest);

test("one validator's extract gives the time, the auction and the lines, and a doctored one is passed over", async (t) => {
  const asked: string[] = [];
  let doctored = 0;
  const client = new Client(market.cluster, (member) => async (shard, path, body) => {
    asked.push(path.replace(/\?.*/, "").replace(/.*\//, ""));
    const reply = await pinned(member)(shard, path, body);
    const extract = path.startsWith("/v1/roll") ? decode(Extract, reply.body) : undefined;
    if (!extract?.news.some(({ length }) => length > 0) || doctored++ > 0) {
      return reply;
    }
    return { ...reply, body: Extract.encode({ ...extract, news: extract.news.map((all) => all.map((it) => it ^ 1)) }) };
  });
  // A client that has waited rightly asks more validators, so no wait ends during its reads.
  const patiently = <T>(read: () => Promise<T>) => {
    const usual = setTimeout;
    const never = t.mock.method(globalThis, "setTimeout", (then: () => void) => usual(then, 120_000).unref());
    return read().finally(() => never.mock.restore());
  };
  await patiently(() => client.auction("today"));
  const sealer = market.sealer(auction, "wind", await patiently(() => client.clock()));
  const entry = sealer.withdrawal({ lot: 0, line: 77 });
  assert.equal((await client.place(entry)).type, "acknowledged");
  assert.ok((await patiently(() => client.lines(sealer))).some(({ top }) => top.slot === entry.slot));
  assert.equal(doctored, 2);
  assert.deepEqual(
    asked.filter((word) => !["roll", "listing", "entries", "receipts"].includes(word)),
    [],
  );
});

test("a later close than the listing's is not believed, however many validators agree on it", async () => {
  const lied = new Client(market.cluster, (member) => async (shard, path, body) => {
    const reply = await noRolls(member)(shard, path, body);
    if (reply.status !== 200 || !path.includes("/auctions/today?")) {
      return reply;
    }
    const info = decode(AuctionInfo, reply.body);
    return { ...reply, body: AuctionInfo.encode({ ...info, closeNs: info.closeNs + 6n * 3_600_000_000_000n }) };
  });
  assert.equal((await meeting().auction("today")).id, auction);
  await assert.rejects(lied.auction("today"), /a false name or close/);
});

test("validators that hear no quorum do not say how an auction or its lines stand", async () => {
  const cutOff = new Client(market.cluster, (member) => async (...request) => ({
    ...(await noRolls(member)(...request)),
    withoutQuorum: /^\/v1\/auctions(\/\w+)?\?/.test(request[1]),
  }));
  const sealer = market.sealer(auction, "wind");
  await assert.rejects(cutOff.auction("today"), /hears no quorum/);
  await assert.rejects(cutOff.auction("tomorrow"), /hears no quorum/);
  await assert.rejects(cutOff.lines(sealer), /hears no quorum/);
});

/** Reads the listing while the first so many validators to be asked send it in parts, until `whole` says that it has come. */
async function readInParts(slow: number, whole: Promise<unknown>) {
  let asked = 0;
  let renewed = false;
  const timers: NodeJS.Timeout[] = [];
  const client = new Client(market.cluster, (member) => async (shard, path, _body, _pass, _onNotice, onPart) => {
    if (++asked <= slow) {
      timers.push(
        setInterval(() => {
          renewed = onPart?.() || renewed;
        }, 20),
      );
      await whole;
    }
    return pinned(member)(shard, path);
  });
  await client.listing(auction).finally(() => timers.forEach(clearInterval));
  return { asked, renewed };
}

test("on a slow line a reader asks no more than include an honest validator, and gives them time", async () => {
  assert.deepEqual(await readInParts(Infinity, sleep(2_000)), { asked: market.cluster.overlap, renewed: true });
});

test("liars that trickle get no more time, and keep no reader from an honest validator", async () => {
  const { renewed } = await readInParts(market.cluster.overlap - 1, new Promise(() => {}));
  assert.equal(renewed, false);
});

/** What the transport throws when its connection is closed in good order during a poll. */
async function errorOfAClosedPoll(auction: Hex): Promise<unknown> {
  const [member] = market.cluster.members;
  const endpoint = member?.endpoints[0];
  if (!endpoint) {
    throw new Error("the cluster has no endpoint");
  }
  const relay = createRelay().listen(0, endpoint.host).unref();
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

test("a reader goes on waiting for the result when each validator's connection has closed once", async () => {
  const foggy = await market.list("foggy", "+1h", ["north,1,,,"]);
  const error = await errorOfAClosedPoll(foggy);
  await market.gavel("exchange", "cancel", "foggy", "--reason", "Fog");
  const client = new Client(market.cluster, (member) => {
    const transport = pinned(member);
    let calls = 0;
    return (...request) => (calls++ === 0 ? Promise.reject(error) : transport(...request));
  });
  await assert.rejects(client.result(foggy), /cancelled/);
});

test("a bare key reads what stands on its lines, and its later word holds against an earlier one that comes last", async () => {
  await market.enrol(["hydro"], "1000");
  const [office, standby] = [market.client, market.client];
  const draft = { lot: 0, line: 1, depositCents: 60_000n };
  const first = market.sealer(auction, "hydro", await office.clock());
  const [held, further] = [
    first.bid({ ...draft, amountCents: 190n }),
    first.bid({ ...draft, line: 2, amountCents: 7n, depositCents: 9n }),
  ];
  assert.equal((await office.place(further)).type, "acknowledged");

  const second = market.sealer(auction, "hydro", await standby.clock());
  for (const entry of [second.bid({ ...draft, amountCents: 50n }), second.withdrawal({ lot: 0, line: 2 }), held]) {
    assert.equal((await standby.place(entry)).type, "acknowledged");
  }
  const read = async (fundsCents?: bigint) =>
    (await market.client.lines(market.sealer(auction, "hydro"), fundsCents)).map(({ state, top, earlier }) => [
      top.line,
      state,
      ...[top, ...earlier].map(({ amountCents }) => amountCents),
    ]);
  assert.deepEqual(await read(), [
    [1, "stands", 50n, 190n],
    [2, "withdrawn", undefined, 7n],
  ]);
  assert.equal((await read(59_999n))[0]?.[1], "unfunded");
  await market.gavel("exchange", "suspend", "hydro");
  await assert.rejects(read(), /suspended account hydro/);
  assert.deepEqual(await standby.place(second.withdrawal(draft)), { type: "refused", reason: "account_suspended" });
});

test("after a change of key it takes both keys to read a bid, whether the client or the command sealed it", async () => {
  await market.enrol(["moved"], "1000");
  const listed = await market.list("rekeyed", "+1h", ["north,1,100,,", "south,1,100,,"]);
  const { key } = JSON.parse(await market.gavel("account", "new-key", "--account", "moved", "--json"));
  await market.gavel("exchange", "change-key", "moved", key, "--planned");
  const seed = (number: number) => readSeed(readFileSync(`${market.dir}/moved/key-${number}.json`, "utf8"));
  const { client, cluster } = market;
  const both = new Sealer(cluster, listed, "moved", [seed(1), seed(2)], await client.clock());
  await market.bid("moved", listed, "place", "north", "7");
  await client.place(both.bid({ lot: 1, line: 1, amountCents: 800n, depositCents: 10_000n }));

  const amounts = async (sealer: Sealer) => (await client.lines(sealer)).map(({ top }) => top.amountCents);
  assert.deepEqual(await amounts(both), [700n, 800n]);
  assert.deepEqual(await amounts(market.sealer(listed, "moved")), [undefined, undefined]);
  assert.deepEqual(await market.standing("moved", listed), ["north 7.00", "south 8.00"]);
});

test("a paused validator and then a killed one cost a running client no bid", async () => {
  const { client } = market;
  for (const validator of [1, 2, 3, 4]) {
    const signal = await market.freezer([validator]);
    signal(validator < 4 ? "SIGSTOP" : "SIGKILL");
    const fate = await client.place(bid()).finally(() => validator < 4 && signal("SIGCONT"));
    assert.equal(fate.type, "acknowledged");
  }
});
