// The gate as a Cloudflare Worker; docs/gate.md says how to build and deploy it. gate.wasm makes every decision, in one
// Durable Object per session, so that a session has one token bucket wherever its requests arrive. Media bytes pass
// through the Worker only.

import {DurableObject} from 'cloudflare:workers';
import './wasm_exec.js';
import gateModule from './gate.wasm';
import streamMap from './streams.json';

const EDGE_TIMEOUT_MS = 1500;
const ORIGIN_TIMEOUT_MS = 30_000;
// A change is saved within this time. An idle object is evicted after 10 s at the earliest.
const SAVE_INTERVAL_MS = 5000;
const STORAGE_LIFETIME_MS = 3_600_000;
// Each request holds a timer, and the runtime has a quota of 10,000 for an object.
const MAX_PENDING_REQUESTS = 256;

let gate;

// Starts the module on first use, because the global scope may not read random numbers.
function loadGate(env) {
  if (!gate) {
    const go = new globalThis.Go();
    // Only Go's memory scavenger sets timers, and it also runs when the module is next called. A timer belongs to the object
    // that happens to be running, and a failure to set one would end the module for all sessions.
    go.importObject.gojs['runtime.scheduleTimeoutEvent'] = () => {};
    go.importObject.gojs['runtime.clearTimeoutEvent'] = () => {};
    const instance = new WebAssembly.Instance(gateModule, go.importObject);
    go.run(instance);
    const problem = globalThis.steerGate.configure(env.POP, env.PROVIDER_TOKEN.trim(), JSON.stringify(streamMap));
    if (problem) {
      throw new Error(problem);
    }
    gate = Object.assign(globalThis.steerGate, {memory: instance.exports.mem});
  }
  return gate;
}

// Returns status 502 in place of an exception, and size -1 for an unknown length.
async function readReply(url, timeoutMs, options) {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), timeoutMs);
  try {
    const response = await fetch(url, {...options, redirect: 'manual', signal: controller.signal});
    const content = await response.arrayBuffer();
    return {
      status: response.status,
      size: Number(response.headers.get('Content-Length') ?? -1),
      byteCount: content.byteLength,
      get body() {
        return new TextDecoder().decode(content);
      },
    };
  } catch {
    return {status: 502, size: 0, byteCount: 0, body: ''};
  } finally {
    clearTimeout(timer);
  }
}

function decodePath(url) {
  try {
    return decodeURIComponent(url.pathname);
  } catch {
    return '';
  }
}

export class Session extends DurableObject {
  instanceId = crypto.randomUUID();
  savedSession = '{}';
  savedAtMs = 0;
  isSaveScheduled = false;
  pendingRequestCount = 0;
  // The index of the edge that answered last.
  edgeIndex = Math.floor(Math.random() * 1000);

  constructor(ctx, env) {
    super(ctx, env);
    ctx.blockConcurrencyWhile(async () => Object.assign(this, await ctx.storage.get('session')));
  }

  async fetch(request) {
    if (this.pendingRequestCount >= MAX_PENDING_REQUESTS) {
      return Response.json({Status: 429, IsRefusal: true, ContentType: 'text/plain', Body: `the session has ${MAX_PENDING_REQUESTS} pending requests\n`});
    }
    const url = new URL(request.url);
    const platform = {
      callEdges: (uri) => this.callEdges(uri),
      readFile: (uri) => readReply(this.env.ORIGIN + uri, ORIGIN_TIMEOUT_MS),
      getSize: (uri) => readReply(this.env.ORIGIN + uri, ORIGIN_TIMEOUT_MS, {method: 'HEAD'}),
      sleep: (durationMs) => scheduler.wait(durationMs).then(() => request.signal.aborted),
    };
    const gateRequest = JSON.stringify({
      Path: decodePath(url),
      Query: url.search.slice(1),
      Range: request.headers.get('Range'),
      HasIfRange: request.headers.has('If-Range'),
      AcceptEncoding: request.headers.get('Client-Accept-Encoding'),
      EchoedBytes: ['Origin', 'Access-Control-Request-Headers'].map((name) => request.headers.get(name)).join('').length,
      Cookie: request.headers.get('Cookie'),
      UserAgent: request.headers.get('User-Agent'),
    });
    this.pendingRequestCount++;
    const decision = await new Promise((resolve) => loadGate(this.env).serve(this, platform, gateRequest, resolve));
    this.pendingRequestCount--;
    if (!JSON.parse(decision).IsRefusal) {
      this.scheduleSave();
    }
    return new Response(decision);
  }

  scheduleSave() {
    if (!this.isSaveScheduled) {
      this.isSaveScheduled = true;
      setTimeout(() => this.saveSession(), Math.max(0, this.savedAtMs + SAVE_INTERVAL_MS - Date.now()));
    }
  }

