/** Tests that bid and then wait for the close want a close that is near, and must not fail because the machine is slow. */
import { setTimeout as sleep } from "node:timers/promises";

const LATEST_CLOSE_S = 800;
/** A step that ends this near to the close may have met it. */
const MARGIN_MS = 1_000;

/**
 * Runs steps that list an auction with the given name and close, and must be over while it is open. If the close comes
 * first they have shown nothing, whether they failed or not, so they start over with another name and a later close.
 * A step that hangs now and then looks the same, so some test must also take each step with a close that is far off.
 */
export async function whileOpen<T>(
  prefix: string,
  seconds: number,
  steps: (name: string, close: string) => Promise<T>,
): Promise<T> {
  const closeMs = Date.now() + seconds * 1_000;
  const attempt = steps(`${prefix}-${seconds}`, new Date(closeMs).toISOString());
  const [outcome] = await Promise.allSettled([attempt]);
  if (Date.now() < closeMs - MARGIN_MS) {
    return attempt;
  }
  const missed = `${prefix}: the steps before the close took more than ${seconds} s`;
  if (4 * seconds > LATEST_CLOSE_S) {
    throw new Error(missed, { cause: outcome });
  }
  console.warn(missed, outcome.status === "rejected" ? String(outcome.reason) : "");
  return whileOpen(prefix, 4 * seconds, steps);
}

/** The same, and it returns at most `seconds` before the close, so that a later one takes none of a page's patience. */
export const beforeClose: typeof whileOpen = async (prefix, seconds, steps) => {
  let closeMs = 0;
  const value = await whileOpen(prefix, seconds, (name, close) => {
    closeMs = Date.parse(close);
    return steps(name, close);
  });
  await sleep(Math.max(0, closeMs - seconds * 1_000 - Date.now()));
  return value;
};
