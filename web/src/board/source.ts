/**
 * The server of the page, which is the only one that the board asks. It is a validator, or else `gavel board` on the
 * reader's machine, which answers in the same way with the word of 2q - n validators.
 */
import {
  type AuctionInfo,
  Cluster,
  Invalid,
  type Listing,
  type Status,
  TIMEOUT_MS,
  type Transport,
  Validator,
  WIRE_TYPE,
  WITHOUT_QUORUM,
} from "../client/index.ts";
import { renewableTimeout } from "../client/timeout.ts";
import { toMs } from "../ui/format.ts";

export interface Source {
  cluster: Cluster;
  validator: Validator;
}

/** The server's word on the present. */
export interface Pulse {
  /** One for each shard, and nothing where its process does not answer. */
  shards: [Status, ...(Status | undefined)[]];
  /** Nothing while the validator is catching up. */
  auctions: AuctionInfo[] | undefined;
  /** Whether the auctions are the word of validators that hear no quorum. */
  doubted: boolean;
  clockAheadMs: number;
}

/** A status takes no work, and until it fails the page goes on showing the last one as true. */
const STATUS_TIMEOUT_MS = 3_000;

/** The page has no other server to turn to, so it waits for as long as a reply keeps coming. */
const sameOrigin: Transport = async (shard, path) => {
  const { signal, renew, cancel } = renewableTimeout(path === "/v1/status" ? STATUS_TIMEOUT_MS : TIMEOUT_MS);
  try {
    const reply = await fetch(shard === 0 ? path : `/board/shards/${shard}${path}`, {
      headers: { accept: WIRE_TYPE },
      cache: "no-store",
      signal,
    });
    const watched = new TransformStream<Uint8Array, Uint8Array>({
      transform(part, parts) {
        renew();
        parts.enqueue(part);
      },
    });
    return {
      status: reply.status,
      body: new Uint8Array(await new Response(reply.body?.pipeThrough(watched)).arrayBuffer()),
      withoutQuorum: reply.headers.has(WITHOUT_QUORUM),
    };
  } finally {
    cancel();
  }
};

export async function openSource(): Promise<Source> {
  const reply = await fetch("/board/cluster.json", { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!reply.ok) {
    throw new Error(`status ${reply.status} for its cluster file`);
  }
  const cluster = new Cluster(await reply.text());
  return { cluster, validator: new Validator(cluster, sameOrigin) };
}

/** The validator that serves the page, if one does. */
export const serverOf = (cluster: Cluster, { shards }: Pulse): string | undefined =>
  cluster.members[shards[0].validator - 1]?.name;

/** The listing that the auction's id hashes. It throws if the server has given the auction other terms than those. */
export async function listingOf({ validator }: Source, auction: AuctionInfo): Promise<Listing> {
  const listing = await validator.listing(auction.id);
  if (listing.name !== auction.name || listing.closeNs !== auction.closeNs || listing.lots.length !== auction.lots) {
    throw new Invalid(`the name, close or size that it gives auction ${auction.id} is not its listing's`);
  }
  return listing;
}

/** All that `listingOf` checks. */
export const termsOf = ({ id, name, closeNs, lots }: AuctionInfo) => `${id} ${closeNs} ${lots} ${name}`;

/** Returns what takes a pulse. It asks for the auctions only when the log has grown, or may have grown without the server. */
export function pulseOf({ cluster, validator }: Source): () => Promise<Pulse> {
  let known: { logHeight: bigint; auctions: AuctionInfo[]; doubted: boolean } | undefined;
  return async () => {
    const others = Array.from({ length: cluster.shards - 1 }, (_, at) =>
      validator.status(at + 1).catch(() => undefined),
    );
    const first = await validator.status(0);
    if (first.validator === 0 && first.cluster !== cluster.id) {
      // `gavel board` has followed a handover, and the page needs the new keys.
      location.reload();
    }
    const clockAheadMs = toMs(first.clockNs) - Date.now();
    if (known?.logHeight !== first.logHeight || known.doubted || !first.ready) {
      let doubted = false;
      const auctions = await validator
        .despite(() => {
          doubted = true;
        })
        .auctions()
        .catch(() => undefined);
      if (
        known?.auctions.length &&
        auctions?.length &&
        known.auctions.at(-1)?.placement !== auctions.at(-1)?.placement
      ) {
        // The cluster may have other shards now, which the page has from its cluster file.
        location.reload();
      }
      known = auctions ? { logHeight: first.logHeight, auctions, doubted } : known;
    }
    return {
      shards: [first, ...(await Promise.all(others))],
      auctions: known?.auctions,
      doubted: known?.doubted ?? false,
      clockAheadMs,
    };
  };
}
