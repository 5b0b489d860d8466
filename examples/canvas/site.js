// The canvas's backend: it serves the page, issues tokens, and forwards WebSockets to the servers.

import { build } from "esbuild";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import net from "node:net";
import { pipeline } from "node:stream";
import tls from "node:tls";
import { fileURLToPath } from "node:url";

/** @import { IncomingMessage } from "node:http" */
/** @typedef {{ ca: Buffer, issueToken(operations: string): Promise<string> }} Security */

/**
 * Listens on loopback. Port 0 selects a free one.
 * @param {{ port: number, serverUrls: string[], security?: Security }} options
 */
export async function startSite({ port, serverUrls, security }) {
  const proxyPaths = serverUrls.map((_, index) => `/server-${index + 1}`);
  /** @type {Record<string, [contentType: string, getBody: () => Promise<string> | undefined]>} */
  const routes = {
    "/": [
      "text/html",
      () => readFile(new URL("index.html", import.meta.url), "utf8"),
    ],
    "/canvas.js": ["text/javascript", () => bundleScript(proxyPaths)],
    "/editor-token": [
      "text/plain",
      () => security?.issueToken("read,append,manage"),
    ],
    "/viewer-token": ["text/plain", () => security?.issueToken("read")],
  };
  const server = createServer(async (request, response) => {
    const route = routes[String(request.url).split("?")[0]];
    if (!isFromOwnPage(request)) return response.writeHead(403).end();
    if (!route) return response.writeHead(404).end();
    const [contentType, getBody] = route;
    try {
      const body = await getBody();
      response.writeHead(200, { "content-type": contentType }).end(body);
    } catch (error) {
      response.writeHead(500).end(String(error));
    }
  });
  server.on("upgrade", (request, socket) => {
    const index = proxyPaths.findIndex(
      (path) => request.url === `${path}/v1/socket`,
    );
    if (index < 0 || !isFromOwnPage(request)) return socket.destroy();
    const upstream = forwardHandshake(request, serverUrls[index], security?.ca);
    pipeline(socket, upstream, socket, () => socket.destroy());
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  const address = /** @type {net.AddressInfo} */ (server.address());
  return {
    origin: `http://127.0.0.1:${address.port}`,
    close: () => server.close(),
  };
}

/** @param {string[]} serverUrls */
async function bundleScript(serverUrls) {
  const { outputFiles } = await build({
    entryPoints: [fileURLToPath(new URL("canvas.js", import.meta.url))],
    define: { DEFAULT_SERVER_URLS: JSON.stringify(serverUrls) },
    bundle: true,
    format: "esm",
    write: false,
  });
  return outputFiles[0].text;
}

/** The site grants access to the cluster, so no other origin may use it. @param {IncomingMessage} request */
function isFromOwnPage({ headers: { host = "", origin } }) {
  return (
    /^(127\.0\.0\.1|localhost)(:\d+)?$/.test(host) &&
    (origin === undefined || origin === `http://${host}`)
  );
}

/**
 * Through this proxy, the page needs no `cors-origins`, and the browser need not trust the cluster's CA.
 * @param {IncomingMessage} request @param {string} serverUrl @param {Buffer} [ca]
 */
function forwardHandshake(request, serverUrl, ca) {
  const { host, hostname, port } = new URL(serverUrl);
  const address = { host: hostname, port: Number(port) };
  const upstream = ca ? tls.connect({ ...address, ca }) : net.connect(address);
  const headerLines = Object.entries({
    ...request.headers,
    host,
    origin: serverUrl,
  }).map(([name, value]) => `${name}: ${value}\r\n`);
  upstream
    .setNoDelay()
    .write(`GET /v1/socket HTTP/1.1\r\n${headerLines.join("")}\r\n`);
  return upstream;
}
