/** The dialog that replaces or withdraws a bid. */
import { useEffect, useRef } from "preact/hooks";
import { count } from "../ui/format.ts";
import { Notice } from "../ui/parts.tsx";
import { type Auction, type Form, type OwnBid, stands, waits } from "./api.ts";
import { fieldsOf } from "./entering.tsx";
import type { Sent } from "./instructions.ts";
import type { Terms } from "./terms.ts";
import { amount, ask } from "./words.ts";

interface Props {
  auction: Auction;
  terms: Terms;
  /** As it was when the dialog opened. Its line may have gone to another bid since. */
  bid: OwnBid;
  /** All of the account's, as they are now. */
  bids: OwnBid[];
  /** What this page has sent lately, which the table may not show yet. */
  sent: Sent[];
  onSend(form: Form): void;
  onPreview(form: Form): void;
  onClose(): void;
}

/** The trader's latest word, if it is a replacement that may yet count. */
const pending = ({ change }: OwnBid) => (change && !change.failed && !change.withdrawal ? change : undefined);

export function Change({ auction, terms, bid, bids, sent, onSend, onPreview, onClose }: Props) {
  const dialog = useRef<HTMLDialogElement>(null);
  useEffect(() => dialog.current?.showModal(), []);
  const name = { lot: bid.lot, slot: bid.slot };
  // Once a cancelled listing has a successor, its bids are excluded here and wait there.
  const movedOn = ({ state }: OwnBid) => state === "excluded";
  const onLot = bids.filter((other) => other.lot === bid.lot && (stands(other) || waits(other) || movedOn(other)));
  const meant = pending(bid) ?? bid;
  const same = onLot.find(
    (now) => now.line === bid.line && now.reference === bid.reference && ask(pending(now) ?? now) === ask(meant),
  );
  const isAsShown = same !== undefined;
  const own = sent
    .filter(
      ({ form, answer, error }) =>
        form.kind === "replace" && !error && answer?.outcome.conclusion !== "needs_attention",
    )
    .flatMap(({ form }) => form.rows)
    .filter(({ slot }) => slot === bid.slot)
    .at(-1);
  // The table is some seconds old, so the desk checks too.
  const pin = same?.state === "acknowledged" && !same.change && !own ? { ifLatest: same.slot } : {};
  const give = (form: Form) => {
    (isAsShown ? onSend : onPreview)(form);
    dialog.current?.close();
  };
  return (
    <dialog ref={dialog} onClose={onClose} aria-labelledby="change">
      <form
        class="stack"
        autocomplete="off"
        onSubmit={(event) => {
          event.preventDefault();
          give({ kind: "replace", rows: [{ ...name, ...fieldsOf(event.currentTarget), ...pin }] });
        }}
      >
        <h2 id="change">
          Your bid{bid.amount && ` of ${ask(bid)}`} on {bid.lot} in {auction.name}
        </h2>
        {isAsShown && meant !== bid && <Notice tone="wait">Your change to {ask(meant)} has no receipt yet.</Notice>}
        {!isAsShown && (
          <Notice tone="wait">
            That has changed since you opened this. On {bid.lot} you now have{" "}
            {onLot.length === 1 ? ask(onLot[0]) : count(onLot.length, "bid")}, so a preview comes first.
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
                placeholder={meant === bid ? amount(bid.deposit) : "As before"}
              />
            </label>
          )}
        </div>
        <p class="muted">A new amount ranks as a new bid. A withdrawn bid is still revealed after the close.</p>
        <div class="buttons">
          <button type="submit" class="primary">
            Replace
          </button>
          <button type="button" onClick={() => give({ kind: "withdraw", rows: [name] })}>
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
