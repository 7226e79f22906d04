/** The account and the cluster of Java's LineVectorsTest, in an auction that exists only here. */
import { readFileSync } from "node:fs";
import { hexToBytes } from "@noble/hashes/utils.js";
import { type Clock, Cluster, type Entry, type Listing, MAX_CENTS, Sealer } from "../src/client/index.ts";
import { noteListing } from "../src/client/terms.ts";

export const vectors = JSON.parse(
  readFileSync(new URL("../../protocol/src/test/resources/line-vectors.json", import.meta.url), "utf8"),
);
export const cluster = new Cluster(JSON.stringify({ format: "gavel-cluster", version: 1, ...vectors.cluster }));
export const NOW_MS = Date.UTC(2027, 0);
/** The position of the lot that is sold by the megawatt, for a quarter of an hour. Those before it are sold whole. */
export const BORDER = 5;

export function list(name = "day", border = "DE-FR", collateral: "deposit" | "limit" = "deposit"): void {
  const product = { quantity: 100, minutes: 15, deliveryStart: undefined, border: undefined, eic: undefined };
  const lots: Listing["lots"] = Array.from({ length: BORDER + 1 }, (_, lot) => ({
    name: lot === BORDER ? border : `lot-${lot}`,
    product: lot === BORDER ? product : undefined,
    deposit: undefined,
    lowest: 0n,
    highest: MAX_CENTS,
  }));
  const rules = { ties: "earliest", collateral, disclosure: "public" } as const;
  noteListing(vectors.auction, { name, closeNs: 0n, rules, lots });
}
list();

export const sealerWith = (clock?: Pick<Clock, "passedMs">, seed: string = vectors.seed, Kind = Sealer) =>
  new Kind(cluster, vectors.auction, "hydro", hexToBytes(seed), clock);

export const sealerAt = (timeMs: number, seed?: string, Kind = Sealer) =>
  sealerWith({ passedMs: () => timeMs }, seed, Kind);

/** The bid with no revision and no line, as a listing from before 6.0.0 may have. Its signature no longer holds. */
export const undated = (bid: Entry): Entry => ({ ...bid, bytes: bid.bytes.slice().fill(0, 8, 16).fill(0, 64, 96) });
