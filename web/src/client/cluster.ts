import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { check, type Hex, int, list, long, text } from "./codec.ts";
import { hash } from "./hash.ts";
import { type Placement, placements, shardAmong } from "./placement.ts";
import { type Certificate, Digest, Edition, Listing } from "./records.ts";

export interface Member {
  name: string;
  identity: Hex;
  tlsPin: Hex;
  endpoints: { host: string; apiPort: number }[];
}

interface ClusterFile {
  format: string;
  version: number;
  id: Hex;
  roster: {
    name: string;
    epoch: number;
    threshold: number;
    shards: number;
    exchange: Hex;
    members: Member[];
    edition?: Edition | undefined;
    predecessor?: Hex | undefined;
    accountsFrom?: number | undefined;
  };
  key: { threshold: number; key: Hex; shareKeys: Hex[] };
  placement?: { shards: number };
}

export function fingerprint({ roster, key }: Pick<ClusterFile, "roster" | "key">): Hex {
  const sizes = [roster.epoch, roster.threshold, roster.shards].map(int.encode);
  const membersId = roster.members.reduce(
    (id, member) => hash("roster", id, text.encode(member.name), member.identity, member.tlsPin),
    hash("roster", text.encode(roster.name), ...sizes, roster.exchange),
  );
  const from = roster.accountsFrom ?? 0;
  const placedId = from === 0 ? membersId : hash("roster-accounts-from", membersId, int.encode(from));
  const ownId = roster.edition ? hash("roster-edition", placedId, Edition.encode(roster.edition)) : placedId;
  const rosterId = roster.predecessor ? hash("roster-predecessor", ownId, roster.predecessor) : ownId;
  return hash("cluster", rosterId, int.encode(key.threshold), key.key, list(Digest).encode(key.shareKeys));
}

/** The cluster file: all that anyone needs to verify anything that the cluster says. */
export type IsSigned = (signature: Uint8Array, signed: Uint8Array, key: Uint8Array) => boolean;

export class Cluster {
  #isSigned: IsSigned = (signature, signed, key) => ed25519.verify(signature, signed, key, { zip215: true });

  readonly id: Hex;
  readonly name: string;
  readonly members: Member[];
  readonly quorum: number;
  /** When the file was written. An auction may have others. */
  readonly shards: number;
  readonly sealingKey: Hex;
  private readonly firstShards: number;
  private readonly accountsFrom: number;
  /** By shard, the placement that gave its addresses. */
  readonly addressesSince: number[] = [];

  constructor(json: string) {
    const file: ClusterFile = JSON.parse(json);
    check(file.format === "gavel-cluster", "this is not a gavel-cluster file");
    check([1, 2].includes(file.version), `the cluster file has format version ${file.version}, not 1 or 2`);
    check(fingerprint(file) === file.id, "the cluster file's content does not match its id");
    this.id = file.id;
    this.name = file.roster.name;
    this.members = file.roster.members;
    this.quorum = file.roster.threshold;
    this.firstShards = file.roster.shards;
    this.shards = file.placement?.shards ?? this.firstShards;
    this.accountsFrom = file.roster.accountsFrom ?? 0;
    check([0, 1].includes(this.accountsFrom), "only the first shard can be without accounts");
    this.sealingKey = file.key.key;
  }

  /** 2q - n: the fewest validators that include an honest one. */
  get overlap(): number {
    return 2 * this.quorum - this.members.length;
  }

  /** In an auction that some client has read, or else by the roster. */
  shardOf(account: string, auction?: Hex): number {
    const placement = auction && placements.get(auction);
    return placement
      ? shardAmong(placement, account)
      : shardAmong({ shards: this.firstShards, pins: [] }, account, this.accountsFrom);
  }

  /** Takes the addresses of the shards that a verified placement has added, unless it has later ones. */
  learn({ added }: Placement): void {
    for (const { shard, since, endpoints } of added.filter((it) => it.since >= (this.addressesSince[it.shard] ?? 0))) {
      this.addressesSince[shard] = since;
      for (const [at, endpoint] of endpoints.entries()) {
        (this.members[at] as Member).endpoints[shard] = endpoint;
      }
    }
  }

  auctionId(listing: Listing): Hex {
    return hash("auction", this.id, Listing.encode(listing));
  }

  /** A `Client` brings a check that is quicker, and that pages do without. */
  checkSignaturesBy(isSigned: IsSigned): void {
    this.#isSigned = isSigned;
  }

  /** Whether exactly a quorum of the shard, whose votes can count together, signed the statement. */
  certifies(shard: number, statement: Hex, { cohorts }: Certificate): boolean {
    const votes = cohorts.flatMap(({ boots, signers }) => signers.map((signer) => ({ ...signer, boots })));
    const bootOf = (boots: number[], validator: number) => boots[validator - 1] ?? 0;
    return (
      votes.length === this.quorum &&
      new Set(votes.map((vote) => vote.validator)).size === this.quorum &&
      cohorts.every(({ boots, signers }) => boots.length === this.members.length && signers.length > 0) &&
      votes.every(({ validator, timeNs, boots, signature }) => {
        const identity = this.members[validator - 1]?.identity;
        const vote = [int.encode(validator), long.encode(timeNs), list(int).encode(boots)];
        const signed = hash("vote", this.id, int.encode(shard), statement, ...vote);
        return (
          identity !== undefined &&
          votes.every((other) => bootOf(other.boots, validator) <= bootOf(boots, validator)) &&
          this.#isSigned(hexToBytes(signature), hexToBytes(signed), hexToBytes(identity))
        );
      })
    );
  }
}
