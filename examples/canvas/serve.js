import { context } from "esbuild";
import { fileURLToPath } from "node:url";

const DEFAULT_PORT = 8080;

/**
 * Bundles the page and serves it on loopback. Port 0 selects a free one.
 *
 * @param {number} port
 */
export async function serveCanvas(port) {
  const directory = fileURLToPath(new URL(".", import.meta.url));
  const bundler = await context({
    absWorkingDir: directory,
    entryPoints: ["index.html", "canvas.js"],
    loader: { ".html": "copy" },
    bundle: true,
    format: "esm",
    outdir: "target",
    write: false,
  });
  const server = await bundler.serve({ host: "127.0.0.1", port });
  return {
    origin: `http://127.0.0.1:${server.port}`,
    close: () => bundler.dispose(),
  };
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  const { origin } = await serveCanvas(
    Number(process.env.PORT ?? DEFAULT_PORT),
  );
  console.log(`The canvas is at ${origin}`);
}
