/** What the desk's dialog may send while a change to its line has no receipt. */
import assert from "node:assert/strict";
import { test } from "node:test";
import type { OwnBid, Row } from "../src/desk/api.ts";
import type { Sent } from "../src/desk/instructions.ts";
import { pin } from "../src/desk/pin.ts";

const step = (line: string, amount: string, quantity: number): OwnBid => ({
  slot: `slot ${line}`,
  lot: "first",
  line,
  amount,
  quantity,
  deposit: "0.00",
  reference: "",
  state: "acknowledged",
});

function tieWhile(change: Partial<OwnBid["change"]>) {
  const bid: OwnBid = {
    ...step("2", "25.00", 50),
    state: "unconfirmed",
    change: { slot: "pending", withdrawal: false, failed: false, inSet: false, ...change },
  };
  return pin(bid, 0, [step("1", "35.00", 70), bid], []).tie?.shown;
}

test("it follows a single change, and passes over one that has failed", () => {
  assert.deepEqual(tieWhile({ amount: "20.00", quantity: 50 }), ["slot 2", "pending"]);
  assert.deepEqual(tieWhile({ amount: "20.00", quantity: 50, failed: true }), ["slot 2"]);
});

test("it sends nothing while a book may be moving the step, but does if that leaves it as it is", () => {
  assert.equal(tieWhile({ amount: "35.00", quantity: 70, inSet: true }), undefined);
  assert.equal(tieWhile({ withdrawal: true, inSet: true }), undefined);
  assert.deepEqual(tieWhile({ amount: "25.00", quantity: 50, inSet: true }), ["slot 2", "pending"]);
});

test("a replacement follows only the waiting amounts that the dialog shows, and a withdrawal any", () => {
  const bid = { ...step("1", "30.00", 70), reference: "base" };
  const cut = { amount: "30.00", quantity: "10" };
  const behind = (row: Row, size = 1) => {
    const file: Sent = { id: "file", kind: "replace", rows: [row], size };
    const { own, after } = pin(bid, 0, [bid], [file]);
    return [own?.quantity, after("replace"), after("withdraw")];
  };
  for (const name of [{}, { reference: "base" }, { line: "1" }]) {
    assert.deepEqual(behind({ lot: "first", ...name, ...cut }), ["10", ["file"], ["file"]]);
  }
  assert.deepEqual(behind({ lot: "first", reference: "peak", ...cut }), [undefined, [], ["file"]]);
  assert.deepEqual(behind({ lot: "second", ...cut }, 9), [undefined, [], ["file"]]);
});

test("a waiting row with only a lot is shown for one step at most", () => {
  const rows = [
    { lot: "first", reference: "base", amount: "30.00", quantity: "70" },
    { lot: "first", unreferenced: true, amount: "20.00", quantity: "200" },
  ];
  const shown = (...bids: OwnBid[]) =>
    bids.map((bid) => pin(bid, 0, bids, [{ id: "file", kind: "replace", rows, size: 2 }]).own?.quantity);
  const [base, unnamed] = [{ ...step("1", "30.00", 10), reference: "base" }, step("2", "20.00", 20)];
  assert.deepEqual(shown(base, unnamed), ["70", "200"]);
  // Another machine's reference has no text here.
  assert.deepEqual(shown(base, unnamed, step("3", "9.00", 5)), ["70", undefined, undefined]);
});
