import SwaggerParser from "@apidevtools/swagger-parser";
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { expect, onTestFinished, test } from "vitest";
import { Cluster } from "./cluster.js";

const SEPARATOR = "--- end of output ---";

function getDocumentPath(name: string): string {
  return fileURLToPath(new URL(`../../docs/${name}`, import.meta.url));
}

/** Returns each command of the console blocks in `markdown`, with the output shown below it. */
function parseExamples(markdown: string) {
  return [...markdown.matchAll(/```console\n(.*?)```/gs)]
    .flatMap((block) => block[1].split(/^\$ /m).slice(1))
    .map((example) => {
      const [command, ...lines] = example.split("\n");
      return { command, output: lines.join("\n").trim() };
    });
}

test("the curl examples print what http.md shows", async () => {
  const examples = parseExamples(
    await readFile(getDocumentPath("http.md"), "utf8"),
  );
  expect(examples).not.toHaveLength(0);
  const cluster = await Cluster.start({});
  onTestFinished(() => cluster.remove());
  const [server] = await cluster.getServers();

  const script = examples
    .map(({ command }) => `${command}\necho '${SEPARATOR}'`)
    .join("\n");
  const env = { ...process.env, URL: server.httpUrl };
  const { stdout } = await promisify(execFile)("bash", ["-c", script], { env });

  // The first half of an offset differs between clusters.
  const outputs = stdout
    .replaceAll(/\d{16}_/g, "0000000000000000_")
    .split(SEPARATOR)
    .map((output) => output.trim());
  expect(
    examples.map(({ command }, index) => ({ command, output: outputs[index] })),
  ).toEqual(examples);
}, 300_000);

test("openapi.yaml is valid", async () => {
  const api = await SwaggerParser.validate(getDocumentPath("openapi.yaml"));
  expect(Object.keys(api.paths ?? {})).toContain("/v1/stream/{name}");
});
