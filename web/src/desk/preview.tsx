/** The bids as the desk understood them, and the last question before they are sent. */
import { useEffect, useRef, useState } from "preact/hooks";
import { count, date, money, number, sum } from "../ui/format.ts";
import { usePoll } from "../ui/hooks.ts";
import { Figures, Notice, Pill } from "../ui/parts.tsx";
import { type Column, Table } from "../ui/table.tsx";
import { type Auction, cents, type Planned, type Preview, sending } from "./api.ts";

const isFurther = ({ beside, besideUnknown }: Planned) => beside.length + besideUnknown.length > 0;

function Note({ bid: { repeat, beside, besideUnknown } }: { bid: Planned }) {
  const [first, ...rest] = [
    ...beside.map(({ amount }) => `your ${money(cents(amount))}`),
    ...besideUnknown.map(() => "a bid from another copy"),
  ];
  if (first) {
    return <Pill tone="bad">{`Beside ${first}${rest.length > 0 ? ` and ${number(rest.length)} more` : ""}`}</Pill>;
  }
  return repeat ? <Pill tone="wait">Given before</Pill> : "New";
}

const COLUMNS: Column<Planned>[] = [
  { heading: "Lot", wraps: true, cell: ({ wish }) => wish.lot },
  { heading: "Amount", numeric: true, cell: ({ wish }) => money(cents(wish.amount)) },
  { heading: "Deposit", numeric: true, cell: ({ deposit }) => money(cents(deposit)) },
  { heading: "Reference", minor: true, cell: ({ wish }) => <span class="reference">{wish.reference}</span> },
  { heading: "Note", cell: (bid) => <Note bid={bid} /> },
];

export function Progress() {
  const { done = 0, total = 0 } = usePoll("sending", sending, 150).value ?? {};
  return (
    <label>
      {total === 0 ? "Sealing and sending…" : `${number(done)} of ${number(total)} answered`}
      <progress max={total || 1} value={done} />
    </label>
  );
}

interface Props {
  auction: Auction;
  preview: Preview;
  busy: boolean;
  /** `further` says that the trader has asked for further bids on lots that already have one. */
  onSend(further: boolean): void;
  onCancel(): void;
}

export function Previewed({ auction, preview: { bids, ignored, oldCopy }, busy, onSend, onCancel }: Props) {
  const fresh = bids.filter((bid) => !bid.repeat);
  const further = bids.filter(isFurther);
  const [furtherMeant, setFurtherMeant] = useState(false);
  const top = useRef<HTMLElement>(null);
  // Not the button: the Enter that asked for the preview must not send it too.
  useEffect(() => top.current?.focus(), []);
  return (
    <>
      <section class="card" aria-label="Confirm" tabIndex={-1} ref={top}>
        <div>
          <h2>Check before you send to {auction.name}</h2>
          <p class="muted">Close: {date(BigInt(auction.closeNs))}</p>
        </div>
        <Figures
          figures={{
            "New bids": number(fresh.length),
            "Their amounts": money(sum(fresh.map((bid) => cents(bid.wish.amount)))),
            "Their deposits": money(sum(fresh.map((bid) => cents(bid.deposit)))),
          }}
        />
        {ignored.length > 0 && <Notice tone="wait">Columns not used: {ignored.join(", ")}</Notice>}
        {oldCopy && (
          <Notice tone="wait">This folder is an old copy, and lacks some of the account's bids or changes.</Notice>
        )}
        {further.length > 0 && (
          <Notice tone="bad">
            You already have a bid on {count(new Set(further.map(({ wish }) => wish.lot)).size, "lot")} here. Sending
            does not correct it: both bids would stand, and if you win you pay the higher. To correct an amount, cancel
            this and press Change beside the old bid.
            <label>
              <input
                type="checkbox"
                disabled={busy}
                checked={furtherMeant}
                onChange={(event) => setFurtherMeant(event.currentTarget.checked)}
              />{" "}
              I want both to stand
            </label>
          </Notice>
        )}
        {busy ? (
          <Progress />
        ) : (
          <div class="buttons">
            <button
              type="button"
              class="primary"
              disabled={further.length > 0 && !furtherMeant}
              onClick={() => onSend(furtherMeant)}
            >
              Seal and send {count(bids.length, "bid")}
            </button>
            <button type="button" onClick={onCancel}>
              Cancel
            </button>
          </div>
        )}
      </section>
      <Table
        title="Preview"
        rows={[...further, ...bids.filter((bid) => !isFurther(bid))]}
        columns={COLUMNS}
        search={{ label: "Search the preview", text: ({ wish }) => `${wish.lot} ${wish.reference}` }}
      />
    </>
  );
}
