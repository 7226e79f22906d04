/** The two ways to give bids: typed, or in a file. */
import { useContext, useEffect, useState } from "preact/hooks";
import { Answer } from "./answer.tsx";
import { type Auction, type Form, type OwnBid, type Row, readFile, stands, waits } from "./api.ts";
import { mayTradeOn, tradesEverywhere, You } from "./firm.tsx";
import { freeLine } from "./lines.tsx";
import type { Terms } from "./terms.ts";
import { ask, names } from "./words.ts";

const FILE_KINDS: [Form["kind"], string][] = [
  ["place", "New bids"],
  ["replace", "New amounts for my bids"],
  ["withdraw", "Bids to withdraw"],
  ["book", "My whole book"],
];

export const fieldsOf = (form: HTMLFormElement): Partial<Row> => Object.fromEntries(new FormData(form));

function Typing({
  auction,
  terms,
  bids = [],
  given,
  onEdit,
  onForm,
}: Pick<Props, "auction" | "terms" | "bids" | "given" | "onEdit" | "onForm">) {
  const { lots, divisible, takesDeposits } = terms;
  const [typed, setTyped] = useState("");
  // Until a lot is named, the form is the one that most lots need.
  const byMegawatt = lots.includes(typed) ? divisible.has(typed) : 2 * divisible.size > lots.length;
  const [further, setFurther] = useState(false);
  const beside = bids.filter((bid) => bid.lot === typed && (stands(bid) || waits(bid)));
  const isTaken = beside.length > 0 || given.some(({ lot }) => lot === typed);
  const submit = (row: Row) => {
    // A step's reference decides its line, on every machine.
    const needsLine = further && isTaken && !(divisible.has(typed) && row.reference?.trim());
    onForm({ kind: "place", rows: [needsLine ? { ...row, line: freeLine(typed, [...bids, ...given]) } : row] });
  };
  return (
    <form
      class="card"
      autocomplete="off"
      onInput={onEdit}
      onSubmit={(event) => {
        event.preventDefault();
        submit({ lot: "", ...fieldsOf(event.currentTarget) });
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
            onInput={(event) => {
              setTyped(event.currentTarget.value.trim());
              setFurther(false);
            }}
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
      {isTaken && (
        <label class="further">
          <input type="checkbox" checked={further} onChange={(event) => setFurther(event.currentTarget.checked)} /> Add
          a further bid beside {beside.length === 1 ? `your ${ask(beside[0])}` : "your others"} on {typed}
        </label>
      )}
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
        Drop a CSV, xlsx or bid document here
        <span>or choose one</span>
        <input
          type="file"
          accept=".csv,.tsv,.txt,.xlsx,.xml"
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
        {terms.takesDeposits && "deposit, "}reference and line.{" "}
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
  /** Absent until they are known. */
  bids: OwnBid[] | undefined;
  /** The rows of new bids that the table may not show yet. */
  given: Row[];
  /** The fields are emptied when it changes. */
  round: number;
  onEdit(): void;
  onForm(form: Form | Promise<Form>): void;
}

export function Entering({ auction, terms, open, hidden, bids, given, round, onEdit, onForm }: Props) {
  const [file, setFile] = useState<File>();
  const you = useContext(You);
  const borders = [...new Set(terms.borders.values())].flatMap((it) => (it && mayTradeOn(you, it) ? [it] : []));
  const [ticked, setTicked] = useState<string[]>([]);
  const covered = borders.length === 1 ? borders : ticked;
  const give = (form: Form | Promise<Form>) => {
    setFile(undefined);
    onForm(form);
  };
  const take = (chosen: File) => {
    // Unless the account is known to have no bids here, a file may be meant to change them.
    const mayChange = given.length > 0 || (bids?.some((bid) => stands(bid) || waits(bid)) ?? true);
    // Curves should go in whole, so even the first file of them may be meant as a book.
    if (mayChange || terms.divisible.size > 0 || !open) {
      onEdit();
      setTicked([]);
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
              {FILE_KINDS.filter(([kind]) => kind !== "book" || tradesEverywhere(you)).map(([kind, label]) => (
                <button key={kind} type="button" onClick={() => give(readFile(kind, file))}>
                  {label}
                </button>
              ))}
              {borders.length > 0 && (
                <button
                  type="button"
                  disabled={covered.length === 0}
                  onClick={() => give(readFile("book", file).then((form) => ({ ...form, borders: covered })))}
                >
                  My book for {covered.length > 0 ? names(covered, 2) : "the ticked borders"}
                </button>
              )}
              <button type="button" onClick={() => setFile(undefined)}>
                Cancel
              </button>
            </div>
          </div>
          {borders.length > 1 && (
            <div class="borders">
              {borders.map((border) => (
                <label key={border}>
                  <input
                    type="checkbox"
                    checked={ticked.includes(border)}
                    onChange={({ currentTarget: { checked } }) =>
                      setTicked(checked ? [...ticked, border] : ticked.filter((it) => it !== border))
                    }
                  />{" "}
                  {border}
                </label>
              ))}
            </div>
          )}
        </Answer>
      )}
      <div hidden={hidden}>
        <div class="pair">
          <Typing key={round} auction={auction} terms={terms} bids={bids} given={given} onEdit={onEdit} onForm={give} />
          <Choosing terms={terms} onFile={take} />
        </div>
      </div>
    </>
  );
}
