/** Lines, against the vectors of Java's LineVectorsTest and against validators that are played here. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { Clock } from "../src/client/clock.ts";
import { Delivery } from "../src/client/delivery.ts";
import { lineDigits } from "../src/client/entry.ts";
import { allFollowed } from "../src/client/following.ts";
import * as gavel from "../src/client/index.ts";
import { noteReceipt } from "../src/client/links.ts";
import { ownLines } from "../src/client/own-lines.ts";
import type { Receipts } from "../src/client/skipping.ts";
import { withStates } from "../src/client/states.ts";
import { knownListing } from "../src/client/terms.ts";
import { Careless } from "./careless.ts";
import { BORDER, cluster, NOW_MS, sealerAt, sealerWith, undated, vectors } from "./paper.ts";
import { cents, drawing } from "./vectors.ts";

const { auction } = vectors;
const { headerOf } = gavel;
const EPOCH_MS = Date.UTC(2025, 0);
const HOUR_MS = 3_600_000;
const DRAFT = { lot: 3, line: 1, amountCents: 190n, depositCents: 500n };

const optionalCents = (money?: string) => (money ? cents(money) : undefined);
const topOf = (...entries: gavel.Entry[]) =>
  gavel.lineValues(entries.map((entry) => ({ ...entry, ...headerOf(entry), amountCents: undefined })))[0]?.top.slot;

/** What one validator says. It gives its entries one to a page, and no receipts. */
interface Played {
  timeMs: number;
  entries?: gavel.Entry[];
  key?: string;
  edition?: gavel.Edition;
}

/** A client whose validators are played, each by its place among those that were asked. */
function playing(play: (turn: number) => Played | undefined): gavel.Client {
  const asked: gavel.Member[] = [];
  return new gavel.Client(cluster, (member) => async (_, path, body) => {
    const played = play(asked.includes(member) ? asked.indexOf(member) : asked.push(member) - 1);
    if (!played) {
      throw new gavel.Unsent("it is down");
    }
    const clockNs = BigInt(played.timeMs) * 1_000_000n;
    if (path.includes("/receipts")) {
      return { status: 200, body: gavel.Answers.encode({ certificates: [], answers: [] }) };
    }
    const info = {
      id: auction,
      name: "day",
      closeNs: clockNs,
      lots: 4,
      stage: "closed",
      edition: played.edition ?? "v6",
      withdrawn: undefined,
      reason: undefined,
    } as const;
    if (path.includes(`${auction}?`)) {
      return { status: 200, body: gavel.AuctionInfo.encode(info) };
    }
    if (!body) {
      const status = { cluster: cluster.id, validator: 1, shard: 0, clockNs, ready: true, leader: 1, logHeight: 0n };
      return { status: 200, body: gavel.Status.encode({ ...status, voting: [] }) };
    }
    const question = gavel.decode(gavel.EntryQuestion, body);
    const left = played.entries?.slice(question.body.known.length / 8) ?? [];
    const keys = { key: played.key ?? question.key, revoked: [], suspended: false };
    const entries = concatBytes(...left.slice(0, 1).map(({ bytes }) => bytes));
    const page = { clockNs, hasLines: true, keys, sums: new Uint8Array(), entries, more: left.length > 1 };
    return { status: 200, body: gavel.OwnEntries.encode(page) };
  });
}

/** Sets this machine's wall clock, and stops it and the stopwatch. Returns what moves each. */
function machineAt(t: TestContext, wallMs: number) {
  const now = { wallMs, stopwatchMs: 0 };
  t.mock.method(Date, "now", () => now.wallMs);
  t.mock.method(performance, "now", () => now.stopwatchMs);
  return now;
}

test("revisions are Java's", () => {
  for (const { timeNs, revision } of vectors.revisions) {
    assert.equal(gavel.revisionAt(Number(BigInt(timeNs) / 1_000_000n)), revision);
  }
});

