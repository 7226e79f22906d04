/** An instruction as the desk understood it, and the last question before it is sent. */
import { useEffect, useMemo, useRef } from "preact/hooks";
import { count, date, money, number, sum } from "../ui/format.ts";
import { Figures, Notice, Pill } from "../ui/parts.tsx";
import { type Column, Table } from "../ui/table.tsx";
import { inTheWay } from "./ahead.ts";
import { type Auction, cents, type Form, type Row, type Slip, type Step, stands, waits } from "./api.ts";
import { inCurves } from "./curves.ts";
import type { Draft, Sent } from "./instructions.ts";
import { lineColumn } from "./lines.tsx";
import type { Terms } from "./terms.ts";
import { amount, ask, describe, lines, names, sentence } from "./words.ts";

const VERBS: Record<Form["kind"], string> = {
  place: "Seal and send",
  book: "Set the book of",
  again: "Seal and send",
  replace: "Re-price",
  withdraw: "Withdraw",
};

const ACTIONS: Record<Step["action"], string> = {
  place: "New",
  replace: "Change",
  keep: "Same amount",
  withdraw: "Withdraw",
  repeat: "Stands already",
  carry: "Place again",
  leave_out: "Left out",
};

const SLIPS: Record<Slip["kind"], { note: string; consent: string }> = {
  range: { note: "Outside the range", consent: "I mean it: send these amounts" },
  deposit: { note: "Deposit shows the amount", consent: "I mean it: send these deposits" },
  further: { note: "A further bid", consent: "I want both to stand" },
  twice: { note: "The same as another row", consent: "I mean it: send each of these rows as a bid" },
  in_place: { note: "Replaces a bid", consent: "I mean it: replace those bids" },
  unread: { note: "Not checked", consent: "I mean it: send without that check" },
};

const isSameBid = (row: Row, step: Step) => row.lot === step.lot && row.line === step.line;
const subjectOf = ({ lot, line }: Step): Row => ({ lot, line });

/** The bid that the step changes. Its line may show one that has ended, or one that its row does not name. */
const changed = ({ action, from }: Step) =>
  from && (stands(from) || waits(from)) && action !== "leave_out" ? from : undefined;

const total = (amounts: (string | undefined)[]) => money(sum(amounts.map((each) => cents(each ?? "0"))));

/** Asks about two things that the library takes as given, since a row has its line: rows that say the same, and a new bid that replaces one. */
function withOwnSlips({ kind }: Form, steps: Step[]): Step[] {
  const words = ({ lot, amount, quantity, reference }: Step) => JSON.stringify([lot, amount, quantity, reference]);
  const copies = new Map<string, number>();
  for (const step of steps.filter(({ amount }) => amount)) {
    copies.set(words(step), (copies.get(words(step)) ?? 0) + 1);
  }
  return steps.map((step) => {
    const { action, lot, line, from } = step;
    const rows = copies.get(words(step)) ?? 0;
    const slips = [...step.slips];
    if (action === "place" && rows > 1) {
      slips.push({ kind: "twice", id: words(step), message: `${rows} rows bid ${ask(step)} on ${lot}` });
    }
    if (action === "place" && kind === "place" && from && stands(from)) {
      slips.push({ kind: "in_place", id: from.slot, message: `line ${line} of ${lot} has your bid of ${ask(from)}` });
    }
    return { ...step, slips };
  });
}

/** Whether sending it would change nothing. A bid that was given before and has no receipt is sent again. */
const isIdle = ({ action, from }: Step) => action === "repeat" && from?.state === "acknowledged";

/** Placing again also covers withdrawals, and bids that are in the new listing already. Neither is news. */
const isSent = (kind: Form["kind"], { action }: Step) => kind !== "again" || action === "carry";

function bookFigures(steps: Step[]): Record<string, string> {
  const such = (...actions: Step["action"][]) => number(steps.filter(({ action }) => actions.includes(action)).length);
  return {
    New: such("place"),
    Changed: such("replace"),
    Withdrawn: such("withdraw"),
    Unchanged: such("repeat", "keep"),
  };
}

