/** The way of every instruction: from a form to its preview, and from there to its outcome. */
import { useEffect, useRef, useState } from "preact/hooks";
import { mayFollow } from "./ahead.ts";
import {
  type Auction,
  auctionApi,
  Declined,
  drop,
  type Form,
  follow,
  type Outcome,
  type Plan,
  type Progress,
  Unreachable,
  type Waiting,
} from "./api.ts";
import { lines } from "./words.ts";

export interface Draft {
  form: Form;
  plan: Plan;
  /** Whether it is to stand even if its bids change before it is sent. */
  overrides: boolean;
  /** The id of the instruction that was stopped, if this is that one's second chance. */
  retries?: string;
}

/** An instruction that the desk has been given. */
export interface Sent extends Pick<Waiting, "id" | "kind" | "rows" | "size" | "label"> {
  /** Present if another page or a program gave it. */
  user?: string;
  wasPreviewed?: boolean;
  /** Whether the trader tried to drop it, and was too late. */
  outranDrop?: boolean;
  /** The desk's latest word on it, and when that came. */
  progress?: Progress & { at: Date };
  answer?: { outcome: Outcome; atMs: number };
  /** Why it has no outcome. */
  error?: unknown;
  /** When the page last learnt something of it. */
  newsMs?: number;
}

const NOTICED_MS = 20_000;

export const isAnswered = ({ answer, error }: Sent) => Boolean(answer ?? error);
export const isWaiting = (sent: Sent) => !isAnswered(sent) && sent.progress?.waiting === true;

/** Whether all that is amiss with it is that its own user's later instructions have taken its place, as they were meant to. */
function isSuperseded({ answer, user }: Sent, later: Sent[]) {
  const amiss = answer?.outcome.rows.filter(({ verdict }) => verdict !== "done") ?? [];
  if (amiss.length === 0 || amiss.some(({ verdict }) => verdict !== "overridden")) {
    return false;
  }
  const line = ({ step }: Outcome["rows"][number]) => `${step.line} ${step.lot}`;
  const rows = later.flatMap((each) => (each.user === user && each.answer?.outcome.rows) || []);
  const done = new Set(rows.filter(({ verdict }) => verdict === "done").map(line));
  return answer?.outcome.caveats.alerts.length === 0 && amiss.every((row) => done.has(line(row)));
}

/** The rows go as the trader gave them, and the library holds them to what the preview showed. */
export const confirmed = ({ form, plan: { steps }, overrides }: Draft): Form =>
  overrides ? form : { ...form, shown: steps.flatMap(({ latest }) => latest ?? []) };

