/** What came of an instruction. The verdicts are the library's, and the page only counts them. */
import { count, message, number } from "../ui/format.ts";
import type { Tone } from "../ui/parts.tsx";
import { Answer } from "./answer.tsx";
import { type Auction, Declined, type Form, isOutage, lacksReceipt, type Outcome, type Verdict } from "./api.ts";
import type { Sent } from "./instructions.ts";
import type { Shown } from "./statement.ts";
import { ask, lines, names, sentence } from "./words.ts";

const DONE: Record<Form["kind"], string> = {
  place: "Sealed",
  book: "Set",
  again: "Sealed",
  replace: "Re-priced",
  withdraw: "Withdrawn",
};

const SENDING: Record<Form["kind"], string> = {
  place: "Bidding",
  book: "Setting the book",
  again: "Placing bids again",
  replace: "Re-pricing",
  withdraw: "Withdrawing",
};

/** The worst comes first, and gives the report its colour. */
const NOT_DONE: [Verdict, string, Tone][] = [
  ["refused", "Refused", "bad"],
  ["overridden", "Overridden by a later instruction", "bad"],
  ["left_out", "Left out", "bad"],
  ["waiting", "Kept for the next listing", "wait"],
  ["unconfirmed", "No receipt yet", "wait"],
  ["passed_over", "Not applied, since that bid was replaced or withdrawn before", "wait"],
];

const TONES: Record<Outcome["conclusion"], Tone> = { confirmed: "good", unconfirmed: "wait", needs_attention: "bad" };

function success(kind: Form["kind"], auction: Auction, rows: Outcome["rows"]): string {
  const [only] = rows;
  if (only && rows.length === 1 && (kind === "replace" || kind === "withdraw")) {
    const { from, lot } = only.step;
    const withdrawal = from?.amount ? `withdrawal of ${ask(from)}` : "withdrawal";
    const what = kind === "replace" ? `replacement ${only.step.quantity ? "for" : "at"} ${ask(only.step)}` : withdrawal;
    return `The ${what} on ${lot} in ${auction.name} has a verified receipt.`;
  }
  if (kind === "book") {
    const size = rows.filter(({ step }) => step.action !== "withdraw").length;
    const ended = rows.flatMap(({ step }) =>
      step.action === "withdraw" ? `it withdrew ${ask(step.from)} on ${step.lot}` : [],
    );
    return `Your book of ${count(size, "bid")} in ${auction.name} has a verified receipt.\n${lines(ended)}`.trim();
  }
  return `${DONE[kind]} in ${auction.name}, ${receipts(rows.length, rows.length)}`;
}

const receipts = (done: number, all: number) => `with a verified receipt: ${number(done)} of ${count(all, "bid")}.`;

/** Only a confirmed outcome opens with the words of success. Any other opens with what is missing. */
function headline(kind: Form["kind"], { auction, conclusion, caveats }: Outcome, rows: Outcome["rows"]): string {
  const amiss = rows.filter(({ verdict }) => verdict !== "done");
  if (amiss.length === 0) {
    const warning = {
      confirmed: "",
      unconfirmed: `Not confirmed yet: ${caveats.doubt}.\n`,
      needs_attention: "This needs your attention.\n",
    };
    return warning[conclusion] + success(kind, auction, rows);
  }
  const done = DONE[kind].toLowerCase();
  const yet = amiss.every(({ verdict }) => verdict === "unconfirmed") ? " yet" : "";
  const rest =
    amiss.length < rows.length ? ` The rest is ${done}, ${receipts(rows.length - amiss.length, rows.length)}` : "";
  return `Not ${done}${yet} in ${auction.name}: ${names(amiss.map(({ step }) => step.lot))}.${rest}`;
}

