/** The transport for Node.js. A browser cannot pin a key, so it can ask only the validator that served its page. */
import { createHash } from "node:crypto";
import { once } from "node:events";
import { type ClientHttp2Session, type ClientHttp2Stream, connect as speakHttp2 } from "node:http2";
import { connect } from "node:tls";
import type { Member } from "./cluster.ts";
import { check } from "./codec.ts";
import { authority, throughProxy } from "./proxy.ts";
import { renewableTimeout } from "./timeout.ts";
import { TIMEOUT_MS, type Transport, Unsent, WIRE_TYPE, WITHOUT_QUORUM } from "./validator.ts";

const MAX_REPLY_BYTES = 32 << 20;
/** A NAT may forget a quiet connection and tell neither end, so one that has been quiet this long is not used again. */
const QUIET_MS = 15_000;
const CONNECT_MS = 4_000;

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
async function open(member: Member, shard: number): Promise<ClientHttp2Session> {
  const endpoint = member.endpoints[shard];
  check(endpoint !== undefined, `${member.name} has no shard ${shard}`);
  const { host, apiPort: port } = endpoint;
  const signal = AbortSignal.timeout(CONNECT_MS);
  const unreachable = (cause: Error) => {
    throw new Unsent(`${member.name} cannot be reached: ${cause.message}`, { cause });
  };
  const tunnel = await throughProxy(host, port, signal).catch(unreachable);
  // No authority signs a validator's certificate. The pin takes its place.
  const socket = connect({
    host,
    port,
    ...(tunnel && { socket: tunnel }),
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
  return session;
}

/** One process's connection, opened when it is needed. It keeps the program alive only while a request is under way. */
class Connection {
  private session: Promise<ClientHttp2Session> | undefined;
  private requests = 0;

  constructor(private readonly open: () => Promise<ClientHttp2Session>) {}

  async request(
    path: string,
    body?: Uint8Array,
    authorization?: string,
    onNotice?: () => void,
    onPart?: () => boolean,
  ): ReturnType<Transport> {
    const session = await this.live();
    const { signal, renew, cancel } = renewableTimeout(TIMEOUT_MS);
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
      let status = 0;
      let withoutQuorum = false;
      stream.on("response", (reply) => {
        status = reply[":status"] ?? 0;
        withoutQuorum = WITHOUT_QUORUM in reply;
        onNotice?.();
      });
      const reply = await content(stream.end(body), () => onPart?.() && renew());
      if (status === 0) {
        throw new Error("the connection closed before the reply");
      }
      return { status, body: reply, withoutQuorum };
    } catch (error) {
      session.close();
      throw error;
    } finally {
      cancel();
      if (--this.requests === 0) {
        session.unref();
      }
    }
  }

  private async live(): Promise<ClientHttp2Session> {
    const known = this.session;
    const session = await known;
    if (session && !session.closed && !session.destroyed) {
      return session;
    }
    if (this.session === known || this.session === undefined) {
      this.session = this.open().catch((error) => {
        this.session = undefined;
        throw error;
      });
    }
    return this.session;
  }
}

/** Requests to one process share an HTTP/2 connection. */
export function pinned(member: Member): Transport {
  const connections: Connection[] = [];
  return (shard, ...request) => {
    connections[shard] ??= new Connection(() => open(member, shard));
    return connections[shard].request(...request);
  };
}
