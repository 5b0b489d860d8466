import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { Cluster } from "./cluster.js";
import { connectProvider } from "./editor.js";

const DELIVERY = { timeout: 20_000 };

let cluster: Cluster;

beforeAll(async () => {
  vi.stubEnv("NODE_TLS_REJECT_UNAUTHORIZED", "0"); // The cluster has a CA of its own.
  cluster = await Cluster.start({}, "--secure");
});

afterAll(() => cluster?.remove());

test("a read-only token views a Yjs document, and creates and changes nothing", async () => {
  const [{ httpUrl }] = await cluster.getServers();
  const headers = await cluster.issueToken("viewer", "read");
  const editorHeaders = await cluster.issueToken("editor", "read,append");
  await fetch(`${httpUrl}/v1/stream/notes/docs/plan`, {
    method: "PUT",
    headers: editorHeaders,
  });

  const viewer = await connectProvider(httpUrl, "plan", headers);
  expect(viewer.provider.connected).toBe(true);
  const absent = await connectProvider(httpUrl, "absent", headers);
  expect(String(absent.errors)).toContain("403");
  await fetch(`${httpUrl}/v1/stream/notes/docs/plan?awareness=other`, {
    headers,
  });
  const listing = await fetch(`${httpUrl}/v1/streams`, { headers });
  expect(await listing.json()).toEqual(["notes/docs/plan"]);

  const editor = await connectProvider(httpUrl, "plan", editorHeaders);
  await editor.appendText("saved");
  editor.awareness.setLocalState({ name: "Ada" });
  await expect.poll(() => viewer.text.toString(), DELIVERY).toBe("saved");
  await expect
    .poll(() => [...viewer.awareness.getStates().values()], DELIVERY)
    .toContainEqual({ name: "Ada" });

  await viewer.appendText(" and refused");
  expect(String(viewer.errors)).toContain("append");
  const later = await connectProvider(httpUrl, "plan", headers);
  expect(later.text.toString()).toBe("saved");
}, 90_000);
