// Requests to the agent. A refusal is told apart from an agent that cannot be reached.

const TIMEOUT_MS = 30000;

// Refusal is a reply that is not the one asked for. Any other error means that none came.
export class Refusal extends Error {
  constructor(reply, body) {
    super(body?.error ?? `HTTP status ${reply.status}`);
    this.status = reply.status;
    this.byAgent = typeof body?.error === "string";
  }
}

// The base leaves out any user and password in the page's address, which fetch refuses.
function request(path, params, options) {
  const url = new URL(path, location.origin + location.pathname);
  url.search = new URLSearchParams(params);
  return fetch(url, { cache: "no-store", headers: { "X-Requested-With": "fetch" }, ...options });
}

async function json(reply) {
  const text = await reply.text();
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

// get returns a route's JSON. An answer that is not converged is a reply like any other.
export async function get(path, params = [], signal = AbortSignal.timeout(TIMEOUT_MS)) {
  const reply = await request(path, params, { signal });
  const body = await json(reply);
  if (!body || (!reply.ok && !body.status)) throw new Refusal(reply, body);
  return body;
}

// watch yields a stream's answers, and null for each heartbeat, of which the first comes at once.
// An EventSource would hide both the heartbeats and the cause of a refusal.
export async function* watch(params, signal) {
  // A stream keeps its connection, so whatever else waits for one goes first.
  const reply = await request("v1/watch", params, { signal, priority: "low" });
  if (!reply.ok || !reply.headers.get("Content-Type")?.startsWith("text/event-stream")) throw new Refusal(reply, await json(reply));
  const reader = reply.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (;;) {
    const part = await reader.read();
    if (part.done) return;
    const events = (text + part.value).split("\n\n");
    text = events.pop();
    for (const event of events) yield event.startsWith("data: ") ? JSON.parse(event.slice("data: ".length)) : null;
  }
}

// Asked holds the reply to a request that is made again only when its subject or its version changes.
export class Asked {
  #changed;
  #subject;
  #version;
  #running;

  reply;
  error;

  constructor(changed) {
    this.#changed = changed;
  }

  get busy() {
    return Boolean(this.#running);
  }

  // ask keeps the last reply while a new version of the same subject is fetched.
  // A null subject wants nothing, and without a version any reply will do.
  ask(subject, version, fetchReply) {
    if (subject !== this.#subject) {
      this.#running?.abort();
      this.#running = this.reply = this.error = undefined;
    } else if (version === undefined || version === this.#version || this.#running) return;
    [this.#subject, this.#version] = [subject, version];
    if (subject === null) return;
    const running = (this.#running = new AbortController());
    const end = (reply, error) => {
      if (this.#running !== running) return;
      [this.#running, this.reply, this.error] = [undefined, reply, error];
      this.#changed();
    };
    fetchReply(AbortSignal.any([running.signal, AbortSignal.timeout(TIMEOUT_MS)])).then(end, (error) => end(undefined, error));
  }
}
