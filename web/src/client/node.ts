/** What needs Node.js. */
import { readFile, rename, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { Client } from "./client.ts";
import { Cluster } from "./cluster.ts";
import { decode } from "./codec.ts";
import { HandoverProof, verifyHandover } from "./handover.ts";
import { pinned } from "./pinned.ts";

export { pinned };

const PATIENCE_MS = 10_000;

type Tell = (sentence: string) => void;

async function stored(from: Cluster, path: string, tell: Tell): Promise<Cluster | undefined> {
  try {
    return verifyHandover(from, decode(HandoverProof, new Uint8Array(await readFile(path))));
  } catch (error) {
    const { code, message } = error as NodeJS.ErrnoException;
    if (code !== "ENOENT") {
      tell(`${path} proves no handover, and is ignored: ${message}.`);
    }
    return undefined;
  }
}

async function keep(proof: HandoverProof, path: string, tell: Tell): Promise<void> {
  const draft = `${path}.${crypto.randomUUID()}`;
  await writeFile(draft, HandoverProof.encode(proof), { flush: true })
    .then(() => rename(draft, path))
    .catch(() => tell(`${path} cannot be written, so get the new cluster file before the old cluster stops.`));
}

/**
 * A client of the file's cluster, or of the one that has taken over from it. Each handover's proof is kept beside the file, where
 * the `gavel` commands keep it too. A cluster that gives no answer in ten seconds is taken to be current.
 *
 * @param tell gets a sentence for each handover that is followed or unknown, and for each proof that cannot be read or kept
 */
export async function connect(file: string, tell: Tell = console.warn, transport = pinned) {
  let cluster = new Cluster(await readFile(file, "utf8"));
  for (;;) {
    const path = join(dirname(file), `${cluster.id}.handover`);
    let next = await stored(cluster, path, tell);
    if (!next) {
      const client = new Client(cluster, transport);
      const silence = setTimeout(PATIENCE_MS, "unknown" as const, { ref: false });
      const proof = await Promise.race([client.handover().catch(() => "unknown" as const), silence]);
      if (proof === "unknown") {
        tell(`Cluster ${cluster.id} does not say whether it has handed over, so it is taken to be current.`);
        return { cluster, client };
      }
      if (!proof) {
        return { cluster, client };
      }
      next = verifyHandover(cluster, proof);
      await keep(proof, path, tell);
    }
    tell(`Following a handover: cluster ${cluster.id} has handed over to cluster ${next.id}.`);
    cluster = next;
  }
}