test("bids and withdrawals on lines have Java's bytes, and a bare key reads them back", () => {
  assert.ok(vectors.entries.length > 0);
  for (const vector of vectors.entries) {
    const { lot, line, reference, writeOnly, revision } = vector;
    const sealer = sealerAt(EPOCH_MS + revision, undefined, Careless);
    // No date gives the very last revisions, so the sealer must first see the one before.
    if (revision > gavel.revisionAt(Infinity)) {
      const before = hexToBytes(vector.entry).map((byte, at) => (at === 15 ? byte - 1 : byte));
      sealer.see({ auction, shard: vectors.shard, slot: vector.slot, bytes: before });
    }
    const amountCents = optionalCents(vector.amount);
    const draft = { lot, line, reference, writeOnly, depositCents: cents(vector.deposit), megawatts: vector.megawatts };
    const random = drawing(vector.random);
    const made = amountCents ? sealer.bid({ ...draft, amountCents }, random) : sealer.withdrawal(draft, random);
    assert.deepEqual([made.slot, bytesToHex(made.bytes)], [vector.slot, vector.entry]);
    assert.deepEqual([headerOf(made).revision, headerOf(made).mark], [revision, vector.mark]);
    assert.equal(sealerWith().readBack(made), optionalCents(vector.readBack));
    assert.equal(sealerWith().read(made)?.megawatts, vector.readBack ? vector.megawatts : undefined);
    assert.equal(sealerWith(undefined, "11".repeat(32)).readBack(made), undefined);
  }
});

test("a bid links to one that has its receipt, with Java's bytes, and never to a write-only one", () => {
  const [first, second] = vectors.entries;
  const { lane, place, entry } = vectors.linked;
  const sealer = sealerAt(EPOCH_MS + first.revision, undefined, Careless);
  const seal = (vector: typeof first) =>
    sealer.bid(
      { ...vector, amountCents: cents(vector.amount), depositCents: cents(vector.deposit) },
      drawing(vector.random),
    );
  const receipt = {
    next: { header: { auction, lane, first: place + 3 } },
    path: { index: 2, count: 5 },
  } as gavel.Receipt;
  const hasLink = ({ bytes }: gavel.Entry) => bytes.subarray(288, 312).some((byte) => byte !== 0);

  const target = seal(first);
  assert.equal(hasLink(sealer.bid(DRAFT)), false);
  noteReceipt(target, receipt);
  noteReceipt(sealer.bid({ ...DRAFT, writeOnly: true }), receipt);
  assert.equal(bytesToHex(seal(second).bytes), entry);
  assert.equal(hasLink(sealer.bid(DRAFT)), false);
});

test("a set has Java's slots and links", () => {
  const { revision, salts, members, commit } = vectors.set;
  const steps = [1, 2].map((line) => ({
    lot: 2,
    line,
    amountCents: 184_050n,
    megawatts: line,
    depositCents: 500_000n,
  }));
  const set = sealerAt(EPOCH_MS + revision, undefined, Careless).set(
    steps,
    [{ lot: 0, line: 1 }],
    drawing(salts + "01".repeat(3 * 64)),
  );
  // The proofs are random, and the signatures cover them.
  const fixed = (entry: string) => [entry.slice(0, 2 * 160), entry.slice(2 * 288, 2 * 312)];
  assert.deepEqual(
    [...set.members, set.commit].map(({ bytes }) => fixed(bytesToHex(bytes))),
    (members + commit).match(/.{752}/g).map(fixed),
  );
});

test("a set's members are on their lines only if it is whole, and its commit is on none", async () => {
  const sealer = sealerAt(NOW_MS);
  const old = sealer.bid(DRAFT);
  const { members, commit } = sealer.set([1, 2].map((line) => ({ ...DRAFT, line, amountCents: 70n })));
  const amounts = async (...entries: gavel.Entry[]) =>
    (await playing(() => ({ timeMs: NOW_MS, entries })).lines(sealer)).map(({ top }) => top.amountCents);
  assert.deepEqual(await amounts(old, ...members), [190n, 70n]);
  assert.deepEqual(await amounts(old, ...members.slice(0, 1), commit), [190n]);
  assert.deepEqual(await amounts(old, commit, ...members.toReversed()), [70n, 70n]);
});

test("a book ends every earlier bid, and a lot's withdrawal those on its lot, though neither saw them", async () => {
  const unseen = [2, 3].map((lot) => sealerAt(NOW_MS - 9).bid({ ...DRAFT, lot, line: 7 }));
  const sealer = sealerAt(NOW_MS);
  const states = async (...entries: gavel.Entry[]) =>
    (await playing(() => ({ timeMs: NOW_MS, entries })).lines(sealer))
      .filter(({ top }) => !top.withdrawal)
      .map(({ top, sweptBy }) => `${top.lot}/${top.line} ${sweptBy.length > 0 ? "out" : "in"}`)
      .sort();
  assert.deepEqual(await states(...unseen, sealer.lotWithdrawal(2)), ["2/7 out", "3/7 in"]);
  const { members, commit } = sealer.book([{ lot: 2, amountCents: 5n, depositCents: 9n }]);
  assert.deepEqual(await states(...unseen, commit), ["2/7 in", "3/7 in"]);
  const later = sealer.bid({ ...DRAFT, lot: 4, line: 1 });
  assert.deepEqual(await states(...unseen, ...members, commit, later), ["2/1 in", "2/7 out", "3/7 out", "4/1 in"]);
});

