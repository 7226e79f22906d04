/** The two ways to give bids: typed, or in a file. */
import { useEffect, useState } from "preact/hooks";
import { Answer } from "./answer.tsx";
import { type Auction, type Form, type Row, readFile } from "./api.ts";
import type { Terms } from "./terms.ts";

const FILE_KINDS: [Form["kind"], string][] = [
  ["place", "New bids"],
  ["replace", "New amounts for my bids"],
  ["withdraw", "Bids to withdraw"],
  ["book", "My whole book"],
];

export const fieldsOf = (form: HTMLFormElement): Partial<Row> => Object.fromEntries(new FormData(form));

function Typing({ auction, terms, onEdit, onForm }: Pick<Props, "auction" | "terms" | "onEdit" | "onForm">) {
  const { lots, divisible, takesDeposits } = terms;
  const [typed, setTyped] = useState("");
  // Until a lot is named, the form is the one that most lots need.
  const byMegawatt = lots.includes(typed) ? divisible.has(typed) : 2 * divisible.size > lots.length;
  return (
    <form
      class="card"
      autocomplete="off"
      onInput={onEdit}
      onSubmit={(event) => {
        event.preventDefault();
        onForm({ kind: "place", rows: [{ lot: "", ...fieldsOf(event.currentTarget) }] });
      }}
    >
      <h2>Place a bid in {auction.name}</h2>
      <div class="fields">
        <label>
          Lot
          <input
            name="lot"
            list="lots"
            required
            autocapitalize="off"
            onInput={(event) => setTyped(event.currentTarget.value)}
          />
        </label>
        <label>
          {byMegawatt ? "Price for each MWh" : "Amount"}
          <input name="amount" inputMode="decimal" required />
        </label>
        {byMegawatt && (
          <label>
            Quantity (MW)
            <input name="quantity" inputMode="numeric" required={divisible.has(typed)} />
          </label>
        )}
        {takesDeposits && (
          <label>
            Deposit (not sealed)
            <input name="deposit" inputMode="decimal" placeholder="Standard" />
          </label>
        )}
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

/** On the whole window, or a near miss would make the browser leave the page for the file. */
function useDrop(onFile: (file: File) => void) {
  useEffect(() => {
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
}

function Choosing({ terms, onFile }: { terms: Terms; onFile(file: File): void }) {
  return (
    <section class="card chooser">
      <h2>Or place, re-price or withdraw many</h2>
      <label class="drop">
        Drop a CSV or xlsx file here
        <span>or choose one</span>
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
      <p class="muted">
        Columns: {terms.divisible.size > 0 ? "lot, amount and quantity" : "lot and amount"}, and optionally{" "}
        {terms.takesDeposits && "deposit and "}reference.{" "}
        {terms.divisible.size > 0 ? "A curve is several rows for one lot." : "To withdraw, lot is enough."}
      </p>
    </section>
  );
}

interface Props {
  terms: Terms;
  auction: Auction;
  open: boolean;
  /** While a preview takes its place. A file can be dropped all the same. */
  hidden: boolean;
  /** Unless the account is known to have no bids here, a file may be meant to change them. */
  mayChange: boolean;
  /** The fields are emptied when it changes. */
  round: number;
  onEdit(): void;
  onForm(form: Form | Promise<Form>): void;
}

export function Entering({ auction, terms, open, hidden, mayChange, round, onEdit, onForm }: Props) {
  const [file, setFile] = useState<File>();
  const give = (form: Form | Promise<Form>) => {
    setFile(undefined);
    onForm(form);
  };
  const take = (chosen: File) => {
    // Curves should go in whole, so even the first file of them may be meant as a book.
    if (mayChange || terms.divisible.size > 0 || !open) {
      onEdit();
      setFile(chosen);
    } else {
      give(readFile("place", chosen));
    }
  };
  useDrop(take);
  if (!open) {
    return file ? (
      <Answer tone="bad" about={file}>
        {file.name} was not used: bidding in {auction.name} has ended.
      </Answer>
    ) : null;
  }
  return (
    <>
      {file && (
        <Answer tone="wait" about={file}>
          <div class="bar">
            <p>What is in {file.name}?</p>
            <div class="buttons">
              {FILE_KINDS.map(([kind, label]) => (
                <button key={kind} type="button" onClick={() => give(readFile(kind, file))}>
                  {label}
                </button>
              ))}
              <button type="button" onClick={() => setFile(undefined)}>
                Cancel
              </button>
            </div>
          </div>
        </Answer>
      )}
      <div hidden={hidden}>
        <div class="pair">
          <Typing key={round} auction={auction} terms={terms} onEdit={onEdit} onForm={give} />
          <Choosing terms={terms} onFile={take} />
        </div>
      </div>
    </>
  );
}
