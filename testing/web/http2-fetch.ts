import { once } from "node:events";
import { type ClientHttp2Session, connect } from "node:http2";
import { Readable } from "node:stream";

const STATUSES_WITHOUT_BODY = [204, 304];

/** A `fetch` that uses HTTP/2 with prior knowledge, which that of Node.js cannot. */
export class Http2Client {
  private readonly sessions = new Map<string, ClientHttp2Session>();

  readonly fetch: typeof fetch = async (input, options) => {
    const request = new Request(input, options);
    const url = new URL(request.url);
    const body = request.body && Buffer.from(await request.arrayBuffer());
    const stream = this.getSession(url.origin).request(
      {
        ...Object.fromEntries(request.headers),
        ":method": request.method,
        ":path": url.pathname + url.search,
      },
      { endStream: !body, signal: options?.signal ?? undefined },
    );
    if (body) stream.end(body);
    const [{ ":status": status, ...headers }] = await once(stream, "response");
    const content = STATUSES_WITHOUT_BODY.includes(status)
      ? null
      : (Readable.toWeb(stream) as ReadableStream);
    if (!content) stream.resume();
    return new Response(content, { status, headers: Object.entries(headers) });
  };

  close(): void {
    this.sessions.forEach((session) => session.destroy());
  }

  private getSession(origin: string): ClientHttp2Session {
    const session = this.sessions.get(origin) ?? connect(origin);
    this.sessions.set(origin, session);
    return session;
  }
}
