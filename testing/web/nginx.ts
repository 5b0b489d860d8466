import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer, type AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { vi } from "vitest";

const CERTIFICATE_ARGUMENTS =
  "req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem -out certificate.pem";

export interface Proxy {
  url: string;
  stop(): Promise<void>;
}

export async function readDocumentedLocations(): Promise<string> {
  const manual = await readFile(
    new URL("../../docs/http.md", import.meta.url),
    "utf8",
  );
  const [locations] = manual.match(/^  location .*?(?=^})/ms)!;
  return locations;
}

/** Starts nginx as a balancer for `serverUrls`, by default with a bare `proxy_pass`. */
export async function startNginx(
  scheme: "http" | "https",
  serverUrls: string[],
  locations = "location / { proxy_pass http://gemlog; }",
): Promise<Proxy> {
  const directory = await mkdtemp(join(tmpdir(), "gemlog-nginx-"));
  await promisify(execFile)("openssl", CERTIFICATE_ARGUMENTS.split(" "), {
    cwd: directory,
  });
  const port = await findFreePort();
  const servers = serverUrls.map(
    (url) => `server ${new URL(url).host} max_fails=0;`,
  );
  await writeFile(
    join(directory, "nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; error_log stderr crit;
    events {}
    http {
      access_log off;
      client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
      scgi_temp_path .; uwsgi_temp_path .;
      ssl_certificate certificate.pem; ssl_certificate_key key.pem;
      upstream gemlog { ${servers.join(" ")} }
      server {
        listen 127.0.0.1:${port} ${scheme === "https" ? "ssl" : ""};
        client_max_body_size 10m;
        ${locations}
        location /logs/ { proxy_pass http://gemlog/v1/stream/; }
      }
    }`,
  );
  const nginx = spawn(
    process.env.NGINX ?? "/usr/sbin/nginx",
    ["-p", directory, "-c", "nginx.conf", "-e", "stderr"],
    { stdio: "inherit" },
  );
  await once(nginx, "spawn");
  const exited = once(nginx, "exit");
  const proxy = {
    url: `${scheme}://127.0.0.1:${port}`,
    async stop() {
      nginx.kill();
      await exited;
      await rm(directory, { recursive: true });
    },
  };
  await vi.waitFor(() => fetch(`${proxy.url}/health`), { timeout: 30_000 });
  return proxy;
}

async function findFreePort(): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}
