import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { message } from "../ui/format.ts";
import { Notice, type Tone } from "../ui/parts.tsx";

/** One request at a time, and why the last one failed. */
export function useTask() {
  const [state, setState] = useState<{ busy: boolean; error?: string }>({ busy: false });
  const run = async (work: () => Promise<void>) => {
    setState({ busy: true });
    try {
      await work();
      setState({ busy: false });
    } catch (error) {
      setState({ busy: false, error: message(error) });
    }
  };
  /** For when the input is edited: the error, and the offer to force it, were about what it held before. */
  const forget = () => setState(({ busy }) => ({ busy }));
  return { ...state, run, forget };
}

/** The answer to something that the trader did, wherever the page was scrolled to. A new `about` shows it again. */
export function Answer({ tone, about, children }: { tone: Tone; about: unknown; children: ComponentChildren }) {
  const box = useRef<HTMLDivElement>(null);
  useEffect(() => void box.current?.scrollIntoView({ block: "nearest" }), [about]);
  return (
    <div ref={box} class="answer">
      <Notice tone={tone}>{children}</Notice>
    </div>
  );
}

export const isForceable = (mistake: string) => mistake.includes("force it if you mean it");

/** What was wrong. A slip that may be meant can be forced, one attempt at a time. */
export function Mistakes({ error, onForce }: { error: string | undefined; onForce?: () => void }) {
  if (error === undefined) {
    return null;
  }
  return (
    <Answer tone="bad" about={error}>
      <div class="bar">
        <p>{error.replace(/^(nothing|the)\b/, (word) => word.charAt(0).toUpperCase() + word.slice(1))}</p>
        {onForce && isForceable(error) && (
          <button type="button" onClick={onForce}>
            I mean it
          </button>
        )}
      </div>
    </Answer>
  );
}

export const fieldsOf = (form: HTMLFormElement) => Object.fromEntries(new FormData(form));