test("a conditional change overrides a price, and lapses after a withdrawal or under another bid", () => {
  const word = (revision: number, more = {}): gavel.Word => ({
    lot: 0,
    line: 1,
    revision,
    withdrawal: false,
    depositCents: 0n,
    amountCents: 1n,
    slot: `${revision}`,
    ...more,
  });
  const top = (between: gavel.Word) =>
    gavel.lineValues([word(1), between, word(3, { seen: 1 })], undefined, true)[0]?.top.revision;
  assert.deepEqual([word(2), word(2, { withdrawal: true }), word(2, { mark: "01" })].map(top), [3, 2, 2]);
});

test("marks, sweeps and conditions come to what they do in the tally, under either rules", () => {
  const file = new URL("../../protocol/src/test/resources/mark-vectors.txt", import.meta.url);
  const cases = readFileSync(file, "utf8").trim().split("\n");
  assert.ok(cases.length >= 1_000);
  for (const vector of cases) {
    const [entries = "", ...outcomes] = vector.split("|");
    const words = [...entries.matchAll(/(\d)([+-])(\d)([a-c]?)([!?>B]?)(\d?)@(\w+)/g)].map(
      ([, time, sign, line, mark, scope, seen, slot = ""]): gavel.Word => ({
        lot: 0,
        line: Number(line),
        revision: 10 + Number(time),
        withdrawal: sign === "-",
        depositCents: 0n,
        amountCents: undefined,
        slot,
        mark: mark || undefined,
        tag: scope === "B" ? "0000000000000001" : undefined,
        sweeps: scope === "!",
        seen: seen ? 10 + Number(seen) : undefined,
        successor: scope === ">",
      }),
    );
    const commits = words.filter(({ tag }) => tag).map((row) => ({ ...row, sweeps: true }));
    const outcome = (hasMarks: boolean) =>
      gavel
        .lineValues([...words, ...commits], undefined, hasMarks)
        .filter(({ top, sweptBy }) => !top.withdrawal && sweptBy.length === 0)
        .map(({ top, earlier }) => [top, ...earlier].map((word) => words.indexOf(word)).join())
        .join(" ");
    assert.deepEqual([true, false].map(outcome), outcomes, vector);
  }
});

test("while a book lacks its commit, every bid that it may change is in doubt", () => {
  const sealer = sealerAt(NOW_MS);
  const own = (entry: gavel.Entry) => ({ ...entry, ...headerOf(entry), rank: {} }) as gavel.OwnEntry;
  const states = (placed: gavel.Entry[], staged: gavel.Entry[]) =>
    withStates(gavel.lineValues(placed.map(own)), placed.map(own), staged.map(own)).map(({ state }) => state);
  const old = sealer.bid(DRAFT);
  const { members } = sealer.book([{ ...DRAFT, lot: 2 }]);
  const later = sealer.bid({ ...DRAFT, lot: 1 });
  assert.deepEqual(states([old, later], []), ["stands", "stands"]);
  assert.deepEqual(states([old, later], members), ["unconfirmed", "stands", "unconfirmed"]);
  const next = sealer.book([DRAFT]);
  assert.deepEqual(states([old, ...next.members, next.commit], members), ["stands"]);
});

test("only a later sweep ends a bid", () => {
  const sealer = sealerAt(NOW_MS);
  const bid = sealer.bid({ ...DRAFT, line: 7 });
  const sweeps = [-1, 1].map((ms) => sealerAt(NOW_MS + ms).lotWithdrawal(DRAFT.lot));
  const [value] = gavel.lineValues(
    [bid, ...sweeps].map((entry) => ({ ...entry, ...headerOf(entry), amountCents: 0n })),
  );
  assert.deepEqual(
    value?.sweptBy.map(({ slot }) => slot),
    [sweeps[1]?.slot],
  );
});

