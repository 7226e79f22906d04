/** Tunnels through the proxy that HTTPS_PROXY names. TLS runs inside, so the proxy cannot pass for a validator. */
import { once } from "node:events";
import { request } from "node:http";
import { BlockList, isIP, type Socket } from "node:net";

const LOOPBACK = /^(127(\.\d+){3}|::1)$/;

const variable = (name: string) => process.env[name] || process.env[name.toUpperCase()] || "";

export const authority = (host: string, port: number) => `${host.includes(":") ? `[${host}]` : host}:${port}`;

function isInRange(host: string, range: string): boolean {
  const [, start = "", bits] = /^(.+)\/(\d+)$/.exec(range) ?? [];
  const family = isIP(host) === 4 ? "ipv4" : "ipv6";
  if (isIP(host) === 0 || isIP(start) !== isIP(host) || Number(bits) > (family === "ipv4" ? 32 : 128)) {
    return false;
  }
  const list = new BlockList();
  list.addSubnet(start, Number(bits), family);
  return list.check(host, family);
}

export function isDirect(host: string, port: number): boolean {
  const names = `localhost,${variable("no_proxy")}`
    .toLowerCase()
    .split(/[,\s]+/)
    .filter(Boolean);
  const isUnder = (name: string) =>
    [host, authority(host, port)].some((target) => `.${target}`.endsWith(name.replace(/^(\*?\.)?/, ".")));
  return LOOPBACK.test(host) || names.some((name) => name === "*" || isUnder(name) || isInRange(host, name));
}

/** Nothing if there is no proxy, the host is this machine, or NO_PROXY covers it. */
export async function throughProxy(host: string, port: number, signal: AbortSignal): Promise<Socket | undefined> {
  const setting = variable("https_proxy");
  if (setting === "" || isDirect(host.toLowerCase(), port)) {
    return undefined;
  }
  const proxy = URL.parse(setting.includes("://") ? setting : `http://${setting}`);
  if (proxy?.protocol !== "http:") {
    throw new Error("HTTPS_PROXY must have the form http://[user:password@]host:port");
  }
  const path = authority(host, port);
  const login = Buffer.from(decodeURIComponent(`${proxy.username}:${proxy.password}`)).toString("base64");
  const headers = { host: path, ...(proxy.username && { "proxy-authorization": `Basic ${login}` }) };
  const asked = request(proxy.origin, { method: "CONNECT", path, headers, agent: false }).end();
  const [reply, socket] = await once(asked, "connect", { signal }).catch((error) => {
    asked.on("error", () => {}).destroy();
    throw error;
  });
  if (reply.statusCode !== 200) {
    socket.destroy();
    throw new Error(`the proxy answered ${reply.statusCode} ${reply.statusMessage}`);
  }
  return socket;
}