/** @param backlog what the desk lists for this auction, whichever page or program gave it */
export function useInstructions(auction: Auction, backlog: Waiting[], onChange: () => void) {
  const api = auctionApi(auction.id);
  const [draft, setDraft] = useState<Draft>();
  const [checking, setChecking] = useState(false);
  const [failure, setFailure] = useState<unknown>();
  const [sent, setSent] = useState<Sent[]>([]);
  /** Only the latest preview that was asked for may be shown. */
  const latest = useRef(0);
  const known = useRef(new Set<string>());

  const update = (id: string, news: Partial<Sent>) =>
    setSent((all) => all.map((each) => (each.id === id ? { ...each, ...news, newsMs: performance.now() } : each)));
  const forget = (id: string) => setSent((all) => all.filter((each) => each.id !== id));
  const report = (id: string) => (progress: Progress, error?: unknown) =>
    update(id, error ? { error } : { progress: { ...progress, at: new Date() }, error });
  const answer = (id: string, outcome: Outcome) =>
    update(id, { answer: { outcome, atMs: performance.now() }, error: undefined });
  /** The trader may have missed a failure that has only just come, or came after a wait. */
  const hasBeenSeen = (each: Sent) =>
    each.answer?.outcome.conclusion === "confirmed" ||
    (isAnswered(each) &&
      performance.now() - (each.newsMs ?? 0) > NOTICED_MS &&
      !backlog.some(({ id }) => id === each.id));

  const cancel = () => {
    latest.current++;
    setChecking(false);
    setDraft(undefined);
    setFailure(undefined);
  };

  /** Drops an instruction that waits. Its answer then says that nothing was sent, unless it was too late for that. */
  const abandon = ({ id, progress }: Sent) =>
    progress &&
    drop(progress.ticket).then(
      (isDropped) => update(id, { outranDrop: !isDropped }),
      (error) => update(id, { error }),
    );

  const dismiss = ({ id, progress }: Sent) => {
    forget(id);
    // If the desk does not hear this, it shows the failure to the next page too.
    void (progress && drop(progress.ticket).catch(() => {}));
  };

  /** Any preview that is shown stays until the new one comes. */
  const revise = async (asked: Form | Promise<Form>, more: Partial<Draft> = {}) => {
    const turn = ++latest.current;
    setChecking(true);
    try {
      const form = await asked;
      const plan = await api.plan(form);
      if (turn === latest.current) {
        setDraft({ overrides: false, ...more, form, plan });
        setChecking(false);
      }
    } catch (error) {
      if (turn === latest.current) {
        cancel();
        setFailure(error);
      }
    }
  };

  const preview = (asked: Form | Promise<Form>) => {
    cancel();
    // Bad news stays until the next instruction is sent.
    setSent((all) => all.filter(({ answer }) => answer?.outcome.conclusion !== "confirmed"));
    const after = (form: Form) => sent.filter((each) => !isAnswered(each) && mayFollow(form, each)).map(({ id }) => id);
    void revise(Promise.resolve(asked).then((form) => ({ ...form, after: after(form) })));
  };

  /** Only what is placed again depends on the consent, and on the rows that are ticked. */
  const edit = (form: Form) => {
    setDraft((shown) => shown && { ...shown, form });
    if (form.kind === "again") {
      void revise(form);
    }
  };

  /** A new amount that had no preview must not wait through an outage only to be stopped then. This drops it, and says why. */
  const stopIfFaulty = async (form: Form, ticket: string) => {
    const { mistakes, steps, doubt } = await api.plan({ kind: form.kind, rows: form.rows });
    const slips = steps.flatMap((step) => step.slips).map(({ message }) => message);
    // An earlier instruction may yet free the funds, or raise the deposit.
    const faults = sent.every(isAnswered) ? [...mistakes, ...slips] : slips;
    return doubt && faults.length > 0 && (await drop(ticket))
      ? new Declined(lines(faults), "mistake", false, slips.length > 0)
      : undefined;
  };

  /** If it has a slip after all, or its bids have changed since its preview, it is previewed again. */
  const give = async (form: Form, previewed?: Draft) => {
    const id = crypto.randomUUID();
    const { kind, rows, label } = form;
    known.current.add(id);
    cancel();
    const turn = latest.current;
    sent.filter((each) => hasBeenSeen(each) || each.id === previewed?.retries).forEach(dismiss);
    setSent((all) => [...all, { id, kind, rows, size: rows.length, label, wasPreviewed: previewed !== undefined }]);
    let early: Promise<Declined | undefined> | undefined;
    try {
      const outcome = await api.send({ ...form, id }, (progress, error) => {
        report(id)(progress, error);
        if (progress.waiting && kind !== "withdraw" && !previewed) {
          early ??= stopIfFaulty(form, progress.ticket).catch(() => undefined);
        }
      });
      answer(id, outcome);
    } catch (thrown) {
      update(id, { error: thrown });
      if (thrown instanceof Unreachable) {
        // Only the answer may have been lost, and the desk then lists it.
        known.current.delete(id);
      }
      const error = (await early) ?? thrown;
      update(id, { error });
      const given = previewed?.form ?? form;
      // A dialog's instruction is for the bid that it showed, so it is never offered for whatever has the line now.
      if (
        error instanceof Declined &&
        error.why === "mistake" &&
        (error.hasSlips || !given.shown) &&
        turn === latest.current
      ) {
        // A program that keeps changing one bid must not hold a change up for ever.
        const overrides = previewed?.overrides || (!error.hasSlips && kind !== "place" && kind !== "again");
        void revise({ ...given, allow: [] }, { overrides, retries: id });
      }
    }
    onChange();
  };

  const adopt = async ({ ticket, id, user, kind, rows, size, label, waiting }: Waiting) => {
    const progress = { ticket, waiting, done: 0, total: 0, at: new Date() };
    known.current.add(id);
    setSent((all) => [...all.filter((each) => each.id !== id), { id, user, kind, rows, size, label, progress }]);
    try {
      const said = await follow(progress, report(id));
      if ("caveats" in said) {
        answer(id, said);
      } else if (("verdict" in said ? said.verdict : said.conclusion) === "confirmed") {
        forget(id);
      } else {
        const reasons =
          "verdict" in said ? said.reasons : [...said.alerts, ...said.rows.flatMap(({ why }) => why ?? [])];
        update(id, { error: new Error(`A program's instruction is not known to stand.\n${lines(reasons)}`) });
      }
    } catch (error) {
      update(id, { error });
    }
    onChange();
  };
  useEffect(() => backlog.filter(({ id }) => !known.current.has(id)).forEach(adopt), [backlog]);
  useEffect(() => sent.filter((each, at) => isSuperseded(each, sent.slice(at + 1))).forEach(dismiss), [sent]);

  const send = (form: Form) => void give(form);
  const confirm = (shown: Draft) => void give(confirmed(shown), shown);
  return { draft, checking, failure, sent, preview, edit, send, confirm, cancel, abandon, dismiss };
}

export type Instructions = ReturnType<typeof useInstructions>;
