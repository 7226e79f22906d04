/** Choosing bids, previewing them as the desk understood them, and sending exactly those. */
import { useEffect, useRef, useState } from "preact/hooks";
import { count, money, number, sum } from "../ui/format.ts";
import { usePoll } from "../ui/hooks.ts";
import { Figures, Notice, Pill, type Tone } from "../ui/parts.tsx";
import { Table } from "../ui/table.tsx";
import { type AuctionApi, cents, type OwnBid, type Preview, sending } from "./api.ts";
import { fieldsOf, Mistakes, useTask } from "./task.tsx";

type Previewer = (force: boolean) => Promise<Preview>;

function Typing({ api, auction, onChosen }: { api: AuctionApi; auction: string; onChosen(ask: Previewer): void }) {
  const lots = usePoll(auction, api.lots, 2_000, () => true).value ?? [];
  return (
    <form
      class="card"
      autocomplete="off"
      onSubmit={(event) => {
        event.preventDefault();
        const typed = fieldsOf(event.currentTarget);
        onChosen((force) => api.previewTyped(typed, force));
      }}
    >
      <h2>Place a bid</h2>
      <div class="fields">
        <label>
          Lot
          <input name="lot" list="lots" required autocapitalize="off" />
        </label>
        <label>
          Amount
          <input name="amount" inputMode="decimal" required />
        </label>
        <label>
          Deposit (not sealed)
          <input name="deposit" inputMode="decimal" placeholder="The standard one" />
        </label>
        <label>
          Your reference
          <input name="reference" placeholder="Optional" />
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
      if (file) {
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

function Progress() {
  const { done = 0, total = 0 } = usePoll("sending", sending, 150).value ?? {};
  return (
    <label>
      {total === 0 ? "Sealing and sending…" : `${number(done)} of ${number(total)} answered`}
      <progress max={total || 1} value={done} />
    </label>
  );
}

function Previewed(props: { preview: Preview; busy: boolean; onSend(): void; onCancel(): void }) {
  const { bids, ignored } = props.preview;
  const fresh = bids.filter((bid) => !bid.repeat);
  const top = useRef<HTMLElement>(null);
  // Not the button: the Enter that asked for the preview must not send it too.
  useEffect(() => top.current?.focus(), []);
  return (
    <>
      <section class="card" aria-label="Confirm" tabIndex={-1} ref={top}>
        <h2>Check before you send</h2>
        <Figures
          figures={{
            "New bids": number(fresh.length),
            "Their amounts": money(sum(fresh.map((bid) => cents(bid.wish.amount)))),
            "Their deposits": money(sum(fresh.map((bid) => cents(bid.deposit)))),
          }}
        />
        {ignored.length > 0 && <Notice tone="wait">Columns not used: {ignored.join(", ")}</Notice>}
        {props.busy ? (
          <Progress />
        ) : (
          <div class="buttons">
            <button type="button" class="primary" onClick={props.onSend}>
              Seal and send {count(bids.length, "bid")}
            </button>
            <button type="button" onClick={props.onCancel}>
              Cancel
            </button>
          </div>
        )}
      </section>
      <Table
        title="Preview"
        rows={bids}
        columns={[
          { heading: "Lot", cell: ({ wish }) => wish.lot },
          { heading: "Amount", numeric: true, cell: ({ wish }) => money(cents(wish.amount)) },
          { heading: "Deposit", numeric: true, cell: ({ deposit }) => money(cents(deposit)) },
          { heading: "Reference", minor: true, cell: ({ wish }) => <span class="reference">{wish.reference}</span> },
          { heading: "Note", cell: ({ repeat }) => (repeat ? <Pill tone="wait">Given before</Pill> : "New") },
        ]}
        search={{ label: "Search the preview", text: ({ wish }) => `${wish.lot} ${wish.reference}` }}
      />
    </>
  );
}

function report({ bids, repeats }: { bids: OwnBid[]; repeats: number }): [string, Tone] {
  const inState = (...states: OwnBid["state"][]) => bids.filter((bid) => states.includes(bid.state)).length;
  const [saved, refused, doubtful] = [inState("acknowledged"), inState("refused"), inState("unconfirmed")];
  const gone = inState("withdrawn", "replaced");
  const sentences = [
    `Sealed, with a verified receipt: ${number(saved)} of ${count(bids.length, "bid")}.`,
    repeats > 0 && `Given before, and not placed twice: ${number(repeats)}.`,
    gone > 0 && `Since withdrawn or replaced: ${number(gone)}. To place one anew, give it another reference.`,
    refused > 0 && `Refused: ${number(refused)}.`,
    doubtful > 0 && `No receipt yet: ${number(doubtful)}. Send the same bids again, which cannot place one twice.`,
  ];
  return [sentences.filter(Boolean).join(" "), saved === bids.length ? "good" : "wait"];
}

export function Placing({ api, auction, onChange }: { api: AuctionApi; auction: string; onChange(): void }) {
  const task = useTask();
  const [asked, setAsked] = useState<{ ask: Previewer }>();
  const [pending, setPending] = useState<{ preview: Preview; force: boolean }>();
  const [sent, setSent] = useState<[string, Tone]>();
  const [round, setRound] = useState(0);
  const preview = (ask: Previewer, force = false) => {
    if (!task.busy) {
      void task.run(async () => {
        setAsked({ ask });
        setSent(undefined);
        setPending(undefined);
        setPending({ preview: await ask(force), force });
      });
    }
  };
  const send = (plan: Preview, force: boolean) =>
    task.run(async () => {
      const wishes = plan.bids.map((bid) => bid.wish);
      setSent(report(await api.place(wishes, force).finally(onChange)));
      setPending(undefined);
      setRound(round + 1);
    });
  return (
    <>
      {sent && <Notice tone={sent[1]}>{sent[0]}</Notice>}
      <Mistakes error={task.error} onForce={asked && (() => preview(asked.ask, true))} />
      {pending && (
        <Previewed
          preview={pending.preview}
          busy={task.busy}
          onSend={() => send(pending.preview, pending.force)}
          onCancel={() => setPending(undefined)}
        />
      )}
      <div hidden={pending !== undefined}>
        <div class="pair">
          <Typing key={round} api={api} auction={auction} onChosen={preview} />
          <Dropping onFile={(file) => preview((force) => api.previewFile(file, force))} />
        </div>
      </div>
    </>
  );
}
