/** Choosing bids, previewing them as the desk understood them, and sending exactly those. */
import { useEffect, useState } from "preact/hooks";
import { count } from "../ui/format.ts";
import { usePoll } from "../ui/hooks.ts";
import { Again } from "./again.tsx";
import { type Auction, auctionApi, type Preview } from "./api.ts";
import { Previewed } from "./preview.tsx";
import type { Sent } from "./report.tsx";
import { Answer, fieldsOf, Mistakes, useTask } from "./task.tsx";

type Previewer = (force: boolean) => Promise<Preview>;

function Typing(props: { auction: Auction; busy: boolean; onEdit(): void; onChosen(ask: Previewer): void }) {
  const { auction, busy, onEdit, onChosen } = props;
  const api = auctionApi(auction.id);
  const lots = usePoll(auction.id, api.lots, 2_000, () => true).value ?? [];
  return (
    <form
      class="card"
      autocomplete="off"
      onInput={onEdit}
      onSubmit={(event) => {
        event.preventDefault();
        const typed = fieldsOf(event.currentTarget);
        onChosen((force) => api.previewTyped(typed, force));
      }}
    >
      <h2>Place a bid in {auction.name}</h2>
      <div class="fields">
        <label>
          Lot
          <input readOnly={busy} name="lot" list="lots" required autocapitalize="off" />
        </label>
        <label>
          Amount
          <input readOnly={busy} name="amount" inputMode="decimal" required />
        </label>
        <label>
          Deposit (not sealed)
          <input readOnly={busy} name="deposit" inputMode="decimal" placeholder="Standard" />
        </label>
        <label>
          Your reference
          <input readOnly={busy} name="reference" placeholder="Optional" />
        </label>
      </div>
      <datalist id="lots">
        {lots.map((lot) => (
          <option key={lot} value={lot} />
        ))}
      </datalist>
      <div>
        <button type="submit" class="primary">
          Preview
        </button>
      </div>
    </form>
  );
}

function Dropping({ onFile }: { onFile(file: File): void }) {
  useEffect(() => {
    // On the whole window, or a near miss would make the browser leave the page for the file.
    const allow = (event: DragEvent) => event.preventDefault();
    const drop = (event: DragEvent) => {
      const file = event.dataTransfer?.files[0];
      // A file that is dropped on a field for changes must not be read as new bids.
      if (file && !(event.target instanceof Element && event.target.matches("[data-own-drop]:enabled"))) {
        event.preventDefault();
        onFile(file);
      }
    };
    addEventListener("dragover", allow);
    addEventListener("drop", drop);
    return () => {
      removeEventListener("dragover", allow);
      removeEventListener("drop", drop);
    };
  }, [onFile]);
  return (
    <section class="card chooser">
      <h2>Or many, from a spreadsheet</h2>
      <label class="drop">
        Drop a CSV or xlsx file here
        <input
          type="file"
          accept=".csv,.tsv,.txt,.xlsx"
          onChange={({ currentTarget: input }) => {
            const file = input.files?.[0];
            if (file) {
              onFile(file);
              input.value = "";
            }
          }}
        />
      </label>
      <p class="muted">Columns: lot and amount, and optionally deposit and reference.</p>
    </section>
  );
}

interface Props {
  auction: Auction;
  /** Whether it takes the place of a cancelled listing. */
  postponed: boolean;
  /** How many bids the folder has in it. */
  bids: number;
  onSent(sent: Sent | undefined): void;
  onChange(): void;
}

/** It outlives the close, so that the answer to a bid in the last second stays on the page. */
export function Placing({ auction, postponed, bids, onSent, onChange }: Props) {
  const api = auctionApi(auction.id);
  const open = auction.stage === "open";
  const task = useTask();
  const [asked, setAsked] = useState<{ ask: Previewer }>();
  const [pending, setPending] = useState<{ preview: Preview; force: boolean }>();
  const [round, setRound] = useState(0);
  const preview = (ask: Previewer, force = false) => {
    if (!task.busy) {
      void task.run(async () => {
        setAsked({ ask });
        onSent(undefined);
        setPending(undefined);
        setPending({ preview: await ask(force), force });
      });
    }
  };
  const send = (plan: Preview, force: boolean, further: boolean) =>
    task.run(async () => {
      onSent({ type: "placed", ...(await api.place(plan, force, further).finally(onChange)) });
      setPending(undefined);
      setRound(round + 1);
    });
  return (
    <>
      <Mistakes error={task.error} onForce={open && asked ? () => preview(asked.ask, true) : undefined} />
      {pending && (open || task.busy) && (
        <Previewed
          auction={auction}
          preview={pending.preview}
          busy={task.busy}
          onSend={(further) => send(pending.preview, pending.force, further)}
          onCancel={() => setPending(undefined)}
        />
      )}
      {pending && !open && !task.busy && task.error === undefined && (
        <Answer tone="bad" about={pending}>
          Not sent: bidding ended while {count(pending.preview.bids.length, "bid")} waited in the preview.
        </Answer>
      )}
      {open && postponed && !pending && (
        <Again
          auction={auction}
          bids={bids}
          onChosen={(leftOutToo) => preview((force) => api.previewAgain(leftOutToo, force))}
        />
      )}
      {open && (
        <div hidden={pending !== undefined}>
          <div class="pair">
            <Typing key={round} auction={auction} busy={task.busy} onEdit={task.forget} onChosen={preview} />
            <Dropping onFile={(file) => preview((force) => api.previewFile(file, force))} />
          </div>
        </div>
      )}
    </>
  );
}
