/** What came of an instruction. The verdicts are the library's, and the page only counts them. */
import type { ComponentChildren } from "preact";
import { useContext } from "preact/hooks";
import { count, message, number } from "../ui/format.ts";
import type { Tone } from "../ui/parts.tsx";
import { Answer } from "./answer.tsx";
import {
  type Auction,
  Declined,
  type Form,
  isOutage,
  lacksReceipt,
  type Outcome,
  type Step,
  Unreachable,
  type Verdict,
} from "./api.ts";
import { You } from "./firm.tsx";
import type { Sent } from "./instructions.ts";
import type { Shown } from "./statement.ts";
import { ask, describe, lines, names, sentence } from "./words.ts";

const DONE: Record<Form["kind"], string> = {
  place: "Sealed",
  book: "Set",
  again: "Sealed",
  replace: "Re-priced",
  withdraw: "Withdrawn",
};

/** The worst comes first, and gives the report its colour. */
const NOT_DONE: [Verdict, string, Tone][] = [
  ["refused", "Refused", "bad"],
  ["overridden", "Overridden by a later instruction", "bad"],
  ["left_out", "Left out", "bad"],
  ["waiting", "Cut off by the cancellation", "bad"],
  ["unconfirmed", "No receipt yet", "wait"],
];

const TONES: Record<Outcome["conclusion"], Tone> = { confirmed: "good", unconfirmed: "wait", needs_attention: "bad" };

/** The steps whose bids a book ends. One that only moves to another line lives on, and ends the bid that it finds there. */
function withdrawnBy(book: Step[]): Step[] {
  const moved = new Set(book.filter(({ ranksAnew }) => ranksAnew).map((step) => `${step.lot} ${ask(step)}`));
  return book.filter(
    ({ action, ranksAnew, from, lot }) =>
      (action === "withdraw" || (action === "replace" && ranksAnew)) && !moved.has(`${lot} ${ask(from)}`),
  );
}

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
    const ended = withdrawnBy(rows.map(({ step }) => step)).map(
      ({ from, lot }) => `it withdrew ${ask(from)} on ${lot}`,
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

function words(kind: Form["kind"], outcome: Outcome): [string, Tone] {
  // Of what was to be placed again, the bids that the trader unticked and those that were placed before need no word.
  const rows = outcome.rows.filter(({ step, why }) => kind !== "again" || step.action === "carry" || why !== undefined);
  const repeats = rows.filter(({ step }) => step.action === "repeat").length;
  const troubles = NOT_DONE.flatMap(([verdict, label, tone]) => {
    const such = rows.filter((row) => row.verdict === verdict);
    const whys = lines(such.flatMap(({ why }) => why ?? []));
    return such.length === 0 ? [] : [{ text: `${label}: ${number(such.length)}. ${whys}`, tone }];
  });
  const sentences = [
    headline(kind, outcome, rows),
    repeats > 0 && kind === "place" && `Given before, and not placed twice: ${number(repeats)}.`,
    ...troubles.map(({ text }) => text),
  ];
  return [sentences.filter(Boolean).join("\n"), troubles[0]?.tone ?? TONES[outcome.conclusion]];
}

/** Whether the table has the answers to the outcome's rows. A withdrawal from a lot that showed no bid has no row there. */
const answers = ({ bids, caveats }: Shown, { rows }: Outcome) =>
  !caveats.doubt && rows.every(({ bid }) => bid) && !bids.some(lacksReceipt);

interface Props {
  auction: Auction;
  sent: Sent;
  statement: Shown | undefined;
  onDismiss(): void;
}

export function Report({ auction, sent, statement, onDismiss }: Props) {
  const { id, kind, progress, answer, error } = sent;
  const you = useContext(You);
  const acknowledgement = answer?.outcome.acknowledgement ?? (error instanceof Declined && error.acknowledgement);
  const said = (tone: Tone, text: ComponentChildren) => (
    <Answer tone={tone} about={answer ?? error}>
      <div class="bar">
        <p>{text}</p>
        {acknowledgement && (
          <a
            download="acknowledgement.xml"
            href={`data:application/xml;charset=utf-8,${encodeURIComponent(acknowledgement)}`}
          >
            Save the acknowledgement
          </a>
        )}
        {tone !== "good" && (
          <button type="button" onClick={onDismiss}>
            Dismiss
          </button>
        )}
      </div>
    </Answer>
  );
  if (error) {
    return said(
      "bad",
      `${noOutcome(sent)}\nThe instruction: ${describe(sent)}${sent.user && sent.user !== you.name ? `, from ${sent.user}` : ""}.`,
    );
  }
  if (!answer) {
    const { done = 0, total = 0 } = progress ?? {};
    return (
      <Answer tone="plain" about={id}>
        {describe(sent)}: sending…
        {total > 1 && ` ${number(done)} of ${number(total)} answered.`}
        <progress aria-label="Sending" max={total || 1} value={done} />
      </Answer>
    );
  }
  const { outcome, atMs } = answer;
  const [text, tone] = words(kind, outcome);
  // A cancellation voids every receipt, and ends every doubt.
  if (auction.stage === "cancelled" && tone !== "bad") {
    return null;
  }
  const lackedReceipts = outcome.rows.some(({ verdict }) => verdict === "unconfirmed");
  if (lackedReceipts && tone !== "bad" && statement && statement.askedMs > atMs && answers(statement, outcome)) {
    return said("plain", "What had no receipt now has its answer, which the table shows.");
  }
  const below = statement ? [...statement.caveats.alerts, ...statement.caveats.notes] : [];
  const { alerts, notes } = outcome.caveats;
  const more = [...alerts, ...notes].filter((clause) => !below.includes(clause));
  if (sent.outranDrop) {
    return said("bad", ["Not dropped: the desk had begun to send it.", text, ...more.map(sentence)].join("\n"));
  }
  return said(alerts.length > 0 ? "bad" : tone, [text, ...more.map(sentence)].join("\n"));
}

function explain(error: unknown): string {
  const why = isOutage(error)
    ? "Too few validators could be reached. Give it again once they can."
    : sentence(message(error).replace(/^nothing was sent( or stored)?:\s*/, ""));
  if (error instanceof Declined) {
    return `${error.unsetBook ? "That book will never count." : "Nothing was sent or stored."}\n${why}`;
  }
  return why;
}

/** A desk that is killed cannot say whether it had begun to send in its last moment. */
function noOutcome({ error, progress }: Sent): string {
  if (!(error instanceof Unreachable) || !progress) {
    return explain(error);
  }
  return progress.waiting
    ? `Not sent by ${progress.at.toLocaleTimeString("en-GB")}, when the desk last answered. A desk that stops forgets what it has not sent. Start 'gavel desk' again, check your bids, and give this again.`
    : "Not confirmed: the desk stopped while it was sending this, so it may or may not count. Start 'gavel desk' again, and check your bids.";
}

/** Why an instruction got no preview. */
export function Failure({ error }: { error: unknown }) {
  return (
    <Answer tone="bad" about={error}>
      {explain(error)}
    </Answer>
  );
}
