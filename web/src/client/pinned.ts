/** The transport for Node.js. A browser cannot pin a key, so it can ask only the validator that served its page. */
import { createHash } from "node:crypto";
import { once } from "node:events";
import { type ClientHttp2Session, type ClientHttp2Stream, connect as speakHttp2 } from "node:http2";
import { createConnection } from "node:net";
import { connect } from "node:tls";
import type { Cluster, Member } from "./cluster.ts";
import { check } from "./codec.ts";
import { endpointOf, learnMoves } from "./moves.ts";
import { authority, throughProxy } from "./proxy.ts";
import { SilenceWatch, Uplink } from "./silence.ts";
import { renewableTimeout } from "./timeout.ts";
import { Lost, TIMEOUT_MS, type Transport, Unsent, WIRE_TYPE, WITHOUT_QUORUM } from "./validator.ts";

const MAX_REPLY_BYTES = 32 << 20;
/** A NAT may forget a quiet connection and tell neither end, so one that has been quiet this long is not used again. */
const QUIET_MS = 15_000;
const CONNECT_MS = 4_000;

const uplink = new Uplink();

type Request = Parameters<Transport> extends [number, ...infer Rest] ? Rest : never;

/** `moves` changes whenever the shard's moves do. */
type Reply = Awaited<ReturnType<Transport>> & { moves: string };

interface Opened {
  shard: number;
  session: ClientHttp2Session;
  bytesRead(): number;
}

async function content(reply: ClientHttp2Stream, onChunk: () => void): Promise<Uint8Array> {
  const chunks: Buffer[] = [];
  let size = 0;
  for await (const chunk of reply) {
    size += chunk.length;
    check(size <= MAX_REPLY_BYTES, "the reply is too large");
    chunks.push(chunk);
    onChunk();
  }
  return Buffer.concat(chunks);
}

/** Sends nothing until the other end has shown the key that the cluster file pins for this member. */
async function open(member: Member, shard: number, host: string, port: number): Promise<Opened> {
  const signal = AbortSignal.timeout(CONNECT_MS);
  const unreachable = (cause: Error) => {
    throw new Unsent(`${member.name} cannot be reached: ${cause.message}`, { cause });
  };
  const line = (await throughProxy(host, port, signal).catch(unreachable)) ?? createConnection(port, host);
  // No authority signs a validator's certificate. The pin takes its place.
  const socket = connect({
    host,
    port,
    socket: line,
    minVersion: "TLSv1.3",
    rejectUnauthorized: false,
    ALPNProtocols: ["h2"],
  });
  try {
    await once(socket, "secureConnect", { signal }).catch(unreachable);
    const key = socket.getPeerX509Certificate()?.publicKey.export({ type: "spki", format: "der" }) ?? "";
    if (createHash("sha256").update(key).digest("hex") !== member.tlsPin) {
      throw new Unsent(`${host}:${port} is not ${member.name}`);
    }
  } catch (error) {
    socket.destroy();
    throw error;
  }
  // Each request hears of a failure from its own stream.
  const session = speakHttp2(`https://${authority(host, port)}`, { createConnection: () => socket }).on(
    "error",
    () => {},
  );
  session.setTimeout(QUIET_MS, () => session.close());
  return { shard, session, bytesRead: () => line.bytesRead };
}

/** One connection, from its handshake to its end. It keeps the program alive only while a request is under way. */
class Link {
  readonly watch: SilenceWatch;
  private readonly session: ClientHttp2Session;
  private readonly shard: number;
  private readonly openedMs = performance.now();
  private requests = 0;
  private isDead = false;

  constructor({ shard, session, bytesRead }: Opened, dial: () => Promise<Link>, onReplaced: (by: Link) => void) {
    this.shard = shard;
    this.session = session;
    session.unref();
    this.watch = new SilenceWatch(uplink, {
      bytesRead,
      ping: () => void (session.destroyed || session.ping(() => {})),
      dialRival: async () => {
        const rival = await dial();
        const takeOver = () => {
          rival.watch.succeed(this.watch);
          onReplaced(rival);
          this.isDead = true;
          session.destroy(new Error("the connection has died"));
        };
        return { takeOver, close: () => rival.session.destroy() };
      },
    });
  }

  get isOpen(): boolean {
    return !this.session.closed && !this.session.destroyed;
  }

