import { Cluster, fingerprint } from "./cluster.ts";
import { added, check, hex, int, list, long, optional, record, text, type Value } from "./codec.ts";
import { hash } from "./hash.ts";
import { Certificate, Digest, Edition } from "./records.ts";

const Tag = hex(1);
/** The outcome `applied`, and then an order that has a height and hands over. */
const TAGS = ["01", "08", "0d", "0b"];
const COMMIT_PHASE = "01";

const Member = record({
  name: text,
  identity: hex(32),
  tlsPin: Digest,
  endpoints: list(record({ host: text, peerPort: int, apiPort: int })),
});

const Body = list(
  record({
    command: Tag,
    issuedNs: long,
    signers: added(
      record({ content: Digest, last: hex(32), others: list(record({ key: hex(32), signature: hex(64) })) }),
    ),
    content: Tag,
    height: long,
    instruction: Tag,
    roster: record({
      name: text,
      epoch: int,
      threshold: int,
      shards: int,
      exchange: hex(32),
      edition: added(Edition),
      predecessor: optional(Digest),
      accountsFrom: added(int),
      members: list(Member),
    }),
    key: record({ threshold: int, key: hex(32), shareKeys: list(hex(32)) }),
    signature: hex(64),
  }),
);

const BlockHeader = record({
  height: long,
  parent: Digest,
  commands: Digest,
  decision: optional(record({ order: Digest, outcome: Tag })),
});

/** The block that ended a cluster's log. It has the whole of the next cluster's file, addresses included. */
export const HandoverProof = record({ view: long, header: BlockHeader, certificate: Certificate, body: Body });
export type HandoverProof = Value<typeof HandoverProof>;

/** The successor. It throws `Invalid` unless a quorum of `from` signed that the handover took effect. */
export function verifyHandover(from: Cluster, { view, header, certificate, body }: HandoverProof): Cluster {
  const [order] = body;
  const tags = [header.decision?.outcome, order?.command, order?.content, order?.instruction];
  check(order !== undefined && tags.join() === TAGS.join(), "this is no handover that took effect");
  const statement = hash("log-vote", COMMIT_PHASE, long.encode(view), hash("block", BlockHeader.encode(header)));
  check(
    hash("block-body", Body.encode(body)) === header.commands && from.certifies(0, statement, certificate),
    `no quorum of cluster ${from.id} signed this handover`,
  );
  const { roster, key } = order;
  return new Cluster(JSON.stringify({ format: "gavel-cluster", version: 1, id: fingerprint(order), roster, key }));
}
