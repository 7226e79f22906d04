import assert from "node:assert/strict";
import { test } from "node:test";
import { bestFirst, whyItEnded } from "../src/board/explain.ts";
import { lineLabels } from "../src/board/lines.ts";
import type { RevealedRow, RowStatus } from "../src/client/index.ts";
import { stamp } from "../src/ui/format.ts";

const PRICE = 10_000n;
const at = (second: number) => BigInt(second) * 1_000_000_000n;
const rank = (second: number) => ({ stampNs: at(second), shard: 0, lane: { owner: 1, boot: 1 }, batch: 1, index: 0 });

function row(account: string, second: number, status: RowStatus): RevealedRow {
  const sealed = { slot: account, account, deposit: PRICE, rank: rank(second), replaces: undefined };
  return { ...sealed, standing: "funded", amount: PRICE, status };
}

/** @param second when the winner began to stand */
function reasons(rows: RevealedRow[], second: number): string {
  const { slot = "", account = "" } = rows.find(({ status }) => status === "won") ?? {};
  const winner = { slot, account, amount: PRICE, rank: rank(second) };
  return whyItEnded({ lot: "north", reserve: PRICE, rows: rows.length, winner }, rows).join(" ");
}

test("a tie is explained by the two stamps", () => {
  const said = reasons([row("anna", 1, "won"), row("bert", 2, "lost")], 1);
  assert.ok(said.includes(`It was acknowledged at ${stamp(at(1))}, and bert's at ${stamp(at(2))}.`), said);
});

test("a bid that lost a tie by coming back is not called the best", () => {
  const rows = [row("anna", 1, "lost"), row("bert", 2, "won")];
  assert.equal(bestFirst(rows)[0]?.account, "bert");
  assert.match(reasons(rows, 2), /highest valid bid was bert's.*anna's was changed, and ranks from when it came back/);
});

test("a winner that came back is given the stamp that decided", () => {
  const said = reasons([row("anna", 1, "won"), row("bert", 3, "lost")], 2);
  assert.ok(said.includes(`It was changed, and came back at ${stamp(at(2))}`), said);
});

/** One account's rows, each given as its slot, its status and the slot that it names. */
function labels(...rows: [string, RowStatus, string?][]) {
  const all = rows.map(([slot, status, replaces], second) => ({
    ...row("anna", second, status),
    amount: PRICE + BigInt(second),
    slot,
    replaces,
  }));
  return Object.fromEntries(lineLabels(all));
}

test("on a line, only a bid under another bid is called replaced", () => {
  assert.deepEqual(
    labels(
      ["a", "withdrawn"],
      ["b", "withdrawn", "a"],
      ["c", "void", "b"],
      ["d", "won", "c"],
      ["e", "lost"],
      ["f", "applied"],
    ),
    { a: "Replaced" },
  );
});

test("the earlier copy of an unchanged bid is not called a bid that did not count", () => {
  const first = { ...row("anna", 1, "withdrawn"), slot: "a" };
  const second = { ...row("anna", 2, "won"), slot: "b", replaces: "a" };
  assert.doesNotMatch(reasons([first, second], 1), /did not count/);
  assert.equal(lineLabels([first, second]).get("a"), "Sent again");
  assert.match(reasons([{ ...first, amount: PRICE - 1n }, second], 2), /1 bid did not count/);
});

test("in an auction from before lines, an affirmation is not called a withdrawal", () => {
  assert.deepEqual(labels(["a", "won"], ["b", "withdrawn", "a"], ["c", "applied", "a"]).c, "Affirmation");
  assert.deepEqual(labels(["a", "withdrawn"], ["b", "applied", "a"]), {});
});