test("a later bid with the same reference ends one on another line only in a listing of 5.0.0", async () => {
  const entries = [1, 2].map((line) => sealerAt(NOW_MS + line).bid({ ...DRAFT, line, reference: "a" }));
  const inTheRunning = async (edition: gavel.Edition) =>
    (await playing(() => ({ timeMs: NOW_MS, entries, edition })).lines(sealerWith()))
      .flatMap(({ top, sweptBy }) => (sweptBy.length === 0 ? top.line : []))
      .sort();
  assert.deepEqual(await inTheRunning("v5"), [2]);
  assert.deepEqual(await inTheRunning("v6"), [1, 2]);
});

test("another program's bid that cannot win is invalid, though it has its receipt", () => {
  const other = sealerAt(NOW_MS, undefined, Careless);
  const step = { lot: BORDER, megawatts: 2 };
  const changes = [{}, step, { amountCents: 501n }, { megawatts: 1 }, { lot: BORDER }, { ...step, megawatts: 11 }, {}];
  const entries = changes.map((change, at) => other.bid({ ...DRAFT, line: at + 1, ...change }));
  entries.at(-1)?.bytes.fill(0xff, 150, 160);
  const receipt = { next: { header: { lane: { owner: 1, boot: 1 }, first: 9 } }, path: { index: 0, count: 1 } };
  const rank = { stampNs: 1n, shard: 0, lane: { owner: 1, boot: 1 }, position: 0 };
  const receipts = new Map(entries.map((entry) => [entry, { receipt, rank }])) as unknown as Receipts;
  const read = { since: 0, entries, placed: new Map(entries.map((entry) => [entry, entry])), receipts };
  const info = { edition: "v6", stage: "open" } as gavel.AuctionInfo;
  assert.deepEqual(
    ownLines(read, sealerWith(), info, knownListing(auction) as gavel.Listing).map(({ state }) => state),
    ["stands", "stands", "invalid", "invalid", "invalid", "invalid", "invalid"],
  );
});

test("what stands, how it ties and what is unfunded are Java's", () => {
  assert.ok(vectors.books.length > 0);
  for (const book of vectors.books) {
    const words: gavel.Word[] = book.entries.map((word: { amount?: string; deposit: string }) => ({
      ...word,
      amountCents: optionalCents(word.amount),
      depositCents: cents(word.deposit),
    }));
    const at = (word?: gavel.Word) => (word ? words.indexOf(word) : -1);
    const values = gavel.lineValues(words, cents(book.funds));
    const bids = values.filter(({ top }) => !top.withdrawal);
    const below = new Map(
      values.flatMap(({ top, earlier }) => [top, ...earlier].map((word, down) => [word, at(earlier[down])])),
    );
    assert.deepEqual(
      {
        below: words.map((word) => below.get(word)),
        standing: bids.map(({ top }) => at(top)),
        tieEntries: bids.map(({ tie }) => at(tie)),
        unfunded: values.filter(({ unfunded }) => unfunded).map(({ top }) => at(top)),
      },
      { below: book.below, standing: book.standing, tieEntries: book.tieEntries, unfunded: book.unfunded },
    );
  }
});

test("each change of an undated bid is on its line with a higher revision, whichever of its entries it is given", () => {
  let nowMs = EPOCH_MS + 5e10;
  const own = sealerWith({ passedMs: () => nowMs-- });
  const draft = { lot: 3, amountCents: 1n, depositCents: gavel.MAX_CENTS };
  const original = undated(sealerAt(NOW_MS).bid(draft));
  const first = own.bid({ ...draft, replaces: original });
  const second = own.bid({ ...draft, replaces: original });
  const late = sealerAt(EPOCH_MS + 6e10 + 1023).bid({ ...draft, replaces: original });
  const changes = [first, second, own.withdrawal(first), own.withdrawal(late)].map(headerOf);
  assert.deepEqual(
    changes.map(({ revision, lot, line }) => [revision, lot, line]),
    [5e10, 5e10 + 1, 5e10 + 2, 6e10 + 1024].map((expected) => [expected, 3, original.slot.slice(0, 32)]),
  );
});

