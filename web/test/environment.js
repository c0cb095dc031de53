// A simulated page for the module's unit tests: a clock, an edge, a video element and a player's loader.

import {SessionRouter} from '../player/router.js';

export const BITRATES_KBPS = [500, 1000, 2000];
export const MANIFEST_URL = 'https://alpha.example/s/T/live/master.m3u8';
const SEGMENT_URL = 'https://alpha.example/s/T/live/segment.m4s';
const STEP_MS = 50;

/** @param {string} steeringUrl */
export const buildPlaylist = (steeringUrl) => `#EXTM3U
#EXT-X-CONTENT-STEERING:SERVER-URI="${steeringUrl}",PATHWAY-ID="alpha"
#EXT-X-STREAM-INF:BANDWIDTH=500000,PATHWAY-ID="alpha"
media_0.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=500000,PATHWAY-ID="bravo"
https://bravo.example/s/T/live/media_0.m3u8
`;

/**
 * Returns a directive for alpha with a ceiling of 2,000 kbit/s, and the changes of members.
 * @param {object} [members]
 */
export const buildDirective = (members) => ({
  'TTL': 2,
  'RELOAD-URI': 'https://edge.example/v1/steer?state=1',
  'PATHWAY-PRIORITY': ['alpha', 'bravo'],
  'X-GRANT': [2000, 1000, 500].map((kbps, index) => ({kbps, bucket_kbps: kbps, until_ms: [10_000, 13_000, 60_000][index]})),
  'X-BUCKET-MS': 8000,
  ...members,
});

export class Environment {
  now = 0;
  /** The time for which the device has slept, during which performance.now() stood still. */
  sleptMs = 0;
  bufferSeconds = 8;
  limitKbps = Infinity;
  /** @type {{url: URL, cmcd: string, reply: (body: object, status?: number) => Promise<void>}[]} */
  polls = [];
  /** @type {string[]} The module's own requests to PoPs. */
  rangeUrls = [];
  isFirstByteServed = true;
  /** @type {any[]} */
  sockets = [];
  /** @type {any} */
  video = {
    HAVE_FUTURE_DATA: 3, readyState: 4, currentTime: 0, duration: Infinity, playbackRate: 1, played: {length: 1},
    buffered: {length: 1, start: () => 0, end: () => this.bufferSeconds},
  };
  #timers;

  /** @param {import('node:test').TestContext} context */
  constructor(context, steeringUrl = 'https://edge.example/v1/steer?token=T', playlist = buildPlaylist(steeringUrl), responseUrl = MANIFEST_URL) {
    this.#timers = context.mock.timers;
    this.#timers.enable({apis: ['setTimeout', 'setInterval']});
    context.mock.method(performance, 'now', () => this.now);
    context.mock.method(Date, 'now', () => this.now + this.sleptMs);
    context.mock.method(globalThis, 'fetch', (/** @type {string} */ url, /** @type {any} */ options) =>
      options.headers?.Range ? this.#recordFirstByte(url) : this.#recordPoll(url, options.signal));
    Object.assign(globalThis, {window: globalThis, WebSocket: createSocketClass(this)});
    this.router = new SessionRouter({}, this.video, {ceilingKbps: 2000}, {listBitrates: () => BITRATES_KBPS, applyLimit: (kbps) => (this.limitKbps = kbps)});
    this.router.readManifest(playlist, MANIFEST_URL, MANIFEST_URL, responseUrl);
    this.router.selectManifest(MANIFEST_URL);
    context.after(() => this.router.reset());
  }

  /** @param {number} durationMs */
  async advance(durationMs) {
    await new Promise((resolve) => setImmediate(resolve));
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
      this.now += STEP_MS;
      this.#timers.tick(STEP_MS);
      await new Promise((resolve) => setImmediate(resolve));
    }
  }

  /**
   * Makes a request for a 2 s video segment of 2,000 kbit/s on alpha, with the changes of properties.
   * @param {Partial<import('../player/types.js').PlayerRequest>} [properties]
   */
  async startRequest(properties) {
    const session = this.router.findSession(properties?.url ?? SEGMENT_URL);
    const request = {
      /** @type {(import('../player/types.js').Transfer & {url: string, isCancelled: boolean})[]} */
      transfers: [],
      outcome: '',
      complete: (/** @type {number} */ byteCount, /** @type {Record<string, string>} */ headers = {}) => {
        request.transfers[request.transfers.length - 1].progress.loaded = byteCount;
        session.completeAttempt(download, (name) => headers[name]);
      },
      receiveBody: (/** @type {unknown} */ body) => session.completeAttempt(download, undefined, body),
      fail: (/** @type {number} */ status) => session.failAttempt(download, status),
      cancel: () => session.cancelDownload(download),
    };
    /** @type {import('../player/download.js').Download} */
    const download = session.startDownload({
      url: SEGMENT_URL, type: 'video', bitrateKbps: 2000, durationMs: 2000, isEncoderPaced: false,
      send(url) {
        const transfer = {url, progress: {loaded: 0, total: 0}, hasDeliveredData: false, isCancelled: false, cancel: () => (transfer.isCancelled = true)};
        request.transfers.push(transfer);
        return transfer;
      },
      abandon: () => (request.outcome = 'abandoned'),
      refuse: () => (request.outcome = 'refused'),
      ...properties,
    });
    await this.advance(0);
    return request;
  }

  /**
   * Answers the newest steering request.
   * @param {object} [members]
   */
  answerPoll(members) {
    return this.polls[this.polls.length - 1].reply(buildDirective(members));
  }

  /** @param {string} url */
  #recordFirstByte(url) {
    this.rangeUrls.push(url);
    return this.isFirstByteServed ? {status: 206} : Promise.reject(new TypeError('network error'));
  }

  /**
   * @param {string} text
   * @param {AbortSignal} signal
   */
  #recordPoll(text, signal) {
    const url = new URL(text);
    return new Promise((resolve, reject) => {
      signal.addEventListener('abort', reject);
      this.polls.push({url, cmcd: url.searchParams.get('CMCD') ?? '', reply: (body, status = 200) => {
        resolve({ok: status === 200, status, json: async () => body});
        return this.advance(0);
      }});
    });
  }
}

/** @param {Environment} environment */
const createSocketClass = (environment) => class {
  static OPEN = 1;
  readyState = 0;
  /** @type {string[]} */
  reports = [];
  /** @type {any} */
  onopen;
  /** @type {any} */
  onmessage;

  /** @param {string} url */
  constructor(url) {
    this.url = url;
    environment.sockets.push(this);
  }

  open() {
    this.readyState = 1;
    this.onopen();
    return environment.advance(100);
  }

  /** @param {object} members */
  push(members) {
    this.onmessage({data: JSON.stringify(buildDirective({'X-REPORT': 1, 'X-DEADLINE-MS': 1000, ...members}))});
    return environment.advance(0);
  }

  /** @param {string} report */
  send(report) {
    this.reports.push(report);
  }

  close() {
    this.readyState = 3;
  }
};

/**
 * Returns an environment whose session has been admitted and has loaded an initialization segment, at time 0.
 * @param {import('node:test').TestContext} context
 */
export async function startSteeredSession(context) {
  const environment = new Environment(context);
  const request = await environment.startRequest({type: 'init', bitrateKbps: 0, durationMs: 0});
  await environment.answerPoll({'X-ADMITTED': true});
  request.complete(0);
  return environment;
}
