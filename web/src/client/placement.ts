/** Where accounts live in each auction, as in docs/wire-format.md. */
import { type Hex, hex, int, list, record, text, type Value } from "./codec.ts";
import { hash } from "./hash.ts";

/** From so many shards on, an order leaves the first without accounts. */
const MANY_SHARDS = 20;

export const Placement = record({
  number: int,
  shards: int,
  auctions: int,
  added: list(record({ shard: int, since: int, endpoints: list(record({ host: text, peerPort: int, apiPort: int })) })),
  pins: list(record({ draw: hex(8), shard: int })),
});
export type Placement = Value<typeof Placement>;

/** For each auction that this program has read, its placement, or null for the roster's. An auction's id names its cluster. */
export const placements = new Map<Hex, Placement | null>();

export const placementId = (cluster: Hex, placement: Placement): Hex =>
  hash("placement", cluster, Placement.encode(placement));

/** @param first the first shard that names hash to */
export function shardAmong(
  { shards, pins }: Pick<Placement, "shards" | "pins">,
  account: string,
  first = shards >= MANY_SHARDS ? 1 : 0,
): number {
  const draw = hash("shard", text.encode(account)).slice(0, 16);
  return pins.find((pin) => pin.draw === draw)?.shard ?? first + Number(BigInt(`0x${draw}`) % BigInt(shards - first));
}
