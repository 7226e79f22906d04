/** The instructions that wait in the desk for the validators. */
import { useContext } from "preact/hooks";
import { count } from "../ui/format.ts";
import { usePoll } from "../ui/hooks.ts";
import { Answer } from "./answer.tsx";
import { type Waiting, waiting } from "./api.ts";
import { tradesEverywhere, You } from "./firm.tsx";
import type { Sent } from "./instructions.ts";
import { describe } from "./words.ts";

/** The desk has them in its memory. */
const LISTED_MS = 2_000;
const NONE: Waiting[] = [];

/** In every auction, and whichever page or program gave them. */
export const useBacklog = (changes: number) => usePoll("waiting", waiting, LISTED_MS, undefined, changes).value ?? NONE;

export function Unsent({ unsent, onDrop }: { unsent: Sent[]; onDrop(sent: Sent): void }) {
  const you = useContext(You);
  const isOwn = ({ user }: Sent) => !user || !you.name || user === you.name;
  return unsent.length === 0 ? null : (
    <Answer tone="wait" about={unsent.at(-1)?.id}>
      <p>
        <strong>Not sent yet: {count(unsent.length, "instruction")}.</strong> The desk sends{" "}
        {unsent.length > 1 ? "them in order" : "it"} once the validators answer, unless the close comes first or the
        desk is stopped.
      </p>
      <ol class="unsent" aria-label="Not sent yet">
        {unsent.map((sent) => (
          <li key={sent.id}>
            <span>{describe(sent) + (isOwn(sent) ? "" : `, from ${sent.user}`)}</span>
            {(isOwn(sent) || tradesEverywhere(you)) && (
              <button type="button" aria-label={`Drop: ${describe(sent)}`} onClick={() => onDrop(sent)}>
                Drop
              </button>
            )}
          </li>
        ))}
      </ol>
    </Answer>
  );
}
