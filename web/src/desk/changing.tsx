/** Re-pricing or withdrawing the bids that a file names: the preview, and sending exactly what it showed. */
import { useEffect, useRef, useState } from "preact/hooks";
import { count, message, money, number, sum } from "../ui/format.ts";
import { Figures, Notice, Pill } from "../ui/parts.tsx";
import { type Column, Table } from "../ui/table.tsx";
import { type Auction, auctionApi, type ChangePreview, cents, type PlannedChange } from "./api.ts";
import { Progress } from "./preview.tsx";
import type { Sent } from "./report.tsx";
import { Answer, Mistakes, useTask } from "./task.tsx";

type Kind = "replacing" | "withdrawing";

const KINDS: [Kind, string][] = [
  ["replacing", "Re-price from a file"],
  ["withdrawing", "Withdraw from a file"],
];

const COLUMNS: Column<PlannedChange>[] = [
  { heading: "Lot", wraps: true, cell: ({ lot }) => lot },
  { heading: "Now", numeric: true, cell: ({ from }) => (from ? money(cents(from)) : "Not in this folder") },
  { heading: "Then", numeric: true, cell: ({ to }) => (to ? money(cents(to)) : "Withdrawn") },
  { heading: "Deposit", numeric: true, cell: ({ newDeposit }) => (newDeposit ? money(cents(newDeposit)) : "Same") },
  { heading: "Reference", minor: true, cell: ({ reference }) => <span class="reference">{reference}</span> },
  { heading: "Note", cell: ({ repeat }) => (repeat ? <Pill tone="wait">Given before</Pill> : "Change") },
];

interface PreviewProps {
  auction: Auction;
  kind: Kind;
  preview: ChangePreview;
  busy: boolean;
  onSend(): void;
  onCancel(): void;
}

function Previewed({ auction, kind, preview: { changes, ignored }, busy, onSend, onCancel }: PreviewProps) {
  const fresh = changes.filter(({ repeat }) => !repeat);
  const total = (side: "from" | "to") => money(sum(fresh.map((change) => cents(change[side] ?? "0"))));
  const top = useRef<HTMLElement>(null);
  useEffect(() => top.current?.focus(), []);
  return (
    <>
      <section class="card" aria-label="Confirm the changes" tabIndex={-1} ref={top}>
        <h2>Check before you change bids in {auction.name}</h2>
        <Figures
          figures={{ Changes: number(fresh.length), "Amounts now": total("from"), "Amounts then": total("to") }}
        />
        {fresh.length < changes.length && (
          <Notice tone="wait">
            Rows that change nothing are sent too: {number(changes.length - fresh.length)}. Each will stand as shown,
            over any earlier change from another copy of the folder that this desk has not heard of.
          </Notice>
        )}
        {ignored.length > 0 && <Notice tone="wait">Columns not used: {ignored.join(", ")}</Notice>}
        {busy ? (
          <Progress />
        ) : (
          <div class="buttons">
            <button type="button" class="primary" disabled={changes.length === 0} onClick={onSend}>
              {kind === "replacing" ? "Re-price" : "Withdraw"} {count(changes.length, "bid")}
            </button>
            <button type="button" onClick={onCancel}>
              Cancel
            </button>
          </div>
        )}
      </section>
      <Table
        title="Preview of the changes"
        rows={changes}
        columns={COLUMNS}
        search={{ label: "Search the changes", text: ({ lot, reference }) => `${lot} ${reference}` }}
      />
    </>
  );
}

interface Props {
  auction: Auction;
  /** Whether the account has a bid to change. */
  offered: boolean;
  onSent(sent: Sent | undefined): void;
  onChange(): void;
}

/** It outlives the close, so that the answer to a change in the last second stays on the page. */
export function Changing({ auction, offered, onSent, onChange }: Props) {
  const api = auctionApi(auction.id);
  const open = auction.stage === "open";
  const task = useTask();
  const [asked, setAsked] = useState<{ kind: Kind; file: File }>();
  const [pending, setPending] = useState<{ kind: Kind; preview: ChangePreview; force: boolean }>();
  const [outdated, setOutdated] = useState<string>();
  const show = async (kind: Kind, file: File, force: boolean) =>
    setPending({ kind, force, preview: await api.previewChanges(kind, file, force) });
  const preview = (kind: Kind, file: File, force: boolean) =>
    task.run(async () => {
      setAsked({ kind, file });
      setOutdated(undefined);
      onSent(undefined);
      await show(kind, file, force);
    });
  const make = async (kind: Kind, changes: PlannedChange[], force: boolean): Promise<Sent> =>
    kind === "replacing"
      ? { type: "placed", bids: await api.replaceAll(changes, force), repeats: 0, replacing: true }
      : {
          type: "withdrawals",
          slots: changes.map(({ slot }) => slot),
          named: undefined,
          stored: await api.withdrawAll(changes),
        };
  const send = (kind: Kind, changes: PlannedChange[], force: boolean) =>
    task.run(async () => {
      setOutdated(undefined);
      try {
        onSent(await make(kind, changes, force).finally(onChange));
        setPending(undefined);
      } catch (error) {
        if (!asked || !message(error).includes("that the preview did not show")) {
          throw error;
        }
        setOutdated(message(error));
        setPending(undefined);
        await show(kind, asked.file, force);
      }
    });
  return (
    <>
      <Mistakes error={outdated} />
      <Mistakes error={task.error} onForce={open && asked ? () => preview(asked.kind, asked.file, true) : undefined} />
      {pending && (open || task.busy) && (
        <Previewed
          auction={auction}
          {...pending}
          busy={task.busy}
          onSend={() => send(pending.kind, pending.preview.changes, pending.force)}
          onCancel={() => setPending(undefined)}
        />
      )}
      {pending && !open && !task.busy && task.error === undefined && (
        <Answer tone="bad" about={pending}>
          Not sent: bidding ended while {count(pending.preview.changes.length, "change")} waited in the preview.
        </Answer>
      )}
      {open && offered && !pending && (
        <section class="card">
          <h2>Change many bids</h2>
          <div class="fields">
            {KINDS.map(([kind, label]) => (
              <label key={kind}>
                {label}
                <input
                  type="file"
                  accept=".csv,.tsv,.txt,.xlsx"
                  data-own-drop
                  disabled={task.busy}
                  onChange={({ currentTarget: input }) => {
                    const file = input.files?.[0];
                    if (file) {
                      void preview(kind, file, false);
                      input.value = "";
                    }
                  }}
                />
              </label>
            ))}
          </div>
          <p class="muted">
            Columns: lot, and reference or slot where a lot has several bids. To re-price, also amount and optionally
            deposit.
          </p>
        </section>
      )}
    </>
  );
}
