/** The vectors that the Java code makes and checks, in its WireVectorsTest. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import * as gavel from "../src/client/index.ts";
import { cents } from "../src/desk/api.ts";

interface Case {
  name: string;
  valid: boolean;
  bytes: string;
}

const { decode, Invalid } = gavel;
const vectors = JSON.parse(
  readFileSync(new URL("../../protocol/src/test/resources/wire-vectors.json", import.meta.url), "utf8"),
);
const { auction } = vectors;
const cluster = new gavel.Cluster(JSON.stringify({ format: "gavel-cluster", version: 1, ...vectors.cluster }));
const sealer = new gavel.Sealer(cluster, auction, vectors.account, hexToBytes(vectors.seed));
const [first] = vectors.entries;
const entry = { auction, shard: vectors.shard, slot: first.slot, bytes: hexToBytes(first.entry) };

function verdicts(kind: string, cases: Case[], verify: (bytes: Uint8Array) => unknown) {
  assert.ok(cases.length > 0);
  for (const { name, valid, bytes } of cases) {
    const run = () => verify(hexToBytes(bytes));
    test(`${kind}: ${valid ? "accepts" : "refuses"} ${name}`, () => (valid ? void run() : assert.throws(run, Invalid)));
  }
}

test("ids and shards", () => {
  assert.equal(cluster.auctionId(decode(gavel.Listing, hexToBytes(vectors.listing))), auction);
  assert.equal(cluster.shardOf(vectors.account), vectors.shard);
});

test("an edited cluster file is refused", () => {
  const edited = { ...vectors.cluster, roster: { ...vectors.cluster.roster, threshold: 1 } };
  assert.throws(() => new gavel.Cluster(JSON.stringify({ format: "gavel-cluster", version: 1, ...edited })), Invalid);
});

test("a successor's fingerprint is Java's, and covers its predecessor", () => {
  const { successor } = vectors;
  const read = (predecessor?: string) =>
    new gavel.Cluster(
      JSON.stringify({
        format: "gavel-cluster",
        version: 1,
        ...successor,
        roster: { ...successor.roster, predecessor },
      }),
    );
  assert.equal(successor.roster.predecessor, cluster.id);
  assert.equal(read(cluster.id).id, successor.id);
  assert.throws(() => read(successor.id), Invalid);
  assert.throws(() => read(), Invalid);
});

const EPOCH_MS = Date.UTC(2025, 0);

function sealerAt(nowMs?: () => number) {
  return new gavel.Sealer(cluster, auction, vectors.account, hexToBytes(vectors.seed), nowMs);
}

function revision({ bytes }: gavel.Entry): number {
  const header = BigInt(`0x${bytesToHex(bytes.subarray(0, 4))}${bytesToHex(bytes.subarray(38, 40))}`);
  return Number(BigInt.asUintN(40, header >> 6n));
}

test("a bid, a replacement and a withdrawal have Java's bytes", () => {
  const [, , counted, ...dated] = vectors.entries;
  const own = sealerAt(() => EPOCH_MS + dated[0].change.revision);
  let latest: gavel.Entry | undefined;
  for (const { lot, amount, deposit, random, slot, entry } of [first, ...dated]) {
    const draws = [...hexToBytes(random)];
    const made =
      latest && !amount
        ? own.withdrawal(latest)
        : own.bid({ lot, amountCents: cents(amount), depositCents: cents(deposit), replaces: latest }, (size) =>
            Uint8Array.from(draws.splice(0, size)),
          );
    assert.deepEqual([made.slot, bytesToHex(made.bytes)], [slot, entry]);
    latest = latest ? made : { ...made, slot: counted.slot, bytes: hexToBytes(counted.entry) };
  }
});

test("each change names the original with a higher revision, whichever of its entries it is given", () => {
  let nowMs = EPOCH_MS + 5e10;
  const own = sealerAt(() => nowMs--);
  const draft = { lot: 3, amountCents: 1n, depositCents: gavel.MAX_CENTS };
  const original = own.bid(draft);
  const first = own.bid({ ...draft, replaces: original });
  const second = own.bid({ ...draft, replaces: original });
  const late = sealerAt(() => EPOCH_MS + 6e10 + 1023).bid({ ...draft, replaces: original });
  const changes = [first, second, own.withdrawal(first), own.withdrawal(late)];
  assert.deepEqual(
    changes.map((change) => [revision(change), change.bytes[5], bytesToHex(change.bytes.subarray(46, 78))]),
    [5e10, 5e10 + 1, 5e10 + 2, 6e10 + 1024].map((expected) => [expected, 3, original.slot]),
  );
});

test("a change outranks one that another sender has just made", (t) => {
  t.mock.timers.enable({ apis: ["Date"], now: Date.UTC(2027, 0) });
  const earlier = revision(sealerAt().withdrawal(entry));
  t.mock.timers.tick(1);
  assert.ok(revision(sealerAt().withdrawal(entry)) > earlier);
});

const OWN_CLOCK = { todo: "a sealer knows only the clock that it is given" };
test("a change outranks an earlier one though its machine's clock is slow", OWN_CLOCK, () => {
  const earlier = revision(sealerAt(() => Date.UTC(2027, 0)).withdrawal(entry));
  assert.ok(revision(sealerAt(() => Date.UTC(2027, 0) - 5_000).withdrawal(entry)) > earlier);
});

test("and one that another sender made in the same millisecond", OWN_CLOCK, () => {
  const earlier = revision(sealerAt(() => Date.UTC(2027, 0)).withdrawal(entry));
  assert.ok(revision(sealerAt(() => Date.UTC(2027, 0) + 0.5).withdrawal(entry)) > earlier);
});

test("the validators' time corrects a wrong clock, and one liar cannot spoil a right one", async (t) => {
  t.mock.timers.enable({ apis: ["Date"], now: 1e12 });
  const aheadMs = async (offsetMs: (index: number) => number) => {
    const client = new gavel.Client(cluster, (member) => async () => {
      const index = cluster.members.indexOf(member);
      const clockNs = BigInt(Date.now() + offsetMs(index)) * 1_000_000n;
      const status = { cluster: cluster.id, validator: index + 1, shard: 0, clockNs, ready: true };
      return { status: 200, body: gavel.Status.encode({ ...status, voting: [], leader: 1, logHeight: 0n }) };
    });
    return (await client.clock())() - Date.now();
  };
  assert.equal(await aheadMs(() => 9_000), 9_000);
  for (const liar of cluster.members.keys()) {
    assert.equal(await aheadMs((index) => (index === liar ? 9_000 : 0)), 0);
  }
});

test("a draft out of range is not sealed", () => {
  const draft = { lot: 0, amountCents: 1n, depositCents: 2n };
  const slips = [
    { lot: -1 },
    { lot: 0.5 },
    { amountCents: -1n },
    { depositCents: gavel.MAX_CENTS + 1n },
    { replaces: { ...sealer.bid(draft), auction: "00" } },
  ];
  for (const slip of slips) {
    assert.throws(() => sealer.bid({ ...draft, ...slip }), Invalid);
  }
});

verdicts("receipt", vectors.receipts, (bytes) => gavel.verifyReceipt(cluster, entry, decode(gavel.Receipt, bytes)));
verdicts("result", vectors.results, (bytes) =>
  gavel.verifyResult(cluster, auction, decode(gavel.CertifiedResult, bytes)),
);
verdicts("lot", vectors.lots, (bytes) => gavel.verifyLot(cluster, auction, 2, decode(gavel.ProvedLot, bytes)));
verdicts("listing", vectors.malformedListings, (bytes) => decode(gavel.Listing, bytes));

test("a revealed set has Java's order and statuses, and must be whole and unchanged", () => {
  const lot = decode(gavel.ProvedLot, hexToBytes(vectors.lots[0].bytes));
  const [one, other] = vectors.pages.map((page: string) => decode(gavel.ProvedPage, hexToBytes(page)));
  assert.deepEqual(
    gavel.verifyRows(lot, [other, one]).map((row) => row.status),
    vectors.statuses,
  );
  assert.throws(() => gavel.verifyRows(lot, [one]), Invalid);
  assert.throws(() => gavel.verifyRows(lot, [one, one]), Invalid);
  assert.throws(() => gavel.verifyRows(lot, [one, { ...other, amounts: one.amounts }]), Invalid);
  assert.throws(() => gavel.verifyLot(cluster, auction, 1, lot), Invalid);
});

test("a refusal is final only when 2q - n validators give it", async () => {
  const refusal = gavel.Answers.encode({
    certificates: [],
    answers: [{ type: "refused", reason: "closed", retryAfterMs: 0 }],
  });
  const refusedBy = (count: number) =>
    new gavel.Client(cluster, (member) => async () => {
      if (cluster.members.indexOf(member) >= count) {
        throw new gavel.Unsent("unreachable");
      }
      return { status: 200, body: refusal };
    }).place(entry);
  assert.deepEqual(await refusedBy(1), { type: "unknown" });
  assert.deepEqual(await refusedBy(2), { type: "refused", reason: "closed" });
});

test("the wait for a result outlasts an outage, and ends when a quorum does not know the auction", async () => {
  const answering = (...rounds: number[]) => {
    let asked = 0;
    return new gavel.Client(cluster, () => async (_, path) => {
      const status = path.includes("/result") ? rounds[Math.floor(asked++ / cluster.members.length)] : 0;
      if (!status) {
        throw new gavel.Unsent("it is down");
      }
      return { status, body: new TextEncoder().encode(JSON.stringify({ detail: `status ${status}` })) };
    });
  };
  await assert.rejects(answering(0, 503, 404).result(auction), /status 404/);
});

test("one liar's 'not yet' does not keep it waiting for an auction that a quorum does not know", async () => {
  let rounds = 0;
  const client = new gavel.Client(cluster, (member) => async (_, path) => {
    if (member === cluster.members[0] && path.includes("/result") && rounds++ === 0) {
      return { status: 204, body: new Uint8Array() };
    }
    return { status: 404, body: new TextEncoder().encode("{}") };
  });
  await assert.rejects(client.result(auction));
  assert.equal(rounds, 1);
});

test("a reader whose result is late waits on more validators than may fail", async (t) => {
  t.mock.timers.enable({ apis: ["Date"] });
  const polls: number[] = [];
  let open = 0;
  const client = new gavel.Client(cluster, () => async (_, path) => {
    if (!path.includes("/result")) {
      throw new gavel.Unsent("it is down");
    }
    const turn = polls.push(++open);
    await new Promise((resume) => setImmediate(resume));
    t.mock.timers.tick(13_000);
    open--;
    const notYet = { status: 204, body: new Uint8Array() };
    return turn === 1 ? notYet : { status: 404, body: new TextEncoder().encode("{}") };
  });
  await assert.rejects(client.result(auction));
  assert.equal(polls[0], 1);
  assert.equal(Math.max(...polls), cluster.members.length - cluster.quorum + 1);
});

test("a validator that never finishes does not keep the others from being asked again", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const asked = new Set<gavel.Member>();
  const client = new gavel.Client(cluster, (member) => async (_, path) => {
    if (!path.includes("/result")) {
      throw new gavel.Unsent("it is down");
    }
    if (member === cluster.members[0]) {
      return new Promise<never>(() => {});
    }
    const again = asked.has(member);
    asked.add(member);
    return { status: again ? 200 : 204, body: hexToBytes(again ? vectors.results[0].bytes : "") };
  });
  let lots: unknown;
  client.result(auction).then((result) => {
    lots = result;
  });
  for (let seconds = 0; seconds < 30 && lots === undefined; seconds++) {
    await new Promise((resume) => setImmediate(resume));
    t.mock.timers.tick(1_000);
  }
  assert.notEqual(lots, undefined);
});

test("no number of validators can answer with another auction", async () => {
  const listing = hexToBytes(vectors.listing);
  const { name, closeNs, lots } = decode(gavel.Listing, listing);
  const info = { id: auction, name, closeNs, lots: lots.length, stage: "open", reason: undefined } as const;
  const client = new gavel.Client(cluster, () => async (_, path) => ({
    status: 200,
    body: path.endsWith("/listing") ? listing : gavel.AuctionInfo.encode(info),
  }));
  assert.deepEqual(await client.auction(name), info);
  assert.deepEqual(await client.auction(auction), info);
  await assert.rejects(client.auction("next-day"), /another auction/);
  await assert.rejects(client.auction("00".repeat(32)), /another auction/);
});
