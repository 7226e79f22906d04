/** The way of every instruction: from a form to its preview, and from there to its outcome. None waits for another. */
import { useRef, useState } from "preact/hooks";
import { type Auction, auctionApi, Declined, type Form, type Outcome, type Plan, type Progress } from "./api.ts";

export interface Draft {
  form: Form;
  plan: Plan;
  /** Whether it is to stand even if its bids change before it is sent. */
  overrides: boolean;
}

export interface Sent {
  form: Form;
  progress?: Progress;
  answer?: { outcome: Outcome; atMs: number };
  /** Why it has no outcome. */
  error?: unknown;
}

/** The rows go as the trader gave them, and the library holds them to what the preview showed. */
export function confirmed({ form, plan: { steps }, overrides }: Draft): Form {
  if (overrides && form.kind === "book") {
    return form;
  }
  const pinsAmounts = form.kind === "replace" && !overrides;
  return {
    ...form,
    rows: pinsAmounts ? form.rows.map((row, at) => ({ ...row, ifLatest: steps[at]?.latest })) : form.rows,
    shown: steps.flatMap(({ latest }) => latest ?? []),
  };
}

export function useInstructions(auction: Auction, onChange: () => void) {
  const api = auctionApi(auction.id);
  const [draft, setDraft] = useState<Draft>();
  const [checking, setChecking] = useState(false);
  const [failure, setFailure] = useState<unknown>();
  const [sent, setSent] = useState<Sent[]>([]);
  /** Only the latest preview that was asked for may be shown. */
  const latest = useRef(0);

  const cancel = () => {
    latest.current++;
    setChecking(false);
    setDraft(undefined);
    setFailure(undefined);
  };

  /** Any preview that is shown stays until the new one comes. It returns false if a later one was asked for meanwhile. */
  const revise = async (asked: Form | Promise<Form>, overrides = false) => {
    const turn = ++latest.current;
    setChecking(true);
    try {
      const form = await asked;
      const plan = await api.plan(form);
      if (turn === latest.current) {
        setDraft({ form, plan, overrides });
        setChecking(false);
        return true;
      }
    } catch (error) {
      if (turn === latest.current) {
        cancel();
        setFailure(error);
        return true;
      }
    }
    return false;
  };

  const preview = (asked: Form | Promise<Form>, overrides = false) => {
    cancel();
    // Bad news stays until the next instruction is sent.
    setSent((all) => all.filter(({ answer }) => answer?.outcome.conclusion !== "confirmed"));
    void revise(asked, overrides);
  };

  /** Only what is placed again depends on the consent, and on the rows that are ticked. */
  const edit = (form: Form) => {
    setDraft((shown) => shown && { ...shown, form });
    if (form.kind === "again") {
      void revise(form);
    }
  };

  /** If it has a slip or a mistake after all, that is shown in a preview. */
  const send = async (form: Form, previewed?: Draft) => {
    const update = (news: Partial<Sent>) =>
      setSent((all) => all.map((each) => (each.form === form ? { ...each, ...news } : each)));
    cancel();
    setSent((all) => [...all.filter(({ answer, error }) => !answer && !error), { form }]);
    try {
      const outcome = await api.send(form, (progress) => update({ progress }));
      update({ answer: { outcome, atMs: performance.now() } });
    } catch (error) {
      if (error instanceof Declined && error.why === "mistake") {
        setSent((all) => all.filter((each) => each.form !== form));
        // A program that keeps changing one bid must not hold a book up for ever.
        void revise({ ...(previewed?.form ?? form), allow: [] }, form.kind === "book" || previewed?.overrides).then(
          (isShown) => isShown || setSent((all) => [...all, { form, error }]),
        );
        setFailure(previewed && error);
      } else {
        update({ error });
      }
    }
    onChange();
  };

  return { draft, checking, failure, sent, preview, edit, send, cancel };
}

export type Instructions = ReturnType<typeof useInstructions>;