function words({ kind }: Form, outcome: Outcome, shown: Auction): [string, Tone] {
  // Of what was to be placed again, the bids that the trader unticked and those that were placed before need no word.
  const rows = outcome.rows.filter(({ step, why }) => kind !== "again" || step.action === "carry" || why !== undefined);
  const repeats = rows.filter(({ step }) => step.action === "repeat" || step.action === "pass_over").length;
  const troubles = NOT_DONE.flatMap(([verdict, label, tone]) => {
    const such = rows.filter((row) => row.verdict === verdict);
    const whys = lines(such.flatMap(({ why }) => why ?? []));
    return such.length === 0 ? [] : [{ text: `${label}: ${number(such.length)}. ${whys}`, tone }];
  });
  const sentences = [
    outcome.auction.id !== shown.id && `${shown.name} had been postponed, so this went to its new listing.`,
    headline(kind, outcome, rows),
    repeats > 0 && kind === "place" && `Given before, and not placed twice: ${number(repeats)}.`,
    ...troubles.map(({ text }) => text),
    kind === "place" &&
      rows.some(({ verdict }) => verdict === "passed_over") &&
      "To place such a bid afresh, give it a new reference.",
  ];
  return [sentences.filter(Boolean).join("\n"), troubles[0]?.tone ?? TONES[outcome.conclusion]];
}

/** The replacements that were left out because their bids had changed, and that can still be made. */
function leftOut(form: Form, { rows }: Outcome): Form | undefined {
  const again = form.rows
    .filter((_, at) => rows[at]?.verdict === "left_out" && rows[at].step.from?.state !== "withdrawn")
    .map(({ ifLatest: _, ...row }) => row);
  return form.kind === "replace" && again.length > 0 ? { kind: "replace", rows: again } : undefined;
}

/** Whether the table has the answers to the outcome's rows. A withdrawal from a lot that showed no bid has no row there. */
const answers = ({ bids, caveats }: Shown, { rows }: Outcome) =>
  !caveats.doubt && rows.every(({ bid }) => bid) && !bids.some(lacksReceipt);

interface Props {
  auction: Auction;
  sent: Sent;
  statement: Shown | undefined;
  onOverride(form: Form): void;
}

export function Report({ auction, sent: { form, progress, answer, error }, statement, onOverride }: Props) {
  if (error) {
    return <Failure error={error} />;
  }
  if (!answer) {
    const { done = 0, total = 0 } = progress ?? {};
    return (
      <Answer tone="plain" about={form}>
        {SENDING[form.kind]}
        {form.kind !== "again" && form.rows.length === 1 && ` on ${form.rows[0]?.lot}`}…
        {total > 1 && ` ${number(done)} of ${number(total)} answered.`}
        <progress aria-label="Sending" max={total || 1} value={done} />
      </Answer>
    );
  }
  const { outcome, atMs } = answer;
  const [text, tone] = words(form, outcome, auction);
  const isHere = outcome.auction.id === auction.id;
  const has = (wanted: Verdict) => outcome.rows.some(({ verdict }) => verdict === wanted);
  // A cancellation voids every receipt and ends every doubt, but that of a change which is kept for the next listing.
  const isKept = has("waiting") || (has("unconfirmed") && (form.kind === "replace" || form.kind === "withdraw"));
  if (isHere && auction.stage === "cancelled" && tone !== "bad" && !isKept) {
    return null;
  }
  if (
    isHere &&
    has("unconfirmed") &&
    tone !== "bad" &&
    statement &&
    statement.askedMs > atMs &&
    answers(statement, outcome)
  ) {
    return (
      <Answer tone="plain" about={answer}>
        What had no receipt now has its answer, which the table shows.
      </Answer>
    );
  }
  const rest = leftOut(form, outcome);
  const alerts = outcome.caveats.alerts.filter((alert) => !statement?.caveats.alerts.includes(alert));
  return (
    <Answer tone={outcome.caveats.alerts.length > 0 ? "bad" : tone} about={answer}>
      <div class="bar">
        <p>{[text, ...alerts.map(sentence)].join("\n")}</p>
        {rest && (
          <button type="button" onClick={() => onOverride(rest)}>
            Preview those left out
          </button>
        )}
      </div>
    </Answer>
  );
}

/** Why an instruction got no preview, or no outcome. */
export function Failure({ error }: { error: unknown }) {
  const said = message(error).replace(/^nothing was sent( or stored)?:\s*/, "");
  const wasSent = error instanceof Declined && error.unsetBook;
  return (
    <Answer tone="bad" about={error}>
      {error instanceof Declined && (wasSent ? "That book will never count.\n" : "Nothing was sent or stored.\n")}
      {isOutage(error) ? "Too few validators could be reached. Give it again once they can." : sentence(said)}
    </Answer>
  );
}