  saveSession() {
    this.isSaveScheduled = false;
    this.savedAtMs = Date.now();
    this.savedSession = gate.saveSession(this);
    this.ctx.storage.put('session', {savedSession: this.savedSession, edgeIndex: this.edgeIndex}, {allowUnconfirmed: true});
    this.ctx.storage.setAlarm(this.savedAtMs + STORAGE_LIFETIME_MS, {allowUnconfirmed: true});
  }

  alarm() {
    return this.ctx.storage.deleteAll();
  }

  async callEdges(uri) {
    const edges = this.env.EDGES.split(',');
    const options = {headers: {Authorization: `Bearer ${this.env.PROVIDER_TOKEN.trim()}`}};
    let failure = {status: 502};
    for (let offset = 0; offset < edges.length; offset++) {
      const index = (this.edgeIndex + offset) % edges.length;
      const reply = await readReply(edges[index].trim() + uri, EDGE_TIMEOUT_MS, options);
      if (reply.status === 200) {
        // A renewal can end after the response to its request.
        this.scheduleSave();
      }
      if (reply.status === 200 || reply.status === 403) {
        this.edgeIndex = index;
        return reply;
      } else if (reply.status === 421) {
        failure = reply;
      } else {
        console.warn(`edge ${edges[index]} failed with status ${reply.status}: ${reply.body}`);
      }
    }
    return failure;
  }
}

// Returns a response whose headers can be changed.
async function buildResponse(request, env) {
  const sessionName = new URL(request.url).pathname.match(/^\/s\/([0-9a-f]{16})/)?.[1];
  if (!['GET', 'HEAD', 'OPTIONS'].includes(request.method)) {
    return new Response(null, {status: 405});
  }
  if (request.method === 'OPTIONS' || !sessionName) {
    return new Response(null, {status: sessionName ? 204 : 404});
  }
  const session = env.SESSIONS.get(env.SESSIONS.idFromName(sessionName));
  const gateHeaders = new Headers(request.headers);
  // Cloudflare replaces Accept-Encoding, and would send a client that lacks gzip more bytes than were charged.
  gateHeaders.set('Client-Accept-Encoding', request.cf?.clientAcceptEncoding ?? request.headers.get('Accept-Encoding') ?? '');
  const decision = await (await session.fetch(request.url, {headers: gateHeaders, signal: request.signal})).json();
  if (decision.GzipBody) {
    const body = Uint8Array.from(atob(decision.GzipBody), (character) => character.charCodeAt(0));
    return new Response(body, {encodeBody: 'manual', headers: {'Content-Type': decision.ContentType, 'Content-Encoding': 'gzip'}});
  }
  if (!decision.MediaURI) {
    const refusal = decision.IsRefusal ? {'Steer-Refusal': 'true'} : {};
    return new Response(decision.Body || null, {status: decision.Status, headers: {'Content-Type': decision.ContentType, ...refusal}});
  }
  const headers = request.headers.has('If-Range') ? [] : [...request.headers].filter(([name]) => name === 'range');
  const media = await fetch(env.ORIGIN + decision.MediaURI, {headers, redirect: 'manual'});
  // The length of a response to a range is known unless the origin ignores the range.
  const length = Number(media.headers.get('Content-Length') ?? (headers.length && media.status === 200 ? Infinity : 0));
  if (decision.MaxBytes >= 0 && length > decision.MaxBytes) {
    await media.body?.cancel();
    return new Response(null, {status: media.ok ? 502 : media.status});
  }
  const response = new Response(media.body, media);
  // A client that had a validator could send If-Range, for which the gate must charge the whole file.
  response.headers.delete('ETag');
  response.headers.delete('Last-Modified');
  if (decision.CMSD) {
    response.headers.set('CMSD-Dynamic', decision.CMSD);
  }
  return response;
}

// No grant pays for a refusal or a preflight, so a response repeats only values of an ordinary length.
const MAX_ECHOED_LENGTH = 400;

function getEchoedHeader(request, name) {
  const value = request.headers.get(name);
  return value && value.length <= MAX_ECHOED_LENGTH ? value : '*';
}

export default {
  async fetch(request, env) {
    const response = await buildResponse(request, env);
    const headers = {
      'Access-Control-Allow-Origin': getEchoedHeader(request, 'Origin'),
      'Access-Control-Allow-Credentials': 'true',
      'Access-Control-Expose-Headers': 'CMSD-Dynamic, Content-Range, Date, Steer-Refusal',
      'Timing-Allow-Origin': '*',
      'Cache-Control': 'no-store',
    };
    if (request.method === 'OPTIONS') {
      headers['Access-Control-Allow-Headers'] = getEchoedHeader(request, 'Access-Control-Request-Headers');
      headers['Access-Control-Max-Age'] = '86400';
    }
    for (const [name, value] of Object.entries(headers)) {
      response.headers.set(name, value);
    }
    return response;
  },
};