test("a line is never dated by this machine's clock, and one that is not a line is refused", () => {
  assert.throws(() => sealerWith().bid(DRAFT), /client\.clock\(\)/);
  assert.throws(() => sealerWith().bid({ ...DRAFT, line: undefined }), /client\.clock\(\)/);
  assert.throws(() => sealerWith(Date.now as never).withdrawal(DRAFT), /client\.clock\(\)/);
  for (const line of [0, 1.5, "1", "00".repeat(16)]) {
    assert.throws(() => sealerAt(NOW_MS).bid({ ...DRAFT, line }), gavel.Invalid);
  }
});

test("a change outranks an earlier one though its machine's clock is slow", async (t) => {
  const machine = machineAt(t, NOW_MS + HOUR_MS);
  const earlier = sealerWith(await playing(() => ({ timeMs: NOW_MS })).clock()).withdrawal(DRAFT);
  machine.wallMs = NOW_MS - HOUR_MS;
  const later = sealerWith(await playing(() => ({ timeMs: NOW_MS + 1 })).clock()).bid(DRAFT);
  assert.equal(topOf(earlier, later), later.slot);
});

test("and one that another sender made in the same millisecond", async (t) => {
  machineAt(t, NOW_MS);
  const earlier = sealerAt(NOW_MS).withdrawal(DRAFT);
  const client = playing((turn) => ({ timeMs: NOW_MS, entries: turn === 2 ? [earlier] : [] }));
  const sealer = sealerWith(await client.clock());
  await client.lines(sealer);
  const later = sealer.bid(DRAFT);
  assert.equal(topOf(earlier, later), later.slot);
});

test("a liar cannot move the time either way, and too few validators give none", async (t) => {
  machineAt(t, 0);
  for (const lieMs of [-NOW_MS, -HOUR_MS, HOUR_MS]) {
    const clock = await playing((turn) => ({ timeMs: NOW_MS + (turn === 0 ? lieMs : 0) })).clock();
    assert.equal(clock.passedMs(), NOW_MS);
  }
  await assert.rejects(playing((turn) => (turn < 2 ? { timeMs: NOW_MS } : undefined)).clock(), /3 validators must/);
});

test("the time runs on by the stopwatch, and is not trusted after a sleep", async (t) => {
  const machine = machineAt(t, 0);
  let timeMs = NOW_MS;
  const client = playing(() => ({ timeMs }));
  const clock = await client.clock();
  Object.assign(machine, { wallMs: 5_000, stopwatchMs: 5_000 });
  assert.equal(clock.passedMs(), NOW_MS + 5_000);
  machine.wallMs += HOUR_MS;
  timeMs += HOUR_MS;
  assert.throws(() => clock.passedMs(), /slept/);
  await client.clock();
  assert.equal(clock.passedMs(), timeMs);
});

test("an answer that is handled late sets no time back, and validators that set theirs back are followed", async (t) => {
  const machine = machineAt(t, 0);
  const delaysMs = [10_000, 0, 10_000];
  let startMs = NOW_MS;
  const clock = new Clock(1, async () => {
    const clockMs = startMs + machine.stopwatchMs;
    machine.stopwatchMs += delaysMs.shift() ?? 0;
    machine.wallMs = machine.stopwatchMs;
    return [{ clockMs, stopwatchMs: machine.stopwatchMs }];
  });
  for (const stepMs of [0, 0, -HOUR_MS]) {
    startMs += stepMs;
    await clock.read();
    const behindMs = startMs + machine.stopwatchMs - clock.passedMs();
    assert.ok(behindMs >= 0 && behindMs < 5, `${behindMs} ms behind`);
  }
});

test("an entry that an old reading has dated goes only once a new one bears the stopwatch out", async (t) => {
  const machine = machineAt(t, 0);
  const cases = [
    { stopwatchMs: 54_000, isUp: true, fate: { type: "refused", reason: "misdated" } },
    { stopwatchMs: 46_000, isUp: true, fate: { type: "refused", reason: "misdated" } },
    { stopwatchMs: 50_000, isUp: false, fate: { type: "unknown", objection: "no_quorum" } },
    { stopwatchMs: 50_000, isUp: true, fate: undefined },
  ];
  const started = t.mock.method(Delivery.prototype, "start", () => undefined);
  for (const { stopwatchMs, isUp, fate } of cases) {
    Object.assign(machine, { wallMs: 0, stopwatchMs: 0 });
    let played: Played | undefined = { timeMs: NOW_MS };
    const client = playing(() => played);
    const sealer = sealerWith(await client.clock());
    Object.assign(machine, { wallMs: stopwatchMs, stopwatchMs });
    played = isUp ? { timeMs: NOW_MS + 50_000 } : undefined;
    const sent = new Promise((resolve) => started.mock.mockImplementation(() => void resolve("sent")));
    assert.deepEqual(await Promise.race([client.place(sealer.bid(DRAFT)), sent]), fate ?? "sent");
  }
});