function figures(kind: Form["kind"], steps: Step[], terms: Terms): Record<string, string> {
  const fresh = steps.filter(({ action }) => !["repeat", "leave_out"].includes(action));
  const deposits: Record<string, string> =
    terms.takesDeposits && kind !== "withdraw" ? { "Their deposits": total(fresh.map(({ deposit }) => deposit)) } : {};
  // Prices for each MWh do not add up to anything.
  if (steps.some(({ lot }) => terms.divisible.has(lot))) {
    const megawatts = fresh.reduce((all, step) => all + (step.quantity ?? changed(step)?.quantity ?? 0), 0);
    return { Bids: number(fresh.length), "Their MW": number(megawatts), ...deposits };
  }
  const [before, after] = [total(fresh.map((step) => changed(step)?.amount)), total(fresh.map((step) => step.amount))];
  switch (kind) {
    case "replace":
      return { Bids: number(fresh.length), "Amounts now": before, "Amounts then": after };
    case "withdraw":
      return { Bids: number(fresh.length), "Amounts now": before };
    default:
      return {
        "New bids": number(fresh.length),
        "Their amounts": after,
        ...deposits,
      };
  }
}

function Note({ step: { action, from, deposit, beside, slips, whyLeftOut, ranksAnew } }: { step: Step }) {
  const [other, ...rest] = beside;
  const besideOthers = `Beside your ${ask(other)}${rest.length > 0 ? " and more" : ""}`;
  const notes = slips.map(({ kind }) => (kind === "further" && other ? besideOthers : SLIPS[kind].note));
  return (
    <>
      {notes.length > 0 ? <Pill tone="bad">{notes.join(". ")}</Pill> : <span class="note">{ACTIONS[action]}</span>}
      {action === "replace" && deposit !== from?.deposit && <div class="remark">New deposit: {amount(deposit)}</div>}
      {action === "place" && from && <div class="remark">In place of your {ask(from)}</div>}
      {other && !slips.some(({ kind }) => kind === "further") && <div class="remark">{besideOthers}</div>}
      {ranksAnew && <div class="remark">Moves to this line, and ranks anew</div>}
      {whyLeftOut && <div class="remark">{sentence(whyLeftOut)}</div>}
    </>
  );
}

function columns(form: Form, steps: Step[], terms: Terms, onForm: (form: Form) => void): Column<Step>[] {
  const isLeftOut = (step: Step) => form.rows.some((row) => isSameBid(row, step));
  const tick: Column<Step> = {
    heading: "Send",
    cell: (step) => (
      <input
        type="checkbox"
        aria-label={`Place the bid on ${step.lot} again`}
        checked={!isLeftOut(step) && step.whyLeftOut === undefined}
        disabled={step.whyLeftOut !== undefined}
        onChange={() => {
          const others = form.rows.filter((row) => !isSameBid(row, step));
          onForm({ ...form, rows: isLeftOut(step) ? others : [...others, subjectOf(step)] });
        }}
      />
    ),
  };
  const now: Column<Step> = {
    heading: "Now",
    numeric: true,
    cell: (step) => (changed(step) ? ask(step.from) : "No bid"),
  };
  const offer = (heading: string): Column<Step> => ({
    heading,
    numeric: true,
    cell: (step) => (step.action === "withdraw" ? "No bid" : ask(step.amount ? step : step.from)),
  });
  const deposit: Column<Step>[] = terms.takesDeposits
    ? [{ heading: "Deposit", numeric: true, cell: (step) => amount(step.deposit) }]
    : [];
  const placed = [offer(terms.divisible.size > 0 ? "Bid" : "Amount"), ...deposit];
  const both = [now, offer("Then")];
  const amounts = { place: placed, again: placed, replace: both, book: [...both, ...deposit], withdraw: [now] };
  return [
    ...(form.kind === "again" ? [tick] : []),
    { heading: "Lot", wraps: true, cell: ({ lot }) => lot },
    ...lineColumn(steps),
    ...amounts[form.kind],
    { heading: "Reference", minor: true, cell: ({ reference }) => <span class="reference">{reference}</span> },
    { heading: "Note", cell: (step) => <Note step={step} /> },
  ];
}

/** One question for each kind of slip. Its answer covers the slips that are listed, and no other. */
function Slips({ slips, allowed, onAllow }: { slips: Slip[]; allowed: Set<string>; onAllow(ids: string[]): void }) {
  return [...new Set(slips.map(({ kind }) => kind))].map((kind) => {
    const ofKind = slips.filter((slip) => slip.kind === kind);
    const ids = new Set(ofKind.map(({ id }) => id));
    const others = [...allowed].filter((id) => !ids.has(id));
    return (
      <Notice key={kind} tone="bad">
        {lines(ofKind.map(({ message }) => message))}
        <label>
          <input
            type="checkbox"
            checked={ofKind.every(({ id }) => allowed.has(id))}
            onChange={(event) => onAllow(event.currentTarget.checked ? [...others, ...ids] : others)}
          />{" "}
          {SLIPS[kind].consent}
        </label>
      </Notice>
    );
  });
}