  /** @param madeMs when the request was first made. A connection that is older may have been dead by then */
  async request(madeMs: number, ...[path, body, authorization, onNotice, onPart]: Request): Promise<Reply> {
    const { session } = this;
    const { signal, renew, cancel } = renewableTimeout(TIMEOUT_MS);
    const holdMs = Number(/[?&]waitMs=(\d+)/.exec(path)?.[1] ?? 0);
    const ended = this.watch.begin({ askedMs: performance.now(), holdMs, bodyBytes: body?.length ?? 0 });
    let status = 0;
    this.requests++;
    session.ref();
    try {
      const headers = {
        ":method": body ? "POST" : "GET",
        ":path": path,
        accept: WIRE_TYPE,
        authorization,
        "gavel-notice": onNotice && "1",
      };
      const stream = session.request(headers, { signal, endStream: false });
      let withoutQuorum = false;
      let moves = "";
      stream.on("response", (reply) => {
        if (Number(reply["gavel-shard"] ?? this.shard) !== this.shard) {
          stream.destroy(new Error("the validator's process of another shard answered at this address"));
          return;
        }
        moves = String(reply["gavel-moves"] ?? "");
        status = reply[":status"] ?? 0;
        withoutQuorum = WITHOUT_QUORUM in reply;
        onNotice?.();
      });
      const reply = await content(stream.end(body), () => {
        if (onPart?.()) {
          uplink.fullMs = performance.now();
          renew();
        }
      });
      if (status === 0) {
        throw new Error("the connection closed before the reply");
      }
      return { status, body: reply, withoutQuorum, moves };
    } catch (cause) {
      session.close();
      const wasDead = this.isDead || (status === 0 && !signal.aborted && this.openedMs < madeMs);
      throw wasDead ? new Lost("the connection has died", { cause }) : cause;
    } finally {
      cancel();
      ended();
      if (--this.requests === 0) {
        session.unref();
      }
    }
  }
}

/** The way to one process. It opens a connection when one is needed. */
class Connection {
  /** What its replies said of the moves when it was last asked for them. */
  moves = "";
  private link: Promise<Link> | undefined;

  constructor(private readonly open: () => Promise<Opened>) {}

  /** Whoever listens for a notice must know of each copy that may have arrived, so only other requests are repeated. */
  async request(...request: Request): Promise<Reply> {
    const [, , , onNotice] = request;
    const madeMs = performance.now();
    for (;;) {
      try {
        return await (await this.live()).request(madeMs, ...request);
      } catch (error) {
        if (onNotice || !(error instanceof Lost)) {
          throw error;
        }
      }
    }
  }

  private async dial(): Promise<Link> {
    const replace = (by: Link) => {
      this.link = Promise.resolve(by);
    };
    return new Link(await this.open(), () => this.dial(), replace);
  }

  private async live(): Promise<Link> {
    const known = this.link;
    const link = await known;
    if (link?.isOpen) {
      return link;
    }
    if (this.link === known || this.link === undefined) {
      this.link = this.dial().catch((error) => {
        this.link = undefined;
        throw error;
      });
    }
    return this.link;
  }
}

/** Requests to one process share an HTTP/2 connection. Given the member's cluster, it follows the moves that any of its members tell of. */
export function pinned(member: Member, cluster?: Cluster): Transport {
  const machines: { address: string; connection: Connection }[] = [];
  const connectionTo = (shard: number) => {
    const endpoint = endpointOf(member, shard, cluster);
    check(endpoint !== undefined, `${member.name} has no shard ${shard}`);
    const { host, apiPort } = endpoint;
    const address = authority(host, apiPort);
    if (machines[shard]?.address !== address) {
      machines[shard] = { address, connection: new Connection(() => open(member, shard, host, apiPort)) };
    }
    return machines[shard].connection;
  };
  return async (shard, ...request) => {
    const connection = connectionTo(shard);
    const { moves, ...reply } = await connection.request(...request);
    if (cluster && moves !== connection.moves) {
      connection.moves = moves;
      const heard = connection
        .request("/v1/moves")
        .then(({ body }) => learnMoves(cluster, shard, body))
        .catch(() => {
          connection.moves = "";
        });
      // A bid's answer waits for nothing.
      const [, , , onNotice] = request;
      await (onNotice ? undefined : heard);
    }
    return reply;
  };
}
