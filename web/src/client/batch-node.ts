/** `batch.ts` on several cores. The caller's thread takes rows too, so it never waits for a worker to start. */
import { availableParallelism } from "node:os";
import { Worker } from "node:worker_threads";
import { batch as alone, type Columns, RESULT_BYTES } from "./batch.ts";
import { DONE, FAILED, work } from "./batch-worker.js";

/** Fewer rows take less time than a worker's start. */
const MANY = 1_000;
const MOST_WORKERS = 7;

let workers: Worker[] | undefined;

const shared = (bytes: number) => new Uint8Array(new SharedArrayBuffer(bytes));

function start(): Worker {
  const worker = new Worker(new URL("./batch-worker.js", import.meta.url), { workerData: "gavel-batch", execArgv: [] });
  // One that cannot start, as in a bundle without its file, takes no rows.
  worker.on("error", () => {}).unref();
  return worker;
}

function packed(column: Uint8Array[] | Uint8Array) {
  const rows = Array.isArray(column) ? column : [column];
  const size = rows[0]?.length ?? 0;
  const bytes = shared(size * rows.length);
  rows.forEach((row, at) => void bytes.set(row, at * size));
  return { bytes, size, step: Array.isArray(column) ? size : 0 };
}

export function batch(call: keyof typeof RESULT_BYTES, ...columns: Columns): Uint8Array[] {
  const count = columns[0].length;
  if (count < MANY) {
    return alone(call, ...columns);
  }
  const size = RESULT_BYTES[call];
  const progress = new Int32Array(shared(4 * (FAILED + 1)).buffer);
  const job = { call, count, columns: columns.map(packed), output: shared(count * size), progress };
  workers ??= Array.from({ length: Math.min(MOST_WORKERS, availableParallelism() - 1) }, start);
  for (const worker of workers) {
    worker.postMessage(job);
  }

  work(job);
  for (let done = Atomics.load(progress, DONE); done < count; done = Atomics.load(progress, DONE)) {
    Atomics.wait(progress, DONE, done);
  }
  // A failure comes again here, with its own words.
  return Atomics.load(progress, FAILED)
    ? alone(call, ...columns)
    : Array.from({ length: count }, (_, row) => job.output.slice(row * size, (row + 1) * size));
}
