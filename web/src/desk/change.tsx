/** The dialog that replaces or withdraws a bid. */
import { useEffect, useRef, useState } from "preact/hooks";
import { message, money } from "../ui/format.ts";
import { Notice } from "../ui/parts.tsx";
import { type Auction, auctionApi, cents, type OwnBid } from "./api.ts";
import { type Sent, withdraw } from "./report.tsx";
import { fieldsOf, Mistakes, useTask } from "./task.tsx";

interface Props {
  auction: Auction;
  bid: OwnBid;
  onSent(sent: Sent): void;
  onClose(): void;
}

export function Change({ auction, bid, onSent, onClose }: Props) {
  const api = auctionApi(auction.id);
  const dialog = useRef<HTMLDialogElement>(null);
  const task = useTask();
  const [typed, setTyped] = useState({});
  const [asked, setAsked] = useState<OwnBid["pending"]>();
  useEffect(() => dialog.current?.showModal(), []);
  const change = (type: "replacement" | "withdrawal", request: () => Promise<Sent>) =>
    task.run(async () => {
      setAsked(type);
      try {
        onSent(await request());
        dialog.current?.close();
      } catch (error) {
        if (!dialog.current?.open) {
          onSent({ type: "failed", message: `The ${type} on ${bid.lot} in ${auction.name}: ${message(error)}` });
        }
        throw error;
      }
    });
  const replace = (fields: object, force: boolean) => {
    setTyped(fields);
    void change("replacement", async () => ({ type: "replacement", bid: await api.replace(bid.slot, fields, force) }));
  };
  const underWay = task.busy ? asked : bid.pending;
  return (
    <dialog ref={dialog} onClose={onClose} aria-labelledby="change">
      <form
        class="stack"
        autocomplete="off"
        onInput={task.forget}
        onSubmit={(event) => {
          event.preventDefault();
          replace(fieldsOf(event.currentTarget), false);
        }}
      >
        <h2 id="change">
          Your bid of {money(cents(bid.amount))} on {bid.lot} in {auction.name}
        </h2>
        <div class="fields">
          <label>
            New amount
            <input name="amount" inputMode="decimal" required readOnly={task.busy} />
          </label>
          <label>
            New deposit
            <input name="deposit" inputMode="decimal" placeholder={money(cents(bid.deposit))} readOnly={task.busy} />
          </label>
        </div>
        <p class="muted">A replacement ranks as a new bid. A withdrawn bid is still revealed after the close.</p>
        <Mistakes error={task.error} onForce={() => replace(typed, true)} />
        {underWay && <Notice tone="wait">The {underWay} is on its way. Closing this does not stop it.</Notice>}
        <div class="buttons">
          <button type="submit" class="primary" disabled={task.busy}>
            Replace
          </button>
          <button
            type="button"
            disabled={task.busy}
            onClick={() => change("withdrawal", () => withdraw(auction, [bid], bid))}
          >
            Withdraw
          </button>
          <button type="button" onClick={() => dialog.current?.close()}>
            {asked || underWay ? "Close" : "Keep it"}
          </button>
        </div>
      </form>
    </dialog>
  );
}
