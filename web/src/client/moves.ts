/** Where each process is now. Only a validator's own signature moves its process, so the news can be taken from anybody. */
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Cluster, Member } from "./cluster.ts";
import { decode, hex, int, list, optional, record, text, type Value } from "./codec.ts";
import { hash } from "./hash.ts";

const Address = optional(record({ host: text, peerPort: int, apiPort: int }));
const Move = record({ validator: int, shard: int, count: int, address: Address, signature: hex(64) });
type Move = Value<typeof Move>;

/** By shard, with the placement that had added that shard. */
const latest = new WeakMap<Member, (Move & { since: number })[]>();

const since = (cluster: Cluster, shard: number) => cluster.addressesSince[shard] ?? 0;

function moveOf(cluster: Cluster, member: Member, shard: number): Move | undefined {
  const move = latest.get(member)?.[shard];
  return move?.since === since(cluster, shard) ? move : undefined;
}

/** Two spares that race may take the same count. Everybody then prefers the same one. */
function outranks(move: Move, other: Move): boolean {
  const order = ({ address }: Move) => bytesToHex(Address.encode(address).map((byte) => byte ^ 0x80));
  return move.count === other.count ? order(move) > order(other) : move.count > other.count;
}

function isSigned(cluster: Cluster, member: Member, { validator, shard, count, address, signature }: Move): boolean {
  const move = hash("move", cluster.id, ...[validator, shard, count].map(int.encode), Address.encode(address));
  const added = since(cluster, shard);
  const signed = added === 0 ? move : hash("move-in-added-shard", move, int.encode(added));
  return ed25519.verify(hexToBytes(signature), hexToBytes(signed), hexToBytes(member.identity), { zip215: true });
}

export function endpointOf(member: Member, shard: number, cluster?: Cluster): Member["endpoints"][number] | undefined {
  return (cluster && moveOf(cluster, member, shard)?.address) ?? member.endpoints[shard];
}

/** Takes the news of one shard from a reply to `/v1/moves`. */
export function learnMoves(cluster: Cluster, shard: number, reply: Uint8Array): void {
  const offered = decode(list(Move), reply).filter((move) => move.shard === shard);
  for (const move of offered.slice(0, cluster.members.length)) {
    const member = cluster.members[move.validator - 1];
    const known = member && moveOf(cluster, member, shard);
    if (member && (!known || outranks(move, known)) && isSigned(cluster, member, move)) {
      const own = latest.get(member) ?? [];
      own[shard] = { ...move, since: since(cluster, shard) };
      latest.set(member, own);
    }
  }
}
