/** The dialog that replaces or withdraws a bid. */
import { useEffect, useRef } from "preact/hooks";
import { type Auction, type Form, nameOf, type OwnBid } from "./api.ts";
import { fieldsOf } from "./entering.tsx";
import type { Terms } from "./terms.ts";
import { amount, ask } from "./words.ts";

interface Props {
  auction: Auction;
  terms: Terms;
  /** As it is now, so the dialog follows a change that is made elsewhere while it is open. */
  bid: OwnBid;
  onForm(form: Form): void;
  onClose(): void;
}

export function Change({ auction, terms, bid, onForm, onClose }: Props) {
  const dialog = useRef<HTMLDialogElement>(null);
  useEffect(() => dialog.current?.showModal(), []);
  const give = (form: Form) => {
    onForm(form);
    dialog.current?.close();
  };
  return (
    <dialog ref={dialog} onClose={onClose} aria-labelledby="change">
      <form
        class="stack"
        autocomplete="off"
        onSubmit={(event) => {
          event.preventDefault();
          give({ kind: "replace", rows: [{ ...nameOf(bid), ...fieldsOf(event.currentTarget) }] });
        }}
      >
        <h2 id="change">
          Your {bid.state === "withdrawn" && "withdrawn "}bid{bid.amount && ` of ${ask(bid)}`} on {bid.lot} in{" "}
          {auction.name}
        </h2>
        <div class="fields">
          <label>
            {terms.divisible.has(bid.lot) ? "New price for each MWh" : "New amount"}
            <input name="amount" inputMode="decimal" required />
          </label>
          {terms.divisible.has(bid.lot) && (
            <label>
              New quantity (MW)
              <input name="quantity" inputMode="numeric" defaultValue={bid.quantity} required />
            </label>
          )}
          {terms.takesDeposits && (
            <label>
              New deposit
              <input name="deposit" inputMode="decimal" placeholder={amount(bid.deposit)} />
            </label>
          )}
        </div>
        <p class="muted">A new amount ranks as a new bid. A withdrawn bid is still revealed after the close.</p>
        <div class="buttons">
          <button type="submit" class="primary">
            Replace
          </button>
          <button type="button" onClick={() => give({ kind: "withdraw", rows: [nameOf(bid)] })}>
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