test("a misdated entry leaves no false date to what is sealed next", async (t) => {
  const machine = machineAt(t, 0);
  t.mock.method(Delivery.prototype, "start", () => undefined);
  for (const isBook of [false, true]) {
    Object.assign(machine, { wallMs: 0, stopwatchMs: 0 });
    let timeMs = NOW_MS;
    const client = playing(() => ({ timeMs }));
    const sealer = sealerWith(await client.clock());
    Object.assign(machine, { wallMs: 55_000, stopwatchMs: 55_000 });
    timeMs += 50_000;
    const row = { ...DRAFT, line: 1 };
    const misdated = isBook ? (sealer.book([row]).members[0] as gavel.Entry) : sealer.bid(row);
    assert.deepEqual(await client.place(misdated), { type: "refused", reason: "misdated" });

    const again = [
      sealer.bid(row),
      sealer.bid({ ...DRAFT, line: undefined, replaces: misdated }),
      sealer.book([row]).commit,
    ];
    assert.deepEqual(
      again.map((entry) => headerOf(entry).revision - (timeMs - EPOCH_MS)),
      [0, 1, 2],
    );
  }
});

test("a saved copy of such an entry is checked by whichever client places it", async (t) => {
  const machine = machineAt(t, 0);
  const started = t.mock.method(Delivery.prototype, "start", () => undefined);
  for (const gainedMs of [4_000, 0]) {
    Object.assign(machine, { wallMs: 0, stopwatchMs: 0 });
    const sealer = sealerWith(await playing(() => ({ timeMs: NOW_MS })).clock());
    Object.assign(machine, { wallMs: 50_000 + gainedMs, stopwatchMs: 50_000 + gainedMs });
    const saved = structuredClone(sealer.bid(DRAFT));
    const sent = new Promise((resolve) => started.mock.mockImplementation(() => void resolve("sent")));
    const fate = await Promise.race([playing(() => ({ timeMs: NOW_MS + 50_000 })).place(saved), sent]);
    assert.deepEqual(fate, gainedMs ? { type: "unknown", objection: "misdated" } : "sent");
  }
});

test("one holder in a quorum is enough, a liar adds nothing, and no receipt means that nothing is said to stand", async () => {
  const held = [190n, 50n].map((amountCents, at) => sealerAt(NOW_MS + at).bid({ ...DRAFT, amountCents }));
  const liar = sealerAt(NOW_MS + 9, "11".repeat(32));
  const forged = sealerAt(NOW_MS + 9).bid(DRAFT);
  forged.bytes[300] = ~(forged.bytes[300] ?? 0);
  const lie = { timeMs: 0, key: liar.key, entries: [liar.bid(DRAFT), forged] };
  const client = playing((turn) => (turn === 0 ? lie : { timeMs: NOW_MS, entries: turn === 2 ? held : [] }));
  assert.deepEqual(
    (await client.lines(sealerWith())).map(({ top, earlier, state }) => [
      top.line,
      top.amountCents,
      earlier.length,
      state,
    ]),
    [[1, 50n, 1, "unconfirmed"]],
  );
});

test("a tied change acts on the line that Java finds for it", () => {
  const digits = (revision: number) => revision.toString(16).padStart(16, "0");
  const word = { lot: 0, withdrawal: false, depositCents: 0n, amountCents: undefined, line: 1, slot: "" };
  for (const { entries, books, lines } of vectors.moves) {
    const words = entries.map((entry: { revision: number; inSet: boolean; cents: number }) => ({
      ...word,
      ...entry,
      slot: digits(entry.revision).padEnd(64, "0"),
      tag: digits(entry.inSet ? entry.revision : 0),
      amountCents: entry.cents < 0 ? undefined : BigInt(entry.cents),
    }));
    const commits = books.map((revision: number) => ({ ...word, revision, tag: digits(revision), sweeps: true }));
    const acting = allFollowed([...words, ...commits]).slice(0, words.length);
    assert.deepEqual(
      acting.map(({ line }) => lineDigits(line)),
      lines,
    );
  }
});
