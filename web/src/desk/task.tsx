import { useState } from "preact/hooks";
import { message } from "../ui/format.ts";
import { Notice } from "../ui/parts.tsx";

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
  return { ...state, run };
}

/** What was wrong. A slip that may be meant can be forced, one attempt at a time. */
export function Mistakes({ error, onForce }: { error: string | undefined; onForce?: () => void }) {
  if (error === undefined) {
    return null;
  }
  return (
    <Notice tone="bad">
      <div class="bar">
        <p>{error.replace(/^nothing/, "Nothing")}</p>
        {onForce && error.includes("force it if you mean it") && (
          <button type="button" onClick={onForce}>
            I mean it
          </button>
        )}
      </div>
    </Notice>
  );
}

export const fieldsOf = (form: HTMLFormElement) => Object.fromEntries(new FormData(form));
