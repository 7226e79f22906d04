/** The dialog that replaces or withdraws a bid. */
import { useEffect, useRef } from "preact/hooks";
import { Notice } from "../ui/parts.tsx";
import { namedBy } from "./ahead.ts";
import { type Auction, type Form, type OwnBid, type Row, waits } from "./api.ts";
import { inCurves } from "./curves.ts";
import { fieldsOf } from "./entering.tsx";
import { isAnswered, isWaiting, type Sent } from "./instructions.ts";
import { pending, pin } from "./pin.ts";
import type { Terms } from "./terms.ts";
import { amount, ask } from "./words.ts";

interface Props {
  auction: Auction;
  terms: Terms;
  /** As it was when the dialog opened. Its line may have gone to another bid since. */
  bid: OwnBid;
  /** When the page had asked for that. */
  shownMs: number;
  /** All of the account's, as they are now. */
  bids: OwnBid[];
  /** What the desk was given lately, which the table may not show yet. */
  sent: Sent[];
  onSend(form: Form): void;
  onPick(bid: OwnBid): void;
  onClose(): void;
}

export function Change({ auction, terms, bid, shownMs, bids, sent, onSend, onPick, onClose }: Props) {
  const dialog = useRef<HTMLDialogElement>(null);
  useEffect(() => dialog.current?.showModal(), []);
  const name = { lot: bid.lot, line: bid.line };
  const meant = pending(bid) ?? bid;
  const { onLot, mayBeMoving, deposit, own, tie: pinned, after } = pin(bid, shownMs, bids, sent);
  const isOpen = auction.stage === "open";
  const tie = isOpen ? pinned : undefined;
  const isBehindMany = sent.some((each) => !isAnswered(each) && (each.kind === "book" || each.rows.length < each.size));
  const ends = (row: Row) => namedBy(row, onLot).some(({ line }) => line === bid.line);
  const isLeaving = sent.some((each) => each.kind === "withdraw" && isWaiting(each) && each.rows.some(ends));
  const give = (kind: Form["kind"], row: Row) => {
    if (tie) {
      // The row alone would read as a withdrawal of the whole lot.
      const label = kind === "withdraw" && onLot.length > 1 ? `Withdraw ${ask(bid)} from ${bid.lot}` : undefined;
      onSend({ kind, rows: [row], ...tie, after: after(kind), label });
    }
    dialog.current?.close();
  };
  return (
    <dialog ref={dialog} onClose={onClose} aria-labelledby="change">
      <form
        class="stack"
        autocomplete="off"
        onSubmit={(event) => {
          event.preventDefault();
          const row = { ...name, ...fieldsOf(event.currentTarget) };
          // A bid that waits since a postponement is not in this listing, so there is nothing to replace.
          waits(bid) ? give("place", { ...row, reference: bid.reference }) : give("replace", row);
        }}
      >
        <h2 id="change">
          Your bid{bid.amount && ` of ${ask(bid)}`} on {bid.lot} in {auction.name}
        </h2>
        {tie && !own && meant !== bid && <Notice tone="wait">Your change to {ask(meant)} has no receipt yet.</Notice>}
        {tie && own && (
          <Notice tone="wait">
            You have since changed it to {own.quantity && `${own.quantity} MW at `}
            {own.amount}. This comes after that.
          </Notice>
        )}
        {tie && isLeaving && (
          <Notice tone="wait">
            Your withdrawal of this bid is not sent yet. To change the bid instead, drop that first.
          </Notice>
        )}
        {tie && isBehindMany && (
          <Notice tone="wait">
            A book or file that you gave earlier goes first. If it changes this bid, a change from here may be stopped.
          </Notice>
        )}
        {!isOpen && (
          <Notice tone="wait">
            {auction.stage === "cancelled"
              ? `${auction.name} was cancelled, so this bid does not count. If it is listed again, look for the bid there.`
              : "Bidding has ended, so this bid can no longer be changed. The table shows what came of it."}
          </Notice>
        )}
        {isOpen && mayBeMoving && (
          <Notice tone="wait">
            A book that has no receipt yet changes the steps on {bid.lot}, so this line may hold another by now. Wait
            for its receipt, or set a book.
          </Notice>
        )}
        {isOpen && !tie && !mayBeMoving && (
          <Notice tone="wait">
            That has changed since you opened this.{" "}
            {onLot.length === 0 ? `You now have no bid on ${bid.lot}.` : `Choose the bid that you mean on ${bid.lot}:`}
            <div class="buttons choices">
              {inCurves(onLot, (now) => now.amount).map((now) => (
                <button key={now.slot} type="button" onClick={() => onPick(now)}>
                  {ask(now)}
                  {now.deposit !== bid.deposit && `, with a deposit of ${amount(now.deposit)}`}
                  {now.reference && ` (${now.reference})`}
                </button>
              ))}
            </div>
          </Notice>
        )}
        <div class="fields">
          <label>
            {terms.divisible.has(bid.lot) ? "New price for each MWh" : "New amount"}
            <input name="amount" inputMode="decimal" required />
          </label>
          {terms.divisible.has(bid.lot) && (
            <label>
              New quantity (MW)
              <input name="quantity" inputMode="numeric" defaultValue={own?.quantity ?? meant.quantity} required />
            </label>
          )}
          {terms.takesDeposits && (
            <label>
              New deposit
              <input
                name="deposit"
                inputMode="decimal"
                placeholder={waits(bid) ? "Standard" : deposit ? amount(deposit) : "As before"}
              />
            </label>
          )}
        </div>
        <p class="muted">A new amount ranks as a new bid. A withdrawn bid is still revealed after the close.</p>
        <div class="buttons">
          <button type="submit" class="primary" disabled={!tie || isLeaving}>
            {waits(bid) ? "Place again" : "Replace"}
          </button>
          <button type="button" disabled={!tie} onClick={() => give("withdraw", name)}>
            Withdraw
          </button>
          <button type="button" onClick={() => dialog.current?.close()}>
            Keep it
          </button>
        </div>
      </form>
    </dialog>
  );
}
