import { createContext } from "preact";
import { useContext } from "preact/hooks";
import { type AuctionInfo, Invalid } from "../client/index.ts";
import { message } from "../ui/format.ts";
import { type Polled, usePoll } from "../ui/hooks.ts";
import { Notice } from "../ui/parts.tsx";

const PAUSE_MS = 1_000;
const WAIT_MS = 10_000;

/** Asks for something that never changes, until it has come and has verified. */
export function useProved<T>(key: string, wanted: boolean, ask: (waitMs: number) => Promise<T | undefined>): Polled<T> {
  return usePoll(
    `${key} ${wanted}`,
    // After a failure a long wait would leave the error on the page, though the validator is back.
    async (failed) => (wanted ? ask(failed ? 0 : WAIT_MS) : undefined),
    PAUSE_MS,
    () => true,
  );
}

export const mayHaveResult = (auction: AuctionInfo) => auction.stage !== "cancelled";

/** Whether the pulse has stopped. The page says so once, at its top, and what the validator last said is old. */
export const OutOfDate = createContext(false);

/** Whether `gavel board` serves the page, so that it rests on no single validator. */
export const IsOwn = createContext(false);

export function Trouble({ error }: { error: unknown }) {
  const outOfDate = useContext(OutOfDate);
  const isOwn = useContext(IsOwn);
  if (error instanceof Invalid) {
    return (
      <Notice tone="bad">
        {isOwn ? "The validators'" : "This validator's"} answer does not verify, and is not shown: {error.message}.{" "}
        {isOwn ? "Tell the exchange." : "Use another validator's board."}
      </Notice>
    );
  }
  return error && !outOfDate ? (
    <Notice tone="wait">
      {isOwn ? "The validators are" : "This validator is"} not answering ({message(error)}). Trying again.
    </Notice>
  ) : null;
}
