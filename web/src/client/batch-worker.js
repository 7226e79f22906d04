/** What each thread of `batch-node.ts` does. Workers have no loader, so this is plain JavaScript. */
import { parentPort, workerData } from "node:worker_threads";
import sodium from "libsodium-wrappers-sumo";

await sodium.ready;

const RUN = 32;
// The words of a job's progress.
const TAKEN = 0;
export const DONE = 1;
export const FAILED = 2;

/** Takes runs of a job's rows until none is left. */
export function work({ call, count, columns, output, progress }) {
  const outputBytes = output.length / count;
  for (let from = Atomics.add(progress, TAKEN, RUN); from < count; from = Atomics.add(progress, TAKEN, RUN)) {
    const to = Math.min(count, from + RUN);
    try {
      for (let row = from; row < to; row++) {
        const result = sodium[call](
          ...columns.map(({ bytes, step, size }) => bytes.subarray(row * step, row * step + size)),
        );
        output.set(typeof result === "boolean" ? [Number(result)] : result, row * outputBytes);
      }
    } catch {
      Atomics.store(progress, FAILED, 1);
    }
    Atomics.add(progress, DONE, to - from);
    Atomics.notify(progress, DONE);
  }
}

if (workerData === "gavel-batch") {
  parentPort.on("message", work);
}
