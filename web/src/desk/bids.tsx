/** The account's bids in one auction, and changes to them. */
import { useEffect, useRef, useState } from "preact/hooks";
import { count, money, stamp, sum } from "../ui/format.ts";
import { Notice, ROW_STATUS, StatusPill, type Tone } from "../ui/parts.tsx";
import { type Column, Table } from "../ui/table.tsx";
import { type AuctionApi, cents, type OwnBid } from "./api.ts";
import { fieldsOf, Mistakes, useTask } from "./task.tsx";

const STATES: Record<OwnBid["state"], [string, Tone]> = {
  unconfirmed: ["No receipt yet", "wait"],
  refused: ["Refused", "bad"],
  acknowledged: ["Sealed", "good"],
  replaced: ["Replaced", "plain"],
  withdrawn: ["Withdrawn", "plain"],
  revealed: ["Revealed", "plain"],
  excluded: ["Not counted", "bad"],
};

function describe({ state, status, refusal }: OwnBid): [string, Tone] {
  if (refusal) {
    return [`Refused: ${refusal.replaceAll("_", " ")}`, "bad"];
  }
  return status ? ROW_STATUS[status] : STATES[state];
}

const COLUMNS: Column<OwnBid>[] = [
  { heading: "Lot", cell: (bid) => bid.lot },
  { heading: "Amount", numeric: true, cell: (bid) => money(cents(bid.amount)) },
  { heading: "Deposit", numeric: true, minor: true, cell: (bid) => money(cents(bid.deposit)) },
  { heading: "Reference", minor: true, cell: (bid) => <span class="reference">{bid.reference}</span> },
  { heading: "State", cell: (bid) => <StatusPill of={describe(bid)} /> },
  { heading: "Receipt", minor: true, cell: (bid) => (bid.rank ? stamp(BigInt(bid.rank.stampNs)) : "–") },
];

function Change({ api, bid, onClose }: { api: AuctionApi; bid: OwnBid; onClose(): void }) {
  const dialog = useRef<HTMLDialogElement>(null);
  const form = useRef<HTMLFormElement>(null);
  const task = useTask();
  useEffect(() => dialog.current?.showModal(), []);
  const change = (request: () => Promise<OwnBid>) =>
    task.run(async () => {
      const changed = await request();
      if (changed.state === "refused" || changed.state === "unconfirmed") {
        const stands = changed.state === "refused" ? "The old bid stands." : "Try again.";
        throw new Error(`${describe(changed)[0]}. ${stands}`);
      }
      dialog.current?.close();
    });
  const replace = (force: boolean) =>
    change(() => api.replace(bid.slot, form.current ? fieldsOf(form.current) : {}, force));
  return (
    <dialog ref={dialog} onClose={onClose} aria-labelledby="change">
      <form
        ref={form}
        class="stack"
        autocomplete="off"
        onSubmit={(event) => {
          event.preventDefault();
          void replace(false);
        }}
      >
        <h2 id="change">
          Your bid of {money(cents(bid.amount))} on {bid.lot}
        </h2>
        <div class="fields">
          <label>
            New amount
            <input name="amount" inputMode="decimal" required />
          </label>
          <label>
            New deposit
            <input name="deposit" inputMode="decimal" placeholder={money(cents(bid.deposit))} />
          </label>
        </div>
        <p class="muted">A replacement ranks as a new bid. A withdrawn bid is still revealed after the close.</p>
        <Mistakes error={task.error} onForce={() => replace(true)} />
        <div class="buttons">
          <button type="submit" class="primary" disabled={task.busy}>
            Replace
          </button>
          <button type="button" disabled={task.busy} onClick={() => change(() => api.withdraw(bid.slot))}>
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

export function Winnings({ bids }: { bids: OwnBid[] }) {
  const prices = bids.filter((bid) => bid.status === "won").map((bid) => cents(bid.amount));
  return prices.length === 0 ? (
    <Notice tone="plain">You won no lot. Every deposit is free again.</Notice>
  ) : (
    <Notice tone="good">
      You won {count(prices.length, "lot")} and were charged {money(sum(prices))}. The rest of your deposits is free
      again.
    </Notice>
  );
}

export function Bids(props: { api: AuctionApi; bids: OwnBid[]; open: boolean; onChange(): void }) {
  const [changing, setChanging] = useState<OwnBid>();
  const change: Column<OwnBid> = {
    heading: "Action",
    numeric: true,
    cell: (bid) =>
      (bid.state === "acknowledged" || bid.state === "unconfirmed") && (
        <button
          type="button"
          aria-label={`Change the bid of ${bid.amount} on ${bid.lot}`}
          onClick={() => setChanging(bid)}
        >
          Change
        </button>
      ),
  };
  const won = (bid: OwnBid) => Number(bid.status === "won");
  return (
    <>
      <Table
        title="Your bids"
        rows={props.bids.toReversed().sort((a, b) => won(b) - won(a))}
        columns={props.open ? [...COLUMNS, change] : COLUMNS}
        search={{ label: "Search your bids", text: (bid) => `${bid.lot} ${bid.reference} ${describe(bid)[0]}` }}
        empty="You have no bids in this auction."
      />
      {changing && (
        <Change
          api={props.api}
          bid={changing}
          onClose={() => {
            setChanging(undefined);
            props.onChange();
          }}
        />
      )}
    </>
  );
}