interface Props {
  auction: Auction;
  terms: Terms;
  draft: Draft;
  /** While the plan is older than the form. */
  checking: boolean;
  /** The earlier instructions that are not sent yet. */
  unsent: Sent[];
  onEdit(form: Form): void;
  onSend(): void;
  onCancel(): void;
}

export function Preview({
  auction,
  terms,
  draft: { form, plan, overrides },
  checking,
  unsent,
  onEdit,
  onSend,
  onCancel,
}: Props) {
  const steps = useMemo(
    () => inCurves(withOwnSlips(form, plan.steps), (step) => step.amount ?? step.from?.amount),
    [plan],
  );
  const sent = steps.filter((step) => isSent(form.kind, step));
  const listed = steps.filter((step) => isSent(form.kind, step) || step.action === "leave_out");
  const isBook = form.kind === "book";
  const size = isBook ? form.rows.length : sent.filter((step) => !isIdle(step)).length;
  const exposure: Record<string, string> = plan.exposure ? { "Exposure then": amount(plan.exposure) } : {};
  const slips = steps.flatMap((step) => step.slips);
  const allowed = new Set(form.allow);
  const isMeant = sent.every((step) => step.slips.every(({ id }) => allowed.has(id)));
  const moved = steps.filter(({ ranksAnew }) => ranksAnew);
  const obstacle = inTheWay(form, unsent, terms.divisible);
  const canSend = !checking && isMeant && (size > 0 || isBook) && plan.mistakes.length === 0 && !obstacle;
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
        <Figures figures={{ ...(isBook ? bookFigures(sent) : figures(form.kind, sent, terms)), ...exposure }} />
        {isBook && (
          <p>
            {form.borders
              ? `Every bid on ${form.borders.join(", ")} that is not in the file is withdrawn, and other borders stay as they are.`
              : "Every bid that is not in the file is withdrawn."}{" "}
            All of these changes count, or none does.
          </p>
        )}
        {size === 0 && sent.length > 0 && !isBook && <p>Every row stands already, so there is nothing to send.</p>}
        {moved.length > 0 && (
          <Notice tone="wait">
            {count(moved.length, "unchanged step")} will move to another line and rank anew in a tie, on{" "}
            {names(moved.map(({ lot }) => lot))}. Rows with no line are numbered in order, so give each step a reference
            or a line to keep its place.
          </Notice>
        )}
        {(plan.doubt || unsent.length > 0) && (
          <Notice tone="wait">
            {plan.doubt &&
              "This preview may be out of date, since too few validators answered. It is checked again before anything is sent. "}
            {unsent.length > 0 &&
              `It leaves out ${count(unsent.length, "instruction")} not sent yet, which will go first.`}
          </Notice>
        )}
        {obstacle && (
          <Notice tone="bad">
            “{describe(obstacle)}” goes first. A new bid cannot correct it, so drop it. To have both, cancel this and
            tick “Add a further bid”.
          </Notice>
        )}
        {overrides && <Notice tone="wait">This will stand, even if the bids change before you send it.</Notice>}
        {plan.mistakes.length > 0 && (
          <Notice tone="bad">{`${lines(plan.mistakes)}\nUntick the bids that you can do without.`}</Notice>
        )}
        <Slips slips={slips} allowed={allowed} onAllow={(allow) => onEdit({ ...form, allow })} />
        <div class="buttons">
          <button type="button" class="primary" disabled={!canSend} onClick={onSend}>
            {VERBS[form.kind]} {count(size, "bid")}
          </button>
          <button type="button" onClick={onCancel}>
            Cancel
          </button>
        </div>
      </section>
      <Table
        title="Preview"
        rows={listed.toSorted((one, other) => other.slips.length - one.slips.length)}
        columns={columns(form, steps, terms, onEdit)}
        search={{ label: "Search the preview", text: ({ lot, reference }) => `${lot} ${reference}` }}
      />
    </>
  );
}
