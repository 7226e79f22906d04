/** Tunnels through the proxy that HTTPS_PROXY names. TLS runs inside, so the proxy cannot pass for a validator. */
import { once } from "node:events";
import { request } from "node:http";
import type { Socket } from "node:net";

const LOOPBACK = /^(127(\.\d+){3}|::1)$/;

const variable = (name: string) => process.env[name] || process.env[name.toUpperCase()] || "";

export const authority = (host: string, port: number) => `${host.includes(":") ? `[${host}]` : host}:${port}`;

function isDirect(host: string): boolean {
  const names = `localhost,${variable("no_proxy")}`
    .toLowerCase()
    .split(/[,\s]+/)
    .filter(Boolean);
  return (
    LOOPBACK.test(host) || names.some((name) => name === "*" || `.${host}`.endsWith(name.replace(/^(\*?\.)?/, ".")))
  );
}

/** Nothing if there is no proxy, the host is this machine, or NO_PROXY covers it. */
export async function throughProxy(host: string, port: number, signal: AbortSignal): Promise<Socket | undefined> {
  const setting = variable("https_proxy");
  if (setting === "" || isDirect(host.toLowerCase())) {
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
