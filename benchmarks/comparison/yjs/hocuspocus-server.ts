/** Runs Hocuspocus with its default settings on the SQLite file in the argument, and prints its URL. */

import { SQLite } from "@hocuspocus/extension-sqlite";
import { Server } from "@hocuspocus/server";

const server = new Server({
  address: "127.0.0.1",
  port: 0,
  quiet: true,
  extensions: [new SQLite({ database: process.argv[2] })],
});
await server.listen();
console.log(`ws://127.0.0.1:${server.address.port}`);
