/** Ties an instruction that has no preview to the bid that the trader chose. */
import { namedBy } from "./ahead.ts";
import { type Form, type OwnBid, type Row, stands, waits } from "./api.ts";
import type { Sent } from "./instructions.ts";
import { ask, isNumbered } from "./words.ts";

/** The trader's latest word, if it is a replacement that may yet count. */
export const pending = ({ change }: OwnBid) => (change && !change.failed && !change.withdrawal ? change : undefined);

const shows = (bid: OwnBid) => [ask(pending(bid) ?? bid), bid.deposit, bid.reference].join("\n");

/**
 * @param bid as the page showed it. Its line may have gone to another bid since
 * @param shownMs when the page had asked for that
 * @param bids all of the account's, as they are now
 * @param sent what the desk was given lately, which the table may not show yet
 */
export function pin(bid: OwnBid, shownMs: number, bids: OwnBid[], sent: Sent[]) {
  const onLot = bids.filter((other) => other.lot === bid.lot && (stands(other) || waits(other)));
  const now = onLot.find(({ line }) => line === bid.line);
  // New amounts leave a bid the same bid, so a withdrawal may follow any.
  const repriced = sent.filter(
    ({ kind, answer, error }) =>
      kind === "replace" &&
      (answer ? answer.atMs > shownMs && answer.outcome.conclusion !== "needs_attention" : !error),
  );
  // A replacement repeats the MW that the dialog shows, so it follows only those whose row is shown there.
  const fits = (row: Row) => {
    const named = namedBy(row, onLot);
    return named.length === 1 && named[0] === now;
  };
  const told = repriced.filter(({ rows }) => rows.some(fits));
  const isOwn = told.some(({ answer }) => answer?.outcome.rows.some((row) => now && row.bid?.slot === now.slot));
  const change = now?.change?.failed ? undefined : now?.change;
  const isSame = now !== undefined && waits(now) === waits(bid) && (isOwn || shows(now) === shows(bid));
  // A book may be moving this step away, and another onto its line.
  const mayBeMoving =
    change?.inSet === true &&
    isNumbered(bid.line) &&
    onLot.length > 1 &&
    (change.withdrawal || ask(change) !== ask(now));
  return {
    onLot,
    mayBeMoving,
    /** What a replacement keeps unless it gives another. It is not known behind a change, which may have given one. */
    deposit: now && !pending(now) && told.length === 0 ? bid.deposit : undefined,
    /** The page's own latest row for it, which the bid does not show. */
    own: told.flatMap(({ rows }) => rows).findLast(fits),
    /** Those of the new amounts that an action may override. */
    after: (kind: Form["kind"]) => (kind === "withdraw" ? repriced : told).map(({ id }) => id),
    /** Absent if nothing may be sent. The table is some seconds old, so the desk checks too. */
    tie: isSame && !mayBeMoving ? { shown: change ? [now.slot, change.slot] : [now.slot] } : undefined,
  };
}
